#include <sys/stat.h>

#include <algorithm>

#include "common/acl.h"
#include "common/permissions.h"
#include "common/xattrs.h"
#include "meta/namespace/inode_operations.h"
#include "meta/state/deletions.h"
#include "meta/state/xattr_records.h"

namespace firn::meta {
namespace {

// A request without a value, or with a value without entries, removes the ACL.
ErrorCode SetAcl(const pb::Credentials& caller, const pb::SetXattr& request, pb::Attributes& attributes) {
  if (S_ISLNK(attributes.mode())) return pb::NOT_SUPPORTED;
  if (!IsOwnerOrSuperuser(caller, attributes)) return pb::NOT_PERMITTED;
  const bool is_removal = request.value().size() <= sizeof(uint32_t);
  const size_t entry_count = ParseAcl(request.value()).size();
  if (!is_removal && entry_count == 0) return pb::INVALID_ARGUMENT;
  if (entry_count > kMaxAclEntryCount) return pb::NO_SPACE;

  if (request.name() == kDefaultAclName) {
    if (!is_removal && !S_ISDIR(attributes.mode())) return pb::ACCESS_DENIED;
    attributes.set_default_acl(is_removal ? std::string() : request.value());
  } else if (is_removal) {
    attributes.clear_access_acl();
  } else {
    SetAccessAcl(request.value(), attributes);
    if (!IsSuperuser(caller) && !IsGroupMember(caller, attributes.gid()))
      attributes.set_mode(attributes.mode() & ~S_ISGID);
  }
  return pb::OK;
}

ErrorCode CheckUserXattrAccess(const pb::Credentials& caller, const pb::Attributes& attributes) {
  const uint32_t mode = attributes.mode();
  if (!S_ISREG(mode) && !S_ISDIR(mode)) return pb::NOT_PERMITTED;
  if (S_ISDIR(mode) && (mode & S_ISVTX) != 0 && !IsOwnerOrSuperuser(caller, attributes)) return pb::NOT_PERMITTED;
  return HasAccess(caller, attributes, kWriteAccess) ? pb::OK : pb::ACCESS_DENIED;
}

ErrorCode SetStoredXattr(ShardState& state, const pb::SetXattr& request, pb::Attributes& attributes) {
  if (request.name().size() > kMaxNameLength) return pb::INVALID_ARGUMENT;
  pb::XattrList list = ReadXattrs(state, attributes);
  auto& xattrs = *list.mutable_xattrs();
  const auto existing = std::ranges::find(xattrs, request.name(), &pb::Xattr::name);
  if (existing == xattrs.end() && (request.must_exist() || !request.has_value())) return pb::NO_DATA;
  if (existing != xattrs.end() && request.must_be_absent()) return pb::ALREADY_EXISTS;
  if (request.has_value()) {
    pb::Xattr& xattr = existing == xattrs.end() ? *xattrs.Add() : *existing;
    xattr.set_name(request.name());
    xattr.set_value(request.value());
  } else {
    xattrs.erase(existing);
  }
  if (std::cmp_greater(xattrs.size(), kMaxXattrCount) || list.ByteSizeLong() > kMaxXattrBytes) return pb::NO_SPACE;

  if (xattrs.empty()) {
    RemoveXattrs(state, attributes);
  } else {
    state.Put(MakeKey(Table::kXattrs, attributes.fid()), list.SerializeAsString());
    attributes.set_xattr_version(state.entry_index());
  }
  return pb::OK;
}

ErrorCode ChangeXattr(ShardState& state, const pb::Credentials& caller, const pb::SetXattr& request,
                      pb::Attributes& attributes) {
  switch (GetXattrKind(request.name())) {
    case XattrKind::kAccessAcl:
    case XattrKind::kDefaultAcl:
      return SetAcl(caller, request, attributes);
    case XattrKind::kTrusted:
      return IsSuperuser(caller) ? SetStoredXattr(state, request, attributes) : pb::NOT_PERMITTED;
    case XattrKind::kUser: {
      const ErrorCode error = CheckUserXattrAccess(caller, attributes);
      return error == pb::OK ? SetStoredXattr(state, request, attributes) : error;
    }
    case XattrKind::kUnsupported:
      break;
  }
  return pb::NOT_SUPPORTED;
}

}  // namespace

ErrorCode SetXattr(ShardState& state, const pb::Credentials& caller, const pb::SetXattr& request, pb::Inode& inode) {
  const pb::Attributes previous = inode.attributes();
  const ErrorCode error = ChangeXattr(state, caller, request, *inode.mutable_attributes());
  if (error != pb::OK) return error;
  RecordPermissionChange(state, previous, *inode.mutable_attributes());
  inode.mutable_attributes()->set_ctime(GetChangeTime(state, inode.attributes()));
  return pb::OK;
}

}  // namespace firn::meta
