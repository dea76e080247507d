#include "archive/spool/volume_uploader.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "archive/spool/volume_index.h"
#include "common/retry_delays.h"

namespace firn {
namespace {

constexpr size_t kMaxUploadCount = 16;
constexpr Duration kPollInterval = 200ms;
constexpr Duration kMaxRetryDelay = 20s;
constexpr size_t kCopiesPerPage = 1024;

}  // namespace

VolumeUploader::VolumeUploader(VolumeStore& store, SpooledDevice& device)
    : store_(store), catalog_(store.GetCatalog()), device_(device), local_(device.GetLocalVolumes()) {
  tasks_.Spawn(RunUploads());
  tasks_.Spawn(RestoreLostIndexes());
}

void VolumeUploader::FillStatus(pb::ArchiveNodeStatus& status) const {
  status.set_uploads_completed(completed_count_);
  if (failures_.empty() || !status.storage_error().empty()) return;
  const auto& [volume, failure] = *failures_.begin();
  status.set_storage_error(fmt::format("cannot store volume {}: {}", volume, failure.error.message()));
}

// The oldest volume goes first, which also frees the spool for the verification of the others.
Task<> VolumeUploader::RunUploads() {
  while (true) {
    co_await Sleep(kPollInterval);
    std::erase_if(failures_, [this](const auto& item) { return local_.Find(item.first) == nullptr; });
    std::map<uint64_t /*sequence*/, VolumeId> volumes;
    for (const auto& [volume, state] : local_.GetAll()) {
      if (IsReady(volume, state)) volumes.emplace(state.sequence, volume);
    }
    for (const auto& [sequence, volume] : volumes) {
      co_await uploads_.WaitUntilAtMost(kMaxUploadCount - 1);
      const LocalVolumes::Volume* state = local_.Find(volume);
      if (state != nullptr && IsReady(volume, *state)) uploads_.Spawn(RunUpload(volume));
    }
  }
}

bool VolumeUploader::IsReady(VolumeId volume, const LocalVolumes::Volume& state) const {
  if (state.is_cached || state.is_uploading || !store_.GetRecovery().GetScanError(volume).ok()) return false;
  if (const auto failure = failures_.find(volume); failure != failures_.end() && GetNow() < failure->second.retry_time)
    return false;
  const pb::VolumeRecord record = catalog_.FindVolume(volume).value_or(pb::VolumeRecord());
  return !record.is_open() && record.copy_count() > 0 && record.unidentified_ranges().empty();
}

Task<> VolumeUploader::RunUpload(VolumeId volume) {
  LocalVolumes::Volume& state = *local_.Find(volume);
  state.is_uploading = state.may_be_remote = true;
  const std::string index_path = device_.GetTransfers().MakePath();
  Status status = co_await StoreVolume(volume, index_path);
  co_await device_.GetTransfers().RemoveFile(index_path);
  state.is_uploading = false;
  if (status.ok()) {
    failures_.erase(volume);
    ++completed_count_;
    co_return co_await local_.MarkStored(volume);
  }
  Failure& failure = failures_[volume];
  if (failure.error.ok())
    spdlog::error("cannot store volume {:#x}, which stays in the spool: {}", volume, status.ToString());
  failure.error = std::move(status);
  failure.delay = std::clamp(2 * failure.delay, kBackgroundRetryDelay, kMaxRetryDelay);
  failure.retry_time = GetNow() + GetRandomDuration(failure.delay / 2, failure.delay);
}

Task<Status> VolumeUploader::StoreVolume(VolumeId volume, std::string index_path) {
  if (catalog_.FindVolume(volume)->has_stored()) co_return co_await catalog_.Sync();  // Only this step had failed.
  // Without a back end, each attempt would read the whole volume in vain.
  FIRN_CO_RETURN_IF_ERROR(co_await device_.GetRemoteStore().CheckIdentity(VolumeBackend::ObjectKind::kVolume));
  FIRN_CO_RETURN_IF_ERROR(co_await device_.GetLedger().AddVolume(volume));
  pb::StoredVolume stored;
  stored.set_upload_time(GetWallTime());
  stored.set_verification_time(stored.upload_time());
  const Future<Result<FileDigest>> digest;
  std::vector<Task<Status>> steps;
  steps.push_back(IndexVolume(volume, stored, index_path, digest));
  steps.push_back(UploadVolume(volume, digest));
  for (const Status& status : co_await WhenAll(std::move(steps))) FIRN_CO_RETURN_IF_ERROR(status);
  FIRN_CO_RETURN_IF_ERROR(co_await StoreIndex(volume, index_path));
  catalog_.SetStoredVolume(volume, stored);
  co_return co_await catalog_.Sync();
}

Task<Status> VolumeUploader::IndexVolume(VolumeId volume, pb::StoredVolume& stored, std::string index_path,
                                         Future<Result<FileDigest>> digest_output) {
  const Result<FileDigest> digest =
      co_await ComputeFileDigest(device_.GetTransfers().GetDisk(), device_.GetPath(volume));
  digest_output.Set(digest);
  FIRN_CO_RETURN_IF_ERROR(digest);
  stored.set_size(digest->size);
  stored.set_checksum(digest->checksum);
  co_return co_await WriteIndex(volume, stored, std::move(index_path), /*reads_volume=*/true);
}

Task<Status> VolumeUploader::UploadVolume(VolumeId volume, Future<Result<FileDigest>> digest_input) {
  const Result<uint64_t> size = co_await device_.GetSize(volume);
  FIRN_CO_RETURN_IF_ERROR(size);
  const std::string name = GetVolumeObjectName(volume);
  FIRN_CO_RETURN_IF_ERROR(co_await device_.GetRemoteStore().Upload(device_.GetPath(volume), *size, name,
                                                                   VolumeBackend::ObjectKind::kVolume));
  const Result<FileDigest> digest = co_await digest_input.Take();
  FIRN_CO_RETURN_IF_ERROR(digest);
  co_return co_await VerifyObject(name, *digest);
}

// The catalog has the headers of a stored volume's copies, so this needs no recall. After a failure, the next listing
// finds the volume again.
Task<> VolumeUploader::RestoreLostIndexes() {
  VolumePresence& presence = device_.GetPresence();
  while (true) {
    while (presence.GetUnindexedVolumes().empty()) co_await Sleep(kBackgroundRetryDelay);
    const VolumeId volume = *presence.GetUnindexedVolumes().begin();
    const pb::VolumeRecord record = catalog_.FindVolume(volume).value_or(pb::VolumeRecord());
    if (record.has_stored() && record.copy_count() > 0) {
      const std::string path = device_.GetTransfers().MakePath();
      Status status = co_await WriteIndex(volume, record.stored(), path, /*reads_volume=*/false);
      if (status.ok()) status = co_await StoreIndex(volume, path);
      co_await device_.GetTransfers().RemoveFile(path);
      spdlog::warn("the back end had lost the index of volume {:#x}; its new upload: {}", volume, status.ToString());
    }
    presence.ForgetUnindexedVolume(volume);
  }
}

Task<Status> VolumeUploader::StoreIndex(VolumeId volume, std::string path) {
  const Result<FileDigest> digest = co_await ComputeFileDigest(device_.GetTransfers().GetDisk(), path);
  FIRN_CO_RETURN_IF_ERROR(digest);
  const std::string name = GetIndexObjectName(volume);
  FIRN_CO_RETURN_IF_ERROR(
      co_await device_.GetRemoteStore().Upload(path, digest->size, name, VolumeBackend::ObjectKind::kMetadata));
  co_return co_await VerifyObject(name, *digest);
}

Task<Status> VolumeUploader::VerifyObject(std::string name, FileDigest digest) {
  RemoteStore& remote = device_.GetRemoteStore();
  const bool needs_file = !remote.GetBackend().VerifiesUploads() && !remote.GetBackend().ComputesDigests();
  co_return co_await local_.RunWithSpace(needs_file ? digest.size : 0, LocalVolumes::Purpose::kVerification,
                                         remote.Verify(name, digest));
}

Task<Status> VolumeUploader::WriteIndex(VolumeId volume, const pb::StoredVolume& stored, std::string path,
                                        bool reads_volume) {
  const Result<std::shared_ptr<File>> file =
      co_await device_.GetTransfers().GetDisk().OpenFile(std::move(path), Disk::OpenMode::kCreate);
  FIRN_CO_RETURN_IF_ERROR(file);
  VolumeIndexWriter writer(*file);
  VolumeScanner scanner = store_.CreateScanner(volume, stored.size());
  for (std::optional<CatalogEntry> cursor;;) {
    std::vector<CatalogEntry> copies = catalog_.ListVolumeCopies(volume, cursor, kCopiesPerPage);
    if (copies.empty()) co_return co_await writer.Finish(stored);
    cursor = copies.back();
    if (reads_volume) FIRN_CO_RETURN_IF_ERROR(co_await RecordHeaders(scanner, stored.size(), copies));
    FIRN_CO_RETURN_IF_ERROR(co_await writer.AddCopies(copies));
  }
}

// Verifies each copy, so that the volume's checksum does not vouch for one that has decayed in the spool. Drops those
// from `copies` that have left the volume meanwhile.
Task<Status> VolumeUploader::RecordHeaders(VolumeScanner& scanner, uint64_t volume_size,
                                           std::vector<CatalogEntry>& copies) {
  for (CatalogEntry& copy : copies) {
    Result<VolumeScanner::ScannedCopy> scanned = Status(pb::CORRUPTED, "the volume is truncated", kIncompleteCopy);
    if (GetEndOffset(copy.record) <= volume_size) scanned = co_await scanner.ScanCopy(copy.record.offset());
    const Status status = scanned.ok() ? CheckScannedCopy(*scanned, copy.id, copy.record) : scanned.status();
    if (!status.ok()) store_.SetCopyStatus(copy, status);
    if (status.code() != pb::CORRUPTED) FIRN_CO_RETURN_IF_ERROR(status);
    *copy.record.mutable_header() = scanned.ok() ? scanned->descriptor : pb::CopyDescriptor();
  }
  std::vector<CatalogEntry> current_copies;
  for (CatalogEntry& copy : copies) {
    std::optional<pb::CopyRecord> record = catalog_.FindCopy(copy.id);
    if (!record || record->volume() != copy.record.volume() || record->offset() != copy.record.offset()) continue;
    *record->mutable_header() = std::move(*copy.record.mutable_header());
    current_copies.push_back({copy.id, *std::move(record)});
  }
  copies = std::move(current_copies);
  catalog_.PutCopies(copies);
  co_return Status();
}

}  // namespace firn
