#include "admin/accept_history.h"

#include "admin/empty_groups.h"
#include "cluster/meta_methods.h"
#include "cluster/shard_router.h"

namespace firn {

Task<Result<std::vector<ShardId>>> AcceptHistory(Network& network, const ClusterConfig& config,
                                                 bool allows_empty_shards) {
  FIRN_CO_RETURN_IF_ERROR(co_await RestartOutdatedGroups(network, config, allows_empty_shards));
  ShardRouter router(network, config);
  co_await router.GetMapClient().FetchLatestMap();
  std::vector<ShardId> accepted_shards;
  for (ShardId shard = kFirstShard; router.HasShard(shard); ++shard) {
    const Result<pb::AcceptHistoryResponse> response =
        co_await router.Call(shard, methods::kAcceptHistory, {}, GetNow() + kRequestTimeout, kRequestTimeout / 2);
    FIRN_CO_RETURN_IF_ERROR(response);
    if (response->was_halted()) accepted_shards.push_back(shard);
  }
  co_return accepted_shards;
}

}  // namespace firn
