#include "archive/spool/local_volumes.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/retry_delays.h"

namespace firn {
namespace {

// Longer than the interval at which a shard asks about the volumes of its queued restores.
constexpr Duration kMinIdleTime = 3s;
constexpr uint64_t kSpoolShareDivisor = 4;
constexpr Duration kStartPollInterval = 200ms;

bool IsIdle(const LocalVolumes::Volume& volume, Duration min_idle_time) {
  return volume.reader_count == 0 && (!volume.last_use_time || GetNow() >= *volume.last_use_time + min_idle_time);
}

}  // namespace

LocalVolumes::LocalVolumes(VolumeDevice& files, Catalog& catalog, Duration cache_duration)
    : files_(files), catalog_(catalog), cache_duration_(std::max(cache_duration, kMinIdleTime)) {
  tasks_.Spawn(RunEviction());
}

LocalVolumes::Volume* LocalVolumes::Find(VolumeId volume) {
  const auto entry = volumes_.find(volume);
  return entry == volumes_.end() ? nullptr : &entry->second;
}

LocalVolumes::Volume& LocalVolumes::Add(VolumeId volume) {
  const auto [entry, is_new] = volumes_.try_emplace(volume);
  if (is_new) {
    entry->second.sequence = next_sequence_++;
    entry->second.is_replacement = discarded_volumes_.erase(volume) > 0;
  }
  return entry->second;
}

// A file that cannot be removed is found again at the next start.
Task<> LocalVolumes::Evict(VolumeId volume) {
  FIRN_CHECK(IsSiteVolume(volume) || catalog_.FindVolume(volume).value_or(pb::VolumeRecord()).has_stored(),
             "volume {:#x} is not stored", volume);
  volumes_.erase(volume);
  for (const auto& [id, error] : co_await files_.Remove({volume}))
    spdlog::error("cannot remove the cached volume {:#x}: {}", id, error.ToString());
}

bool LocalVolumes::Discard(VolumeId volume) {
  const Volume* state = Find(volume);
  if (state == nullptr) return true;
  if (!state->is_cached || state->is_replacement) return false;
  spdlog::warn("the cached volume {:#x} has wrong bytes, and is recalled again", volume);
  discarded_volumes_.insert(volume);
  tasks_.Spawn(Evict(volume));
  return true;
}

Task<> LocalVolumes::MarkStored(VolumeId volume) {
  Volume& state = volumes_.at(volume);
  state.is_cached = true;
  if (IsIdle(state, kMinIdleTime)) co_await Evict(volume);
}

uint64_t LocalVolumes::SumSizes(bool is_cached) const {
  uint64_t sum = 0;
  for (const auto& [id, volume] : volumes_) sum += volume.is_cached == is_cached ? volume.size : 0;
  return sum;
}

Task<Result<DiskSpace>> LocalVolumes::GetSpace(VolumeDevice::Use use) {
  Result<DiskSpace> space =
      co_await (use == VolumeDevice::Use::kRepacking ? files_.GetRepackingSpace() : files_.GetSpace());
  if (space.ok()) space->available_bytes = (space->available_bytes + SumSizes(false) + SumSizes(true)) / 2;
  co_return space;
}

Task<Result<bool>> LocalVolumes::HasSpoolSpace(uint64_t byte_count) {
  uint64_t largest_size = 0;
  for (const auto& [id, volume] : volumes_) largest_size = std::max(largest_size, volume.is_cached ? 0 : volume.size);
  return MakeSpace(byte_count + largest_size);
}

Task<Result<bool>> LocalVolumes::MakeSpace(uint64_t byte_count) {
  while (true) {
    const Result<DiskSpace> space = co_await files_.GetSpace();
    FIRN_CO_RETURN_IF_ERROR(space);
    if (space->available_bytes >= reserved_bytes_ + byte_count) co_return true;
    const VolumeId volume = FindIdleVolume();
    if (volume == 0) co_return false;
    co_await Evict(volume);
  }
}

Task<> LocalVolumes::WaitForSpace(uint64_t byte_count, Purpose purpose, Function<bool()>& may_start) {
  while (true) {
    while (!may_start()) co_await Sleep(kStartPollInterval);
    const Result<DiskSpace> space = co_await files_.GetSpace();
    const uint64_t capacity = space.ok() ? space->available_bytes + SumSizes(false) + SumSizes(true) : 0;
    const uint64_t spool_share =
        purpose == Purpose::kRecall && byte_count <= capacity / 2 ? capacity / kSpoolShareDivisor : 0;
    const Result<bool> has_space =
        co_await MakeSpace(byte_count + spool_share - std::min(spool_share, SumSizes(false)));
    if (!has_space.ok() || !*has_space) {
      co_await Sleep(kBackgroundRetryDelay);
    } else if (may_start()) {
      co_return;
    }
  }
}

VolumeId LocalVolumes::FindIdleVolume() const {
  VolumeId oldest = 0;
  for (const auto& [id, volume] : volumes_) {
    if (!volume.is_cached || !IsIdle(volume, kMinIdleTime)) continue;
    if (oldest == 0 || volume.last_use_time < volumes_.at(oldest).last_use_time) oldest = id;
  }
  return oldest;
}

Task<> LocalVolumes::RunEviction() {
  while (true) {
    co_await Sleep(kBackgroundRetryDelay);
    for (auto next = volumes_.begin(); next != volumes_.end();) {
      const VolumeId volume = next->first;
      // A site volume has no other copy that a later restore could need.
      if (next->second.is_cached && IsIdle(next->second, IsSiteVolume(volume) ? kMinIdleTime : cache_duration_))
        co_await Evict(volume);
      next = volumes_.upper_bound(volume);
    }
  }
}

}  // namespace firn
