#include "data/disk_maintainer.h"

#include <cmath>
#include <ranges>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

namespace firn {
namespace {

constexpr size_t kPageSize = 1024;
constexpr Duration kPagePause = 2ms;
constexpr size_t kMaxConcurrentMoves = 16;
constexpr Duration kPollInterval = 1s;
constexpr int kFruitlessPauseFactor = 10;  // As a multiple of the duration of a pass that has moved nothing.

// Balancing starts when a disk's fill exceeds the node's mean by both of these, and ends at kBalancedFillRatio.
constexpr double kMaxFillRatio = 1.05;
constexpr double kMaxFillDifference = 0.005;
constexpr double kBalancedFillRatio = 1.02;
// An added disk raises the node's share, and what then arrives from other nodes fills that disk first.
constexpr Duration kBalancingDelay = 10s;

}  // namespace

DiskMaintainer::DiskMaintainer(ChunkStore& store, ChunkRepairer& repairer, MapClient& maps)
    : store_(store), disks_(store.GetDisks()), repairer_(repairer), maps_(maps) {
  tasks_.Spawn(WatchDisks());
  tasks_.Spawn(RunPasses());
  tasks_.Spawn(RunSegmentSearches());
}

bool DiskMaintainer::IsReconciling() const {
  return is_checking_ || std::ranges::any_of(disks_.GetDisks() | std::views::values, [this](const DataDisk& disk) {
           return disk.has_returned || HasUnscheduledRepairs(disk);
         });
}

bool DiskMaintainer::HasUnscheduledRepairs(const DataDisk& disk) const {
  return disk.GetRecord().chunk_count() > 0 && disks_.HasFailed(disk) && !scheduled_disks_.contains(&disk);
}

bool DiskMaintainer::NeedsDrain(const DataDisk& disk) const {
  return disk.GetRecord().chunk_count() > 0 && !disks_.IsActive(disk) && !disks_.HasFailed(disk);
}

double DiskMaintainer::ComputeMeanFill() const {
  double used_bytes = 0;
  double usable_bytes = 1;
  for (const DataDisk& disk : disks_.GetDisks() | std::views::values) {
    if (!IsBalanced(disk)) continue;
    used_bytes += static_cast<double>(disk.GetRecord().bytes_used());
    usable_bytes += disk.GetUsableBytes();
  }
  return used_bytes / usable_bytes;
}

bool DiskMaintainer::NeedsBalancing() const {
  const double mean = ComputeMeanFill();
  return std::ranges::any_of(disks_.GetDisks() | std::views::values, [&](const DataDisk& disk) {
    return IsBalanced(disk) && disk.GetRecord().chunk_count() > 0 &&
           disk.GetFill() > std::max(kMaxFillRatio * mean, mean + kMaxFillDifference);
  });
}

// Apart from the passes, during one of which a disk may recover, take new chunks and fail again.
Task<> DiskMaintainer::WatchDisks() {
  Notifier& changed = disks_.GetChangeNotifier();
  while (disks_.GetDisks().size() == 1) co_await changed.Wait();
  const auto has_recovered = [this](const DataDisk* disk) { return !disks_.HasFailed(*disk); };
  while (true) {
    std::erase_if(scheduled_disks_, has_recovered);
    std::erase_if(scheduling_disks_, has_recovered);
    tasks_.Spawn(disks_.StoreCapacities());
    co_await changed.Wait(GetNow() + kPollInterval);
  }
}

Task<> DiskMaintainer::RunPasses() {
  const auto disks = disks_.GetDisks() | std::views::values;
  Notifier& changed = disks_.GetChangeNotifier();
  while (disks.size() == 1) co_await changed.Wait();
  TimePoint drain_time = GetNow();
  TimePoint balancing_time = GetNow() + kBalancingDelay;
  while (true) {
    if (disks_.IsActive(disks.front())) std::ignore = co_await disks.front().MeasureSpace();
    if (maps_.GetMap().chunk_placements_size() > 1 || !NeedsBalancing())
      balancing_time = std::max(balancing_time, GetNow() + kBalancingDelay);
    const bool is_balancing = GetNow() >= balancing_time;
    const bool is_draining =
        GetNow() >= drain_time && std::ranges::any_of(disks, [this](const DataDisk& disk) { return NeedsDrain(disk); });
    if (IsReconciling() || is_draining || is_balancing) {
      const TimePoint start = GetNow();
      moved_count_ = 0;
      co_await RunPass(is_balancing);
      drain_time = GetNow() + (moved_count_ == 0 ? kFruitlessPauseFactor * (GetNow() - start) : 0s);
      balancing_time = drain_time + kBalancingDelay;
    }
    co_await changed.Wait(GetNow() + kPollInterval);
  }
}

Task<> DiskMaintainer::RunPass(bool is_balancing) {
  const auto disks = disks_.GetDisks() | std::views::values;
  std::set<const DataDisk*> returned_disks;
  for (DataDisk& disk : disks) {
    if (std::exchange(disk.has_returned, false)) {
      returned_disks.insert(&disk);
      scheduled_disks_.erase(&disk);
    }
    if (!HasUnscheduledRepairs(disk)) continue;
    spdlog::warn("repairing the {} chunks of the disk {}", disk.GetRecord().chunk_count(), disk.GetRecord().path());
    scheduling_disks_.insert(&disk);
  }
  is_checking_ = !returned_disks.empty();
  TaskScope moves;
  for (ChunkId cursor;; co_await Sleep(kPagePause)) {
    const std::vector<SegmentEntry> page = store_.ListRecords(cursor, kPageSize);
    if (page.empty()) break;
    cursor = page.back().id;
    // A move takes hours where a scan takes minutes, so moves yield to a disk that has failed or returned meanwhile.
    const bool may_move = !IsReconciling();
    if (!may_move && scheduling_disks_.empty() && returned_disks.empty()) break;
    const double fill_limit = is_balancing ? kBalancedFillRatio * ComputeMeanFill() : HUGE_VAL;
    std::vector<SegmentEntry> unchecked_entries;
    for (const SegmentEntry& entry : page) {
      DataDisk& source = disks_.GetDisk(entry.record.segment());
      if (scheduling_disks_.contains(&source)) {
        co_await repairer_.WaitForCapacity();
        repairer_.Schedule(entry.id, 0s);
      } else if (returned_disks.contains(&source)) {
        unchecked_entries.push_back(entry);
      } else if (may_move) {
        co_await moves.WaitUntilAtMost(kMaxConcurrentMoves - 1);
        if (DataDisk* target = ChooseTarget(source, entry.record.length(), fill_limit))
          moves.Spawn(MoveChunk(entry, source, *target));
      }
    }
    if (unchecked_entries.empty()) continue;
    co_await repairer_.WaitForCapacity();
    co_await store_.CheckRecords(std::move(unchecked_entries), /*verify_content=*/false);
  }
  co_await moves.WaitUntilAtMost(0);
  scheduled_disks_.merge(std::exchange(scheduling_disks_, {}));
  is_checking_ = false;
}

DataDisk* DiskMaintainer::ChooseTarget(DataDisk& source, int64_t length, double fill_limit) {
  const auto get_fill = [this](const DataDisk& disk, int64_t added_bytes) {
    return disk.GetFill(moving_bytes_[disk.GetNumber()] + added_bytes);
  };
  const bool is_draining = NeedsDrain(source);
  if (!is_draining && (!IsBalanced(source) || get_fill(source, 0) <= fill_limit)) return nullptr;
  DataDisk* target = nullptr;
  for (DataDisk& disk : disks_.GetDisks() | std::views::values) {
    if (!IsBalanced(disk) || disk.IsStalled() || std::cmp_less(disk.GetAvailableBytes(), length)) continue;
    if (target == nullptr || get_fill(disk, length) < get_fill(*target, length)) target = &disk;
  }
  return target != nullptr && (is_draining || get_fill(*target, length) < get_fill(source, 0)) ? target : nullptr;
}

// The index takes the new copy only if the chunk is still in the same segment. A bad chunk is left to its repair.
Task<> DiskMaintainer::MoveChunk(SegmentEntry entry, DataDisk& source, DataDisk& target) {
  const auto add_bytes = [&](int64_t length) {
    moving_bytes_[source.GetNumber()] -= length;
    moving_bytes_[target.GetNumber()] += length;
  };
  add_bytes(entry.record.length());
  const absl::Cleanup subtract = [&] { add_bytes(-int64_t{entry.record.length()}); };
  Result<std::string> data = co_await store_.Read(entry.id, 0, 0);
  if (!data.ok() || !IsBalanced(target)) co_return;
  std::vector<ChunkWrite> writes;
  writes.push_back({entry.id, *std::move(data), entry.record.segment()});
  if ((co_await DiskSet::WriteToDisk(target, writes)).ok()) ++moved_count_;
}

// One disk at a time, because a search holds the disk's list of files.
Task<> DiskMaintainer::RunSegmentSearches() {
  const auto disks = disks_.GetDisks() | std::views::values;
  while (true) {
    const auto disk = std::ranges::find_if(disks, &DataDisk::may_have_forgotten_segments);
    if (disk == disks.end()) {
      co_await disks_.GetChangeNotifier().Wait();
      continue;
    }
    (*disk).may_have_forgotten_segments = false;
    co_await (*disk).GetSegments().ReplayForgottenSegments();
  }
}

}  // namespace firn
