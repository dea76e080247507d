// The part of FileHandlers that writes and commits data.
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "fuse/handlers/file_handlers.h"

namespace firn {

// The kernel splits a larger write(2) into requests of the maximum number of pages, and marks none as the last. It can
// split a cached one after any page.
Task<Status> FileHandlers::Append(FileHandle file, pid_t thread, uint64_t offset, std::string_view data,
                                  WriteOptions options) {
  const std::optional<IncompleteAppend> previous = std::exchange(files_.at(file).append, std::nullopt);
  const bool may_be_split =
      data.size() + GetPageSize() > kMaxFuseWriteSize ||
      (!files_.at(file).cache.is_direct && !data.empty() && (offset + data.size()) % GetPageSize() == 0);
  if (!may_be_split) co_return co_await client_.Append(file, data, std::move(options));

  std::string copy;
  std::optional<uint64_t> length;
  if (previous && previous->thread == thread && previous->next_offset == offset) length = previous->remaining_length;
  if (!length) {
    data = copy = data;
    length = co_await GetWriteLength(thread);
  }
  options.is_incomplete = !length || *length > data.size();
  if (options.is_incomplete) {
    files_.at(file).append = {thread, offset + data.size(),
                              length ? std::optional(*length - data.size()) : std::nullopt};
  }
  co_return co_await client_.Append(file, data, std::move(options));
}

Task<> FileHandlers::Write(fuse_req_t handle, fuse_file_info info, uint64_t offset, std::string_view data) {
  const Fid fid = files_.at(info.fh).fid;
  Request request(handle, "write", fid);
  files_.at(info.fh).has_written = true;
  const size_t length = data.size();
  Status status = pb::UNAVAILABLE;
  if (info.writepage != 0) {
    status = co_await WriteDirtyPages(info.fh, offset, data);
  } else {
    request.HoldLocks({fid}, LockMode::kExclusive);
    client_.SetWriter(info.fh, request.GetCaller());
    const OpenFile& state = files_.at(info.fh);
    std::string copy;
    if ((info.flags & O_APPEND) != 0 && state.cache.is_direct && !state.append && GetNow() >= state.append_check_time &&
        config_.restore_on_fault && !request.IsRejected()) {
      data = copy = data;
      if (co_await RestartStaleAppend(request, info.fh, offset)) co_return request.ReplyErrno(ESTALE);
    }
    if (request.GetThread() == 0 && (info.flags & O_APPEND) == 0 && !request.IsRejected()) {
      data = copy = data;
      const Status check = co_await CheckInvisibleWrite(info.fh, offset, length);
      if (!check.ok()) {
        page_cache_.RecordFailedWrite(fid);
        co_return request.ReplyToDataRequest(check);
      }
    }
    if ((info.flags & O_APPEND) != 0) files_.at(info.fh).position_guard.RecordAppend();
    if (!request.IsRejected()) status = co_await WriteData(request, info, offset, data);
    if (!status.ok()) page_cache_.RecordFailedWrite(fid);
  }
  if (!status.ok()) co_return request.ReplyToDataRequest(status);
  fuse_reply_write(request.TakeHandle(), length);
}

// A mapping outlives its descriptor, so no FLUSH need follow. Writebacks that arrive during a commit share the next.
Task<Status> FileHandlers::WriteDirtyPages(FileHandle file, uint64_t offset, std::string_view data) {
  const Fid fid = files_.at(file).fid;
  page_cache_.RecordWriteBack(fid);
  FIRN_CO_RETURN_IF_ERROR(co_await mapped_pages_.WritePages(fid, file, offset, data));
  if (committing_fids_.contains(fid)) co_await pages_committed_.Wait();
  committing_fids_.insert(fid);
  const Status status = co_await client_.Flush(file);
  if (committing_fids_.erase(fid) > 0) pages_committed_.NotifyAll();
  co_return status;
}

Task<Status> FileHandlers::WriteData(const Request& request, const fuse_file_info& info, uint64_t offset,
                                     std::string_view data) {
  PageCache& pages = page_cache_;
  OpenFile& state = files_.at(info.fh);
  const Fid fid = state.fid;
  PageCache::Write write = {.thread = request.GetThread(),
                            .offset = offset,
                            .length = data.size(),
                            .is_direct = state.cache.is_direct,
                            .is_append = (info.flags & O_APPEND) != 0};
  if (!write.is_direct && pages.MayHaveBeenZeroed(fid, offset, data)) {
    co_return Status(pb::STALE, "another mount has truncated the file during the write");
  }
  const bool checks_position = write.is_direct && !write.is_append &&
                               state.position_guard.RecordTransfer(offset, data.size(), /*is_write=*/true);
  const bool may_have_append_flag = !write.is_append && (state.uses_append_flag || pages.MayBeKernelSize(fid, offset));
  const bool checks_append_flag =
      may_have_append_flag && (state.uses_append_flag || GetNow() >= state.append_check_time);
  std::string copy;
  if (checks_position || checks_append_flag || pages.NeedsWriteBack(fid, write)) data = copy = data;
  if (checks_position) FIRN_CO_RETURN_IF_ERROR(co_await CheckFilePosition(request, info.fh, offset));
  std::optional<bool> has_append_flag;
  if (checks_append_flag) has_append_flag = co_await FindAppendFlag(write.thread, info.fh, offset);
  WriteOptions options = {.has_append_flag = has_append_flag.value_or(false)};
  if (may_have_append_flag && !has_append_flag) options.max_append_ends = GetAppendLimit(files_.at(info.fh), offset);
  write.is_append |= options.has_append_flag;
  if (pages.NeedsWriteBack(fid, write)) {
    FIRN_CO_RETURN_IF_ERROR(co_await pages.WriteBack(fid, GetNow() + kRequestTimeout / 2, offset, data.size()));
  }

  pages.BeginWrite(fid, write);
  if (!write.is_direct) mapped_pages_.RecordCachedWrite(fid, offset, data);
  FIRN_CO_RETURN_IF_ERROR(co_await (write.is_append ? Append(info.fh, write.thread, offset, data, options)
                                                    : client_.Write(info.fh, offset, data, options)));
  co_await pages.FinishWrite(fid, write);
  const std::optional<IncompleteAppend>& append = files_.at(info.fh).append;
  if (write.is_append && append && append->remaining_length) co_return Status();
  // The kernel follows only a cached write with an fsync request. O_SYNC includes O_DSYNC.
  co_return write.is_direct && (info.flags & O_DSYNC) != 0 ? co_await CommitWrites(request, info.fh) : Status();
}

// An outage must not slow down every write.
void FileHandlers::ScheduleAppendCheck(FileHandle file, bool has_failed) {
  files_.at(file).append_check_time = GetNow() + (has_failed ? kRequestTimeout : kAppendCheckInterval);
}

Task<Result<std::optional<pb::Attributes>>> FileHandlers::FindOtherSize(FileHandle file, uint64_t kernel_size) {
  Caller caller;
  caller.timeout = kAppendCheckInterval;
  Result<InodeInfo> inode = co_await client_.GetAttributes(caller, files_.at(file).fid);
  ScheduleAppendCheck(file, /*has_failed=*/!inode.ok());
  FIRN_CO_RETURN_IF_ERROR(inode);
  co_return inode->attributes.size() == kernel_size ? std::nullopt : std::optional(std::move(inode->attributes));
}

// The data lands at the end in any case, but the kernel derives the new file position from its own size.
Task<bool> FileHandlers::RestartStaleAppend(const Request& request, FileHandle file, uint64_t offset) {
  const auto attributes = co_await FindOtherSize(file, offset);
  if (!attributes.ok() || !*attributes || (*attributes)->size() < offset) co_return false;
  co_return co_await page_cache_.RaiseSize(**attributes) &&
      co_await faults_.Restart(request.GetThread(), /*allows_faults=*/false);
}

// A request does not show RWF_APPEND. The caller is inspected only if another mount has the file open or has changed
// its size, or if the descriptor has used the flag before. See journal/page-cache.md.
Task<std::optional<bool>> FileHandlers::FindAppendFlag(pid_t thread, FileHandle file, uint64_t offset) {
  uint64_t shard_size = 0;
  if (!files_.at(file).uses_append_flag) {
    const auto sharing = co_await client_.FetchSharing(files_.at(file).fid, GetNow() + kAppendCheckInterval);
    ScheduleAppendCheck(file, /*has_failed=*/!sharing.ok());
    files_.at(file).inspected_size = 0;
    if (sharing.ok()) shard_size = sharing->attributes.size();
    if (sharing.ok() && shard_size == offset && !sharing->is_open_elsewhere) co_return std::nullopt;
  }
  const SystemCall call = co_await ReadSystemCall(thread);
  if (call.number == SYS_pwritev2 && (call.arguments[5] & RWF_APPEND) != 0) {
    files_.at(file).uses_append_flag = true;
    co_return true;
  }
  if (call.IsUnknown() || co_await IsInAsynchronousIo(thread)) co_return std::nullopt;
  files_.at(file).inspected_size = shard_size;
  co_return false;
}

// The writes of `program >log` may replace those of `echo >>log`, as on a local disk.
pb::AppendEnds FileHandlers::GetAppendLimit(const OpenFile& state, uint64_t offset) {
  pb::AppendEnds limit;
  limit.set_flagged(std::max(offset, state.inspected_size));
  if (!state.began_empty) limit.set_any(limit.flagged());
  return limit;
}

Task<Status> FileHandlers::CheckInvisibleWrite(FileHandle file, uint64_t offset, size_t length) {
  FIRN_CO_RETURN_IF_ERROR(CheckInvisiblePosition(file, offset, length));
  const OpenFile& state = files_.at(file);
  // With RWF_APPEND, the write would replace what another mount has added. Its repeat gets the right offset.
  if (GetNow() < state.append_check_time || !page_cache_.MayBeKernelSize(state.fid, offset)) co_return Status();
  const auto attributes = co_await FindOtherSize(file, offset);
  if (!attributes.ok() || !*attributes || (*attributes)->size() < offset) co_return Status();
  const auto data_offset = co_await client_.FindRange(file, offset, RangeKind::kData);
  FIRN_CO_RETURN_IF_ERROR(data_offset);
  if (data_offset->value_or(UINT64_MAX) >= offset + length) co_return Status();
  files_.at(file).append_check_time = {};
  co_await page_cache_.RaiseSizeBeforeFailedWrite(**attributes);
  co_return Status(pb::STALE, "the write may have RWF_APPEND, and another mount has extended the file");
}

Task<> FileHandlers::Flush(fuse_req_t handle, FileHandle file, uint64_t lock_owner) {
  const OpenFile state = files_.at(file);
  Request request(handle, "close", state.fid);
  page_cache_.RecordFlush(state.fid, request.GetThread());
  const Status status = state.has_written ? co_await CommitWrites(request, file) : Status();
  if (client_.MayHoldLocks(file, lock_owner)) {
    mapped_pages_.RecordFlush(state.fid);
    co_await client_.UnlockProcess(file, lock_owner);
  }
  request.ReplyToDataRequest(status);
}

Task<> FileHandlers::Sync(fuse_req_t handle, FileHandle file) {
  Request request(handle, "fsync", files_.at(file).fid);
  request.ReplyToDataRequest(co_await CommitWrites(request, file));
}

Task<Status> FileHandlers::CommitWrites(const Request& request, FileHandle file) {
  files_.at(file).append_check_time = {};
  const std::optional<IncompleteAppend> append = files_.at(file).append;
  // Only the appending thread shows by this call that its write(2) has ended. The flush reports any error.
  if (append && append->thread != 0 && append->thread == request.GetThread())
    std::ignore = co_await Append(file, append->thread, 0, {}, {});
  co_return co_await client_.Flush(file);
}

}  // namespace firn
