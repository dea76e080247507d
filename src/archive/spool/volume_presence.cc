#include "archive/spool/volume_presence.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace firn {
namespace {

constexpr size_t kMaxConcurrentCallCount = 16;
constexpr size_t kMaxRunningQueryCount = 4096;
constexpr size_t kVolumesPerPage = 256;
constexpr Duration kPagePause = 100us;
constexpr int kSampleSize = 16;  // A listing has no sizes, so each check asks for those of the next few volumes.
constexpr Duration kAnswerTimeout = 500ms;  // Below the timeouts of the shards' confirmations.
constexpr Duration kMaxAnswerAge = 2min;
constexpr Duration kSlowQueryDuration = 4s;  // Below the time for which a release waits.

bool IsRecent(std::optional<TimePoint> time) { return time && GetNow() < *time + kMaxAnswerAge; }

bool IsAltered(const pb::VolumeRecord& record) {
  return record.has_stored() && record.stored().verification_time() == 0;
}

}  // namespace

VolumePresence::VolumePresence(RemoteStore& remote, LocalVolumes& local, Catalog& catalog)
    : remote_(remote), local_(local), catalog_(catalog), calls_(kMaxConcurrentCallCount) {}

Task<Status> VolumePresence::CheckAllVolumes(const Result<RemoteStore::Listing>& listing,
                                             TimePoint listing_start_time) {
  error_ = listing.ok() ? co_await CompareListing(*listing) : listing.status();
  listing_time_ = error_.ok() ? std::optional(listing_start_time) : std::nullopt;
  co_return error_;
}

Task<Status> VolumePresence::CompareListing(const RemoteStore::Listing& listing) {
  Status error;
  std::set<VolumeId> unlisted_volumes;
  int sample_count = 0;
  for (std::vector<VolumeEntry> page = catalog_.ListVolumes(0, kVolumesPerPage); !page.empty();
       page = catalog_.ListVolumes(page.back().id, kVolumesPerPage)) {
    std::vector<Task<Status>> queries;
    for (const auto& [volume, record] : page) {
      if (!record.has_stored() || record.copy_count() == 0) continue;
      if (IsAltered(record)) unverified_volumes_.insert(volume);
      const bool is_listed = std::ranges::binary_search(listing.volumes, volume);
      const bool is_known_lost = record.stored().has_damaged_size() && record.stored().damaged_size() == 0;
      const bool is_sampled = sample_count < kSampleSize && volume > sample_cursor_;
      if (!is_listed && !is_known_lost) unlisted_volumes.insert(volume);
      if (is_sampled) {
        ++sample_count;
        sample_cursor_ = volume;
      }
      if (is_sampled || (is_listed ? record.stored().has_damaged_size() : !is_known_lost))
        queries.push_back(calls_.Run(QuerySize(volume)));
      if (!record.stored().has_damaged_size() && !unindexed_volumes_.contains(volume) &&
          !std::ranges::binary_search(listing.indexes, volume))
        queries.push_back(calls_.Run(QueryIndex(volume)));
    }
    for (const Status& status : co_await WhenAll(std::move(queries))) {
      if (error.ok()) error = status;
    }
    if (IsImportedVolume(page.back().id)) break;
    co_await Sleep(kPagePause);
  }
  if (sample_count < kSampleSize) sample_cursor_ = 0;
  if (error.ok()) RecordOmissions(std::move(unlisted_volumes));
  co_return error;
}

// Such a listing does no harm until the catalog is lost. One omission may be that of a volume that was being uploaded.
void VolumePresence::RecordOmissions(std::set<VolumeId> unlisted_volumes) {
  std::erase_if(unlisted_volumes, [this](VolumeId volume) {
    const pb::VolumeRecord record = catalog_.FindVolume(volume).value_or(pb::VolumeRecord());
    return !record.has_stored() || record.stored().has_damaged_size();
  });
  omission_error_ = Status();
  for (const VolumeId volume : std::exchange(unlisted_volumes_, std::move(unlisted_volumes))) {
    if (!unlisted_volumes_.contains(volume)) continue;
    omission_error_ = Status(
        pb::UNAVAILABLE, fmt::format("the back end has {} but does not list it, so a lost catalog could not be rebuilt",
                                     GetVolumeObjectName(volume)));
    return;
  }
}

Task<Status> VolumePresence::QuerySize(VolumeId volume) {
  const pb::VolumeRecord record = catalog_.FindVolume(volume).value_or(pb::VolumeRecord());
  if (!record.has_stored()) co_return Status();
  const Result<uint64_t> size = co_await remote_.GetSize(GetVolumeObjectName(volume), record.stored().size(), [&] {
    if (!record.stored().has_damaged_size()) suspect_volumes_.insert(volume);
  });
  FIRN_CO_RETURN_IF_ERROR(size);
  suspect_volumes_.erase(volume);
  // The volume may have been uploaded again meanwhile.
  if (catalog_.FindVolume(volume).value_or(pb::VolumeRecord()).stored().upload_time() == record.stored().upload_time())
    RecordSize(volume, *size);
  co_return Status();
}

