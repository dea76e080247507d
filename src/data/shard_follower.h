#pragma once

#include <vector>

#include "cluster/shard_router.h"
#include "data/chunk_repairer.h"
#include "data/chunk_store.h"
#include "proto/meta_admin.pb.h"
#include "storage/due_queue.h"
#include "storage/scan_pacer.h"

namespace firn {

// Keeps this node's chunks of one shard equal to those that the shard references. It deletes a chunk only on a
// removal event or a VERDICT_GARBAGE.
class ShardFollower {
 public:
  ShardFollower(ShardId shard, ShardRouter& router, ChunkStore& store, ChunkRepairer& repairer);

  // Call after each write, a failed one too. The chunk's events may have passed already, so unless one follows, the
  // shard is asked about it.
  void TrackChunk(const ChunkId& id);

  // Compares the inventories again, after a change of the placement.
  void RequestReconciliation();

  size_t GetUnconfirmedCount() const { return unconfirmed_.GetSize(); }
  bool IsReconciling() const { return is_reconciling_; }

 private:
  Task<> FollowEvents();
  void ApplyEvents(const pb::ReadChunkEventsResponse& response);
  Task<> RunCollection();
  Task<> CheckChunks(const std::vector<ChunkId>& ids, bool fence);
  Task<> RunReconciliation();
  Task<> FindMissingChunks();
  Task<> CheckStoredChunks();

  const ShardId shard_;
  ShardRouter& router_;
  ChunkStore& store_;
  ChunkRepairer& repairer_;
  DueQueue<ChunkId> unconfirmed_;
  bool is_reconciling_ = true;
  bool has_skipped_repairs_ = false;
  Notifier repairs_skipped_;
  ScanPacer pacer_{10'000};
  TaskScope tasks_;
};

}  // namespace firn
