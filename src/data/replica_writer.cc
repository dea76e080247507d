#include "data/replica_writer.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <span>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "cluster/placement.h"
#include "common/limits.h"
#include "common/retry_delays.h"

namespace firn {
namespace {

constexpr size_t kMaxRequestsPerNode = 6;
constexpr uint64_t kMaxRequestBytes = 1 * kMiB;  // A larger chunk travels alone.
// Beyond this, queued chunks whose writers have returned are dropped. Repair delivers them later.
constexpr uint64_t kMaxBacklogBytes = 32 * kMiB;
constexpr uint64_t kOverheadPerChunk = 512;
constexpr Duration kFirstAttemptTimeout = 3s;
// For the disk. The timeout starts when the request has been sent.
constexpr Duration kTimeoutPerMebibyte = 1s;
constexpr int kMaxTimeoutDoublings = 2;
constexpr Duration kMinStragglerDelay = 50ms;
constexpr Duration kStallDuration = 1s;

}  // namespace

struct ReplicaWriter::PendingWrite {
  enum class State { kIdle, kQueued, kStored };
  struct Replica {
    NodeId node;
    State state = State::kIdle;
    TimePoint retry_time;
    Status error;
  };

  uint64_t GetSize() const { return request.chunks(0).data().size() + kOverheadPerChunk; }
  std::span<const Replica> GetProperReplicas() const {
    return std::span(replicas).first(std::min(replicas.size(), kReplicaCount));
  }
  size_t GetMajority() const { return GetProperReplicas().size() / 2 + 1; }
  // Whether the replicas that satisfy `predicate` suffice. With substitutes, they must span two failure domains if the
  // proper replicas do.
  bool HasQuorum(const Network& network, const auto& predicate) const {
    if (std::cmp_greater_equal(std::ranges::count_if(GetProperReplicas(), predicate), GetMajority())) return true;
    if (std::cmp_less(std::ranges::count_if(replicas, predicate), GetMajority())) return false;
    const auto spans_domains = [&map = *network.GetClusterMap()](auto&& subset) {
      std::vector<NodeId> nodes;
      for (const Replica& replica : subset) nodes.push_back(replica.node);
      return CountDomainConflicts(map, nodes.front(), nodes) + 1 < nodes.size();
    };
    return spans_domains(replicas | std::views::filter(predicate)) || !spans_domains(GetProperReplicas());
  }
  size_t CountErrors(ErrorCode code) const {
    return std::ranges::count(replicas, code, [](const Replica& replica) { return replica.error.code(); });
  }
  Status MakeError(ErrorCode code) const {
    std::string message = "cannot store the chunk on a majority of its replicas";
    for (const Replica& replica : replicas) {
      if (replica.state == State::kStored) continue;
      message +=
          fmt::format("; node {}: {}", replica.node, replica.error.ok() ? "no answer" : replica.error.ToString());
    }
    return {code, message};
  }

