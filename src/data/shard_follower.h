#pragma once

#include <set>
#include <vector>

#include "cluster/shard_router.h"
#include "data/chunk_repairer.h"
#include "data/chunk_store.h"
#include "proto/meta_admin.pb.h"
#include "storage/due_queue.h"
#include "storage/history_tracker.h"
#include "storage/quarantine.h"
#include "storage/scan_pacer.h"

namespace firn {

enum class ChunkOrigin : uint8_t {
  kWriter,  // Its commit, if any, follows.
  kCopy,    // From another node or a segment, so it may have been committed long ago.
};

// Keeps this node's chunks of one shard equal to those that the shard references. A verdict shows only that one replica
// lacks a record. So a chunk is deleted at once only if the event log removes it, or has never added it since its
// write. Any other chunk that the shard does not name goes into quarantine.
class ShardFollower {
 public:
  ShardFollower(ShardId shard, ShardRouter& router, ChunkStore& store, ChunkRepairer& repairer, HistoryTracker& history,
                Quarantine<ChunkId>& quarantine);

  // Call after each write, a failed one too. The chunk's events may have passed already, so unless one follows, the
  // shard is asked about it.
  void TrackChunk(const ChunkId& id, ChunkOrigin origin);

  // After a change of the placement, looks for the missing chunks of the groups that this node has gained.
  void RequestReconciliation();

  // Deletes those of `ids`, whose quarantine has ended, that are still garbage.
  Task<> CollectExpiredChunks(std::vector<ChunkId> ids) { return CheckChunks(std::move(ids), CheckKind::kExpired); }

  size_t GetUnconfirmedCount() const { return unconfirmed_.GetSize(); }
  // The records that the shard has read for inventory comparisons.
  uint64_t GetRecordCount() const { return record_count_; }
  // True unless this node has compared its inventory with the shard's, and has read the shard's events until just now.
  bool IsReconciling() const;
  // Whether the shard has logged this ClusterMap.fenced_placement_version, and this node has applied the events before
  // it.
  bool HasSeenFence(uint64_t placement_version) const { return fenced_placement_version_ >= placement_version; }

 private:
  enum class CheckKind { kInventory, kUnconfirmed, kQuarantined, kExpired };

  Task<> FollowRestarts();
  Task<> StoreFirstEventSequence();
  Task<> FollowEvents();
  void ApplyEvents(const pb::ReadChunkEventsResponse& response);
  void RemoveChunks(std::vector<ChunkId> ids);
  Task<> RunCollection();
  Task<> FencePlacements();
  // Returns false if the shard has had a cold start since it had `restart_count`.
  Task<bool> WaitForEvents(const pb::CheckChunksResponse& response, uint64_t restart_count);
  Task<> CheckChunks(std::vector<ChunkId> ids, CheckKind kind);
  Task<> CheckQuarantinedChunks();
  Task<> RunReconciliation();
  // These do nothing for the groups of other nodes.
  void QueueGroup(uint32_t group);
  void QueueAllGroups();
  Task<> FindMissingChunks();
  Task<> ThrottleScan(int64_t record_count);
  Task<> CheckStoredChunks();

  const ShardId shard_;
  ShardRouter& router_;
  ChunkStore& store_;
  ChunkRepairer& repairer_;
  HistoryTracker& history_;
  Quarantine<ChunkId>& quarantine_;
  DueQueue<ChunkId> unconfirmed_;
  // Chunks that the event log, which this node has read without a gap, has not added since their write or removal.
  std::set<ChunkId> unreferenced_;
  Notifier events_applied_;
  bool is_reconciling_ = true;
  // Events and listings cover all chunks of a group while it keeps this epoch.
  std::vector<uint32_t> group_epochs_ = repairer_.GetGroupEpochs();
  std::vector<bool> queued_groups_;              // Those to list next. Empty if there is none.
  TimePoint caught_up_time_ = TimePoint::min();  // Of the last response that had all remaining events.
  Notifier group_queued_;
  uint64_t record_count_ = 0;
  uint64_t fenced_placement_version_ = 0;
  ScanPacer pacer_{10'000};
  TaskScope tasks_;
};

}  // namespace firn
