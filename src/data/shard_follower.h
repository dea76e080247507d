#pragma once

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

// Keeps this node's chunks of one shard equal to those that the shard references. It deletes a chunk only on a
// removal event or a VERDICT_GARBAGE from the history that this node has seen.
class ShardFollower {
 public:
  ShardFollower(ShardId shard, ShardRouter& router, ChunkStore& store, ChunkRepairer& repairer, HistoryTracker& history,
                Quarantine<ChunkId>& quarantine);

  // Call after each write, a failed one too. The chunk's events may have passed already, so unless one follows, the
  // shard is asked about it.
  void TrackChunk(const ChunkId& id);

  // Compares the inventories again, after a change of the placement.
  void RequestReconciliation();

  // Deletes those of `ids`, whose quarantine has ended, that are still garbage.
  Task<> CollectExpiredChunks(std::vector<ChunkId> ids) { return CheckChunks(std::move(ids), CheckKind::kExpired); }

  size_t GetUnconfirmedCount() const { return unconfirmed_.GetSize(); }
  // True unless this node has compared its inventory with the shard's, and has read the shard's events until just now.
  bool IsReconciling() const;

 private:
  enum class CheckKind { kInventory, kUnconfirmed, kExpired };

  Task<> FollowRestarts();
  Task<> FollowEvents();
  void ApplyEvents(const pb::ReadChunkEventsResponse& response);
  void RemoveChunks(std::vector<ChunkId> ids);
  Task<> RunCollection();
  Task<> CheckChunks(std::vector<ChunkId> ids, CheckKind kind);
  Task<> RunReconciliation();
  Task<> FindMissingChunks();
  Task<> CheckStoredChunks();

  const ShardId shard_;
  ShardRouter& router_;
  ChunkStore& store_;
  ChunkRepairer& repairer_;
  HistoryTracker& history_;
  Quarantine<ChunkId>& quarantine_;
  DueQueue<ChunkId> unconfirmed_;
  bool is_reconciling_ = true;
  bool has_skipped_repairs_ = false;
  TimePoint caught_up_time_ = TimePoint::min();  // Of the last response that had all remaining events.
  Notifier repairs_skipped_;
  ScanPacer pacer_{10'000};
  TaskScope tasks_;
};

}  // namespace firn
