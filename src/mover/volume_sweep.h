#pragma once

#include <map>
#include <memory>
#include <vector>

#include "mover/claim_tracker.h"

namespace firn::mover {

// One pass over a volume: claims its restores from all shards and merges them into offset order. It claims only one
// window ahead, so a sweep of the other copy can share the work and little is returned when it is preempted.
class VolumeSweep {
 public:
  VolumeSweep(ClaimTracker& tracker, uint32_t shard_count, uint64_t volume, uint64_t window_size,
              Duration detour_interval);

  // Runs one round of claims. Returns the restores with a blocked reader, and then those that no shard can precede any
  // more, each group in offset order. May be empty. Blocked readers cost a seek away and one back, so while other
  // restores remain they are collected for `detour_interval` after the last ones.
  Task<std::vector<std::unique_ptr<ActiveClaim>>> ClaimNext();

  // The collected restores with a blocked reader.
  std::vector<std::unique_ptr<ActiveClaim>> TakeReaderClaims();

  // Until this call, a round claims only the restores with a blocked reader. Starts again at offset 0.
  void StartBulkClaims();

  bool IsFinished() const;

  // The copy of the claim's object on this volume, or null if it has been rebuilt elsewhere.
  const pb::ArchiveLocation* FindLocation(const ActiveClaim& claim) const;

 private:
  static constexpr uint64_t kEndOfVolume = ~uint64_t{0};

  using Buffer = std::multimap<uint64_t /*offset*/, std::unique_ptr<ActiveClaim>>;

  struct ShardCursor {
    uint64_t next_offset = 0;  // Of the shard's first unclaimed restore.
    int buffered_count = 0;
    TimePoint request_time;
    std::optional<Future<ClaimBatch>> pending_call;
  };

  int StartCalls();
  void BufferBatch(ShardCursor& cursor, ClaimBatch batch);
  // Moves the claims up to `last_offset` from `buffer` to `claims`.
  void TakeClaims(Buffer& buffer, uint64_t last_offset, std::vector<std::unique_ptr<ActiveClaim>>& claims);
  uint64_t GetFrontier() const;

  ClaimTracker& tracker_;
  const uint64_t volume_;
  const uint64_t window_size_;
  const Duration detour_interval_;
  TimePoint next_detour_time_;
  bool claims_bulk_restores_ = false;
  std::map<ShardId, ShardCursor> cursors_;
  Buffer reader_buffer_;
  Buffer bulk_buffer_;
};

}  // namespace firn::mover
