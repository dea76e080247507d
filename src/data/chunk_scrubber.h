#pragma once

#include <span>

#include "data/chunk_store.h"
#include "storage/scrub_schedule.h"

namespace firn {

// Reads every chunk of `store` from the medium against its checksums, at least once in `period`. A restart continues
// from the stored cursor.
class ChunkScrubber {
 public:
  ChunkScrubber(ChunkStore& store, Duration period);

  void FillStatus(pb::DataNodeStatus& status) const;

 private:
  Task<> RunPasses();
  // Returns false at the end of the pass.
  Task<bool> RunStep();
  // Verifies the chunks above `after`, up to the last of `entries`.
  Task<uint64_t> VerifyChunks(ChunkId after, std::span<const SegmentEntry> entries);
  uint64_t GetTotalCost() const;

  ChunkStore& store_;
  ScrubSchedule schedule_;
  TimePoint next_sync_time_ = GetNow();
  uint64_t scrubbed_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace firn
