#include "archive/spool/site_archive.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "archive/spool/site_digest.h"
#include "common/escape.h"
#include "common/retry_delays.h"
#include "storage/record_store.h"

namespace firn {
namespace {

// In the catalog: the CopyRecord of the last download, which outlasts the migration of its file.
constexpr const char* kWitnessKey = "W";
constexpr Duration kLossLifetime = 15s;
constexpr int kMaxSizeAttemptCount = 5;
constexpr int kMaxWitnessQueryCount = 32;  // In one search. The next one continues it.

Status MakeUnavailable(const Status& status) { return {pb::UNAVAILABLE, status.message()}; }

Status MakeLoss(const pb::CopyRecord& copy, std::string_view problem) {
  return {pb::CORRUPTED, fmt::format("the imported object {} {}", EscapeName(copy.site_object().key()), problem)};
}

}  // namespace

Task<Result<std::optional<uint64_t>>> SiteArchive::GetSize(std::string key) {
  const Result<ObjectSource*> source = backend_.GetSiteObjects();
  FIRN_CO_RETURN_IF_ERROR(source);
  const Result<uint64_t> size = co_await queries_.Run((*source)->GetSize(std::move(key)));
  if (size.code() == pb::NOT_FOUND) co_return std::optional<uint64_t>();
  if (!size.ok()) co_return MakeUnavailable(size.status());
  co_return std::optional(*size);
}

// An import has millions of queries, so some fail. `has_failed` spares the others their attempts during an outage.
Task<Result<std::optional<uint64_t>>> SiteArchive::GetSizeWithRetries(std::string key, bool& has_failed) {
  for (int attempt = 1;; ++attempt) {
    Result<std::optional<uint64_t>> size = co_await GetSize(key);
    has_failed |= !size.ok() && attempt == kMaxSizeAttemptCount;
    if (size.code() != pb::UNAVAILABLE || has_failed) co_return size;
    co_await Sleep(attempt * kForegroundRetryDelay);
  }
}

Task<Result<pb::SiteObjectSizesResponse>> SiteArchive::GetSizes(const pb::SiteObjectSizesRequest& request) {
  std::vector<Task<Result<std::optional<uint64_t>>>> queries;
  bool has_failed = false;
  for (const std::string& key : request.keys()) queries.push_back(GetSizeWithRetries(key, has_failed));
  pb::SiteObjectSizesResponse response;
  for (const Result<std::optional<uint64_t>>& size : co_await WhenAll(std::move(queries))) {
    FIRN_CO_RETURN_IF_ERROR(size);
    pb::SiteObjectSizesResponse::Size& entry = *response.add_sizes();
    if (size->has_value()) entry.set_size(**size);
  }
  co_return response;
}

std::optional<CatalogEntry> SiteArchive::FindCopy(VolumeId volume) const {
  const ObjectId id{.fid = GetSiteVolumeFid(volume)};
  std::optional<pb::CopyRecord> record = catalog_.FindCopy(id);
  if (!record || record->volume() != volume) return std::nullopt;
  return CatalogEntry{id, *std::move(record)};
}

Task<Status> SiteArchive::Prepare(pb::CopyRecord copy) {
  const Result<ObjectSource*> source = backend_.GetSiteObjects();
  FIRN_CO_RETURN_IF_ERROR(source);
  co_return co_await (*source)->Prepare(copy.site_object().key());
}

Task<Result<RemoteStore::Download>> SiteArchive::Download(pb::CopyRecord copy, DownloadObserver observer) {
  Result<RemoteStore::Download> download = co_await DownloadAndVerify(copy, observer);
  std::erase_if(losses_, [](const auto& item) { return GetNow() >= item.second.expiry; });
  if (download.code() == pb::CORRUPTED) {
    spdlog::warn("{}", download.status().message());
    losses_[copy.volume()] = {download.status(), GetNow() + kLossLifetime};
  }
  if (download.ok()) {
    WriteBatch batch;
    batch.Put(kWitnessKey, copy.SerializeAsString());
    catalog_.GetStore().Write(batch);
  }
  if (std::optional<CatalogEntry> entry = FindCopy(copy.volume()); download.ok() && entry && entry->record.is_bad()) {
    entry->record.clear_is_bad();
    entry->record.clear_is_volume_short();
    catalog_.PutCopies({*entry});
  }
  co_return download;
}

Status SiteArchive::GetRecentLoss(VolumeId volume) const {
  const auto loss = losses_.find(volume);
  return loss != losses_.end() && GetNow() < loss->second.expiry ? loss->second.status : Status();
}

Task<Result<RemoteStore::Download>> SiteArchive::DownloadAndVerify(const pb::CopyRecord& copy,
                                                                   DownloadObserver& observer) {
  const Result<ObjectSource*> source = backend_.GetSiteObjects();
  if (!source.ok()) co_return MakeUnavailable(source.status());
  const pb::SiteObject& object = copy.site_object();
  for (std::optional<FileDigest> previous_digest;;) {
    const std::string path = transfers_.MakePath();
    const std::shared_ptr<void> guard = transfers_.GuardFile(path);
    observer(path);
    const Status status = co_await (*source)->Get(object.key(), path);
    SiteDigester digester(object.digest_kind());
    Result<FileDigest> digest = pb::UNAVAILABLE;
    if (status.ok()) {
      digest = co_await ComputeFileDigest(transfers_.GetDisk(), path,
                                          [&digester](std::string_view piece) { digester.Update(piece); });
    }
    const std::string site_digest = digester.Finish();
    const bool has_size = digest.ok() && digest->size == copy.size();
    if (has_size && site_digest == object.digest()) co_return RemoteStore::Download{path, *digest, guard};
    co_await transfers_.RemoveFile(path);
    if (!has_size) {
      FIRN_CO_RETURN_IF_ERROR(co_await CheckSize(copy));
      if (!digest.ok()) co_return MakeUnavailable(status.ok() ? digest.status() : status);
      co_return Status(pb::UNAVAILABLE, fmt::format("got {} bytes of the imported object {}, which has {}",
                                                    digest->size, EscapeName(object.key()), copy.size()));
    }
    if (*digest == previous_digest) {
      co_return MakeLoss(
          copy, fmt::format("has the checksum {}, but the manifest had {}", absl::BytesToHexString(site_digest),
                            absl::BytesToHexString(object.digest())));
    }
    if (std::exchange(previous_digest, *digest))
      co_return Status(pb::UNAVAILABLE, fmt::format("two downloads of {} differ", EscapeName(object.key())));
  }
}

Task<Status> SiteArchive::CheckSize(const pb::CopyRecord& copy) {
  const Result<std::optional<uint64_t>> size = co_await GetSize(copy.site_object().key());
  FIRN_CO_RETURN_IF_ERROR(size);
  if (*size == copy.size()) co_return Status();
  const Status loss =
      MakeLoss(copy, size->has_value() ? fmt::format("has {} bytes, but the manifest had {}", **size, copy.size())
                                       : "is absent");
  if (!(co_await FindWitness(copy.volume())).ok()) {
    co_return Status(
        pb::UNAVAILABLE,
        fmt::format("{}, and no other imported object shows that the store is the right one", loss.message()));
  }
  const Result<std::optional<uint64_t>> repeated_size = co_await GetSize(copy.site_object().key());
  FIRN_CO_RETURN_IF_ERROR(repeated_size);
  // The store may have gone away again since its witness.
  if (*repeated_size == *size && (co_await FindWitness(copy.volume())).ok()) co_return loss;
  co_return MakeUnavailable(loss);
}

Task<bool> SiteArchive::HasObject(const pb::CopyRecord& copy) {
  const Result<std::optional<uint64_t>> size = co_await GetSize(copy.site_object().key());
  co_return size.ok() && *size == copy.size();
}

Task<Status> SiteArchive::FindWitness(VolumeId volume) {
  if (const auto last = FindRecord<pb::CopyRecord>(catalog_.GetStore(), kWitnessKey);
      last && last->volume() != volume) {
    if (co_await HasObject(*last)) co_return Status();
  }
  VolumeId cursor = witness_cursor_;
  for (int count = 0; count < kMaxWitnessQueryCount; ++count) {
    const VolumeId previous_cursor = std::exchange(cursor, catalog_.FindNextVolume(cursor).value_or(kSiteVolumeFlag));
    const std::optional<CatalogEntry> witness = cursor == volume ? std::nullopt : FindCopy(cursor);
    if (witness && co_await HasObject(witness->record)) {
      witness_cursor_ = previous_cursor;
      co_return Status();
    }
  }
  witness_cursor_ = cursor;
  co_return pb::UNAVAILABLE;
}

}  // namespace firn
