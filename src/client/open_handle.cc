#include "client/open_handle.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "common/transient_errors.h"
#include "io/future.h"

namespace firn {
namespace {

constexpr Duration kMaxCloseDuration = 3 * kFileIoTimeout;
constexpr Duration kMinCommitTimeout = kRequestTimeout / 2;  // For a close, from the end of its last upload.
// How long an fsync waits for another client's commit if a call waits for the kernel's lock of the file.
constexpr Duration kContendedSyncTimeout = 2s;
constexpr Duration kContentionCheckInterval = 100ms;
// From the reply to a handle's last read until the kernel's report of its close.
constexpr Duration kReleaseDelay = 100ms;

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

// The first offset from `offset` on that is of `kind`, or the end of the window.
uint64_t FindInWindow(const pb::Layout& layout, uint64_t offset, RangeKind kind) {
  if (kind == RangeKind::kData && offset < layout.released_length()) return offset;
  if (kind == RangeKind::kHole) offset = std::max(offset, layout.released_length());
  const auto get_end = [](const pb::Extent& extent) { return extent.offset() + extent.length(); };
  auto extent = std::ranges::upper_bound(layout.extents(), offset, {}, get_end);
  if (kind == RangeKind::kData)
    return extent == layout.extents().end() ? layout.end() : std::max(offset, extent->offset());
  for (; extent != layout.extents().end() && extent->offset() <= offset; ++extent) offset = get_end(*extent);
  return offset;
}

Task<> KeepUntilClean(std::shared_ptr<ClientFile> file) { std::ignore = co_await file->writer.Flush(kNoDeadline); }

}  // namespace

Result<std::shared_ptr<OpenHandle>> FindHandle(const OpenHandleMap& handles, FileHandle handle) {
  const auto position = handles.find(handle);
  if (position == handles.end()) return Status(pb::INVALID_ARGUMENT, fmt::format("handle {} is not open", handle));
  return position->second;
}

OpenHandle::OpenHandle(FileContext& context, RestoreRequester& restores, std::shared_ptr<ClientFile> file,
                       pb::Credentials opener, pb::HandleUse use, bool records_access)
    : context_(context),
      file_(std::move(file)),
      opener_(std::move(opener)),
      use_(use),
      records_access_(records_access),
      reader_(context, restores, file_->fid, file_->writer, opener_) {
  file_->session.GetHandles().BeginUse(file_->fid, use);
  file_->session.GetHandles().ConfirmUse(file_->fid, use);
}

Task<Result<std::string>> OpenHandle::Read(uint64_t offset, uint64_t length, RestoreMode restore_mode,
                                           uint64_t* data_version) {
  const std::shared_ptr<void> token = restore_mode == RestoreMode::kWait ? nullptr : read_token_;
  Result<std::string> data = co_await reader_.Read(offset, length, restore_mode, data_version);
  last_read_time_ = GetNow();
  if (data.ok() && records_access_) file_->access_times.RecordRead();
  FIRN_CO_RETURN_IF_ERROR(file_->locks.CheckLocksAreHeld());
  co_return data;
}

void OpenHandle::RecordCachedRead() {
  if (records_access_ && use_ != pb::USE_WRITE) file_->access_times.RecordRead();
}

Task<Result<std::optional<uint64_t>>> OpenHandle::FindRange(uint64_t offset, RangeKind kind) {
  const Fid fid = file_->fid;
  const TimePoint deadline = GetNow() + kRequestTimeout;  // The kernel holds the inode's lock.
  FIRN_CO_RETURN_IF_ERROR(co_await file_->writer.Flush(deadline, /*holds_lock=*/true));
  if (offset >= kMaxFileSize) co_return std::optional<uint64_t>();
  for (uint64_t position = offset;;) {
    const auto window = co_await context_.reader.GetLayout(fid, position, deadline);
    FIRN_CO_RETURN_IF_ERROR(window);
    const uint64_t size = (*window)->size;
    position = FindInWindow((*window)->layout, position, kind);
    if (position >= size) co_return kind == RangeKind::kHole&& offset < size ? std::optional(size) : std::nullopt;
    if (position < (*window)->layout.end()) co_return std::optional(position);
  }
}

// The offset of a later write assumes the dropped data. An append leaves no gap.
void OpenHandle::RecordRollbacks() {
  const uint64_t count = file_->writer.GetRollbackCount();
  if (std::exchange(rollback_count_, count) == count || !has_written_) return;
  const Status error(pb::IO_ERROR, "a recovery or a rollback of the metadata has dropped earlier writes");
  spdlog::warn("FID {:#x} is incomplete: {}", file_->fid, error.ToString());
  is_appending_ ? errors_->RecordFlushError(error) : errors_->RecordLoss(error);
}

Task<Status> OpenHandle::Write(std::optional<uint64_t> offset, std::string_view data, WriteOptions options) {
  FIRN_CO_RETURN_IF_ERROR(CheckWritable());
  FileWriter& writer = file_->writer;
  const uint64_t size = data.size();
  const TimePoint start_time = GetNow();

  // The later parts of an append cannot be refused alone.
  std::string copy;
  if (offset || !writer.HasIncompleteAppend(errors_)) {
    const uint64_t length = size + options.remaining_length;
    const bool checks_quota = length > size && writer.MayExceedQuota(offset, length);
    if (checks_quota || !writer.HasBufferSpace(options)) {
      data = copy = data;
      ++waiting_write_count_;
      const absl::Cleanup end_wait = [&] {
        --waiting_write_count_;
        write_admitted_.NotifyAll();
      };
      const TimePoint deadline = start_time + kRequestTimeout;
      if (checks_quota) FIRN_CO_RETURN_IF_ERROR(co_await CheckAppendQuota(length, deadline));
      FIRN_CO_RETURN_IF_ERROR(co_await WaitForBufferSpace(options, start_time));
    }
  } else if (options.remaining_length > 0 && context_.uploader.IsBacklogFull() &&
             writer.GetLockContention() < LockContention::kUrgent) {
    data = copy = data;
    co_await context_.uploader.WaitForBacklog();
  }
  RecordRollbacks();
  if (!options.is_writeback) FIRN_CO_RETURN_IF_ERROR(errors_->TakeWriteError());
  FIRN_CO_RETURN_IF_ERROR(file_->locks.CheckLocksAreHeld());
  has_written_ = true;
  is_appending_ = !offset;

  // Many programs ignore an error from close, so the write that does not fit must be the one that fails.
  const bool may_not_fit =
      context_.uploader.RecordWrite(size) || context_.pacer.IsAtMinimumRate() || writer.MayExceedQuota(offset, size);
  std::optional<TimePoint> commit_deadline;
  if (may_not_fit && !options.is_writeback) commit_deadline = start_time + kRequestTimeout;
  if (options.is_synchronous) commit_deadline = start_time + kFileIoTimeout;
  if (options.is_coherent && !options.is_synchronous && file_->registration.GetWriteMode() != pb::WRITE_EXCLUSIVE) {
    options.is_synchronous = true;
    commit_deadline = start_time + kRequestTimeout;
  }
  const bool is_first_part = offset || !writer.HasIncompleteAppend(errors_);
  if (commit_deadline && is_first_part && writer.GetLockContention() == LockContention::kOverdue)
    co_return Status(pb::TIMED_OUT, "another call has waited too long for the file's lock");
  const TimePoint resume_time = context_.pacer.ScheduleWrite(size);
  // A write that may not fit is committed like a buffered one, which another client's change can overtake. But it has
  // not returned yet, so it can follow that change.
  const bool can_repeat = commit_deadline && options.is_coherent && !options.is_synchronous && is_first_part &&
                          !options.is_incomplete && options.remaining_length == 0;
  if (can_repeat && copy.empty()) data = copy = data;
  Status status = co_await writer.Write(GetWriter(), errors_, offset, data, options, commit_deadline);
  if (can_repeat && status.code() == pb::STALE && errors_->GetFlushError().ok() &&
      file_->locks.CheckLocksAreHeld().ok()) {
    options.is_synchronous = true;
    status = co_await writer.Write(GetWriter(), errors_, offset, data, options, commit_deadline);
  }
  file_->registration.RecordFailedChange(status);
  FIRN_CO_RETURN_IF_ERROR(status);
  // A pause inside an append would hold its buffer for longer.
  const bool may_be_delayed =
      options.may_be_delayed && options.remaining_length == 0 && writer.GetLockContention() == LockContention::kNone;
  if (may_be_delayed && resume_time > GetNow()) co_await SleepUntil(resume_time);
  co_return Status();
}

Task<Status> OpenHandle::CheckAppendQuota(uint64_t length, TimePoint deadline) {
  FIRN_CO_RETURN_IF_ERROR(co_await file_->writer.Flush(deadline, /*holds_lock=*/true));
  SessionHandles& handles = file_->session.GetHandles();
  const uint64_t previous_limit = handles.GetQuotaSizeLimit(file_->fid);
  Result<pb::Attributes> attributes =
      co_await file_->registration.Register(Caller(), /*access_bits=*/0, pb::WRITE_NONE, deadline);
  if (!attributes.ok()) co_return Status();  // The commit decides.
  const bool is_fully_resident = attributes->hole_bytes() == 0 && !attributes->is_released();
  file_->writer.ApplyUncommittedWrites(*attributes);
  const bool exceeds_quota = file_->writer.MayExceedQuota(std::nullopt, length);
  // The limit in that response is for appends. It is too high for a write into a hole or over released data.
  if (!is_fully_resident)
    handles.SetQuotaSizeLimit(file_->fid, std::min(previous_limit, handles.GetQuotaSizeLimit(file_->fid)));
  co_return exceeds_quota ? Status(pb::QUOTA_EXCEEDED) : Status();
}

// Slow uploads are no outage, but the caller holds the inode's lock.
Task<Status> OpenHandle::WaitForBufferSpace(WriteOptions options, TimePoint start_time) {
  FileWriter& writer = file_->writer;
  const Status status = co_await writer.WaitForBufferSpace(options, start_time + kRequestTimeout);
  if (status.ok() || !context_.uploader.IsBacklogFull() || !context_.uploader.IsMakingProgress()) co_return status;
  co_return co_await writer.WaitForBufferSpace(options, start_time + kFileIoTimeout);
}

Task<Status> OpenHandle::Flush(FlushMode mode, std::optional<Duration> lock_timeout, bool is_fsync) {
  FileWriter& writer = file_->writer;
  const TimePoint start_time = GetNow();
  Status status = co_await writer.Flush(start_time + lock_timeout.value_or(kFileIoTimeout), lock_timeout.has_value());
  // Unlike fsync(2), a close holds no kernel lock, so it can wait for slow uploads.
  while (!status.ok() && mode == FlushMode::kClose && !lock_timeout && GetNow() < start_time + kMaxCloseDuration &&
         context_.uploader.IsUploading(file_->fid) && context_.uploader.IsMakingProgress()) {
    status = co_await writer.Flush(GetNow() + kRequestTimeout);
  }
  const TimePoint commit_deadline =
      std::min(writer.GetUploadEndTime() + kMinCommitTimeout, start_time + kMaxCloseDuration);
  if (!status.ok() && mode == FlushMode::kClose && !lock_timeout && GetNow() < commit_deadline)
    status = co_await writer.Flush(commit_deadline);
  FIRN_CO_RETURN_IF_ERROR(status);
  const Fid fid = file_->fid;
  if (is_fsync && file_->registration.MayHaveRemoteBuffer()) {
    const TimePoint deadline = start_time + lock_timeout.value_or(kFileIoTimeout);
    if (!co_await WaitForRemoteCommit(context_.reader, writer, fid, deadline))
      co_return Status(pb::TIMED_OUT, "another client's buffered writes may not be committed yet");
  }
  if (has_written_)
    FIRN_CO_RETURN_IF_ERROR(co_await writer.CheckForRollback(start_time + lock_timeout.value_or(kFileIoTimeout)));
  RecordRollbacks();
  Status error = mode == FlushMode::kSync ? writer.GetWriteErrorSince(reported_error_count_)
                                          : writer.GetErrorSince(std::max(reported_error_count_, open_error_count_));
  if (error.ok()) error = errors_->GetFlushError();
  if (mode == FlushMode::kSync) {
    reported_error_count_ = file_->reported_error_count = writer.GetErrorCount();
    errors_->ClearErrors();
  }
  co_return error;
}

Task<Status> OpenHandle::FlushWritebacks(uint64_t error_count) {
  FIRN_CO_RETURN_IF_ERROR(co_await file_->writer.FlushReturnedWrites(GetNow() + kFileIoTimeout, /*holds_lock=*/true));
  co_return file_->writer.GetErrorSince(error_count);
}

Task<Status> OpenHandle::Allocate(pb::Allocate request) {
  FIRN_CO_RETURN_IF_ERROR(CheckWritable());
  const TimePoint deadline = GetNow() + kRequestTimeout;
  FIRN_CO_RETURN_IF_ERROR(co_await file_->writer.Flush(deadline, /*holds_lock=*/true));
  request.set_fid(file_->fid);
  pb::Mutation mutation;
  *mutation.mutable_allocate() = std::move(request);
  auto response = co_await context_.sessions.Mutate(Caller(GetWriter()), std::move(mutation), deadline);
  file_->registration.RecordFailedChange(response.status());
  FIRN_CO_RETURN_IF_ERROR(response);
  context_.compactor.ObserveChange(response->attributes(), GetWriter());
  file_->writer.RecordOwnChange(*response);
  file_->writer.ApplyUncommittedWrites(*response->mutable_attributes());
  co_return Status();
}

Status OpenHandle::CheckWritable() const {
  if (use_ == pb::USE_WRITE) return {};
  return {pb::ACCESS_DENIED, fmt::format("the handle of FID {:#x} is not open for writing", file_->fid)};
}

void OpenHandle::SetWriter(const Caller& caller) {
  if (caller.GetLoadedCredentials().uid() != GetWriter().uid()) writer_ = caller.GetCredentials();
}

Task<Status> OpenHandle::Close(FileHandle handle, TaskScope& tasks) {
  file_->session.GetHandles().EndUse(file_->fid, use_);
  while (waiting_write_count_ > 0) co_await write_admitted_.Wait();
  if (!file_->locks.IsEmpty()) {
    file_->locks.UnlockHandle(handle);
    tasks.Spawn(file_->locks.SendChanges(file_));
  }
  if (!has_written_) co_return Status();
  EndAppend();
  if (!file_->writer.IsClean()) tasks.Spawn(KeepUntilClean(file_));
  co_return co_await Flush(FlushMode::kSync, /*lock_timeout=*/std::nullopt, /*is_fsync=*/false);
}

std::weak_ptr<void> OpenHandle::RecordFlush() {
  was_flushed_ = true;
  return std::exchange(read_token_, std::make_shared<bool>());
}

bool OpenHandle::MayBeUnmapped() const {
  return was_flushed_ && (read_token_.use_count() > 1 || GetNow() < last_read_time_ + kReleaseDelay);
}

}  // namespace firn
