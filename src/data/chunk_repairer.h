#pragma once

#include <set>
#include <vector>

#include "cluster/shard_router.h"
#include "data/chunk_store.h"
#include "data/replica_reader.h"
#include "storage/due_queue.h"
#include "storage/loss_tracker.h"
#include "storage/rebuild_pacer.h"

namespace firn {

// Fetches the chunks that this node lacks, or has only a bad copy of, from their other replicas.
class ChunkRepairer {
 public:
  // Stores fetched chunks the way a client's write does.
  using StoreFunction = Function<Task<Status>(std::vector<ChunkWrite>)>;

  ChunkRepairer(Network& network, NodeId node, ChunkStore& store, ShardRouter& router, StoreFunction store_chunks);

  // Repairs `id` after `delay`, if it belongs on this node and is not intact by then.
  void Schedule(const ChunkId& id, Duration delay);
  // For a chunk that has been stored. Its repair would otherwise count as pending until it is due.
  void CancelIfIntact(const ChunkId& id) {
    if (queue_.Contains(id) && store_.HasIntactChunk(id)) Cancel(id);
  }
  void Cancel(const ChunkId& id) { queue_.Cancel(id); }
  bool IsRepairing(const ChunkId& id) const { return chunks_in_progress_.contains(id); }

  // For each placement group, 0 if this node is not one of its replicas. Otherwise a number that changes if Schedule
  // may have ignored a chunk of the group in between.
  const std::vector<uint32_t>& GetGroupEpochs();

  // Backpressure for callers that schedule many chunks.
  bool IsFull() const;
  Task<> WaitForCapacity();

  uint64_t GetPendingCount() const { return queue_.GetSize() + repairs_.GetTaskCount() + lost_chunks_.GetSize(); }
  uint64_t GetRepairedCount() const { return repaired_count_; }
  bool HasLosses() const { return losses_.GetCount() + lost_chunks_.GetSize() > 0; }
  uint64_t GetLostCount() const { return losses_.GetCount(); }

 private:
  Task<> RunRepairs();
  Task<> RepairChunk(ChunkId id);
  Task<Result<std::string>> FetchChunk(ChunkId id);
  Task<bool> IsGarbage(ChunkId id);
  Task<> RunLossReports();
  Task<Status> ReportLostChunks(ShardId shard, const std::vector<ChunkId>& ids);

  const NodeId node_;
  ChunkStore& store_;
  ShardRouter& router_;
  StoreFunction store_chunks_;
  SuspectList suspects_;
  ReplicaReader reader_;
  RebuildPacer pacer_{router_};
  DueQueue<ChunkId> queue_;
  std::set<ChunkId> chunks_in_progress_;
  DueQueue<ChunkId> lost_chunks_;
  LossTracker<ChunkId> losses_{router_, [this](const ChunkId& id) { return store_.HasIntactChunk(id); }};
  std::vector<uint32_t> group_epochs_;
  uint32_t last_group_epoch_ = 0;
  std::optional<uint64_t> placement_version_;  // That of group_epochs_.
  uint64_t repaired_count_ = 0;
  TaskScope repairs_;
  TaskScope tasks_;
};

}  // namespace firn
