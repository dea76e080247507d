#include "client/chunk_uploader.h"

#include <absl/cleanup/cleanup.h>

#include "cluster/meta_methods.h"
#include "common/retry_delays.h"
#include "common/transient_errors.h"
#include "data/data_methods.h"

namespace firn {
namespace {

constexpr Duration kCapacityCheckInterval = 2s;
constexpr Duration kPostponementInterval = kFenceDelay / 5;
// An upload that outlasts its deadline by the margin is making progress. That shows before a write's timeout.
constexpr Duration kUploadTimeout = 8s;
constexpr Duration kDeadlineMargin = 1s;
static_assert(kUploadTimeout + kDeadlineMargin < kRequestTimeout);

}  // namespace

Task<Result<ChunkId>> ChunkUploader::Store(Fid fid, std::shared_ptr<const std::string> data,
                                           std::optional<uint64_t> nonce) {
  const TimePoint space_deadline = GetNow() + kSpaceTimeout;
  if (uploading_files_.empty()) progress_time_ = GetNow();
  ++uploading_files_[fid].chunk_count;
  const absl::Cleanup end_upload = [this, fid] {
    if (--uploading_files_.at(fid).chunk_count == 0) uploading_files_.erase(fid);
  };
  if (postponement_.GetTaskCount() == 0) postponement_.Spawn(PostponeFences());
  if (sessions_.GetSession(fid).GetWriteEpoch() == 0) FIRN_CO_RETURN_IF_ERROR(co_await RefreshEpoch(fid));
  while (true) {
    Result<ChunkId> id = co_await Upload(fid, data, nonce ? *nonce : GetRandom());
    if (!has_failed_for_space_) refusal_time_ = GetNow();
    has_failed_for_space_ = id.code() == pb::NO_SPACE;
    if (has_failed_for_space_ && co_await WaitForDiskSpace(fid, data->size(), space_deadline)) continue;
    if (id.ok() || !IsTransient(id.code())) co_return id;
    co_await Sleep(kForegroundRetryDelay);
  }
}

Task<Result<ChunkId>> ChunkUploader::Upload(Fid fid, std::shared_ptr<const std::string> data, uint64_t nonce) {
  const uint64_t ticket = window_.Add(data->size());
  write_budget_.SetUploadBacklogFull(window_.IsBacklogFull());
  const absl::Cleanup remove = [this, size = data->size()] {
    window_.Remove(size);
    write_budget_.SetUploadBacklogFull(window_.IsBacklogFull());
  };
  co_await window_.WaitUntilStart(ticket);
  const TimePoint start_time = GetNow();
  const UploadWindow::Snapshot window_start = window_.TakeSnapshot();
  const ChunkId id{.fid = fid, .epoch = sessions_.GetSession(fid).GetWriteEpoch(), .nonce = nonce};
  const auto deadline = deadlines_.insert(start_time + kUploadTimeout);
  const absl::Cleanup remove_deadline = [this, deadline] { deadlines_.erase(deadline); };
  const Status status = co_await chunks_.WriteSharedChunk(id, data, *deadline);
  window_.RecordUpload(data->size(), GetNow() - start_time, window_start);
  progress_time_ = status.ok() ? GetNow() : GetProgressTime();
  FIRN_CO_RETURN_IF_ERROR(status);
  co_return id;
}

TimePoint ChunkUploader::GetProgressTime() const {
  const bool has_slow_upload = !deadlines_.empty() && GetNow() > *deadlines_.begin() + kDeadlineMargin;
  return has_slow_upload ? GetNow() : progress_time_;
}

Task<> ChunkUploader::WaitForBacklog() {
  const TimePoint deadline = GetNow() + kRequestTimeout;
  while (IsBacklogFull()) {
    const TimePoint wake_time = std::min(deadline, GetProgressTime() + kRequestTimeout);
    if (GetNow() >= wake_time) break;
    co_await write_budget_.WaitForRelease(wake_time);
  }
}

// Otherwise a commit whose chunks take longer than kFenceDelay would be refused at each attempt.
Task<> ChunkUploader::PostponeFences() {
  while (!uploading_files_.empty()) {
    const TimePoint next_time = GetNow() + kPostponementInterval;
    std::map<ShardId, pb::CheckChunksRequest> requests;
    for (const auto& [fid, file] : uploading_files_) {
      // Uploads that keep failing leave garbage, which must not pile up.
      if (GetNow() >= file.start_time + kPostponementInterval && GetNow() < GetProgressTime() + kFenceDelay)
        requests[GetShard(fid)].add_uploading_fids(fid);
    }
    std::vector<Task<Result<pb::CheckChunksResponse>>> calls;
    calls.reserve(requests.size());
    for (const auto& [shard, request] : requests)
      calls.push_back(sessions_.GetRouter().Call(shard, methods::kCheckChunks, request, next_time));
    co_await WhenAll(std::move(calls));
    co_await SleepUntil(next_time);
  }
}

// Polls the capacity, because a repeated write would send the data each time and leave it on any node that has space.
Task<bool> ChunkUploader::WaitForDiskSpace(Fid fid, uint64_t byte_count, TimePoint deadline) {
  while (GetNow() < deadline) {
    const TimePoint request_time = GetNow();
    const auto shard = co_await sessions_.GetRouter().Call(GetShard(fid), methods::kGetShardStatus, {}, deadline);
    if (!shard.ok()) break;
    // The policy learns of chunks that the usage does not count only from a measurement of the disks.
    const bool may_be_outdated =
        shard->has_disk_measurement_age_ms() && GetNow() < refusal_time_ + kSpaceTimeout &&
        std::chrono::milliseconds(shard->disk_measurement_age_ms()) >= request_time - refusal_time_;
    if (!shard->is_freeing_space() && !may_be_outdated) break;
    co_await Sleep(kSpaceRetryDelay);
    const auto capacity = co_await chunks_.GetCapacity(deadline);
    if (capacity.ok() && capacity->available_bytes >= byte_count) co_return true;
  }
  co_return false;
}

Task<Status> ChunkUploader::RefreshEpoch(Fid fid) {
  co_return (co_await reader_.FetchInode(fid, pb::LEASE_NONE, std::nullopt, kNoDeadline)).status();
}

bool ChunkUploader::RecordWrite(uint64_t byte_count) {
  if (GetNow() >= next_check_time_) {
    next_check_time_ = GetNow() + kCapacityCheckInterval;
    tasks_.Spawn(CheckCapacity());
  }
  written_total_ += byte_count;
  return written_total_ > safe_total_ || has_failed_for_space_;
}

Task<> ChunkUploader::CheckCapacity() {
  const uint64_t start_total = written_total_;
  const auto capacity = co_await chunks_.GetCapacity(next_check_time_);
  if (!capacity.ok()) co_return;
  // For data that was buffered before the check, and for other clients.
  const uint64_t margin = std::min({write_budget_.GetLimit(), capacity->total_bytes / 8, capacity->available_bytes});
  safe_total_ = start_total + capacity->available_bytes - margin;
}

}  // namespace firn
