#include "cluster/shard_router.h"

#include <algorithm>

#include "cluster/response_trailer.h"

namespace firn {
namespace {

constexpr int kImmediateRetryCount = 2;
constexpr Duration kBackoffStep = 5ms;
constexpr Duration kMaxBackoff = 100ms;
// Longer than an election, which is no reason to doubt the map.
constexpr Duration kMapRefreshDelay = 700ms;
constexpr Duration kLinkProbeInterval = 250ms;

}  // namespace

NodeId& ShardRouter::GetLeader(ShardId shard) {
  while (leaders_.size() <= shard) {
    const std::vector<NodeId> hosts = GetGroupHosts(GetMap(), leaders_.size());
    leaders_.push_back(hosts.empty() ? 0 : hosts.front());
  }
  return leaders_[shard];
}

// Takes the replica that has failed least recently, so that a slow leader does not hand over to a node that is down.
void ShardRouter::SkipNode(ShardId shard, NodeId node) {
  failure_numbers_[{shard, node}] = ++failure_count_;
  if (GetLeader(shard) != node) return;
  std::vector<NodeId> hosts = GetGroupHosts(GetMap(), shard);
  if (hosts.empty()) return;
  std::ranges::rotate(hosts, std::ranges::find(hosts, node));
  GetLeader(shard) = std::ranges::min(hosts, {}, [&](NodeId host) {
    const auto failure = failure_numbers_.find({shard, host});
    return failure == failure_numbers_.end() ? 0 : failure->second;
  });
}

// A silent node would cost each of its shards a timeout of its own, one after the other if the calls are serial. If the
// node is alive after all, this costs them one redirection.
void ShardRouter::AvoidNode(NodeId node) {
  reachability_.MarkUnreachable(node);
  for (ShardId shard = 0; shard <= GetShardCount(GetMap()); ++shard) SkipNode(shard, node);
}

void ShardRouter::ChooseRoute(CallState& call) {
  call.node = GetLeader(call.shard);
  call.follower = 0;
  if (reachability_.CheckReachable(call.node)) return;
  std::vector<NodeId> followers = GetGroupHosts(GetMap(), call.shard);
  std::erase_if(followers, [this](NodeId node) { return !reachability_.CheckReachable(node); });
  if (!followers.empty()) call.follower = followers[GetRandom() % followers.size()];
}

void ShardRouter::UpdateRoute(const CallState& call, const Status& error) {
  // A former leader names its successor at the next attempt, and still leads its other shards. Guessing would cost
  // each client a TLS handshake with a follower of each of them.
  if (error.code() == pb::TIMED_OUT && error.detail() == kTermEnded) return;
  if (error.code() == pb::OVERLOADED) return;
  const bool is_silent = error.code() == pb::TIMED_OUT || error.code() == pb::UNREACHABLE;
  if (is_silent && GetNow() >= call.attempt_end) {
    const bool was_congested = congestion_.IsCongested(GetNow());
    congestion_.RecordTimeout(call.follower != 0 ? call.follower : call.node, GetNow());
    // An attempt that its call's deadline has cut short says nothing about the node.
    if (was_congested && GetNow() < call.attempt_end + GetExtraTimeout() && GetNow() >= call.deadline) return;
  }
  if (is_silent && call.follower != 0) return AvoidNode(call.follower);
  if (GetLeader(call.shard) != call.node) return;  // Another call has already moved on.
  if (error.code() == pb::NOT_LEADER && error.detail() != 0 && error.detail() != call.node) {
    const auto leader = static_cast<NodeId>(error.detail());
    GetLeader(call.shard) = leader;
    if (!Contains(GetGroupHosts(GetMap(), call.shard), leader)) maps_.StartRefresh();
  } else if (is_silent) {
    AvoidNode(call.node);
  } else {
    SkipNode(call.shard, call.node);
  }
}

Task<Result<pb::ForwardResponse>> ShardRouter::ForwardRequest(const CallState& call, MethodId method, MethodKind kind,
                                                              const google::protobuf::MessageLite& request,
                                                              Duration timeout) {
  const Duration max_timeout = call.deadline - GetNow();
  const auto encode_timeout = [](Duration duration) { return std::clamp<int64_t>(duration / 1ms, 0, UINT32_MAX); };
  pb::ForwardRequest forwarded;
  forwarded.set_leader(call.node);
  forwarded.set_method(method);
  request.SerializeToString(forwarded.mutable_payload());
  forwarded.set_kind(static_cast<uint32_t>(kind));
  forwarded.set_timeout_ms(encode_timeout(timeout));
  forwarded.set_max_timeout_ms(encode_timeout(max_timeout));
  auto forward_method = methods::kForward;
  forward_method.kind = kind;
  co_return co_await CallNode(network_, {call.follower, call.shard}, forward_method, forwarded, timeout, max_timeout);
}

Task<> ShardRouter::WaitUntilExtensionEnds(const CallState& call) {
  const TimePoint start_time = GetNow();
  co_await SleepUntil(call.attempt_end);
  while (!congestion_.HasFastAnswerSince(start_time)) {
    const TimePoint now = GetNow();
    if (now < next_link_probe_time_) {
      co_await SleepUntil(next_link_probe_time_);
      continue;
    }
    next_link_probe_time_ = now + kLinkProbeInterval;
    const std::vector<NodeId> hosts = GetGroupHosts(GetMap(), call.shard);
    const NodeId node = hosts.empty() ? call.node : hosts[GetRandom() % hosts.size()];
    if (co_await SendProbe(network_, node, kLinkProbeInterval)) congestion_.RecordAnswer(GetNow() - now, GetNow());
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

void ShardRouter::ReportPosition(ShardId shard, google::protobuf::Message& response) {
  const std::optional<pb::HistoryPosition> position = TakePosition(response);
  if (position && report_position_) report_position_(shard, *position);
}

Task<Status> ShardRouter::PrepareRetry(CallState& call, const Status& error) {
  switch (error.code()) {
    case pb::TIMED_OUT:
      call.may_have_applied = true;
      break;
    case pb::NOT_LEADER:
    case pb::UNREACHABLE:
      break;
    case pb::UNAVAILABLE:
      if (error.detail() == kColdStartEnding) cold_start_answer_time_ = GetNow();
      break;
    case pb::OVERLOADED:
      // An earlier attempt can be applied until the deadline, so the caller must not give up before it.
      if (call.is_mutation && call.may_have_applied) break;
      co_return Status(call.may_have_applied ? pb::TIMED_OUT : pb::UNAVAILABLE,
                       fmt::format("shard {} is overloaded: {}", call.shard, error.message()));
    case pb::SESSION_EXPIRED:
      co_return Status(error.code(), error.message(), call.may_have_applied ? 1 : error.detail());
    default:
      co_return error;
  }

  UpdateRoute(call, error);
  // The probe that has just started may show that the next attempt needs no longer timeout.
  if (error.code() == pb::TIMED_OUT && congestion_.IsCongested(GetNow())) {
    co_await SleepUntil(std::min(call.deadline, GetNow() + CongestionDetector::kFastLatency));
  }
  if (call.failure_count == 0) call.first_failure_time = GetNow();
  if (GetNow() - call.first_failure_time >= kMapRefreshDelay &&
      !(error.code() == pb::TIMED_OUT && congestion_.IsCongested(GetNow())))
    maps_.StartRefresh();

  if (++call.failure_count > kImmediateRetryCount) {
    const Duration backoff = std::min(kMaxBackoff, kBackoffStep * (call.failure_count - kImmediateRetryCount));
    co_await SleepUntil(std::min(call.deadline, GetNow() + GetRandomDuration(backoff / 2, backoff)));
  }
  if (GetNow() < call.deadline) co_return Status();
  co_return Status(call.may_have_applied ? pb::TIMED_OUT : pb::UNAVAILABLE,
                   fmt::format("no leader of shard {} answered; last error: {}", call.shard, error.ToString()));
}

}  // namespace firn
