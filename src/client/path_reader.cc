#include "client/path_reader.h"

namespace firn {

Task<Result<pb::Attributes>> FetchPathDirectories(SessionPool& sessions, Fid directory,
                                                  std::span<const std::string> names, TimePoint deadline) {
  pb::GetInodeRequest request;
  request.mutable_session()->set_requested_lease_bits(pb::LEASE_LOOKUP | kAttributeLeases);
  request.set_fid(directory);
  request.set_needs_only_permissions(true);
  for (const std::string& name : names) request.add_path_names(name);
  auto response = co_await sessions.GetSession(directory).Read(methods::kGetInode, request, deadline);
  FIRN_CO_RETURN_IF_ERROR(response);
  co_return std::move(*response->mutable_attributes());
}

}  // namespace firn
