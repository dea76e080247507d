#include "archive/spool/recall_queue.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/retry_delays.h"

namespace firn {
namespace {

constexpr size_t kMaxRecallCount = 4096;
// Repairs, repacks and scrubbing would otherwise recall more than the disk holds, ahead of the restores.
constexpr int kMaxBackgroundRecallCount = 8;
constexpr size_t kMaxDownloadCount = 256;  // Many, so that the site's software can order them by tape and position.
constexpr Duration kRequestLifetime = 1min;
// Background work looks for its volume only every few seconds, and must find it before its eviction.
constexpr Duration kBackgroundGraceTime = 30s;
constexpr Duration kMaxRetryDelay = 10s;
// A volume is unreadable once both are reached.
constexpr int kMinMediumFailureCount = 3;
constexpr Duration kMinMediumFailureTime = 30s;
constexpr Duration kPreemptionInterval = 2 * kBackgroundRetryDelay;  // A recall looks for space twice in this time.
constexpr int kMaxPreemptionCount = 16;

Task<bool> HasDigest(std::optional<FileDigest> digest, const RemoteStore::Download& file) {
  co_return file.digest == digest;
}

}  // namespace

RecallQueue::RecallQueue(RemoteStore& remote, SiteArchive& site, TransferDirectory& transfers, LocalVolumes& local,
                         VolumePresence& presence, Catalog& catalog, Duration recall_latency, Installer install)
    : remote_(remote),
      site_(site),
      transfers_(transfers),
      local_(local),
      presence_(presence),
      catalog_(catalog),
      recall_latency_(recall_latency),
      install_(std::move(install)) {
  tasks_.Spawn(RunPreemption());
  tasks_.Spawn(DropEndedRecalls());
  tasks_.Spawn(transfers_.RunCleanup());
}

void RecallQueue::Start(VolumeId volume, bool is_background) {
  if (const auto entry = recalls_.find(volume); entry != recalls_.end()) {
    entry->second.request_time = GetNow();
    return;
  }
  if (recalls_.size() >= kMaxRecallCount) return;
  // The recall of an unreadable volume may never end, and so must not keep the others from starting.
  const auto is_background_recall = [](const auto& item) {
    return item.second.is_background && item.second.medium_failure_count == 0;
  };
  if (is_background && std::ranges::count_if(recalls_, is_background_recall) >= kMaxBackgroundRecallCount) return;
  Recall& recall = recalls_[volume];
  recall.request_time = GetNow();
  recall.overdue_time = GetNow() + recall_latency_;
  recall.is_background = is_background;
  recall.task.Spawn(RunRecall(volume, recall));
}

void RecallQueue::Cancel(VolumeId volume) {
  recalls_.erase(volume);
  medium_errors_.erase(volume);
}

Status RecallQueue::GetMediumError(VolumeId volume) const {
  const auto error = medium_errors_.find(volume);
  return error == medium_errors_.end() ? Status() : error->second;
}

pb::RecallState RecallQueue::GetState(VolumeId volume) const {
  const auto entry = recalls_.find(volume);
  if (entry == recalls_.end()) return recalls_.size() < kMaxRecallCount ? pb::RECALL_OFFLINE : pb::RECALL_OVERDUE;
  return entry->second.error.ok() && GetNow() < entry->second.overdue_time ? pb::RECALL_RUNNING : pb::RECALL_OVERDUE;
}

void RecallQueue::FillStatus(pb::ArchiveNodeStatus& status) const {
  status.set_pending_recalls(recalls_.size());
  status.set_recalls_completed(completed_count_);
  for (const auto& [volume, recall] : recalls_) {
    if (status.storage_error().empty()) status.set_storage_error(recall.error.message());
  }
}

Task<> RecallQueue::RunRecall(VolumeId volume, Recall& recall) {
  // The restore may end with the other copy, but the node must still learn whether its own is readable.
  const auto is_needed = [&] {
    return GetNow() < recall.request_time + kRequestLifetime ||
           (recall.medium_failure_count > 0 && !medium_errors_.contains(volume));
  };
  for (Duration delay = kForegroundRetryDelay; is_needed(); delay = std::min(2 * delay, kMaxRetryDelay)) {
    const Status status = co_await RecallVolume(volume, recall);
    if (status.ok()) break;
    if (recall.error.ok()) spdlog::error("cannot recall volume {:#x}: {}", volume, status.message());
    recall.error = Status(pb::UNAVAILABLE, fmt::format("cannot recall volume {}: {}", volume, status.message()));
    co_await Sleep(GetRandomDuration(delay / 2, delay));
  }
  recall_ended_.NotifyAll();
}

Task<Status> RecallQueue::RecallVolume(VolumeId volume, Recall& recall) {
  if (IsSiteVolume(volume)) {
    const std::optional<CatalogEntry> copy = site_.FindCopy(volume);
    if (!copy) co_return Status();
    if (const Status status = co_await site_.Prepare(copy->record); status.code() != pb::NOT_FOUND)
      FIRN_CO_RETURN_IF_ERROR(status);
    co_return co_await RunDownload(recall, copy->record.size(), [&] { return DownloadSiteVolume(copy->record); });
  }
  const pb::VolumeRecord record = catalog_.FindVolume(volume).value_or(pb::VolumeRecord());
  const std::optional<pb::StoredVolume> stored = record.has_stored() ? std::optional(record.stored()) : std::nullopt;
  const std::string name = GetVolumeObjectName(volume);
  const Result<uint64_t> size =
      stored ? Result<uint64_t>(stored->size()) : co_await remote_.GetSize(name, std::nullopt);
  FIRN_CO_RETURN_IF_ERROR(size);
  if (const Status status = co_await remote_.GetBackend().Prepare(name); status.code() != pb::NOT_FOUND)
    FIRN_CO_RETURN_IF_ERROR(status);
  co_return co_await RunDownload(recall, *size, [&] { return DownloadVolume(volume, stored); });
}

Task<Status> RecallQueue::RunDownload(Recall& recall, uint64_t byte_count, Function<Task<Status>()> download) {
  for (;; ++recall.preemption_count) {
    recall.download_result = {};
    TaskScope scope;
    scope.Spawn(WaitAndDownload(recall, byte_count, download()));
    if (std::optional<Status> status = co_await recall.download_result.Take()) co_return *std::move(status);
  }
}

Task<> RecallQueue::WaitAndDownload(Recall& recall, uint64_t byte_count, Task<Status> download) {
  recall.is_waiting_to_download = true;
  const auto may_start = [&] {
    return download_count_ < kMaxDownloadCount && (recall.preemption_count == 0 || GetNow() >= resumption_time_);
  };
  recall.download_result.Set(co_await local_.RunWithSpace(byte_count, LocalVolumes::Purpose::kRecall,
                                                          CountDownload(recall, std::move(download)), may_start));
}

Task<Status> RecallQueue::CountDownload(Recall& recall, Task<Status> download) {
  recall.is_waiting_to_download = false;
  ++download_count_;
  const absl::Cleanup finish = [this] { --download_count_; };
  co_return co_await download;
}

DownloadObserver RecallQueue::MakeObserver(VolumeId volume) {
  return [&recall = recalls_.at(volume)](const std::string& path) {
    recall.download_path = path;
    recall.download_start_time = GetNow();
  };
}

// The youngest downloads go first, because they lose the least. Each preemption doubles the time for which a download
// is safe from the next, so each one ends.
Task<> RecallQueue::RunPreemption() {
  while (true) {
    co_await Sleep(kPreemptionInterval);
    int waiting_count = 0;
    std::multimap<TimePoint, VolumeId, std::greater<>> overdue_volumes;
    for (const auto& [volume, recall] : recalls_) {
      if (recall.is_waiting_to_download && recall.preemption_count == 0 && !recall.is_background) ++waiting_count;
      if (recall.download_path.empty() || recall.preemption_count >= kMaxPreemptionCount) continue;
      if ((GetNow() - recall.download_start_time) / (1 << recall.preemption_count) >=
          std::max(recall_latency_, kPreemptionInterval))
        overdue_volumes.emplace(recall.download_start_time, volume);
    }
    for (const auto& [start_time, volume] : overdue_volumes) {
      if (waiting_count > 0 && co_await PreemptIfEmpty(volume)) --waiting_count;
    }
  }
}

Task<bool> RecallQueue::PreemptIfEmpty(VolumeId volume) {
  const auto get_path = [&] { return recalls_.contains(volume) ? recalls_.at(volume).download_path : ""; };
  const std::string path = get_path();
  if (path.empty()) co_return false;
  const Result<std::shared_ptr<File>> file = co_await transfers_.GetDisk().OpenFile(path, Disk::OpenMode::kReadOnly);
  Result<uint64_t> size = uint64_t{0};
  if (file.ok()) size = co_await (*file)->GetSize();
  if (!size.ok() || *size > 0 || get_path() != path) co_return false;
  Recall& recall = recalls_.at(volume);
  recall.download_path.clear();
  recall.download_result.Set(std::nullopt);
  resumption_time_ = GetNow() + kPreemptionInterval;
  co_return true;
}

Task<Status> RecallQueue::DownloadSiteVolume(pb::CopyRecord copy) {
  const VolumeId volume = copy.volume();
  const Result<RemoteStore::Download> download = co_await site_.Download(std::move(copy), MakeObserver(volume));
  recalls_.at(volume).download_path.clear();
  if (download.code() == pb::CORRUPTED) co_return Status();
  FIRN_CO_RETURN_IF_ERROR(download);
  FIRN_CO_RETURN_IF_ERROR(co_await install_(volume, download->path));
  LocalVolumes::Volume& state = AddLocalVolume(volume, download->digest.size);
  state.is_cached = true;
  state.verified_checksum = download->digest.checksum;
  co_return Status();
}

Task<Status> RecallQueue::DownloadVolume(VolumeId volume, std::optional<pb::StoredVolume> stored) {
  const std::optional<FileDigest> expected_digest =
      stored ? std::optional(FileDigest{stored->size(), stored->checksum()}) : std::nullopt;
  const Result<RemoteStore::Download> download = co_await remote_.DownloadObject(
      GetVolumeObjectName(volume), std::bind_front(&HasDigest, expected_digest), MakeObserver(volume));
  recalls_.at(volume).download_path.clear();
  if (download.ok() || download.code() == pb::NOT_FOUND) {
    medium_errors_.erase(volume);
    recalls_.at(volume).medium_failure_count = 0;
  } else if (stored) {
    co_await RecordFailedDownload(volume, download.status());
  }
  if (download.code() == pb::NOT_FOUND && stored) {
    presence_.RecordSize(volume, 0);
    co_return Status();
  }
  FIRN_CO_RETURN_IF_ERROR(download);
  if (const Status status = co_await install_(volume, download->path); !status.ok()) {
    co_await transfers_.RemoveFile(download->path);
    co_return status;
  }
  if (stored) {
    presence_.RecordSize(volume, download->digest.size);
    presence_.RecordDownload(volume, /*matches_upload=*/download->digest == expected_digest);
    // The file must stay until the scrubber has read it.
    if (presence_.GetUnverifiedVolumes().contains(volume)) recalls_.at(volume).is_background = true;
  }
  AddLocalVolume(volume, download->digest.size).is_cached = stored.has_value();
  co_return Status();
}

LocalVolumes::Volume& RecallQueue::AddLocalVolume(VolumeId volume, uint64_t size) {
  LocalVolumes::Volume& state = local_.Add(volume);
  state.size = std::max(state.size, size);
  state.may_be_remote = true;
  state.last_use_time = GetNow() + (recalls_.at(volume).is_background ? kBackgroundGraceTime : 0s);
  ++completed_count_;
  return state;
}

Task<> RecallQueue::RecordFailedDownload(VolumeId volume, Status error) {
  const bool is_backend_working = (co_await remote_.CheckIdentity(VolumeBackend::ObjectKind::kVolume)).ok() &&
                                  (co_await remote_.CheckIdentityContent(VolumeBackend::ObjectKind::kMetadata)).ok();
  Recall& recall = recalls_.at(volume);
  if (recall.medium_failure_count == 0) recall.first_medium_failure_time = GetNow();
  recall.medium_failure_count = is_backend_working ? recall.medium_failure_count + 1 : 0;
  if (recall.medium_failure_count >= kMinMediumFailureCount &&
      GetNow() >= recall.first_medium_failure_time + kMinMediumFailureTime) {
    medium_errors_[volume] = Status(pb::IO_ERROR, error.message());
  }
}

// A task cannot destroy the scope that runs it.
Task<> RecallQueue::DropEndedRecalls() {
  while (true) {
    co_await recall_ended_.Wait();
    std::erase_if(recalls_, [](const auto& item) { return item.second.task.GetTaskCount() == 0; });
  }
}

}  // namespace firn
