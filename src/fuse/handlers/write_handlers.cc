#include "fuse/handlers/write_handlers.h"

#include <fcntl.h>

#include <set>

#include "common/transient_errors.h"

namespace firn {
namespace {

// For the next request of a system call.
constexpr Duration kContinuationTimeout = 1s;
constexpr Duration kSyncTimeout = 2 * kRequestTimeout;

}  // namespace

Task<> WriteHandlers::Write(fuse_req_t handle, fuse_file_info info, uint64_t offset, std::string_view data) {
  const Fid fid = files_.at(info.fh).fid;
  Request request(handle, "write", fid);
  files_.at(info.fh).has_written = true;
  const size_t length = data.size();
  size_t written_length = length;
  Status status = pb::UNAVAILABLE;
  if (info.writepage != 0) {
    request.HoldPageLocks(/*is_writeback=*/true);
    const TimePoint start_time = GetNow();
    status =
        co_await mapped_pages_.WritePages(fid, info.fh, offset, data, request.GetInodeLocks().GetDrainDeadline(fid));
    const bool is_for_truncation = page_cache_.writebacks.FinishWriteBack(fid, start_time);
    if (!status.ok()) {
      if (is_for_truncation && GetNow() - start_time >= kFileIoTimeout)
        request.GetInodeLocks().RecordOverdueHolder(fid);
      request.RecordFailure();
      writeback_errors_.RecordError(fid, status);
      // A mapping would fill dropped pages again, and the writes in front of the waiter would wait for each fill.
      InodeLockMonitor& inode_locks = request.GetInodeLocks();
      if (inode_locks.GetContention(fid) == LockContention::kOverdue) fuse_reply_write(request.TakeHandle(), length);
      co_await inode_locks.WaitWhileOverdue(fid);
      page_cache_.writebacks.RecordFailedWriteBack(fid, offset, length);
      if (request.IsAnswered()) co_return;
      status = Status();
    }
  } else {
    request.HoldInodeLock(LockMode::kTransfer);
    page_cache_.dropped_pages.RecordInodeLock(fid);
    if (!files_.at(info.fh).cache.is_direct) page_cache_.dropped_pages.ForgetPages(fid, offset, length);
    client_.SetWriter(info.fh, request.GetCaller());
    const OpenFile& state = files_.at(info.fh);
    std::string copy;
    if ((info.flags & O_APPEND) != 0 && state.cache.is_direct && !state.append && GetNow() >= state.append_check_time &&
        config_.restore_on_fault && !request.IsRejected() && !client_.IsSoleWriterAtEnd(info.fh, offset)) {
      data = copy = data;
      if (co_await appends_.RestartStaleAppend(request, info.fh, offset)) co_return request.ReplyErrno(ESTALE);
    }
    bool may_be_delayed = true;
    bool is_restarted = false;
    if (client_.IsThrottled() || request.GetInodeLocks().GetContention(fid) >= LockContention::kUrgent) {
      if (copy.empty()) data = copy = data;
      may_be_delayed = co_await limiter_.MayDelayWrite(request, info, offset, length);
      if (co_await limiter_.ShouldEndWriteCall(request, info, length))
        written_length = std::min(GetPageSize(), length - 1);
      is_restarted =
          co_await limiter_.RestartWriteCall(request, info, length, /*may_end_call=*/written_length < length);
    }
    if (is_restarted) {
      status = Status(pb::STALE, "the write is restarted behind a call that waits for the file's lock");
    } else if (!request.IsRejected() ||
               write_calls_.ContinuesAppend(info.fh, {.thread = request.GetThread(), .offset = offset})) {
      // The later parts of an append cannot be refused alone.
      status = co_await WriteData(request, info, offset, data.substr(0, written_length), may_be_delayed);
    }
    if (!status.ok()) {
      written_length = 0;
      write_calls_.EndAppend(info.fh);
      write_calls_.EndUnreservedCall(fid);
      page_cache_.writes.RecordFailedWrite(fid);
    } else {
      write_calls_.RecordReply(fid);
    }
    if (written_length < length && !files_.at(info.fh).cache.is_direct && (info.flags & O_DIRECT) == 0)
      co_await mapped_pages_.UndoCachedWrite(fid, offset + written_length, length - written_length,
                                             request.GetInodeLocks().GetDrainDeadline(fid));
  }
  if (!status.ok()) co_return request.ReplyToDataRequest(status);
  fuse_reply_write(request.TakeHandle(), written_length);
}

Task<Status> WriteHandlers::WriteData(const Request& request, const fuse_file_info& info, uint64_t offset,
                                      std::string_view data, bool may_be_delayed) {
  OpenFile& state = files_.at(info.fh);
  const Fid fid = state.fid;
  PageWrite write = {.thread = request.GetThread(),
                     .offset = offset,
                     .length = data.size(),
                     .is_direct = state.cache.is_direct,
                     .is_append = (info.flags & O_APPEND) != 0,
                     .has_direct_flag = (info.flags & O_DIRECT) != 0};
  if (!state.append) FIRN_CO_RETURN_IF_ERROR(state.sync_write_errors.TakeWriteError());
  const bool checks_position = write.is_direct && !write.is_append && request.HasIoUringDefect();
  std::string copy;
  const auto copy_data = [&] {
    if (copy.empty()) data = copy = data;
  };
  const bool is_uncached = write.is_direct || write.has_direct_flag;
  const bool may_be_undone = is_uncached && !write.is_append && mapped_pages_.MayUndoChange(fid);
  if (checks_position || (may_be_undone && page_cache_.files.HasPages(fid))) copy_data();
  if (checks_position) FIRN_CO_RETURN_IF_ERROR(co_await CheckDirectTransfer(request));
  if (may_be_undone) FIRN_CO_RETURN_IF_ERROR(co_await mapped_pages_.PrepareUncachedChange(fid, offset, data.size()));

  if (!files_.at(info.fh).append && !client_.HasBufferSpace(info.fh)) {
    copy_data();
    FIRN_CO_RETURN_IF_ERROR(co_await client_.WaitForBufferSpace(info.fh));
  }

  if (client_.IsWriteModeOutdated(info.fh)) {
    copy_data();
    co_await client_.WaitForWriteMode(info.fh);
  }

  // Nothing suspends between this and the buffering of a kUninspected write, so a recall's flush includes it.
  std::optional<WriteKind> kind = appends_.ClassifyWrite(info.fh, write);
  if (!kind) {
    copy_data();
    kind = co_await appends_.InspectWrite(info.fh, write, data);
  }
  const bool is_split = (kind == WriteKind::kContinuation || kind == WriteKind::kUninspected) &&
                        WriteCallTracker::MayBeSplit(write.is_direct, offset, data.size());
  files_.at(info.fh).uninspected_split = {offset + data.size(),
                                          is_split ? GetNow() + kContinuationTimeout : TimePoint()};
  if (kind == WriteKind::kUnidentified)
    FIRN_CO_RETURN_IF_ERROR(co_await appends_.CheckUnidentifiedWrite(info.fh, offset, data.size()));
  if (is_uncached && write.is_append && kind != WriteKind::kAppend && mapped_pages_.MayUndoChange(fid))
    FIRN_CO_RETURN_IF_ERROR(co_await mapped_pages_.PrepareUncachedChange(fid, offset, data.size()));
  write.is_append = kind == WriteKind::kAppend;
  write.has_other_writer = client_.MayHaveOtherWriter(fid);

  const MappedPageWriter::WriteScope scope(
      mapped_pages_, fid, {offset, write.is_append ? kMaxFileSize : offset + data.size()}, is_uncached);
  page_cache_.writes.BeginWrite(fid, write);
  if (!is_uncached) mapped_pages_.RecordCachedWrite(fid, offset, data);
  // O_SYNC includes O_DSYNC. The kernel follows a cached write with an fsync request, but a failure of that would
  // consume the error of earlier writes, and the repeat of an append would store it twice.
  const bool has_sync_flag = (info.flags & O_DSYNC) != 0;
  const bool has_unsynced_write = files_.at(info.fh).has_unsynced_write |= !has_sync_flag;
  const WriteOptions options = {
      .is_synchronous = (has_sync_flag && (write.is_direct || write.is_append || has_unsynced_write)) ||
                        (!write.is_append && mapped_pages_.IsTruncating(fid)),
      .is_coherent = true,
      .must_not_replace = kind != WriteKind::kPositioned,
      .must_not_leave_gap = kind == WriteKind::kUnidentified,
      .may_be_delayed = may_be_delayed};
  if (write.is_append || client_.MayHaveOtherWriter(fid)) {
    FIRN_CO_RETURN_IF_ERROR(co_await write_calls_.WriteCallPart(info.fh, write, data, options));
    write_calls_.EndUnreservedCall(fid);
  } else {
    write_calls_.EndAppend(info.fh);
    const bool may_continue = WriteCallTracker::MayBeSplit(write.is_direct, offset, data.size()) ||
                              WriteCallTracker::MayBeSplitEarly(write.is_direct, data.size());
    if (may_continue) write_calls_.BeginUnreservedCall(fid, info.fh);
    FIRN_CO_RETURN_IF_ERROR(co_await write_calls_.WriteAtOffset(info.fh, offset, data, options));
    if (!may_continue) write_calls_.EndUnreservedCall(fid);
  }
  if (has_sync_flag && !write.is_direct) files_.at(info.fh).syncing_threads.insert(write.thread);
  co_await page_cache_.writes.FinishWrite(fid, write);
  // The pages may have been dropped and refilled between the kernel's copy and this request.
  if (!is_uncached && (write.has_other_writer || client_.MayHaveOtherWriter(fid))) {
    co_await page_cache_.writes.DropWrittenPages(fid, offset, write.length, request.GetCall().reply_time);
  } else if (!is_uncached) {
    co_await page_cache_.writes.DropRefilledPages(fid, write, request.GetCall().reply_time);
  }
  // The write has succeeded, so a failure is for the next call to return.
  if (kind == WriteKind::kContinuation)
    std::ignore = co_await client_.FlushUnderLock(info.fh, FlushMode::kClose, kSyncTimeout);
  co_return Status();
}

Task<> WriteHandlers::Flush(fuse_req_t handle, FileHandle file, uint64_t lock_owner) {
  if (file == WritebackCalls::kHandle) co_return Request(handle, "close", kRootFid).ReplyErrno(0);
  const OpenFile state = files_.at(file);
  Request request(handle, "close", state.fid);
  page_cache_.files.RecordFlush(state.fid, request.GetThread());
  if (state.cache.is_writable) co_await RecordLostRead(state.fid, /*holds_inode_lock=*/false);
  Status status = writeback_errors_.GetCloseError(state.fid, state.writeback_errors);
  if (state.has_written && status.code() != pb::TIMED_OUT) {
    const Status commit = co_await CommitWrites(request, file, FlushMode::kClose);
    if (status.ok()) status = commit;
  }
  if (status.ok()) status = state.sync_write_errors.GetFlushError();
  if (client_.MayHoldLocks(file, lock_owner)) co_await client_.UnlockProcess(file, lock_owner);
  client_.RecordFlush(file);
  request.ReplyToDataRequest(status);
}

Task<> WriteHandlers::Sync(fuse_req_t handle, FileHandle file) {
  Request request(handle, "fsync", files_.at(file).fid);
  request.HoldInodeLock(LockMode::kTransfer);
  files_.at(file).has_unsynced_write = false;
  const Fid fid = files_.at(file).fid;
  client_.EndAppends(fid);
  write_calls_.EndUnreservedCall(fid);
  page_cache_.dropped_pages.RecordInodeLock(fid);
  page_cache_.writebacks.EndTruncationWriteBacks(fid);
  co_await RecordLostRead(fid, /*holds_inode_lock=*/true);
  Status status = writeback_errors_.TakeSyncError(fid, files_.at(file).writeback_errors);
  // After a timeout, the call has waited long enough. The flush marks any other failure as reported.
  if (status.code() != pb::TIMED_OUT) {
    const Status commit = co_await CommitWrites(request, file, FlushMode::kSync);
    if (status.ok()) status = commit;
  }
  WriteErrors& errors = files_.at(file).sync_write_errors;
  if (files_.at(file).syncing_threads.erase(request.GetThread()) == 0) {
    if (status.ok()) status = errors.GetFlushError();
    errors = {};
  } else if (IsTransient(status.code())) {
    errors.RecordUnknownOutcome(status);
  }
  request.ReplyToDataRequest(status.ok() ? client_.CheckLocksAreHeld(fid) : status);
}

Task<> WriteHandlers::RecordLostRead(Fid fid, bool holds_inode_lock) {
  if (!co_await page_cache_.dropped_pages.FindLostRead(fid, holds_inode_lock)) co_return;
  const Status error(pb::IO_ERROR, "a direct read has filled pages of a mapping after the kernel has dropped them");
  spdlog::warn("FID {:#x} lacks data: {}", fid, error.ToString());
  writeback_errors_.RecordError(fid, error);
}

Task<Status> WriteHandlers::CommitWrites(const Request& request, FileHandle file, FlushMode mode) {
  files_.at(file).append_check_time = {};
  const std::optional<IncompleteAppend>& append = files_.at(file).append;
  // Only the appending thread shows by this call that its write(2) has ended.
  if (append && append->thread == request.GetThread()) write_calls_.EndAppend(file);
  if (mode == FlushMode::kClose) co_return co_await client_.Flush(file, mode);
  co_return co_await client_.FlushUnderLock(file, mode, request.IsRejected() ? 0s : kSyncTimeout);
}

Task<Status> WriteHandlers::WriteBackAllFiles() {
  std::set<Fid> fids;
  for (const auto& [handle, state] : files_) fids.insert(state.fid);
  std::vector<Task<Status>> writebacks;
  writebacks.reserve(fids.size());
  for (const Fid fid : fids) writebacks.push_back(page_cache_.writebacks.WriteBackAllPages(fid));
  for (const Status& status : co_await WhenAll(std::move(writebacks))) FIRN_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

}  // namespace firn
