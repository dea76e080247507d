#include "fuse/handlers/file_handlers.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <spdlog/spdlog.h>

#include "common/permissions.h"

namespace firn {
namespace {

// The kernel's __FMODE_EXEC, which it sets in the flags of an open by execve.
constexpr int kExecuteFlag = 0x20;

constexpr int kMaxCreateAttempts = 100;
constexpr size_t kMinThreadedReplySize = 256 * kKiB;

uint32_t GetAccessBits(int flags) {
  if ((flags & kExecuteFlag) != 0) return kExecuteAccess;
  const int access_mode = flags & O_ACCMODE;
  return (access_mode != O_WRONLY ? kReadAccess : 0) |
         (access_mode != O_RDONLY || (flags & O_TRUNC) != 0 ? kWriteAccess : 0);
}

}  // namespace

Task<Result<OpenedFile>> FileHandlers::OpenExisting(const Caller& caller, Fid fid, int flags) {
  Result<OpenedFile> file = co_await client_.Open(caller, fid, GetAccessBits(flags));
  if (!file.ok() || (flags & O_TRUNC) == 0) co_return file;
  pb::SetAttributes change;
  change.set_fid(fid);
  change.set_size(0);
  change.set_set_mtime_to_now(true);
  change.set_is_open_for_writing(true);
  Result<pb::Attributes> attributes = co_await client_.SetAttributes(caller, std::move(change));
  if (attributes.ok()) co_return OpenedFile{file->handle, std::move(*attributes)};
  std::ignore = co_await client_.Close(file->handle);
  co_return attributes.status();
}

// The kernel has just found the name absent, but another mount may create or remove it at any time.
Task<Result<OpenedFile>> FileHandlers::CreateOrOpen(const Caller& caller, Fid parent, const std::string& name,
                                                    mode_t mode, int flags) {
  for (int attempt = 0; attempt < kMaxCreateAttempts; ++attempt) {
    Result<OpenedFile> created = co_await client_.CreateFile(caller, parent, name, mode);
    if (created.code() == pb::STALE) co_return pb::NOT_FOUND;
    if (created.code() != pb::ALREADY_EXISTS || (flags & O_EXCL) != 0) co_return created;
    const Result<InodeInfo> existing = co_await client_.LookupForTraversal(caller, parent, name);
    if (existing.code() == pb::NOT_FOUND) continue;
    FIRN_CO_RETURN_IF_ERROR(existing);
    if (!S_ISREG(existing->attributes.mode())) break;
    Result<OpenedFile> opened = co_await OpenExisting(caller, existing->attributes.fid(), flags);
    if (opened.code() != pb::STALE) co_return opened;
  }
  co_return pb::STALE;  // Makes the kernel repeat its lookup.
}

// An append lands at an offset that the kernel does not know. Any other cached write is sent from its pages, in which
// the kernel zeroes the bytes after the end of the file when a reply to another thread changes the size. A cached
// read can return those zeros.
bool FileHandlers::NeedsDirectIo(const pb::Attributes& attributes, int flags) {
  if (attributes.is_released() || (flags & O_APPEND) != 0 || (flags & O_ACCMODE) == O_WRONLY) return true;
  return !prefers_page_cache_ &&
         (!caches_file_data_ || (flags & O_ACCMODE) == O_RDWR || context_.page_cache.IsBeingChanged(attributes.fid()));
}

void FileHandlers::AddFile(const OpenedFile& file, fuse_file_info& info) {
  context_.page_cache.RecordSize(file.attributes);
  const bool is_direct = NeedsDirectIo(file.attributes, info.flags);
  files_[file.handle] = {file.attributes.fid(), file.attributes.data_version(), is_direct,
                         file.attributes.is_released()};
  info.fh = file.handle;
  info.direct_io = is_direct;
  info.keep_cache = context_.page_cache.RecordOpen(file.attributes);
  if ((info.flags & O_ACCMODE) == O_RDWR) context_.page_cache.RecordMappableOpen(file.attributes.fid());
}

Task<> FileHandlers::CloseFile(FileHandle file) {
  const OpenFile state = files_.extract(file).mapped();
  context_.page_cache.RecordClose(state.fid, state.open_version);
  const Status status = co_await client_.Close(file);
  if (!status.ok()) spdlog::warn("writes to FID {:#x} failed after its close: {}", state.fid, status.ToString());
}

Task<> FileHandlers::Create(fuse_req_t handle, EntryKey key, mode_t mode, fuse_file_info info) {
  const Fid parent = context_.nodes.GetFid(key.first);
  Request request(handle, "create", parent);
  request.HoldLocks(context_.lock_queues, {parent}, /*is_exclusive=*/true);
  const Result<OpenedFile> file = co_await CreateOrOpen(request.GetCaller(), parent, key.second, mode, info.flags);
  if (!file.ok()) co_return request.Reply(file.status());
  InodeInfo inode{.attributes = file->attributes};
  co_await context_.PrepareReply(inode);
  AddFile(*file, info);
  const fuse_entry_param entry = context_.MakeEntry(key, inode);
  if (fuse_reply_create(request.TakeHandle(), &entry, &info) != 0) co_await CloseFile(file->handle);
}

Task<> FileHandlers::Open(fuse_req_t handle, Fid fid, fuse_file_info info) {
  Request request(handle, "open", fid);
  if ((info.flags & O_TRUNC) != 0) request.HoldLocks(context_.lock_queues, {fid}, /*is_exclusive=*/true);
  Result<OpenedFile> file = co_await OpenExisting(request.GetCaller(), fid, info.flags);
  if (!file.ok()) co_return context_.stale_retries.Reply(request, file.status());

  if (context_.config.restore_on_open && file->attributes.is_released() && (info.flags & O_ACCMODE) != O_WRONLY) {
    const std::optional<Status> restored = co_await request.RunInterruptibly(client_.WaitUntilResident(file->handle),
                                                                             Request::Interruption::kTerminationSignal);
    if (!restored || !restored->ok()) {
      std::ignore = co_await client_.Close(file->handle);
      if (restored) request.ReplyToDataRequest(*restored);
      co_return;
    }
    file->attributes.set_is_released(false);
  }
  AddFile(*file, info);
  if (fuse_reply_open(request.TakeHandle(), &info) != 0) co_await CloseFile(file->handle);
}

Task<> FileHandlers::Read(fuse_req_t handle, fuse_file_info info, uint64_t offset, size_t length) {
  const OpenFile state = files_.at(info.fh);
  Request request(handle, "read", state.fid);
  // Only a direct read has a lock owner. The others fill the page cache (mmap, sendfile, splice) with pages locked.
  const bool is_page_fill = info.lock_owner == 0;
  if (is_page_fill && faults_.HasRestoreFailed(request.GetThread(), info.fh)) co_return request.ReplyErrno(EIO);
  if (is_page_fill) context_.page_cache.RecordPageFill(state.fid, state.open_version);
  if (is_page_fill && (info.flags & O_ACCMODE) == O_RDWR) client_.RecordMapping(info.fh);

  std::optional<Result<std::string>> data;
  if (state.is_direct && !is_page_fill) {
    data = co_await request.RunInterruptibly(client_.Read(info.fh, offset, length, RestoreMode::kWait),
                                             Request::Interruption::kTerminationSignal);
    if (!data) co_return;
    const bool needs_check = data->ok() && files_.at(info.fh).position_guard.RecordTransfer(offset, (*data)->size());
    const Status position = needs_check ? co_await CheckFilePosition(request, info.fh, offset) : Status();
    if (!position.ok()) co_return request.Reply(position);
  } else {
    data = co_await client_.Read(info.fh, offset, length, RestoreMode::kFail);
  }
  if (data->code() == pb::NOT_RESIDENT) {
    // After a failed read-ahead, the kernel reads the one page that is needed.
    if (length == kPageSize &&
        !(context_.config.restore_on_fault && co_await faults_.Suspend(request.GetThread(), info.fh))) {
      spdlog::warn("FID {:#x} is released, and a read into the page cache cannot wait for its restore", state.fid);
    }
    co_return request.ReplyErrno(EINVAL);  // Makes copy tools fall back to read(2).
  }
  if (!data->ok()) co_return request.ReplyToDataRequest(data->status());
  SendReadReply(request.TakeHandle(), std::move(**data));
}

Task<Status> FileHandlers::CheckFilePosition(const Request& request, FileHandle file, uint64_t offset) {
  const Fid fid = files_.at(file).fid;
  const bool is_stuck = co_await HasStuckFilePosition(request.GetThread(), fid, offset);
  files_.at(file).position_guard.RecordCheck(is_stuck);
  if (!is_stuck) co_return Status();
  spdlog::warn(
      "thread {} gets EINVAL for offset {} of FID {:#x}: the kernel does not advance the file position for io_uring "
      "requests with offset -1; pass explicit offsets",
      request.GetThread(), offset, fid);
  co_return pb::INVALID_ARGUMENT;
}

// The kernel copies the data during the reply, on the replying thread.
void FileHandlers::SendReadReply(fuse_req_t handle, std::string data) {
  if (data.size() < kMinThreadedReplySize) {
    fuse_reply_buf(handle, data.data(), data.size());
    return;
  }
  fuse_req_interrupt_func(handle, nullptr, nullptr);  // The handle now outlives its Request.
  reply_threads_.Submit([handle, data = std::move(data)] { fuse_reply_buf(handle, data.data(), data.size()); });
}

// The kernel splits a larger write(2) into requests of the maximum number of pages, and marks none as the last.
Task<Status> FileHandlers::Append(FileHandle file, pid_t thread, uint64_t offset, std::string_view data) {
  const std::optional<IncompleteAppend> previous = std::exchange(files_.at(file).append, std::nullopt);
  if (data.size() + kPageSize <= kMaxFuseWriteSize) co_return co_await client_.Append(file, data);

  std::string copy;
  std::optional<uint64_t> length;
  if (previous && previous->thread == thread && previous->next_offset == offset) length = previous->remaining_length;
  if (!length) {
    data = copy = data;
    length = co_await GetWriteLength(thread);
  }
  const bool is_incomplete = !length || *length > data.size();
  if (is_incomplete) {
    files_.at(file).append = {thread, offset + data.size(),
                              length ? std::optional(*length - data.size()) : std::nullopt};
  }
  co_return co_await client_.Append(file, data, is_incomplete);
}

Task<> FileHandlers::Write(fuse_req_t handle, fuse_file_info info, uint64_t offset, std::string_view data) {
  const Fid fid = files_.at(info.fh).fid;
  Request request(handle, "write", fid);
  if (info.writepage == 0) {
    request.HoldLocks(context_.lock_queues, {fid}, /*is_exclusive=*/true);
    client_.SetWriter(info.fh, request.GetCaller());
  } else {
    client_.RecordMapping(info.fh);
  }
  const Status status = request.IsRejected() ? pb::UNAVAILABLE : co_await WriteData(request, info, offset, data);
  if (status.ok()) {
    fuse_reply_write(request.TakeHandle(), data.size());
  } else {
    context_.page_cache.RecordFailedWrite(fid);
    request.ReplyToDataRequest(status);
  }
}

Task<Status> FileHandlers::WriteData(const Request& request, const fuse_file_info& info, uint64_t offset,
                                     std::string_view data) {
  OpenFile& state = files_.at(info.fh);
  const Fid fid = state.fid;
  const bool is_append = (info.flags & O_APPEND) != 0 && info.writepage == 0;
  const bool is_direct = state.is_direct && info.writepage == 0;
  state.has_written = true;
  std::string copy;
  if (is_direct && !is_append && state.position_guard.RecordTransfer(offset, data.size())) {
    data = copy = data;
    FIRN_CO_RETURN_IF_ERROR(co_await CheckFilePosition(request, info.fh, offset));
  }
  context_.page_cache.RecordWrite(fid, is_append ? 0 : offset + data.size(), is_direct);
  if (is_append) {
    FIRN_CO_RETURN_IF_ERROR(co_await Append(info.fh, request.GetThread(), offset, data));
    co_await context_.page_cache.DropPagesForAppend(fid);
    const std::optional<IncompleteAppend>& append = files_.at(info.fh).append;
    if (append && append->remaining_length) co_return Status();
  } else {
    FIRN_CO_RETURN_IF_ERROR(co_await client_.Write(info.fh, offset, data));
    if (is_direct) co_await context_.page_cache.DropOverwrittenPages(fid, offset, data.size());
  }
  // The kernel follows only a cached write with an fsync request. O_SYNC includes O_DSYNC.
  co_return is_direct && (info.flags & O_DSYNC) != 0 ? co_await CommitWrites(request, info.fh) : Status();
}

Task<> FileHandlers::Flush(fuse_req_t handle, FileHandle file, uint64_t lock_owner) {
  const OpenFile state = files_.at(file);
  Request request(handle, "close", state.fid);
  const Status status = state.has_written ? co_await CommitWrites(request, file) : Status();
  if (client_.MayHoldLocks(file, lock_owner)) co_await client_.UnlockProcess(file, lock_owner);
  request.ReplyToDataRequest(status);
}

Task<> FileHandlers::Sync(fuse_req_t handle, FileHandle file) {
  Request request(handle, "fsync", files_.at(file).fid);
  request.ReplyToDataRequest(co_await CommitWrites(request, file));
}

Task<Status> FileHandlers::CommitWrites(const Request& request, FileHandle file) {
  const std::optional<IncompleteAppend> append = files_.at(file).append;
  // Only the appending thread shows by this call that its write(2) has ended. The flush reports any error.
  if (append && append->thread == request.GetThread()) std::ignore = co_await Append(file, append->thread, 0, {});
  co_return co_await client_.Flush(file);
}

// After EOPNOTSUPP the kernel copies through the page cache, which fails for a released file. After EINVAL cp falls
// back to read(2). ENOSYS would turn this request off for all files.
Task<> FileHandlers::RefuseCopy(fuse_req_t handle, FileHandle source) {
  fuse_reply_err(handle, files_.at(source).was_released ? EINVAL : EOPNOTSUPP);
  co_return;
}

Task<> FileHandlers::Release(fuse_req_t handle, FileHandle file) {
  fuse_reply_err(handle, 0);
  return CloseFile(file);
}

}  // namespace firn
