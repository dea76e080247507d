#include "archive/spool/volume_ledger.h"

#include <algorithm>
#include <charconv>

#include <spdlog/spdlog.h>

namespace firn {
namespace {

constexpr uint64_t kBlockLength = 32;  // Part of the stored format.
constexpr size_t kMaxProbeCount = 32;
constexpr int kMaxProbeAttemptCount = 4;  // One failed probe repeats all the others.

std::string FormatEntry(VolumeId block) { return fmt::format("{:016x}\n", block); }
FileDigest GetEntryDigest(VolumeId block) { return {FormatEntry(block).size(), ComputeHash(FormatEntry(block))}; }

// The entry has no checksum, so `block` is set from each download, and RemoteStore compares two.
Task<bool> ParseEntry(Disk& disk, std::string path, VolumeId& block) {
  block = 0;
  const Result<std::shared_ptr<File>> file = co_await disk.OpenFile(std::move(path), Disk::OpenMode::kReadOnly);
  if (!file.ok()) co_return false;
  const Result<std::string> text = co_await (*file)->Read(0, FormatEntry(0).size());
  if (text.ok()) std::from_chars(text->data(), text->data() + text->size(), block, 16);
  co_return false;
}

void MergeVolumes(const std::set<VolumeId>& volumes, std::vector<VolumeId>& sorted_volumes) {
  if (volumes.empty()) return;
  sorted_volumes.insert(sorted_volumes.end(), volumes.begin(), volumes.end());
  std::ranges::sort(sorted_volumes);
}

}  // namespace

VolumeLedger::VolumeLedger(RemoteStore& remote, TransferDirectory& transfers, Catalog& catalog)
    : remote_(remote),
      transfers_(transfers),
      catalog_(catalog),
      entry_count_(catalog.GetSummary().ledger_entry_count()),
      last_block_(catalog.GetSummary().last_ledger_block()) {
  if (entry_count_ > 0) unprobed_blocks_.insert(last_block_);  // The catalog may be from before its later volumes.
}

void VolumeLedger::RecordProgress() {
  if (unprobed_blocks_.empty() && entry_count_ != catalog_.GetSummary().ledger_entry_count())
    catalog_.SetLedgerEnd(entry_count_, last_block_);
}

Task<Status> VolumeLedger::AppendEntry(VolumeId volume) {
  const VolumeId block = volume - volume % kBlockLength;
  if (entry_count_ > 0 && block == last_block_) co_return Status();
  FIRN_CO_RETURN_IF_ERROR(co_await ReadNewEntries(0));
  if (entry_count_ > 0 && block == last_block_) co_return Status();
  const Result<std::string> path = co_await transfers_.CreateFile(FormatEntry(block));
  FIRN_CO_RETURN_IF_ERROR(path);
  const std::string name = GetLedgerObjectName(entry_count_ + 1);
  const Status status =
      co_await remote_.Upload(*path, GetEntryDigest(block).size, name, VolumeBackend::ObjectKind::kMetadata);
  co_await transfers_.RemoveFile(*path);
  FIRN_CO_RETURN_IF_ERROR(status);
  FIRN_CO_RETURN_IF_ERROR(co_await remote_.Verify(name, GetEntryDigest(block)));
  const bool is_catalog_current = entry_count_++ == catalog_.GetSummary().ledger_entry_count();
  last_block_ = block;
  if (is_catalog_current) RecordProgress();
  co_return Status();
}

Task<Status> VolumeLedger::ReadNewEntries(uint64_t min_entry_count) {
  for (;; ++entry_count_) {
    const std::string name = GetLedgerObjectName(entry_count_ + 1);
    const Result<uint64_t> size = co_await remote_.GetSize(name, GetEntryDigest(0).size);
    FIRN_CO_RETURN_IF_ERROR(size);
    if (*size == 0 && entry_count_ >= min_entry_count) co_return Status();
    VolumeId block = 0;
    if (*size > 0) {
      const Result<RemoteStore::Download> download = co_await remote_.DownloadObject(
          name, [&](const RemoteStore::Download& file) { return ParseEntry(transfers_.GetDisk(), file.path, block); });
      if (!download.ok()) co_return Status(pb::UNAVAILABLE, download.status().message());
      co_await transfers_.RemoveFile(download->path);
      if (download->digest != GetEntryDigest(block) || block >= kSyntheticVolumeFlag) block = 0;
    }
    if (block == 0) {
      spdlog::warn("the object {} is lost or damaged, so only the listing names its volumes", name);
    } else {
      unprobed_blocks_.insert(block);
    }
    last_block_ = block;
  }
}

Task<Status> VolumeLedger::ProbeVolumes(RemoteStore::Listing& listing, std::set<VolumeId> volumes) {
  FIRN_CO_RETURN_IF_ERROR(co_await ReadNewEntries(listing.ledger_entry_count));
  for (const VolumeId block : unprobed_blocks_) {
    for (VolumeId volume = std::max<VolumeId>(block, 1); volume < block + kBlockLength; ++volume)
      volumes.insert(volume);
  }
  std::erase_if(volumes, [this](VolumeId volume) {
    return catalog_.FindVolume(volume).value_or(pb::VolumeRecord()).has_stored();
  });
  // An index exists only beside its volume.
  for (const auto& [listed_volumes, get_name] :
       {std::pair(&listing.volumes, &GetVolumeObjectName), std::pair(&listing.indexes, &GetIndexObjectName)}) {
    std::set<VolumeId> found_volumes;
    for (auto next = volumes.begin(); next != volumes.end();) {
      std::vector<Task<Status>> probes;
      for (; next != volumes.end() && probes.size() < kMaxProbeCount; ++next) {
        if (!std::ranges::binary_search(*listed_volumes, *next))
          probes.push_back(ProbeObject(get_name(*next), *next, found_volumes));
      }
      if (probes.empty()) break;
      for (const Status& status : co_await WhenAll(std::move(probes))) FIRN_CO_RETURN_IF_ERROR(status);
      const bool has_volumes = listed_volumes == &listing.volumes;
      FIRN_CO_RETURN_IF_ERROR(co_await remote_.CheckIdentity(has_volumes ? VolumeBackend::ObjectKind::kVolume
                                                                         : VolumeBackend::ObjectKind::kMetadata));
    }
    MergeVolumes(found_volumes, *listed_volumes);
    std::erase_if(volumes, [&](VolumeId volume) { return !std::ranges::binary_search(listing.volumes, volume); });
  }
  unprobed_blocks_.clear();
  co_return Status();
}

// The listing has already omitted `name`, so one answer repeats its absence.
Task<Status> VolumeLedger::ProbeObject(std::string name, VolumeId volume, std::set<VolumeId>& found_volumes) {
  for (int attempt = 1;; ++attempt) {
    const Result<uint64_t> size = co_await remote_.GetBackend().GetSize(name);
    if (size.ok()) found_volumes.insert(volume);
    if (size.ok() || size.code() == pb::NOT_FOUND) co_return Status();
    if (attempt == kMaxProbeAttemptCount) co_return Status(pb::UNAVAILABLE, size.status().message());
  }
}

}  // namespace firn
