#include "cluster/shard_router.h"

#include <algorithm>

#include "cluster/placement.h"

namespace firn {
namespace {

constexpr int kImmediateRetryCount = 2;
constexpr Duration kBackoffStep = 5ms;
constexpr Duration kMaxBackoff = 100ms;

}  // namespace

ShardRouter::ShardRouter(Network& network, const ClusterConfig& config) : network_(network) {
  for (ShardId shard = kFirstShard; shard < kFirstShard + config.shard_count; ++shard) {
    std::vector<NodeId> replicas = GetShardReplicas(config, shard);
    const NodeId preferred_leader = replicas.front();
    routes_.push_back({std::move(replicas), preferred_leader});
  }
}

Task<Status> ShardRouter::PrepareRetry(CallState& call, const Status& error) {
  switch (error.code()) {
    case pb::TIMED_OUT:
      call.may_have_applied = true;
      break;
    case pb::NOT_LEADER:
    case pb::UNREACHABLE:
    case pb::UNAVAILABLE:
      break;
    case pb::SESSION_EXPIRED:
      co_return Status(error.code(), error.message(), call.may_have_applied ? 1 : error.detail());
    default:
      co_return error;
  }

  Route& route = GetRoute(call.shard);
  if (route.leader == call.node) {  // Otherwise another call has already moved on.
    if (error.code() == pb::NOT_LEADER && error.detail() != 0 && error.detail() != call.node) {
      route.leader = static_cast<NodeId>(error.detail());
    } else {
      const size_t index = std::ranges::find(route.replicas, call.node) - route.replicas.begin();
      route.leader = route.replicas[(index + 1) % route.replicas.size()];
    }
  }

  if (++call.failure_count > kImmediateRetryCount) {
    const Duration backoff = std::min(kMaxBackoff, kBackoffStep * (call.failure_count - kImmediateRetryCount));
    co_await SleepUntil(std::min(call.deadline, GetNow() + GetRandomDuration(backoff / 2, backoff)));
  }
  if (GetNow() < call.deadline) co_return Status();
  co_return Status(call.may_have_applied ? pb::TIMED_OUT : pb::UNAVAILABLE,
                   fmt::format("no leader of shard {} answered; last error: {}", call.shard, error.ToString()));
}

}  // namespace firn
