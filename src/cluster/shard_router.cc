#include "cluster/shard_router.h"

#include <algorithm>

namespace firn {
namespace {

constexpr int kImmediateRetryCount = 2;
constexpr Duration kBackoffStep = 5ms;
constexpr Duration kMaxBackoff = 100ms;
// Longer than an election, which is no reason to doubt the map.
constexpr Duration kMapRefreshDelay = 700ms;

}  // namespace

NodeId& ShardRouter::GetLeader(ShardId shard) {
  while (leaders_.size() <= shard) {
    const std::vector<NodeId> hosts = GetGroupHosts(GetMap(), leaders_.size());
    leaders_.push_back(hosts.empty() ? 0 : hosts.front());
  }
  return leaders_[shard];
}

void ShardRouter::SkipNode(ShardId shard, NodeId node) {
  if (GetLeader(shard) != node) return;
  const std::vector<NodeId> hosts = GetGroupHosts(GetMap(), shard);
  const auto host = std::ranges::find(hosts, node);
  if (!hosts.empty()) GetLeader(shard) = hosts.end() - host > 1 ? host[1] : hosts.front();
}

// A leader that was only slow must not hand its shards to a node that is down.
void ShardRouter::SkipSilentNode(NodeId node) {
  silence_times_[node] = GetNow();
  for (ShardId shard = 0; shard <= GetShardCount(GetMap()); ++shard) {
    if (GetLeader(shard) != node) continue;
    SkipNode(shard, node);
    NodeId& leader = GetLeader(shard);
    for (const NodeId host : GetGroupHosts(GetMap(), shard)) {
      if (host != node && silence_times_[host] < silence_times_[leader]) leader = host;
    }
  }
}

Task<Status> ShardRouter::FindShard(ShardId shard, TimePoint deadline) {
  bool is_latest = shard < kFirstShard;
  while (!HasShard(shard)) {
    if (is_latest) co_return Status(pb::STALE, fmt::format("shard {} does not exist", shard));
    if (GetNow() >= deadline) {
      co_return Status(pb::UNAVAILABLE, fmt::format("found no cluster map that has shard {}", shard));
    }
    // Nearly any server has a new shard in its map. Only the proof that there is none needs the leader.
    maps_.StartRefresh();
    if (co_await maps_.WaitForNewerMap(GetMap().version(), GetNow() + kMaxBackoff)) continue;
    is_latest = co_await maps_.FetchLatestMap();
  }
  co_return Status();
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
    case pb::OVERLOADED:
      co_return Status(call.may_have_applied ? pb::TIMED_OUT : pb::UNAVAILABLE,
                       fmt::format("shard {} is overloaded: {}", call.shard, error.message()));
    case pb::SESSION_EXPIRED:
      co_return Status(error.code(), error.message(), call.may_have_applied ? 1 : error.detail());
    default:
      co_return error;
  }

  if (GetLeader(call.shard) == call.node) {  // Otherwise another call has already moved on.
    if (error.code() == pb::NOT_LEADER && error.detail() != 0 && error.detail() != call.node) {
      const auto leader = static_cast<NodeId>(error.detail());
      GetLeader(call.shard) = leader;
      if (!Contains(GetGroupHosts(GetMap(), call.shard), leader)) maps_.StartRefresh();
    } else if (error.code() == pb::TIMED_OUT || error.code() == pb::UNREACHABLE) {
      // A silent node would cost each of its shards a timeout of its own, one after the other if the calls are serial.
      // If the node is alive after all, this costs them one redirection.
      SkipSilentNode(call.node);
    } else {
      SkipNode(call.shard, call.node);
    }
  }
  if (call.failure_count == 0) call.first_failure_time = GetNow();
  if (GetNow() - call.first_failure_time >= kMapRefreshDelay) maps_.StartRefresh();

  if (++call.failure_count > kImmediateRetryCount) {
    const Duration backoff = std::min(kMaxBackoff, kBackoffStep * (call.failure_count - kImmediateRetryCount));
    co_await SleepUntil(std::min(call.deadline, GetNow() + GetRandomDuration(backoff / 2, backoff)));
  }
  if (GetNow() < call.deadline) co_return Status();
  co_return Status(call.may_have_applied ? pb::TIMED_OUT : pb::UNAVAILABLE,
                   fmt::format("no leader of shard {} answered; last error: {}", call.shard, error.ToString()));
}

}  // namespace firn
