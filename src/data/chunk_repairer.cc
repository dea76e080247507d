#include "data/chunk_repairer.h"

#include <algorithm>
#include <map>

#include "cluster/chunk_placement.h"
#include "common/retry_delays.h"
#include "storage/shard_calls.h"

namespace firn {
namespace {

constexpr size_t kMaxConcurrentRepairs = 32;
constexpr size_t kMaxQueuedRepairs = 65536;
constexpr Duration kFetchTimeout = 5s;
constexpr Duration kCapacityPollInterval = 100ms;

}  // namespace

ChunkRepairer::ChunkRepairer(Network& network, NodeId node, ChunkStore& store, ShardRouter& router,
                             StoreFunction store_chunks)
    : node_(node),
      store_(store),
      router_(router),
      store_chunks_(std::move(store_chunks)),
      reader_(network, suspects_, /*reactor_key=*/0, kMaxTransferDuration) {
  tasks_.Spawn(RunRepairs());
  tasks_.Spawn(RunLossReports());
}

void ChunkRepairer::Schedule(const ChunkId& id, Duration delay) {
  if (queue_.Contains(id) || chunks_in_progress_.contains(id)) return;
  if (GetGroupEpochs()[GetPlacementGroup(id)] == 0) return;
  if (!store_.HasIntactChunk(id)) queue_.Schedule(id, GetNow() + delay);
}

const std::vector<uint32_t>& ChunkRepairer::GetGroupEpochs() {
  const uint64_t version = router_.GetMap().chunk_placement_version();
  if (std::exchange(placement_version_, version) == version) return group_epochs_;
  const std::vector<bool> own_groups = GetNodeGroups(router_.GetMap(), node_);
  group_epochs_.resize(kPlacementGroupCount);
  ++last_group_epoch_;
  for (size_t group = 0; group < kPlacementGroupCount; ++group) {
    if (!own_groups[group] || group_epochs_[group] == 0)
      group_epochs_[group] = own_groups[group] ? last_group_epoch_ : 0;
  }
  return group_epochs_;
}

bool ChunkRepairer::IsFull() const { return queue_.GetSize() + lost_chunks_.GetSize() >= kMaxQueuedRepairs; }

// Waits for half of the limit, so that an inventory comparison leaves capacity for the repairs that events ask for.
Task<> ChunkRepairer::WaitForCapacity() {
  while (queue_.GetSize() + lost_chunks_.GetSize() >= kMaxQueuedRepairs / 2) co_await Sleep(kCapacityPollInterval);
}

Task<> ChunkRepairer::RunRepairs() {
  while (true) {
    co_await repairs_.WaitUntilAtMost(kMaxConcurrentRepairs - 1);
    for (const ChunkId& id : co_await queue_.TakeDue(kMaxConcurrentRepairs - repairs_.GetTaskCount())) {
      if (!store_.HasIntactChunk(id)) repairs_.Spawn(RepairChunk(id));
    }
  }
}

Task<> ChunkRepairer::RepairChunk(ChunkId id) {
  chunks_in_progress_.insert(id);
  co_await pacer_.Reserve(kMaxChunkSize);
  Result<std::string> data = co_await FetchChunk(id);
  pacer_.Refund(kMaxChunkSize - (data.ok() ? std::min<uint64_t>(data->size(), kMaxChunkSize) : 0));
  // A disk that refuses writes may have the only copy, and one that an I/O error marked as bad may be readable again.
  if (!data.ok() && store_.HasChunk(id)) {
    if (Result<std::string> own_copy = co_await store_.Read(id, 0, 0); own_copy.ok()) data = std::move(own_copy);
  }
  Status status = data.status();
  const bool is_lost = status.detail() == kAllReplicasAnswered;
  const bool was_fetched = data.ok();
  if (was_fetched) {
    std::vector<ChunkWrite> writes;
    writes.push_back({.id = id, .data = *std::move(data)});
    status = co_await store_chunks_(std::move(writes));
    // Without a pause, a node with a full disk would fetch its whole backlog again and again.
    if (!status.ok()) co_await Sleep(kRepairRetryDelay);
  }
  // Its removal may have passed during the fetch, and a peer that is permanently gone never says that it has no copy.
  const bool is_garbage = !was_fetched && !is_lost && co_await IsGarbage(id);
  chunks_in_progress_.erase(id);
  if (status.ok()) {
    ++repaired_count_;
    // The new copy may have failed a read already, while Schedule ignored it.
    if (store_.HasBadChunk(id)) Schedule(id, kRepairRetryDelay);
  } else if (is_lost) {
    lost_chunks_.Schedule(id, GetNow());
  } else if (!is_garbage) {
    Schedule(id, status.code() == pb::STALE ? kCapacityPollInterval : kRepairRetryDelay);
  }
}

Task<Result<std::string>> ChunkRepairer::FetchChunk(ChunkId id) {
  std::vector<NodeId> peers = GetChunkSources(router_.GetMap(), id);
  std::erase(peers, node_);
  Result<std::string> data = co_await reader_.Read(id, peers, 0, 0, GetNow() + kFetchTimeout);
  if (data.status().detail() != kAllReplicasAnswered || router_.GetMap().chunk_placement_version() == 0) co_return data;
  // A node that was taken for dead may have returned with the only copy.
  std::vector<NodeId> others = GetNodesWithRole(router_.GetMap(), kDataRole);
  std::erase_if(others, [&](NodeId node) { return node == node_ || Contains(peers, node); });
  if (others.empty()) co_return data;
  Result<std::string> stray_copy = co_await reader_.Read(id, std::move(others), 0, 0, GetNow() + kFetchTimeout);
  co_return stray_copy.ok() ? stray_copy : data;
}

Task<bool> ChunkRepairer::IsGarbage(ChunkId id) {
  pb::CheckChunksRequest request;
  *request.add_chunks() = id.ToProto();
  const auto verdicts =
      co_await router_.Call(GetShard(id.fid), methods::kCheckChunks, request, GetNow() + kFetchTimeout);
  co_return verdicts.ok() && GetVerdict(*verdicts, 0) == pb::VERDICT_GARBAGE;
}

Task<> ChunkRepairer::RunLossReports() {
  while (true) {
    std::map<ShardId, std::vector<ChunkId>> shard_chunks;
    for (const ChunkId& id : co_await lost_chunks_.TakeDue(kMaxBatchSize)) shard_chunks[GetShard(id.fid)].push_back(id);
    for (const auto& [shard, ids] : shard_chunks) {
      if ((co_await ReportLostChunks(shard, ids)).ok()) continue;
      // The replicas are asked again, since their answers are out of date by now.
      for (const ChunkId& id : ids) Schedule(id, kRepairRetryDelay);
    }
  }
}

// Most chunks that no replica has were removed after their repair was scheduled, so the shard is asked first.
Task<Status> ChunkRepairer::ReportLostChunks(ShardId shard, const std::vector<ChunkId>& ids) {
  const TimePoint deadline = GetNow() + kRequestTimeout;
  pb::CheckChunksRequest check;
  for (const ChunkId& id : ids) *check.add_chunks() = id.ToProto();
  const Result<pb::CheckChunksResponse> verdicts = co_await router_.Call(shard, methods::kCheckChunks, check, deadline);
  FIRN_CO_RETURN_IF_ERROR(verdicts);
  pb::ReportLostChunksRequest report;
  for (size_t index = 0; index < ids.size(); ++index) {
    if (GetVerdict(*verdicts, index) != pb::VERDICT_LIVE || store_.HasIntactChunk(ids[index])) continue;
    if (!store_.CheckPresenceIsKnown(ids[index]).ok()) {  // This node may still have a copy.
      Schedule(ids[index], kRepairRetryDelay);
      continue;
    }
    losses_.Add(ids[index]);
    *report.add_chunks() = ids[index].ToProto();
  }
  if (report.chunks().empty()) co_return Status();
  spdlog::error("no replica has an intact copy of {} chunks, among them one of FID {:#x}", report.chunks_size(),
                report.chunks(0).fid());
  co_return (co_await router_.Call(shard, methods::kReportLostChunks, report, deadline)).status();
}

}  // namespace firn
