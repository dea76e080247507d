#include "client/xattr_reader.h"

#include <algorithm>

#include "common/acl.h"
#include "common/permissions.h"
#include "common/xattrs.h"

namespace firn {

Task<Result<std::string>> XattrReader::Get(const Caller& caller, Fid fid, std::string_view name, TimePoint deadline) {
  const XattrKind kind = GetXattrKind(name);
  if (kind == XattrKind::kUnsupported) co_return pb::NOT_SUPPORTED;
  const Result<InodeInfo> inode = co_await reader_.GetInode(fid, pb::LEASE_PERM, deadline);
  FIRN_CO_RETURN_IF_ERROR(inode);
  const pb::Attributes& attributes = inode->attributes;
  if (kind == XattrKind::kAccessAcl || kind == XattrKind::kDefaultAcl) {
    std::string acl = kind == XattrKind::kAccessAcl ? GetAccessAcl(attributes) : attributes.default_acl();
    if (acl.empty()) co_return pb::NO_DATA;
    co_return acl;
  }
  if (kind == XattrKind::kTrusted && !IsSuperuser(caller.GetLoadedCredentials())) co_return pb::NO_DATA;
  if (!caller.HasAccess(attributes, kReadAccess)) co_return pb::ACCESS_DENIED;
  const Result<pb::XattrList> list = co_await GetList(attributes, deadline);
  FIRN_CO_RETURN_IF_ERROR(list);
  const auto xattr = std::ranges::find(list->xattrs(), name, &pb::Xattr::name);
  if (xattr == list->xattrs().end()) co_return pb::NO_DATA;
  co_return xattr->value();
}

Task<Result<std::vector<std::string>>> XattrReader::List(const Caller& caller, Fid fid, TimePoint deadline) {
  const Result<InodeInfo> inode = co_await reader_.GetInode(fid, pb::LEASE_PERM, deadline);
  FIRN_CO_RETURN_IF_ERROR(inode);
  const Result<pb::XattrList> list = co_await GetList(inode->attributes, deadline);
  FIRN_CO_RETURN_IF_ERROR(list);
  std::vector<std::string> names;
  if (!inode->attributes.access_acl().empty()) names.emplace_back(kAccessAclName);
  if (!inode->attributes.default_acl().empty()) names.emplace_back(kDefaultAclName);
  for (const pb::Xattr& xattr : list->xattrs()) {
    const bool is_visible =
        GetXattrKind(xattr.name()) == XattrKind::kUser || IsSuperuser(caller.GetLoadedCredentials());
    if (is_visible) names.push_back(xattr.name());
  }
  co_return names;
}

Task<Result<pb::XattrList>> XattrReader::GetList(const pb::Attributes& attributes, TimePoint deadline) {
  if (attributes.xattr_version() == 0) co_return pb::XattrList();
  const CachedList* cached = lists_.Find(attributes.fid());
  if (cached != nullptr && cached->version == attributes.xattr_version()) co_return cached->list;
  pb::GetInodeRequest request;
  request.mutable_session()->set_requested_lease_bits(pb::LEASE_PERM);
  request.set_fid(attributes.fid());
  request.set_include_xattrs(true);
  const auto response = co_await sessions_.GetSession(request.fid()).Read(methods::kGetInode, request, deadline);
  FIRN_CO_RETURN_IF_ERROR(response);
  lists_.Update(request.fid()) = {response->attributes().xattr_version(), response->xattrs()};
  co_return response->xattrs();
}

}  // namespace firn
