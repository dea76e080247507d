#include "client/chunk_uploader.h"

#include <absl/cleanup/cleanup.h>

#include "cluster/meta_methods.h"
#include "common/retry_delays.h"
#include "common/transient_errors.h"

namespace firn {
namespace {

constexpr Duration kCapacityCheckInterval = 2s;

}  // namespace

Task<Result<ChunkId>> ChunkUploader::Store(Fid fid, std::shared_ptr<const std::string> data) {
  const TimePoint space_deadline = GetNow() + kSpaceTimeout;
  const uint64_t ticket = bytes_in_flight_.Charge(data->size());
  const absl::Cleanup release = [this, size = data->size()] { bytes_in_flight_.Release(size); };
  co_await bytes_in_flight_.WaitForCapacity(ticket, kNoDeadline);
  const Session& session = sessions_.GetSession(fid);
  if (session.GetWriteEpoch() == 0) FIRN_CO_RETURN_IF_ERROR(co_await RefreshEpoch(fid));
  while (true) {
    const ChunkId id{.fid = fid, .epoch = session.GetWriteEpoch(), .nonce = GetRandom()};
    const Status status = co_await chunks_.WriteSharedChunk(id, data, GetNow() + kRequestTimeout);
    has_failed_for_space_ = status.code() == pb::NO_SPACE;
    if (status.ok()) co_return id;
    if (has_failed_for_space_ && co_await WaitForDiskSpace(fid, data->size(), space_deadline)) continue;
    if (!IsTransient(status.code())) co_return status;
    co_await Sleep(kForegroundRetryDelay);
  }
}

// Polls the capacity, because a repeated write would send the data each time and leave it on any node that has space.
Task<bool> ChunkUploader::WaitForDiskSpace(Fid fid, uint64_t byte_count, TimePoint deadline) {
  while (GetNow() < deadline) {
    const auto shard = co_await sessions_.GetRouter().Call(GetShard(fid), methods::kGetShardStatus, {}, deadline);
    if (!shard.ok() || !shard->is_freeing_space()) break;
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
  const uint64_t margin = std::min({write_buffer_size_, capacity->total_bytes / 8, capacity->available_bytes});
  safe_total_ = start_total + capacity->available_bytes - margin;
}

}  // namespace firn
