#pragma once

#include <algorithm>
#include <list>
#include <optional>
#include <set>

#include "cluster/config.h"
#include "common/result.h"
#include "io/notifier.h"
#include "io/task.h"
#include "proto/tiering.pb.h"

namespace firn::meta {

// Keeps the commits of one shard within a configured capacity of the fast tier. It counts those that are not applied
// yet, and stays below a write limit that the SpaceAllocator grants to no other shard.
class WriteAdmission {
 public:
  // Holds a commit's bytes until it is destroyed.
  class Reservation {
   public:
    Reservation(WriteAdmission& owner, uint64_t byte_count) : owner_(owner), byte_count_(byte_count) {
      owner_.reserved_bytes_ += byte_count_;
    }
    Reservation(const Reservation&) = delete;
    ~Reservation() { owner_.reserved_bytes_ -= byte_count_; }

   private:
    WriteAdmission& owner_;
    const uint64_t byte_count_;
  };

  // `directive` is the shard's latest, and `report_needed` starts its next report.
  WriteAdmission(const ClusterConfig& config, const pb::SpaceDirective& directive, Function<uint64_t()> get_used_bytes,
                 Notifier& report_needed)
      : capacity_(config.fast_tier_capacity),
        directive_(directive),
        get_used_bytes_(std::move(get_used_bytes)),
        report_needed_(report_needed) {}

  // If `byte_count` does not fit, returns SPACE_PENDING while that space may still become free, and otherwise NO_SPACE.
  Task<ErrorCode> Reserve(uint64_t session_id, uint64_t byte_count, std::optional<Reservation>& output_reservation);

  void FillReport(pb::SpaceReport& report);
  // Follows each report. Without `is_answered`, only the other shards' last known usage limits the writes.
  void HandleResponse(bool is_answered);
  bool NeedsReport() const { return refused_bytes_ != 0 || !waiting_sizes_.empty() || has_returned_space_; }

  uint64_t GetReservedBytes() const { return reserved_bytes_; }
  bool CanFreeSpace() const { return !directive_.is_exhausted() && !directive_.is_archive_stalled(); }

 private:
  ErrorCode CheckCapacity(uint64_t byte_count);

  const uint64_t capacity_;  // With 0, the data nodes refuse the chunks that do not fit.
  const pb::SpaceDirective& directive_;
  Function<uint64_t()> get_used_bytes_;
  Notifier& report_needed_;

  uint64_t reserved_bytes_ = 0;
  std::optional<uint64_t> write_limit_ = 0;
  bool has_returned_space_ = false;    // The allocator counts an earlier, much higher limit until the next report.
  std::list<uint64_t> waiting_sizes_;  // Of the commits that need a higher limit.
  Notifier response_received_;
  uint64_t refused_bytes_ = 0;
  TimePoint refusal_expiry_;            // Until then, refused_bytes_ is reported.
  std::set<uint64_t> writer_sessions_;  // Since writer_window_start_.
  size_t previous_writer_count_ = 0;
  TimePoint writer_window_start_;
};

}  // namespace firn::meta
