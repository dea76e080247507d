#include "client/xattr_reader.h"

#include "common/xattrs.h"

namespace firn {

Task<Result<std::string>> XattrReader::Get(const Caller& caller, Fid fid, std::string_view name, TimePoint deadline) {
  const XattrKind kind = GetXattrKind(name);
  if (kind == XattrKind::kUnsupported) co_return pb::NOT_SUPPORTED;
  const bool is_acl = kind == XattrKind::kAccessAcl || kind == XattrKind::kDefaultAcl;
  const Result<XattrSnapshot> snapshot = co_await ReadSnapshot(fid, deadline, /*needs_only_acls=*/is_acl);
  FIRN_CO_RETURN_IF_ERROR(snapshot);
  co_return snapshot->GetValue(caller, name);
}

Task<Result<std::vector<std::string>>> XattrReader::List(const Caller& caller, Fid fid, TimePoint deadline) {
  const Result<XattrSnapshot> snapshot = co_await ReadSnapshot(fid, deadline);
  FIRN_CO_RETURN_IF_ERROR(snapshot);
  co_return snapshot->ListNames(caller);
}

Task<Result<XattrSnapshot>> XattrReader::ReadSnapshot(Fid fid, TimePoint deadline, bool needs_only_acls) {
  Result<InodeInfo> inode = co_await reader_.GetInode(fid, pb::LEASE_PERM, deadline);
  FIRN_CO_RETURN_IF_ERROR(inode);
  const uint64_t version = inode->attributes.xattr_version();
  if (needs_only_acls || version == 0) co_return XattrSnapshot{.permissions = std::move(inode->attributes)};
  const CachedList* cached = lists_.Find(fid);
  if (cached != nullptr && cached->version == version) co_return XattrSnapshot{inode->attributes, cached->list};
  pb::GetInodeRequest request;
  request.mutable_session()->set_requested_lease_bits(pb::LEASE_PERM);
  request.set_fid(fid);
  request.set_include_xattrs(true);
  const auto response = co_await sessions_.GetSession(fid).Read(methods::kGetInode, request, deadline);
  FIRN_CO_RETURN_IF_ERROR(response);
  lists_.Update(fid) = {response->attributes().xattr_version(), response->xattrs()};
  co_return XattrSnapshot{response->attributes(), response->xattrs()};
}

}  // namespace firn
