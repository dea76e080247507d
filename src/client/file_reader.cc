#include "client/file_reader.h"

#include <spdlog/spdlog.h>

#include "common/retry_delays.h"
#include "common/transient_errors.h"
#include "data/replica_reader.h"

namespace firn {
namespace {

// How long a read waits for repair, or for the shard to fall back to the archive copy, after a chunk was lost.
constexpr Duration kDamageTimeout = 8s;
// Between a blocked read's fetches of the layout. The end of its restore usually comes first, and saves the fetch.
constexpr Duration kLayoutFetchDelay = 500ms;

Task<> StoreOutcome(Task<Status> restore, Future<Status> outcome) { outcome.Set(co_await restore); }

}  // namespace

TimePoint RestoreRequester::GetDeadline() const {
  const Duration timeout = context_.config.restore_timeout;
  return timeout == 0s ? kNoDeadline : GetNow() + timeout;
}

Task<Result<uint64_t>> RestoreRequester::SendRequest(const pb::HsmFile& file, const pb::Credentials& reader,
                                                     TimePoint deadline) {
  pb::Mutation mutation;
  pb::Hsm& hsm = *mutation.mutable_hsm();
  hsm.set_verb(pb::HSM_RESTORE);
  hsm.set_has_blocked_reader(true);
  *hsm.add_files() = file;
  const auto response = co_await context_.sessions.Mutate(Caller(reader), std::move(mutation), deadline);
  FIRN_CO_RETURN_IF_ERROR(response);
  if (response->items_size() != 1) co_return Status(pb::IO_ERROR, "the response to a restore request has no result");
  if (response->items(0).error() != pb::OK) co_return response->items(0).error();
  if (response->items(0).action_id() != 0) prefetcher_.HandleMiss(file, reader);
  co_return response->items(0).action_id();
}

Task<Status> RestoreRequester::Restore(const pb::HsmFile& file, const pb::Credentials& reader, TimePoint deadline) {
  while (GetNow() < deadline) {
    const Result<uint64_t> action_id = co_await SendRequest(file, reader, deadline);
    if (action_id.ok()) {
      const Status outcome =
          *action_id == 0 ? Status() : co_await context_.actions.Wait(file.fid(), *action_id, deadline);
      if (outcome.code() != pb::UNAVAILABLE) co_return outcome;  // Otherwise the shard has lost the request.
    } else if (!IsTransient(action_id.code())) {
      co_return action_id.status();
    }
    co_await Sleep(kForegroundRetryDelay);
  }
  co_return pb::TIMED_OUT;
}

void RestoreRequester::StartRestore(const pb::HsmFile& file, const pb::Credentials& reader) {
  if (requested_fids_.insert(file.fid()).second) tasks_.Spawn(SendBackgroundRequest(file, reader));
}

Task<> RestoreRequester::SendBackgroundRequest(pb::HsmFile file, pb::Credentials reader) {
  const Fid fid = file.fid();
  const Result<uint64_t> action_id = co_await SendRequest(file, reader, GetNow() + kRequestTimeout);
  if (!action_id.ok()) spdlog::warn("restore of FID {:#x} was not started: {}", fid, action_id.status().ToString());
  requested_fids_.erase(fid);
}

Task<Result<std::string>> FileReader::Read(uint64_t offset, uint64_t length, RestoreMode restore_mode,
                                           uint64_t* data_version) {
  std::string data;
  if (offset >= kMaxFileSize) co_return data;
  length = std::min(length, kMaxFileSize - offset);
  Progress progress;
  progress.has_uncommitted_tail = writer_.GetUncommittedEnd() > offset;
  if (writer_.HasUncommittedData(offset, length)) FIRN_CO_RETURN_IF_ERROR(co_await CommitWrites(progress));
  // A read that went on at the end of the file could follow the appends of other clients for as long as they last.
  while (data.size() < length && offset + data.size() < progress.file_size) {
    Result<std::string> part = co_await ReadWindow(offset + data.size(), offset + length, restore_mode, progress);
    FIRN_CO_RETURN_IF_ERROR(part);
    if (data_version != nullptr && data.empty()) *data_version = progress.data_version;
    if (part->empty()) break;
    data = data.empty() ? std::move(*part) : std::move(data) + *part;
  }
  co_return data;
}

Task<Result<std::string>> FileReader::ReadWindow(uint64_t offset, uint64_t end, RestoreMode restore_mode,
                                                 Progress& progress) {
  while (true) {
    const auto fetched = co_await GetLayout(offset, progress);
    FIRN_CO_RETURN_IF_ERROR(fetched);
    const LayoutWindow& window = **fetched;
    if (window.size < end && progress.has_uncommitted_tail) {
      FIRN_CO_RETURN_IF_ERROR(co_await CommitWrites(progress));
      continue;
    }
    progress.file_size = window.size;
    progress.data_version = window.data_version;
    const uint64_t window_end = std::min({end, window.layout.end(), window.size});
    if (window_end <= offset) co_return std::string();

    if (FindReleasedOffset(window.layout, offset, window_end) == window_end) {
      Result<std::string> data = co_await read_ahead_.Read(window, offset, window_end, progress.io_deadline);
      if (data.ok()) co_return data;
      FIRN_CO_RETURN_IF_ERROR(co_await HandleChunkError(data.status(), progress));
    } else if (!context_.config.restore_on_read) {
      co_return pb::RESTORE_REFUSED;
    } else if (restore_mode == RestoreMode::kWait) {
      FIRN_CO_RETURN_IF_ERROR(co_await WaitForRestore(progress, offset, window_end));
    } else {
      if (restore_mode == RestoreMode::kFail) restores_.StartRestore(writer_.GetNameHint(), credentials_);
      co_return pb::NOT_RESIDENT;
    }
    context_.sessions.GetCache(fid_).EraseLayout(fid_);
  }
}

Task<Status> FileReader::CommitWrites(Progress& progress) {
  progress.has_uncommitted_tail = false;
  const uint64_t error_count = writer_.GetErrorCount();
  FIRN_CO_RETURN_IF_ERROR(co_await writer_.FlushReturnedWrites(progress.io_deadline));
  // A refusal is for the writer's handle to report. The file is intact without those writes.
  const Status status = writer_.GetErrorSince(error_count);
  co_return status.code() == pb::QUOTA_EXCEEDED || status.code() == pb::STALE ? Status() : status;
}

Task<Status> FileReader::WaitUntilResident() {
  Progress progress;
  for (uint64_t offset = 0;;) {
    const auto window = co_await GetLayout(offset, progress);
    FIRN_CO_RETURN_IF_ERROR(window);
    const pb::Layout& layout = (*window)->layout;
    if (FindReleasedOffset(layout, offset, layout.end()) != layout.end()) {
      FIRN_CO_RETURN_IF_ERROR(co_await WaitForRestore(progress));
      context_.sessions.GetCache(fid_).EraseLayout(fid_);
    } else if (layout.end() < layout.released_length()) {
      offset = layout.end();
    } else {
      co_return Status();
    }
  }
}

Task<Result<std::shared_ptr<const LayoutWindow>>> FileReader::GetLayout(uint64_t offset, Progress& progress) {
  // A call that waits for a restore also waits out an outage.
  const TimePoint deadline = std::max(progress.io_deadline, progress.restore_deadline.value_or(TimePoint()));
  while (true) {
    auto window = co_await context_.reader.GetLayout(fid_, offset, deadline);
    if (window.ok() && progress.restore_deadline) progress.io_deadline = GetNow() + kFileIoTimeout;
    if (!IsTransient(window.code()) || GetNow() >= deadline) co_return window;
    co_await Sleep(kForegroundRetryDelay);
  }
}

Task<> FileReader::WaitUntilOverwritten(uint64_t offset, uint64_t end, Future<Status> outcome) {
  LayoutWatch watch(context_.sessions.GetSession(fid_).GetLayoutWatches(), fid_);
  while (true) {
    co_await Sleep(kLayoutFetchDelay);
    const auto window = co_await context_.reader.GetLayout(fid_, offset, GetNow() + kRequestTimeout);
    if (window.ok()) {
      const uint64_t window_end = std::min({end, (*window)->layout.end(), (*window)->size});
      if (window_end <= offset || FindReleasedOffset((*window)->layout, offset, window_end) == window_end) break;
    }
    if (!IsTransient(window.code())) co_await watch.WaitForChange();
  }
  outcome.Set(Status());
}

Task<Status> FileReader::WaitForRestore(Progress& progress, uint64_t offset, uint64_t end) {
  if (!context_.config.restore_on_read) co_return pb::RESTORE_REFUSED;
  // A failed restore counts only if the data is still released: a truncate may have made it unnecessary.
  FIRN_CO_RETURN_IF_ERROR(progress.restore_error);
  if (!progress.restore_deadline) progress.restore_deadline = restores_.GetDeadline();
  const Future<Status> first_outcome;
  TaskScope waits;
  waits.Spawn(
      StoreOutcome(restores_.Restore(writer_.GetNameHint(), credentials_, *progress.restore_deadline), first_outcome));
  if (offset < end) waits.Spawn(WaitUntilOverwritten(offset, end, first_outcome));
  const Status outcome = co_await first_outcome.Take();
  progress.io_deadline = GetNow() + kFileIoTimeout;
  progress.damage_deadline.reset();
  if (outcome.code() == pb::TIMED_OUT && GetNow() >= *progress.restore_deadline) co_return outcome;
  if (outcome.ok() || outcome.code() == pb::STALE || outcome.code() == pb::CANCELED || outcome.code() == pb::NO_SPACE) {
    progress.restore_error = outcome;
  } else {
    progress.restore_error = Status(pb::IO_ERROR, "the restore failed: " + outcome.ToString());
  }
  co_return Status();
}

Task<Status> FileReader::HandleChunkError(Status error, Progress& progress) {
  error = DemoteUnconfirmedLoss(error);
  if (IsTransient(error.code())) {
    const TimePoint deadline = std::max(progress.io_deadline, progress.restore_deadline.value_or(TimePoint()));
    if (GetNow() >= deadline) co_return error;
  } else if (!progress.damage_deadline) {
    // The usual cause is a layout that has just changed, so the first retry is immediate.
    progress.damage_deadline = GetNow() + kDamageTimeout;
    co_return Status();
  } else if (GetNow() >= std::min(*progress.damage_deadline, progress.io_deadline)) {
    co_return Status(pb::IO_ERROR, "no replica of a chunk is intact: " + error.ToString());
  }
  co_await Sleep(kForegroundRetryDelay);
  co_return Status();
}

}  // namespace firn
