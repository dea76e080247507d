#include "client/session_pool.h"

#include "common/mutation_routing.h"

namespace firn {

void SessionPool::PrepareCredentials(const Caller& caller, Fid fid, uint32_t access_bits) {
  if (caller.HasLoadedGroups()) return;
  const pb::Attributes* permissions = GetCache(fid).FindPermissions(fid);
  if (permissions == nullptr || !caller.HasAccess(*permissions, access_bits)) caller.LoadGroups();
}

bool SessionPool::LoadGroupsIfDenied(const Caller& caller, ErrorCode code) {
  if ((code != pb::ACCESS_DENIED && code != pb::NOT_PERMITTED) || caller.HasLoadedGroups()) return false;
  return !caller.GetCredentials().groups().empty();
}

Task<Result<pb::MutateResponse>> SessionPool::Mutate(const Caller& caller, pb::Mutation mutation, TimePoint deadline) {
  Session& session = GetShardSession(GetHomeShard(mutation));
  pb::MutateRequest request;
  *request.mutable_mutation() = std::move(mutation);
  while (true) {
    *request.mutable_caller() = caller.GetLoadedCredentials();
    Result<pb::MutateResponse> response = co_await session.Mutate(request, caller.kernel_call_id, deadline);
    if (!LoadGroupsIfDenied(caller, response.code())) co_return response;
  }
}

Task<> SessionPool::CloseSessions() {
  TaskScope closes;
  for (auto& [shard, session] : sessions_) closes.Spawn(session.Shutdown());
  co_await closes.WaitUntilAtMost(0);
}

}  // namespace firn
