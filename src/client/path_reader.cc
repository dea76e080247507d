#include "client/path_reader.h"

namespace firn {

Task<Result<pb::GetInodeResponse>> FetchPathDirectories(SessionPool& sessions, Fid directory,
                                                        std::span<const std::string> names, TimePoint deadline) {
  pb::GetInodeRequest request;
  request.mutable_session()->set_requested_lease_bits(pb::LEASE_LOOKUP | kAttributeLeases);
  request.set_fid(directory);
  request.set_needs_only_permissions(true);
  for (const std::string& name : names) request.add_path_names(name);
  co_return co_await sessions.GetSession(directory).Read(methods::kGetInode, request, deadline);
}

}  // namespace firn