Task<Status> VolumePresence::QueryIndex(VolumeId volume) {
  const Result<uint64_t> size = co_await remote_.GetSize(GetIndexObjectName(volume), std::nullopt);
  if (size.ok() && *size == 0) unindexed_volumes_.insert(volume);
  co_return size.status();
}

void VolumePresence::RecordSize(VolumeId volume, uint64_t size) {
  const pb::VolumeRecord record = catalog_.FindVolume(volume).value_or(pb::VolumeRecord());
  pb::StoredVolume stored = record.stored();
  if (!record.has_stored() || size == (stored.has_damaged_size() ? stored.damaged_size() : stored.size())) return;
  if (record.copy_count() > 0)
    spdlog::warn("the back end has {} bytes of volume {:#x}, which had {}", size, volume, stored.size());
  LocalVolumes::Volume* local = local_.Find(volume);
  if (size != stored.size() && local != nullptr && local->is_cached && local->size == stored.size()) {
    local->is_cached = false;
    return catalog_.SetStoredVolume(volume, std::nullopt);
  }
  stored.set_damaged_size(size);
  if (size == stored.size()) stored.clear_damaged_size();
  catalog_.SetStoredVolume(volume, stored);
}

void VolumePresence::RecordDownload(VolumeId volume, bool matches_upload) {
  pb::VolumeRecord record = catalog_.FindVolume(volume).value_or(pb::VolumeRecord());
  if (!record.has_stored()) return;
  record.mutable_stored()->set_verification_time(matches_upload ? GetWallTime() : 0);
  catalog_.SetStoredVolume(volume, record.stored());
  if (!matches_upload) spdlog::warn("volume {:#x} differs from its upload, so each of its copies is verified", volume);
  if (!matches_upload || record.bad_copy_count() > 0) unverified_volumes_.insert(volume);
}

void VolumePresence::RecordVerification(VolumeId volume) {
  // Otherwise the time stays that of the last download, because a cached file shows nothing about the object since.
  if (IsAltered(catalog_.FindVolume(volume).value_or(pb::VolumeRecord())))
    RecordDownload(volume, /*matches_upload=*/true);
  unverified_volumes_.erase(volume);
}

// A query that outlasts a release serves the one during which it ends. A query of that release would be as old.
bool VolumePresence::IsAnsweredSince(const Query& query, TimePoint time) {
  if (!query.answer_time) return false;
  const bool was_slow = *query.answer_time - query.answered_query_time >= kSlowQueryDuration;
  return (was_slow ? *query.answer_time : query.answered_query_time) >= time;
}

Task<std::map<VolumeId, Status>> VolumePresence::ConfirmVolumes(std::set<VolumeId> volumes,
                                                                std::optional<TimePoint> min_query_time) {
  std::erase_if(volumes, [this](VolumeId volume) {
    return !catalog_.FindVolume(volume).value_or(pb::VolumeRecord()).has_stored();
  });
  std::erase_if(queries_,
                [](const auto& item) { return !item.second.is_running && !IsRecent(item.second.answer_time); });
  const auto has_answer = [&](const Query& query) { return min_query_time && IsAnsweredSince(query, *min_query_time); };
  for (const VolumeId volume : volumes) {
    const Query& query = queries_[volume];
    if (tasks_.GetTaskCount() < kMaxRunningQueryCount && !query.is_running && !has_answer(query))
      tasks_.Spawn(RunQuery(volume));
  }
  const TimePoint deadline = GetNow() + kAnswerTimeout;
  std::map<VolumeId, Status> errors;
  for (const VolumeId volume : volumes) {
    while (queries_[volume].is_running && !has_answer(queries_[volume]) && GetNow() < deadline)
      co_await query_ended_.Wait(deadline);
    const Query& query = queries_[volume];
    const bool is_answered =
        min_query_time ? has_answer(query) : IsRecent(query.answer_time) || IsRecent(listing_time_);
    if (!query.error.ok() && (is_answered || !min_query_time)) {
      errors.emplace(volume, query.error);
    } else if (suspect_volumes_.contains(volume) || !is_answered) {
      errors.emplace(volume, Status(pb::TIMED_OUT, "the back end has not answered yet"));
    } else if (IsAltered(catalog_.FindVolume(volume).value_or(pb::VolumeRecord()))) {
      errors.emplace(volume, Status(pb::UNAVAILABLE, "the volume is altered, and its copies are not verified yet"));
    }
  }
  co_return errors;
}

Task<> VolumePresence::RunQuery(VolumeId volume) {
  Query& query = queries_[volume];
  query.is_running = true;
  const TimePoint start_time = GetNow();
  query.error = co_await calls_.Run(QuerySize(volume));
  query.answered_query_time = start_time;
  query.answer_time = GetNow();
  query.is_running = false;
  query_ended_.NotifyAll();
}

}  // namespace firn
