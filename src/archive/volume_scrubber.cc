#include "archive/volume_scrubber.h"

#include <algorithm>

#include "common/limits.h"
#include "common/retry_delays.h"

namespace firn {
namespace {

constexpr Duration kMinPassPause = 60s;
constexpr int kPauseFactor = 20;  // After each volume, as a multiple of the time that it took.
constexpr Duration kRequiredIdleTime = 30s;
// A node that is never idle still scrubs, on whichever drive is free.
constexpr Duration kMaxIdleWait = 10min;
constexpr Duration kSkipPause = 1ms;
constexpr size_t kPageSize = 1024;

Task<Result<std::string>> ReadRange(DriveHandle& drive, uint64_t offset, uint64_t length) {
  Result<std::vector<Result<std::string>>> results =
      co_await drive.Read(std::vector(1, DriveHandle::Range{offset, length}));
  FIRN_CO_RETURN_IF_ERROR(results);
  co_return std::move(results->front());
}

}  // namespace

VolumeScrubber::VolumeScrubber(NodeId node, VolumeStore& store, DrivePool& drives, Duration period,
                               Duration recall_interval)
    : node_(node),
      store_(store),
      drives_(drives),
      recall_interval_(recall_interval),
      schedule_(store.GetCatalog().GetStore(), period) {
  tasks_.Spawn(RunPasses());
  tasks_.Spawn(RecheckUnreadableVolumes());
}

void VolumeScrubber::FillStatus(pb::ArchiveNodeStatus& status) const {
  status.set_bytes_scrubbed(scrubbed_bytes_);
  status.set_scrub_lag_s(schedule_.GetLag(GetVolumeCount()) / 1s);
}

Task<> VolumeScrubber::RunPasses() {
  Catalog& catalog = store_.GetCatalog();
  while (true) {
    co_await Sleep(schedule_.LimitPassPause(kMinPassPause));
    for (std::optional<VolumeId> volume = catalog.FindNextVolume(catalog.GetSummary().scrub_cursor()); volume;
         volume = catalog.FindNextVolume(*volume)) {
      if (IsSyntheticVolume(*volume) || IsSiteVolume(*volume)) break;  // These have the highest ids.
      if (!IsDue(*volume)) {
        FinishVolume(*volume);
        co_await Sleep(kSkipPause);
        continue;
      }
      std::optional<CatalogEntry> cursor;
      TimePoint start;
      while (true) {
        co_await WaitForIdleDrives();
        start = GetNow();
        const Status status = co_await ScrubVolume(*volume, Selection::kAllCopies, cursor);
        if (status.ok()) store_.GetDevice().RecordVerification(*volume);
        // A volume whose recall never succeeds must not stop the pass.
        if (status.ok() || (status.code() == pb::UNAVAILABLE && store_.GetUnreadableVolumes().contains(*volume))) break;
        if (status.code() == pb::UNAVAILABLE) co_await Sleep(kRepairRetryDelay);
      }
      FinishVolume(*volume);
      std::ignore = co_await catalog.Sync();  // A lost cursor only repeats some reads.
      co_await Sleep(std::min(kPauseFactor * (GetNow() - start), schedule_.GetSlack(GetVolumeCount())));
    }
    if (catalog.GetSummary().scrub_cursor() != 0) catalog.SetScrubCursor(0);
    schedule_.FinishPass();
  }
}

void VolumeScrubber::FinishVolume(VolumeId volume) {
  store_.GetCatalog().SetScrubCursor(volume);
  schedule_.AddProgress(1);
}

bool VolumeScrubber::IsDue(VolumeId volume) const {
  const pb::VolumeRecord record = *store_.GetCatalog().FindVolume(volume);
  const WallTime time = record.stored().verification_time();
  return time == 0 || (recall_interval_ > 0s && GetWallTime() - time >= recall_interval_.count());
}

Task<> VolumeScrubber::WaitForIdleDrives() {
  const TimePoint deadline = GetNow() + std::min(kMaxIdleWait, schedule_.GetSlack(GetVolumeCount()));
  while (GetNow() < std::min(deadline, drives_.GetLastUseTime() + kRequiredIdleTime)) {
    co_await SleepUntil(std::min(deadline, drives_.GetLastUseTime() + kRequiredIdleTime));
  }
}

Task<> VolumeScrubber::VerifyRecalledVolumes() {
  for (const VolumeId volume : store_.GetDevice().ListUnverifiedVolumes()) {
    std::optional<CatalogEntry> cursor;
    Status status(pb::SESSION_EXPIRED);
    // Any other request takes the drive away, and the verification must still end on a busy node.
    while (status.code() == pb::SESSION_EXPIRED) status = co_await ScrubVolume(volume, Selection::kAllCopies, cursor);
    if (status.ok()) store_.GetDevice().RecordVerification(volume);
  }
}

Task<> VolumeScrubber::RecheckUnreadableVolumes() {
  while (true) {
    co_await Sleep(kRepairRetryDelay);
    co_await VerifyRecalledVolumes();
    for (const auto& [volume, error_time] : std::map(store_.GetUnreadableVolumes())) {
      std::optional<CatalogEntry> cursor;
      const TimePoint start = GetNow();
      if ((co_await ScrubVolume(volume, Selection::kUnreadableCopies, cursor)).ok()) {
        store_.ForgetUnreadableVolume(volume, start);
      }
    }
  }
}

Task<Status> VolumeScrubber::ScrubVolume(VolumeId volume, Selection selection, std::optional<CatalogEntry>& cursor) {
  std::optional<LocalDriveLease> holder;
  while (true) {
    std::vector<CatalogEntry> copies = store_.GetCatalog().ListVolumeCopies(volume, cursor, kPageSize);
    if (copies.empty()) co_return Status();
    const CatalogEntry last_copy = copies.back();
    if (selection == Selection::kUnreadableCopies) {
      std::erase_if(copies, [](const CatalogEntry& copy) { return !copy.record.is_unreadable(); });
    }
    if (!copies.empty()) {
      if (!holder) {
        FIRN_CO_RETURN_IF_ERROR(store_.GetDevice().RequireOnline(volume));
        holder.emplace(drives_, DriveLease{.purpose = pb::DriveStatus::BACKGROUND, .volume = volume, .holder = node_});
        co_await holder->WaitUntilGranted();
      }
      FIRN_CO_RETURN_IF_ERROR(co_await VerifyCopies(*holder->Get(), std::move(copies), cursor));
    }
    cursor = last_copy;
  }
}

Task<Status> VolumeScrubber::VerifyCopies(DriveLease& lease, std::vector<CatalogEntry> copies,
                                          std::optional<CatalogEntry>& cursor) {
  // Without this bound on the scanner, a truncated volume would fail the intact copies before its end too.
  const Result<uint64_t> size = co_await store_.GetDevice().GetSize(lease.volume);
  const uint64_t end_offset = std::min(size.ok() ? *size : kMaxFileSize, GetEndOffset(copies.back().record));
  VolumeScanner scanner(lease.volume, end_offset,
                        [&](uint64_t begin, uint64_t length) { return ReadRange(*lease.drive, begin, length); });
  for (const CatalogEntry& copy : copies) {
    const Status status = GetEndOffset(copy.record) > end_offset
                              ? Status(pb::CORRUPTED, "the volume is missing or truncated", kIncompleteCopy)
                              : co_await scanner.VerifyCopy(copy.id, copy.record);
    FIRN_CO_RETURN_IF_ERROR(DrivePool::CheckLease(lease));
    if (status.code() == pb::UNAVAILABLE) co_return status;
    if (status.code() == pb::CORRUPTED && !copy.record.is_bad() && store_.GetDevice().DiscardCachedFile(lease.volume))
      co_return Status(pb::UNAVAILABLE, status.message());
    store_.SetCopyStatus(copy, status);
    scrubbed_bytes_ += copy.record.size();
    cursor = copy;
  }
  co_return Status();
}

}  // namespace firn