  pb::WriteChunksRequest request;   // Of this chunk alone, so that a large one is sent without a further copy.
  std::vector<Replica> replicas;    // The proper ones, and then the substitutes that are in use.
  std::vector<NodeId> substitutes;  // Not yet in use.
  const TimePoint start_time = GetNow();
  std::optional<Duration> first_latency;  // Of the first replica that has stored the chunk.
  bool has_writer = true;
  Notifier changed;
};

Task<Status> ReplicaWriter::Write(ChunkId id, std::vector<NodeId> targets, std::string data, TimePoint deadline,
                                  std::string* returned_data) {
  const auto write = std::make_shared<PendingWrite>();
  pb::WriteChunksRequest::Chunk& chunk = *write->request.add_chunks();
  *chunk.mutable_id() = id.ToProto();
  chunk.set_data(std::move(data));
  chunk.set_placement_version(GetPlacementVersion(network_));
  for (const NodeId node : targets)
    write->replicas.size() < kReplicaCount ? write->replicas.push_back({node}) : write->substitutes.push_back(node);
  const absl::Cleanup detach = [&write] { write->has_writer = false; };

  const Status status = co_await WaitForMajority(write, deadline);
  if (status.code() == pb::STALE && returned_data != nullptr) *returned_data = chunk.data();
  FIRN_CO_RETURN_IF_ERROR(status);
  co_await WaitForRemainingReplicas(*write, deadline);
  co_return Status();
}

Task<Status> ReplicaWriter::WaitForMajority(const std::shared_ptr<PendingWrite>& write, TimePoint deadline) {
  using State = PendingWrite::State;
  while (true) {
    if (write->HasQuorum(network_, [](const auto& replica) { return replica.state == State::kStored; }))
      co_return Status();
    for (ErrorCode code : {pb::NO_SPACE, pb::INVALID_ARGUMENT, pb::NOT_PERMITTED}) {
      if (write->CountErrors(code) + write->GetMajority() > write->replicas.size()) co_return write->MakeError(code);
    }
    if (write->CountErrors(pb::STALE) > 0 ||
        write->request.chunks(0).placement_version() != GetPlacementVersion(network_)) {
      co_return write->MakeError(pb::STALE);
    }
    if (GetNow() >= deadline) {
      if (!IsMakingProgress(*write)) co_return write->MakeError(pb::UNAVAILABLE);
      co_await write->changed.Wait(GetNow() + kForegroundRetryDelay);
      continue;
    }

    if (GetSubstitutionTime(*write) <= GetNow()) {
      for (const NodeId node : std::exchange(write->substitutes, {})) write->replicas.push_back({node});
    }
    TimePoint wake_time = deadline;
    for (size_t index = 0; index < write->replicas.size(); ++index) {
      PendingWrite::Replica& replica = write->replicas[index];
      if (replica.state != State::kIdle) continue;
      if (GetNow() < replica.retry_time) {
        wake_time = std::min(wake_time, replica.retry_time);
      } else {
        replica.state = State::kQueued;
        Enqueue(replica.node, {write, index});
      }
    }
    co_await write->changed.Wait(std::min(wake_time, GetSubstitutionTime(*write)));
  }
}

// A replica is down once it has failed, or has been silent for much longer than another one took. Before any answer,
// silence may be due to the writer's own link, which further copies would only congest. A full disk is not down.
TimePoint ReplicaWriter::GetSubstitutionTime(const PendingWrite& write) const {
  if (write.substitutes.empty()) return kNoDeadline;
  std::vector<TimePoint> failure_times;
  bool has_full_disk = false;
  for (const PendingWrite::Replica& replica : write.replicas) {
    const auto channel = channels_.find(replica.node);
    if (replica.error.code() == pb::NO_SPACE) {
      has_full_disk = true;
    } else if (replica.state == PendingWrite::State::kStored || channel == channels_.end()) {
      continue;
    } else if (!replica.error.ok() || channel->second.timeout_count > 0 || channel->second.is_unreachable) {
      failure_times.push_back(write.start_time);
    } else if (write.first_latency) {
      failure_times.push_back(channel->second.last_progress + std::max(kStallDuration, 2 * *write.first_latency));
    }
  }
  const size_t required_count = has_full_disk ? 1 : 2;
  std::ranges::sort(failure_times);
  return failure_times.size() < required_count ? kNoDeadline : failure_times[required_count - 1];
}

// Waiting for a healthy third replica keeps it from falling behind, which repair would have to make up for.
Task<> ReplicaWriter::WaitForRemainingReplicas(PendingWrite& write, TimePoint deadline) {
  const Duration majority_latency = GetNow() - write.start_time;
  deadline = std::min(deadline, GetNow() + std::max(kMinStragglerDelay, 2 * majority_latency));
  for (const PendingWrite::Replica& replica : write.replicas) {
    if (replica.state != PendingWrite::State::kQueued || IsSuspect(replica.node)) continue;
    while (replica.state == PendingWrite::State::kQueued && !IsSuspect(replica.node)) {
      if (!co_await write.changed.Wait(deadline)) suspects_.Add(replica.node);
    }
    if (late_answers_.RecordAnswer(replica.node, GetNow() - write.start_time, majority_latency))
      suspects_.Add(replica.node);
  }
}

bool ReplicaWriter::IsMakingProgress(const PendingWrite& write) const {
  using State = PendingWrite::State;
  return write.HasQuorum(network_, [this](const PendingWrite::Replica& replica) {
    return replica.state == State::kStored ||
           (replica.state == State::kQueued && replica.error.ok() && channels_.at(replica.node).timeout_count == 0);
  });
}

bool ReplicaWriter::IsSuspect(NodeId node) const {
  const Channel& channel = channels_.at(node);
  return suspects_.Contains(node) || (channel.request_count > 0 && GetNow() - channel.last_progress > kStallDuration);
}

uint64_t ReplicaWriter::GetHeldBytes(NodeId node) const {
  const auto entry = channels_.find(node);
  return entry == channels_.end() ? 0 : entry->second.queued_bytes + entry->second.sent_bytes;
}

void ReplicaWriter::Enqueue(NodeId node, Delivery delivery) {
  const auto [entry, is_new] = channels_.try_emplace(node);
  Channel& channel = entry->second;
  if (is_new) tasks_.Spawn(RunChannel(node, channel));
  channel.queued_bytes += delivery.write->GetSize();
  channel.queue.push_back(std::move(delivery));
  while (channel.queued_bytes > kMaxBacklogBytes && !channel.queue.front().write->has_writer) {
    channel.queued_bytes -= channel.queue.front().write->GetSize();
    channel.queue.pop_front();
  }
  channel.changed.NotifyAll();
}

Task<> ReplicaWriter::RunChannel(NodeId node, Channel& channel) {
  while (true) {
    co_await channel.changed.Wait();
    while (!channel.queue.empty() && channel.request_count < kMaxRequestsPerNode) {
      tasks_.Spawn(SendBatch(node, channel));
    }
  }
}

Task<> ReplicaWriter::SendBatch(NodeId node, Channel& channel) {
  std::vector<Delivery> batch;
  uint64_t size = 0;
  while (!channel.queue.empty() &&
         (batch.empty() || size + channel.queue.front().write->GetSize() <= kMaxRequestBytes)) {
    size += channel.queue.front().write->GetSize();
    batch.push_back(std::move(channel.queue.front()));
    channel.queue.pop_front();
  }
  pb::WriteChunksRequest merged;
  if (batch.size() > 1) {
    for (const Delivery& delivery : batch) merged.MergeFrom(delivery.write->request);
  }
  channel.queued_bytes -= size;
  channel.sent_bytes += size;
  if (channel.request_count++ == 0 && channel.timeout_count == 0) channel.last_progress = GetNow();

  const Duration timeout = kFirstAttemptTimeout * (1 << std::min(channel.timeout_count, kMaxTimeoutDoublings)) +
                           kTimeoutPerMebibyte * (size / kMiB);
  const pb::WriteChunksRequest& request = batch.size() > 1 ? merged : batch.front().write->request;
  const Result<pb::Empty> result =
      co_await CallNode(network_, {node, reactor_key_}, methods::kWriteChunks, request, timeout, kMaxTransferDuration);

  channel.sent_bytes -= size;
  --channel.request_count;
  channel.timeout_count = result.code() == pb::TIMED_OUT ? channel.timeout_count + 1 : 0;
  channel.is_unreachable = result.code() == pb::UNREACHABLE;
  if (channel.timeout_count == 0) channel.last_progress = GetNow();
  if (!result.ok() && result.code() != pb::STALE) suspects_.Add(node);
  channel.changed.NotifyAll();
  for (const auto& [write, replica_index] : batch) {
    PendingWrite::Replica& replica = write->replicas[replica_index];
    replica.state = result.ok() ? PendingWrite::State::kStored : PendingWrite::State::kIdle;
    replica.error = result.status();
    if (result.ok() && !write->first_latency) write->first_latency = GetNow() - write->start_time;
    replica.retry_time = GetNow() + kForegroundRetryDelay;
    write->changed.NotifyAll();
  }
}

}  // namespace firn
