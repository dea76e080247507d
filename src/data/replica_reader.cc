#include "data/replica_reader.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "cluster/placement.h"
#include "io/task_scope.h"
#include "rpc/progress_report.h"

namespace firn {
namespace {

constexpr Duration kFirstAttemptTimeout = 2s;  // Doubles with each round.
constexpr Duration kMaxAttemptTimeout = 16s;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kMinHedgeDelay = 30ms;
constexpr Duration kMaxHedgeDelay = 500ms;
constexpr Duration kHedgeDelayPerByte = 10ns;
// How long the last replica is awaited once a majority lacks the chunk, which usually means a stale layout.
constexpr Duration kMinorityTimeout = 500ms;
// The detail of an UNAVAILABLE error if only silent nodes may have the chunk. The caller should check its layout.
constexpr uint64_t kMayBeRemoved = kAllReplicasAnswered + 1;

}  // namespace

// One request to each replica at most.
struct ReplicaReader::Round {
  size_t CountAnswers(ErrorCode code) const {
    return std::ranges::count_if(errors, [code](const auto& error) { return error && error->code() == code; });
  }
  size_t CountErrors() const { return errors.size() - std::ranges::count_if(errors, std::logical_not{}); }
  bool IsAbsentFromMajority() const {
    // With substitutes and earlier placements there are more nodes to ask, and any two of them may have the chunk.
    return CountAnswers(pb::NOT_FOUND) + 1 >= std::max(kReplicaCount, errors.size());
  }

  Status GetError() const {
    std::string message = "cannot read the chunk";
    for (size_t index = 0; index < errors.size(); ++index) {
      message += fmt::format("; node {}: {}", replicas[index], errors[index] ? errors[index]->ToString() : "no answer");
    }
    if (CountAnswers(pb::INVALID_ARGUMENT) > 0) return {pb::INVALID_ARGUMENT, message};
    if (CountAnswers(pb::STALE) > 0) return {pb::STALE, message};
    if (CountAnswers(pb::NOT_FOUND) + CountAnswers(pb::CORRUPTED) == errors.size()) {
      return {CountAnswers(pb::CORRUPTED) > 0 ? pb::CORRUPTED : pb::NOT_FOUND, message, kAllReplicasAnswered};
    }
    if (IsAbsentFromMajority()) return {pb::NOT_FOUND, message};
    // A node with a disk that it could not replay denies no chunk.
    const bool may_be_removed =
        CountAnswers(pb::NOT_FOUND) > 0 && CountAnswers(pb::NOT_FOUND) + CountAnswers(pb::IO_ERROR) >= kReplicaCount;
    return {pb::UNAVAILABLE, message, may_be_removed ? kMayBeRemoved : 0};
  }

  const std::vector<NodeId>& replicas;
  std::vector<std::optional<Status>> errors;
  std::optional<std::string> data;
  Notifier answered;
};

Task<Result<std::string>> ReplicaReader::Read(ChunkId id, std::vector<NodeId> replicas, uint64_t offset,
                                              uint64_t length, TimePoint deadline) {
  pb::ReadChunkRequest request;
  *request.mutable_id() = id.ToProto();
  request.set_offset(offset);
  request.set_length(length);
  request.set_placement_version(GetPlacementVersion(network_));
  for (Duration timeout = kFirstAttemptTimeout;; timeout = std::min(2 * timeout, kMaxAttemptTimeout)) {
    std::vector<NodeId> nodes;  // The suspects come last.
    for (const bool is_suspect : {false, true}) {
      std::ranges::copy_if(replicas, std::back_inserter(nodes),
                           [&](NodeId node) { return suspects_.Contains(node) == is_suspect; });
    }
    Result<std::string> data = co_await RunRound(request, nodes, timeout, deadline);
    if (data.code() != pb::UNAVAILABLE || GetNow() + kRetryDelay >= deadline) co_return data;
    if (data.status().detail() == kMayBeRemoved) co_return data;
    co_await Sleep(kRetryDelay);
    if (GetPlacementVersion(network_) != request.placement_version()) co_return pb::STALE;
  }
}

Task<Result<std::string>> ReplicaReader::RunRound(const pb::ReadChunkRequest& request,
                                                  const std::vector<NodeId>& replicas, Duration timeout,
                                                  TimePoint deadline) {
  Round round{.replicas = replicas, .errors = std::vector<std::optional<Status>>(replicas.size())};
  TaskScope scope;
  const TimePoint round_deadline = std::min(deadline, GetNow() + timeout);
  size_t asked_count = 0;
  while (asked_count < replicas.size() && !round.data && GetNow() < deadline) {
    const size_t index = asked_count++;
    const Duration remaining = std::min(deadline - GetNow(), std::max(round_deadline - GetNow(), timeout / 2));
    scope.Spawn(AskReplica(round, index, request, remaining, AddTimeout(deadline, max_overtime_)));
    const TimePoint hedge_time = GetNow() + GetHedgeDelay(request.length());
    while (!round.data && !round.errors[index] && GetNow() < hedge_time) co_await round.answered.Wait(hedge_time);
    if (!round.data && !round.errors[index]) suspects_.Add(replicas[index]);
  }
  while (!round.data && round.CountErrors() < asked_count) {
    const TimePoint limit = round.IsAbsentFromMajority() || round.CountAnswers(pb::STALE) > 0
                                ? std::min(deadline, GetNow() + kMinorityTimeout)
                                : kNoDeadline;
    if (!co_await round.answered.Wait(limit)) break;
  }
  if (round.data) co_return std::move(*round.data);
  co_return round.GetError();
}

Task<> ReplicaReader::AskReplica(Round& round, size_t index, const pb::ReadChunkRequest& request, Duration timeout,
                                 TimePoint deadline) {
  const NodeId node = round.replicas[index];
  const TimePoint start = GetNow();
  Result<pb::ReadChunkResponse> response =
      co_await CallNode(network_, {node, reactor_key_}, methods::kReadChunk, request, timeout, deadline - start);
  if (response.ok()) {
    RecordLatency(node, GetNow() - start, response->data().size());
    round.data = std::move(*response->mutable_data());
  } else {
    if (response.code() == pb::TIMED_OUT || response.code() == pb::UNREACHABLE) suspects_.Add(node);
    round.errors[index] = response.status();
  }
  round.answered.NotifyAll();
}

void ReplicaReader::RecordLatency(NodeId node, Duration latency, uint64_t length) {
  average_latency_ += (latency - average_latency_) / 8;
  if (const NodeId previous = std::exchange(last_node_, node); previous != node && previous != 0)
    other_node_latency_ = last_latency_;
  last_latency_ = latency;
  const Duration expected_latency = other_node_latency_ + kHedgeDelayPerByte * static_cast<int64_t>(length);
  if (late_answers_.RecordAnswer(node, latency, expected_latency)) suspects_.Add(node);
}

// Follows the observed latency, so that an overloaded cluster or a narrow link does not get every read three times.
Duration ReplicaReader::GetHedgeDelay(uint64_t length) const {
  const Duration transfer_time = kHedgeDelayPerByte * static_cast<int64_t>(length);
  // The latest answer was the fastest of its replicas.
  const Duration slow_latency = std::max(average_latency_, last_latency_);
  if (2 * slow_latency > kMaxHedgeDelay) return 2 * slow_latency;
  return std::clamp(4 * average_latency_ + transfer_time, kMinHedgeDelay, kMaxHedgeDelay);
}

}  // namespace firn
