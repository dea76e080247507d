#include "meta/coordinator/space_allocator.h"

#include <algorithm>
#include <limits>
#include <tuple>
#include <vector>

namespace firn::meta::hsm {
namespace {

constexpr double kUnlimitedWriteRate = 16 * kGiB;
// Covers the age of the usage that a writer acts on.
constexpr double kFeedbackSeconds = 0.5;
// From a close to the release of that file, apart from the mounts and the transfer.
constexpr Duration kReleaseLatency = 2s;
// A shard knows no bound while it releases a batch of small files that have just been archived.
constexpr Duration kReleaseBurstDuration = 1s;
// For the restores that have overtaken to end, and for their release.
constexpr Duration kOvertakingMargin = 15s;
constexpr Duration kCapacityReportLifetime = 15s;

uint64_t SubtractOrZero(uint64_t left, uint64_t right) { return left - std::min(left, right); }

void AddPinnedBytes(const pb::PinnedBytes& pinned, pb::PinnedBytes& sum) {
  sum.set_total(sum.total() + pinned.total());
  for (const auto& [uid, byte_count] : pinned.by_uid()) (*sum.mutable_by_uid())[uid] += byte_count;
}

}  // namespace

// At the high watermark the writers together get the archive's rate, or less if that would fill the tier before the
// first release. The rate falls to 0 with the free space. Below the watermark it only keeps a writer from jumping over.
uint64_t GetWriteRateLimit(const ClusterConfig& config, uint64_t capacity, uint64_t used_bytes, uint32_t writer_count) {
  if (capacity == 0) return 0;
  const uint64_t high_watermark = capacity / 100 * config.high_watermark_percent;
  const auto reserve = static_cast<double>(std::max<uint64_t>(1, capacity - high_watermark));
  const std::chrono::duration<double> latency = kReleaseLatency + 2 * config.archive_mount_latency;
  const double archive_rate = static_cast<double>(config.archive_bandwidth) * config.archive_drive_count / 2;
  const double free_share = std::min(1.0, static_cast<double>(SubtractOrZero(capacity, used_bytes)) / reserve);
  const double rate = std::min(archive_rate, reserve / latency.count()) * free_share / std::max(writer_count, 1U) +
                      static_cast<double>(SubtractOrZero(high_watermark, used_bytes)) / kFeedbackSeconds;
  return rate >= kUnlimitedWriteRate ? 0 : std::max(static_cast<uint64_t>(rate), kMinWriteRate);
}

void SpaceAllocator::HandleCapacityReport(const pb::CapacityReport& report, TimePoint now) {
  measured_capacity_ = report.capacity();
  if (measured_capacity_ == 0 || shards_.size() < shard_count_ || now < start_time_ + kReportTimeout) return;
  const uint64_t usable_bytes = std::min(measured_capacity_, report.stored_bytes() + report.available_bytes());
  const double scale = static_cast<double>(GetCapacity()) / static_cast<double>(std::max(GetCapacity(), usable_bytes));
  is_retaining_ = report.is_retaining();
  uint64_t used_bytes = 0;
  for (const auto& [id, shard] : shards_) used_bytes += shard.report.used_bytes();
  // During a retention, the chunks of a file that has just been removed may stay.
  if (!is_retaining_) used_bytes = std::max(peak_used_bytes_, previous_peak_used_bytes_);
  uncounted_bytes_ =
      SubtractOrZero(static_cast<uint64_t>(scale * static_cast<double>(report.stored_bytes())), used_bytes);
  measurement_time_ = now - std::chrono::milliseconds(report.age_ms());
}

Result<pb::SpaceDirective> SpaceAllocator::HandleReport(pb::SpaceReport report, uint32_t shard_count, TimePoint now) {
  shard_count_ = shard_count;
  Shard& shard = shards_[report.shard()];
  shard.report = std::move(report);
  shard.report_time = now;
  pb::SpaceDirective directive;
  const uint64_t capacity = GetCapacity();
  if (capacity == 0) return directive;
  if (shards_.size() < shard_count_ && now < start_time_ + kReportTimeout) {
    return Status(pb::UNAVAILABLE, "not all shards have reported their usage");
  }

  DropExpiredReports(now);
  uint64_t refused_write_bytes = 0;
  for (const auto& [id, other] : shards_) {
    refused_write_bytes = std::max(refused_write_bytes, other.report.refused_write_bytes());
    directive.set_writer_count(directive.writer_count() + other.report.writer_count());
    if (&other == &shard) continue;
    directive.set_other_used_bytes(directive.other_used_bytes() + other.report.used_bytes());
    directive.set_other_resident_bytes(directive.other_resident_bytes() + other.report.resident_bytes());
    AddPinnedBytes(other.report.pinned(), *directive.mutable_other_pinned());
  }
  const uint64_t used_bytes = directive.other_used_bytes() + shard.report.used_bytes();
  peak_used_bytes_ = std::max(peak_used_bytes_, used_bytes);
  // They start releases and slow down writers. They refuse no restore, because many are garbage that is about to go.
  if (!measurement_time_ || now >= *measurement_time_ + kCapacityReportLifetime) uncounted_bytes_ = 0;
  if (measurement_time_) directive.set_disk_measurement_age_ms(ToMilliseconds(now - *measurement_time_));
  directive.set_other_used_bytes(directive.other_used_bytes() + uncounted_bytes_);
  const Shard* first_waiter = FindFirstWaiter();
  const uint64_t demand_bytes = used_bytes + uncounted_bytes_ + refused_write_bytes +
                                (first_waiter != nullptr ? first_waiter->report.backlog().next_size() : 0);
  UpdateReclaiming(demand_bytes, now);
  UpdateSmallFileReleases(demand_bytes);
  if (config_.fast_tier_capacity != 0) GrantWriteLimit(shard);
  const bool is_exhausted = exhaustion_time_ && now >= *exhaustion_time_ + kExhaustionDelay;
  UpdateUnreleasableBytes(now);
  directive.set_overtaking(GetOvertaking(first_waiter));
  shard.used_bytes_limit = GetUsedBytesLimit(shard, first_waiter, is_exhausted, directive.overtaking());

  directive.set_capacity(capacity);
  directive.set_used_bytes_limit(shard.used_bytes_limit);
  const bool has_waited = std::chrono::milliseconds(shard.report.backlog().next_wait_ms()) >= kExhaustionDelay;
  const uint64_t unreleasable_bytes = has_waited ? GetUnreleasableBytes() : 0;
  directive.set_max_restore_size(SubtractOrZero(capacity, is_exhausted ? used_bytes : unreleasable_bytes));
  directive.set_is_above_high_watermark(demand_bytes > GetWatermark(config_.high_watermark_percent));
  directive.set_is_reclaiming(is_reclaiming_);
  directive.set_skips_retained_files(is_retaining_ && uncounted_bytes_ > 0 &&
                                     demand_bytes - uncounted_bytes_ <= GetWatermark(config_.high_watermark_percent));
  directive.set_is_exhausted(is_exhausted);
  directive.set_releases_small_files(releases_small_files_);
  directive.set_write_limit(shard.write_limit);
  if (is_reclaiming_) {
    directive.set_release_cutoff_ms(GetReleaseCutoff(demand_bytes - GetWatermark(config_.low_watermark_percent)));
  }
  return directive;
}

void SpaceAllocator::DropExpiredReports(TimePoint now) {
  for (auto& [id, shard] : shards_) {
    if (now < shard.report_time + kReportTimeout) continue;
    shard.report.clear_writer_count();
    shard.report.clear_backlog();
    shard.report.clear_refused_write_bytes();
    shard.report.clear_write_limit();
    shard.report.clear_pending_write_bytes();
    shard.write_limit = 0;
    shard.has_refused_grant = false;
    shard.report.clear_candidates();
    shard.report.clear_has_more_candidates();
    shard.report.set_is_reclaiming(true);
    shard.report.set_can_free_space(true);  // Its outage must not fail the restores of other shards.
    shard.report.clear_max_freeable_bytes();
    shard.report.set_has_blocked_candidates(true);
  }
}

const SpaceAllocator::Shard* SpaceAllocator::FindFirstWaiter() const {
  const auto get_urgency = [](const Shard& shard) {
    const pb::SpaceReport::Backlog& backlog = shard.report.backlog();
    const Duration wait_time = std::chrono::milliseconds(backlog.next_wait_ms());
    return std::tuple(backlog.reader_bytes() > 0, wait_time - shard.report_time.time_since_epoch());
  };
  const Shard* first = nullptr;
  for (const auto& [id, shard] : shards_) {
    const uint64_t size = shard.report.backlog().next_size();
    if (size == 0 || size > GetCapacity()) continue;
    if (first == nullptr || get_urgency(shard) > get_urgency(*first)) first = &shard;
  }
  return first;
}

void SpaceAllocator::UpdateReclaiming(uint64_t demand_bytes, TimePoint now) {
  const bool cannot_free_space = std::ranges::all_of(shards_, [](const auto& entry) {
    return entry.second.report.is_reclaiming() && !entry.second.report.can_free_space();
  });
  if (demand_bytes > GetWatermark(config_.high_watermark_percent)) {
    is_reclaiming_ = true;
  } else if (demand_bytes <= GetWatermark(config_.low_watermark_percent) || cannot_free_space) {
    is_reclaiming_ = false;
  }
  if (!is_reclaiming_ || !cannot_free_space || shards_.size() < shard_count_) {
    exhaustion_time_.reset();
  } else if (!exhaustion_time_) {
    exhaustion_time_ = now;
  }
}

// A small file frees little and costs its reader a mount, so these go only down to the high watermark.
void SpaceAllocator::UpdateSmallFileReleases(uint64_t demand_bytes) {
  const uint64_t excess_bytes = SubtractOrZero(demand_bytes, GetWatermark(config_.high_watermark_percent));
  uint64_t freeable_bytes = 0;
  bool is_known = true;
  for (const auto& [id, shard] : shards_) {
    is_known &= shard.report.is_reclaiming() && !shard.report.has_more_candidates();
    freeable_bytes += shard.report.expected_freeable_bytes();
  }
  releases_small_files_ = excess_bytes != 0 && (releases_small_files_ || (is_known && freeable_bytes < excess_bytes));
}

// The limits of all shards add up to the capacity at most. A share in advance saves most commits a report.
void SpaceAllocator::GrantWriteLimit(Shard& shard) const {
  const auto get_committed_bytes = [](const Shard& each) {
    return each.report.used_bytes() + each.report.pending_write_bytes();
  };
  uint64_t free_bytes = SubtractOrZero(GetCapacity(), get_committed_bytes(shard));
  bool is_other_waiting = false;
  for (const auto& [id, other] : shards_) {
    if (&other == &shard) continue;
    free_bytes = SubtractOrZero(free_bytes,
                                std::max({get_committed_bytes(other), other.report.write_limit(), other.write_limit}));
    is_other_waiting |= other.has_refused_grant;
  }
  shard.write_limit = get_committed_bytes(shard);
  shard.has_refused_grant = false;
  // A part of a commit would be of no use to this shard, and could keep another's commit waiting.
  for (const uint64_t size : shard.report.waiting_write_sizes()) {
    shard.has_refused_grant |= size > free_bytes;
    if (size > free_bytes) continue;
    shard.write_limit += size;
    free_bytes -= size;
  }
  if (!is_other_waiting) shard.write_limit += free_bytes / (4 * uint64_t{shard_count_});
}

void SpaceAllocator::UpdateUnreleasableBytes(TimePoint now) {
  uint64_t byte_count = 0;
  uint64_t used_bytes = 0;
  for (auto& [id, shard] : shards_) {
    const pb::SpaceReport& report = shard.report;
    used_bytes += report.used_bytes();
    if (report.has_max_freeable_bytes()) {
      shard.unreleasable_bytes = SubtractOrZero(report.used_bytes(), report.max_freeable_bytes());
      shard.unreleasable_time = shard.report_time;
    } else if (!report.has_more_candidates() || now >= shard.unreleasable_time + kReleaseBurstDuration) {
      shard.unreleasable_bytes = 0;
    }
    byte_count += std::min(shard.unreleasable_bytes, report.used_bytes());
  }
  unreleasable_bytes_ = std::min(unreleasable_bytes_, byte_count);
  if (now < period_start_ + kExhaustionDelay) return;
  previous_unreleasable_bytes_ = std::exchange(unreleasable_bytes_, byte_count);
  previous_peak_used_bytes_ = std::exchange(peak_used_bytes_, used_bytes);
  period_start_ = now;
}

// Restores that pass the first waiter keep their space for restore_grace_time, and a stream of them would starve it.
// So periods with and without overtaking alternate, unless its space depends on a node that is down.
pb::Overtaking SpaceAllocator::GetOvertaking(const Shard* first_waiter) const {
  if (first_waiter == nullptr) return pb::OVERTAKING_NONE;
  const Duration wait_time = std::chrono::milliseconds(first_waiter->report.backlog().next_wait_ms());
  if (wait_time < kExhaustionDelay) return pb::OVERTAKING_NONE;
  const auto is_blocked = [](const auto& entry) { return entry.second.report.has_blocked_candidates(); };
  if (is_archive_stalled_ || std::ranges::any_of(shards_, is_blocked)) return pb::OVERTAKING_ALL;
  const int64_t period_index = wait_time / (config_.restore_grace_time + kOvertakingMargin);
  if (period_index % 2 == 1) return pb::OVERTAKING_NONE;
  return period_index == 0 ? pb::OVERTAKING_READERS : pb::OVERTAKING_ALL;
}

// Merges the shards' candidates, as far as each shard's list is complete.
uint64_t SpaceAllocator::GetReleaseCutoff(uint64_t excess_bytes) const {
  uint64_t complete_until_ms = std::numeric_limits<uint64_t>::max();
  std::vector<std::pair<uint64_t, uint64_t>> candidates;
  for (const auto& [id, shard] : shards_) {
    if (!shard.report.is_reclaiming()) return 0;
    for (const auto& candidate : shard.report.candidates()) {
      candidates.emplace_back(candidate.use_time_ms(), candidate.byte_count());
    }
    if (shard.report.has_more_candidates() && !shard.report.candidates().empty()) {
      complete_until_ms = std::min(complete_until_ms, candidates.back().first);
    }
  }
  std::ranges::sort(candidates);
  uint64_t cutoff_ms = 0;
  for (const auto& [use_time_ms, byte_count] : candidates) {
    if (excess_bytes == 0 || use_time_ms > complete_until_ms) break;
    cutoff_ms = use_time_ms;
    excess_bytes = SubtractOrZero(excess_bytes, byte_count);
  }
  return cutoff_ms;
}

// Bulk restores stop at the high watermark, which leaves the rest to writers and blocked readers. While no restore
// waits, each shard has a share in advance, so that a restore normally needs no report before it starts.
uint64_t SpaceAllocator::GetUsedBytesLimit(const Shard& shard, const Shard* first_waiter, bool is_exhausted,
                                           pb::Overtaking overtaking) const {
  const uint64_t used_bytes = shard.report.used_bytes();
  uint64_t promised_bytes = used_bytes;
  uint64_t reserved_bytes = 0;  // What the first waiter needs beyond its shard's limit.
  for (const auto& [id, other] : shards_) {
    if (&other == &shard) continue;
    const uint64_t other_bytes = std::max(other.report.used_bytes(), other.used_bytes_limit);
    promised_bytes += other_bytes;
    if (&other != first_waiter) continue;
    reserved_bytes = SubtractOrZero(other.report.used_bytes() + other.report.backlog().next_size(), other_bytes);
  }
  const uint64_t high_watermark = GetWatermark(config_.high_watermark_percent);
  const uint64_t free_bytes =
      SubtractOrZero(GetCapacity(), promised_bytes + (overtaking == pb::OVERTAKING_NONE ? reserved_bytes : 0));
  const uint64_t bulk_free_bytes =
      SubtractOrZero(is_exhausted ? GetCapacity() : high_watermark,
                     promised_bytes + (overtaking == pb::OVERTAKING_ALL ? 0 : reserved_bytes));
  if (first_waiter == nullptr) return used_bytes + bulk_free_bytes / (2 * uint64_t{shard_count_});
  const pb::SpaceReport::Backlog& backlog = shard.report.backlog();
  // A share that no restore of the shard can use would only keep the other shards from overtaking.
  const auto get_share = [overtaking](uint64_t demand_bytes, uint64_t min_size, uint64_t max_bytes) {
    return overtaking == pb::OVERTAKING_NONE || min_size <= max_bytes ? std::min(demand_bytes, max_bytes) : 0;
  };
  const uint64_t reader_share = get_share(backlog.reader_bytes(), backlog.min_reader_size(), free_bytes);
  const uint64_t bulk_share = backlog.bulk_bytes() == 0 ? 0
                                                        : get_share(backlog.reader_bytes() + backlog.bulk_bytes(),
                                                                    backlog.min_bulk_size(), bulk_free_bytes);
  // No release can make space for this restore below the high watermark.
  const bool needs_reserve = &shard == first_waiter && GetUnreleasableBytes() + backlog.next_size() > high_watermark &&
                             backlog.next_size() <= free_bytes;
  return used_bytes + std::max({reader_share, bulk_share, needs_reserve ? backlog.next_size() : 0});
}

}  // namespace firn::meta::hsm
