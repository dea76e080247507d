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

void ShardRouter::Route::SkipNode(NodeId node) {
  if (leader != node) return;
  const size_t index = std::ranges::find(replicas, node) - replicas.begin();
  leader = replicas[(index + 1) % replicas.size()];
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
    } else if (error.code() == pb::TIMED_OUT || error.code() == pb::UNREACHABLE) {
      // A silent node would cost each of its shards a timeout of its own, one after the other if the calls are serial.
      // If the node is alive after all, this costs them one redirection.
      for (Route& other_route : routes_) other_route.SkipNode(call.node);
    } else {
      route.SkipNode(call.node);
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
