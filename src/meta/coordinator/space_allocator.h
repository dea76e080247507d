#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "cluster/config.h"
#include "common/result.h"
#include "proto/tiering.pb.h"

namespace firn::meta::hsm {

// Bytes per second for each writing client, or 0 for no limit, when `used_bytes` of `capacity` are in use.
uint64_t GetWriteRateLimit(const ClusterConfig& config, uint64_t capacity, uint64_t used_bytes, uint32_t writer_count);

// Divides the fast tier among the shards: decides when they release, up to which use time, and how much each may
// restore and write. Soft state on the leader of the first shard, with one report for each shard. Does no I/O.
class SpaceAllocator {
 public:
  // For this long no shard must be able to free space before a restore fails. It exceeds the delay of a close.
  static constexpr Duration kExhaustionDelay = 3s;
  // After this time without a report, nothing waits for a shard. Its space still counts as used.
  static constexpr Duration kReportTimeout = 3s;

  SpaceAllocator(const ClusterConfig& config, TimePoint now) : config_(config), start_time_(now) {}

  void HandleCapacityReport(const pb::CapacityReport& report, TimePoint now);
  void SetArchiveStalled(bool is_stalled) { is_archive_stalled_ = is_stalled; }

  // Fails with UNAVAILABLE while the first reports of other shards are due.
  Result<pb::SpaceDirective> HandleReport(pb::SpaceReport report, uint32_t shard_count, TimePoint now);

 private:
  struct Shard {
    pb::SpaceReport report;
    TimePoint report_time;
    uint64_t used_bytes_limit = 0;
    uint64_t write_limit = 0;
    bool has_refused_grant = false;   // A commit waits for space that other shards hold.
    uint64_t unreleasable_bytes = 0;  // From the last report that had max_freeable_bytes.
    TimePoint unreleasable_time;
  };

  uint64_t GetCapacity() const {
    return config_.fast_tier_capacity != 0 ? config_.fast_tier_capacity : measured_capacity_;
  }
  uint64_t GetWatermark(uint32_t percent) const { return GetCapacity() / 100 * percent; }
  void DropExpiredReports(TimePoint now);
  // The shard whose next restore goes first, or null if none waits.
  const Shard* FindFirstWaiter() const;
  void UpdateReclaiming(uint64_t demand_bytes, TimePoint now);
  void UpdateSmallFileReleases(uint64_t demand_bytes);
  void GrantWriteLimit(Shard& shard) const;
  void UpdateUnreleasableBytes(TimePoint now);
  // A lower bound of the space that the policy has been unable to free for kExhaustionDelay or longer.
  uint64_t GetUnreleasableBytes() const { return std::min(unreleasable_bytes_, previous_unreleasable_bytes_); }
  pb::Overtaking GetOvertaking(const Shard* first_waiter) const;
  uint64_t GetReleaseCutoff(uint64_t excess_bytes) const;
  uint64_t GetUsedBytesLimit(const Shard& shard, const Shard* first_waiter, bool is_exhausted,
                             pb::Overtaking overtaking) const;

  const ClusterConfig& config_;
  const TimePoint start_time_;
  uint64_t measured_capacity_ = 0;
  // What the disks hold beyond the usage, such as overwritten parts of chunks, scaled to a lower configured capacity.
  uint64_t uncounted_bytes_ = 0;
  std::optional<TimePoint> measurement_time_;
  bool is_retaining_ = false;
  uint32_t shard_count_ = 1;
  std::map<ShardId, Shard> shards_;
  bool is_reclaiming_ = false;
  bool releases_small_files_ = false;
  std::optional<TimePoint> exhaustion_time_;  // Since when no shard can free space.
  bool is_archive_stalled_ = false;
  // The minima of the period that began at period_start_, and of the one before.
  uint64_t unreleasable_bytes_ = 0;
  uint64_t previous_unreleasable_bytes_ = 0;
  // The maxima of the same periods. The data nodes may still hold the chunks of files that have just been removed.
  uint64_t peak_used_bytes_ = 0;
  uint64_t previous_peak_used_bytes_ = 0;
  TimePoint period_start_;
};

}  // namespace firn::meta::hsm
