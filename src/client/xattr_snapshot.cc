#include "client/xattr_snapshot.h"

#include <algorithm>

#include "common/acl.h"
#include "common/permissions.h"
#include "common/xattrs.h"

namespace firn {

Result<std::string> XattrSnapshot::GetValue(const Caller& caller, std::string_view name) const {
  const XattrKind kind = GetXattrKind(name);
  if (kind == XattrKind::kAccessAcl || kind == XattrKind::kDefaultAcl) {
    std::string acl = kind == XattrKind::kAccessAcl ? GetAccessAcl(permissions) : permissions.default_acl();
    if (acl.empty()) return pb::NO_DATA;
    return acl;
  }
  if (kind == XattrKind::kTrusted && !IsSuperuser(caller.GetLoadedCredentials())) return pb::NO_DATA;
  if (!caller.HasAccess(permissions, kReadAccess)) return pb::ACCESS_DENIED;
  const auto xattr = std::ranges::find(list.xattrs(), name, &pb::Xattr::name);
  if (xattr == list.xattrs().end()) return pb::NO_DATA;
  return xattr->value();
}

std::vector<std::string> XattrSnapshot::ListNames(const Caller& caller) const {
  std::vector<std::string> names;
  if (!permissions.access_acl().empty()) names.emplace_back(kAccessAclName);
  if (!permissions.default_acl().empty()) names.emplace_back(kDefaultAclName);
  for (const pb::Xattr& xattr : list.xattrs()) {
    const bool is_visible =
        GetXattrKind(xattr.name()) == XattrKind::kUser || IsSuperuser(caller.GetLoadedCredentials());
    if (is_visible) names.push_back(xattr.name());
  }
  return names;
}

}  // namespace firn
