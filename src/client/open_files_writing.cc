// The part of OpenFiles that admits writes and reports their failures.
#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "client/open_files.h"
#include "common/transient_errors.h"
#include "io/future.h"

namespace firn {
namespace {

constexpr Duration kMaxCloseDuration = 3 * kFileIoTimeout;
constexpr Duration kMinCommitTimeout = kRequestTimeout / 2;  // For a close, from the end of its last upload.
// How long an fsync waits for another client's commit if a call waits for the kernel's lock of the file.
constexpr Duration kContendedSyncTimeout = 2s;
constexpr Duration kContentionCheckInterval = 100ms;

// The shard answers a read of the layout once other clients have committed their buffered writes.
Task<> FetchLayout(NamespaceReader& reader, Fid fid, TimePoint deadline, Future<bool> has_response) {
  const auto inode = co_await reader.FetchInode(fid, pb::LEASE_NONE, /*layout_offset=*/0, deadline);
  has_response.Set(!IsTransient(inode.code()));
}

// Returns false at `deadline`, or after kContendedSyncTimeout once `writer` has lock contention.
Task<bool> WaitForRemoteCommit(NamespaceReader& reader, const FileWriter& writer, Fid fid, TimePoint deadline) {
  const Future<bool> has_response;
  TaskScope request;
  request.Spawn(FetchLayout(reader, fid, deadline, has_response));
  std::optional<bool> result = co_await has_response.TakeUntil(GetNow() + kContendedSyncTimeout);
  while (!result.has_value() && writer.GetLockContention() == LockContention::kNone)
    result = co_await has_response.TakeUntil(GetNow() + kContentionCheckInterval);
  co_return result.value_or(false);
}

}  // namespace

// The offset of a later write assumes the dropped data. An append leaves no gap.
void OpenFiles::Handle::RecordRollbacks() {
  const uint64_t count = file->writer.GetRollbackCount();
  if (std::exchange(rollback_count, count) == count || !has_written) return;
  const Status error(pb::IO_ERROR, "a recovery or a rollback of the metadata has dropped earlier writes");
  spdlog::warn("FID {:#x} is incomplete: {}", file->fid, error.ToString());
  is_appending ? errors->RecordFlushError(error) : errors->RecordLoss(error);
}

Task<Status> OpenFiles::Write(FileHandle handle, std::optional<uint64_t> offset, std::string_view data,
                              WriteOptions options) {
  const auto found = FindHandle(handle);
  FIRN_CO_RETURN_IF_ERROR(found);
  Handle& state = **found;
  if (!state.is_writable) co_return Status(pb::ACCESS_DENIED, fmt::format("handle {} is not open for writing", handle));
  FileWriter& writer = state.file->writer;
  const uint64_t size = data.size();
  const TimePoint start_time = GetNow();

  // The later parts of an append cannot be refused alone.
  std::string copy;
  if (offset || !writer.HasIncompleteAppend(state.errors)) {
    const uint64_t length = size + options.remaining_length;
    const bool checks_quota = length > size && writer.MayExceedQuota(offset, length);
    if (checks_quota || !writer.HasBufferSpace(options)) {
      data = copy = data;
      ++state.waiting_write_count;
      const absl::Cleanup end_wait = [&] {
        --state.waiting_write_count;
        state.write_admitted.NotifyAll();
      };
      const TimePoint deadline = start_time + kRequestTimeout;
      if (checks_quota) FIRN_CO_RETURN_IF_ERROR(co_await CheckAppendQuota(*state.file, length, deadline));
      FIRN_CO_RETURN_IF_ERROR(co_await WaitForBufferSpace(writer, options, start_time));
    }
  } else if (options.remaining_length > 0 && context_.uploader.IsBacklogFull() &&
             writer.GetLockContention() < LockContention::kUrgent) {
    data = copy = data;
    co_await context_.uploader.WaitForBacklog();
  }
  state.RecordRollbacks();
  if (!options.is_writeback) FIRN_CO_RETURN_IF_ERROR(state.errors->TakeWriteError());
  FIRN_CO_RETURN_IF_ERROR(state.file->locks.CheckLocksAreHeld());
  state.has_written = true;
  state.is_appending = !offset;

  // Many programs ignore an error from close, so the write that does not fit must be the one that fails.
  const bool may_not_fit =
      context_.uploader.RecordWrite(size) || context_.pacer.IsAtMinimumRate() || writer.MayExceedQuota(offset, size);
  std::optional<TimePoint> commit_deadline;
  if (may_not_fit && !options.is_writeback) commit_deadline = start_time + kRequestTimeout;
  if (options.is_synchronous) commit_deadline = start_time + kFileIoTimeout;
  if (options.is_coherent && !options.is_synchronous && GetWriteMode(state.file) != pb::WRITE_EXCLUSIVE) {
    options.is_synchronous = true;
    commit_deadline = start_time + kRequestTimeout;
  }
  const bool is_first_part = offset || !writer.HasIncompleteAppend(state.errors);
  if (commit_deadline && is_first_part && writer.GetLockContention() == LockContention::kOverdue)
    co_return Status(pb::TIMED_OUT, "another call has waited too long for the file's lock");
  const TimePoint resume_time = context_.pacer.ScheduleWrite(size);
  // A write that may not fit is committed like a buffered one, which another client's change can overtake. But it has
  // not returned yet, so it can follow that change.
  const bool can_repeat = commit_deadline && options.is_coherent && !options.is_synchronous && is_first_part &&
                          !options.is_incomplete && options.remaining_length == 0;
  if (can_repeat && copy.empty()) data = copy = data;
  Status status = co_await writer.Write(state.GetWriter(), state.errors, offset, data, options, commit_deadline);
  if (can_repeat && status.code() == pb::STALE && state.errors->GetFlushError().ok() &&
      state.file->locks.CheckLocksAreHeld().ok()) {
    options.is_synchronous = true;
    status = co_await writer.Write(state.GetWriter(), state.errors, offset, data, options, commit_deadline);
  }
  RecordFailedChange(state.file->fid, status);
  FIRN_CO_RETURN_IF_ERROR(status);
  // A pause inside an append would hold its buffer for longer.
  const bool may_be_delayed =
      options.may_be_delayed && options.remaining_length == 0 && writer.GetLockContention() == LockContention::kNone;
  if (may_be_delayed && resume_time > GetNow()) co_await SleepUntil(resume_time);
  co_return Status();
}

Task<Status> OpenFiles::CheckAppendQuota(File& file, uint64_t length, TimePoint deadline) {
  FIRN_CO_RETURN_IF_ERROR(co_await file.writer.Flush(deadline, /*holds_lock=*/true));
  Result<pb::Attributes> attributes =
      co_await RegisterHandle(Caller(), file, /*access_bits=*/0, pb::WRITE_NONE, deadline);
  if (!attributes.ok()) co_return Status();  // The commit decides.
  file.writer.ApplyUncommittedWrites(*attributes);
  co_return file.writer.MayExceedQuota(std::nullopt, length) ? Status(pb::QUOTA_EXCEEDED) : Status();
}

void OpenFiles::EndAppend(FileHandle handle) {
  const Handle& state = *handles_.at(handle);
  state.file->writer.EndAppend(state.errors);
}

void OpenFiles::EndAppends(Fid fid) {
  if (const std::shared_ptr<File> file = FindFile(fid)) file->writer.EndAppends();
}

bool OpenFiles::HasBufferSpace(FileHandle handle) { return handles_.at(handle)->file->writer.HasBufferSpace({}); }

Task<Status> OpenFiles::WaitForBufferSpace(FileHandle handle) {
  const std::shared_ptr<File> file = handles_.at(handle)->file;
  co_return co_await WaitForBufferSpace(file->writer, {}, GetNow());
}

// Slow uploads are no outage, but the caller holds the inode's lock.
Task<Status> OpenFiles::WaitForBufferSpace(FileWriter& writer, WriteOptions options, TimePoint start_time) {
  const Status status = co_await writer.WaitForBufferSpace(options, start_time + kRequestTimeout);
  if (status.ok() || !context_.uploader.IsBacklogFull() || !context_.uploader.IsMakingProgress()) co_return status;
  co_return co_await writer.WaitForBufferSpace(options, start_time + kFileIoTimeout);
}

Task<Status> OpenFiles::FlushHandle(Handle& handle, FlushMode mode, std::optional<Duration> lock_timeout,
                                    bool is_fsync) {
  FileWriter& writer = handle.file->writer;
  const TimePoint start_time = GetNow();
  Status status = co_await writer.Flush(start_time + lock_timeout.value_or(kFileIoTimeout), lock_timeout.has_value());
  // Unlike fsync(2), a close holds no kernel lock, so it can wait for slow uploads.
  while (!status.ok() && mode == FlushMode::kClose && !lock_timeout && GetNow() < start_time + kMaxCloseDuration &&
         context_.uploader.IsUploading(handle.file->fid) && context_.uploader.IsMakingProgress()) {
    status = co_await writer.Flush(GetNow() + kRequestTimeout);
  }
  const TimePoint commit_deadline =
      std::min(writer.GetUploadEndTime() + kMinCommitTimeout, start_time + kMaxCloseDuration);
  if (!status.ok() && mode == FlushMode::kClose && !lock_timeout && GetNow() < commit_deadline)
    status = co_await writer.Flush(commit_deadline);
  FIRN_CO_RETURN_IF_ERROR(status);
  const Fid fid = handle.file->fid;
  if (is_fsync && MayHaveRemoteBuffer(fid)) {
    const TimePoint deadline = start_time + lock_timeout.value_or(kFileIoTimeout);
    if (!co_await WaitForRemoteCommit(context_.reader, writer, fid, deadline))
      co_return Status(pb::TIMED_OUT, "another client's buffered writes may not be committed yet");
  }
  if (handle.has_written)
    FIRN_CO_RETURN_IF_ERROR(co_await writer.CheckForRollback(start_time + lock_timeout.value_or(kFileIoTimeout)));
  handle.RecordRollbacks();
  Status error = mode == FlushMode::kSync
                     ? writer.GetWriteErrorSince(handle.reported_error_count)
                     : writer.GetErrorSince(std::max(handle.reported_error_count, handle.open_error_count));
  if (error.ok()) error = handle.errors->GetFlushError();
  if (mode == FlushMode::kSync) {
    handle.reported_error_count = handle.file->reported_error_count = writer.GetErrorCount();
    handle.errors->ClearErrors();
  }
  co_return error;
}

Task<Status> OpenFiles::Flush(FileHandle handle, FlushMode mode, std::optional<Duration> lock_timeout) {
  const auto state = FindHandle(handle);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return co_await FlushHandle(**state, mode, lock_timeout, /*is_fsync=*/mode == FlushMode::kSync);
}

void OpenFiles::SetLockContention(Fid fid, LockContention contention) {
  if (const std::shared_ptr<File> file = FindFile(fid)) file->writer.SetLockContention(contention);
}

Task<Status> OpenFiles::FlushWritebacks(FileHandle handle, uint64_t error_count) {
  const std::shared_ptr<File> file = handles_.at(handle)->file;
  FIRN_CO_RETURN_IF_ERROR(co_await file->writer.FlushReturnedWrites(GetNow() + kFileIoTimeout, /*holds_lock=*/true));
  co_return file->writer.GetErrorSince(error_count);
}

Task<Status> OpenFiles::CommitFile(std::shared_ptr<File> file) {
  FileWriter& writer = file->writer;
  writer.EndAppends();  // No further part follows, and the call returns the count of those so far.
  Status status = co_await writer.FlushReturnedWrites(GetNow() + kFileIoTimeout);
  while (!status.ok() && GetNow() < context_.uploader.GetProgressTime() + kFileIoTimeout)
    status = co_await writer.FlushReturnedWrites(context_.uploader.GetProgressTime() + kFileIoTimeout);
  if (status.ok()) status = writer.GetErrorSince(file->reported_error_count);
  if (!status.ok()) spdlog::error("buffered writes to FID {:#x} are lost: {}", file->fid, status.ToString());
  co_return status;
}

Task<Status> OpenFiles::CommitAllFiles() {
  std::vector<Task<Status>> commits;
  for (const auto& [fid, file] : files_) commits.push_back(CommitFile(file.lock()));
  const auto failure_count = std::ranges::count(co_await WhenAll(std::move(commits)), false, &Status::ok);
  if (failure_count == 0) co_return Status();
  co_return Status(pb::IO_ERROR, fmt::format("the buffered writes to {} files were not committed", failure_count));
}

}  // namespace firn
