#include "fuse/handlers/file_handlers.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "common/permissions.h"
#include "fuse/handlers/mapped_read_buffer.h"

namespace firn {
namespace {

// The kernel's __FMODE_EXEC, which it sets in the flags of an open by execve.
constexpr int kExecuteFlag = 0x20;

constexpr int kMaxCreateAttempts = 100;
constexpr size_t kMinThreadedReplySize = 256 * kKiB;

// A fill that waits for the kernel's size keeps its pages locked, and the holder of the inode's lock may need them. So
// it fails early if its caller does not notice that.
constexpr Duration kRepeatableFillTimeout = 20ms;
constexpr Duration kFillTimeout = 1s;

uint32_t GetAccessBits(int flags) {
  if ((flags & kExecuteFlag) != 0) return kExecuteAccess;
  const int access_mode = flags & O_ACCMODE;
  return (access_mode != O_WRONLY ? kReadAccess : 0) |
         (access_mode != O_RDONLY || (flags & O_TRUNC) != 0 ? kWriteAccess : 0);
}

// Only the kernel knows whether uid 0 has its capabilities.
bool MayNeedCapability(const Caller& caller, const pb::Attributes& attributes, uint32_t access_bits) {
  if (!IsSuperuser(caller.GetLoadedCredentials())) return false;
  const uint32_t mode = attributes.mode();
  const uint32_t bits_of_others = attributes.access_acl().empty() ? (mode >> 3) & mode : 0;
  return ((attributes.uid() == 0 ? mode >> 6 : bits_of_others) & access_bits) != access_bits;
}

}  // namespace

Task<Result<OpenedFile>> FileHandlers::OpenExisting(const Caller& caller, Fid fid, int flags) {
  // The kernel serves reads, mappings and execve(2) from cached pages without a request, so the open counts as a read.
  const bool records_access = (flags & O_ACCMODE) != O_WRONLY && (flags & O_NOATIME) == 0;
  Result<OpenedFile> file = co_await client_.Open(caller, fid, GetAccessBits(flags), records_access);
  if (!file.ok() || (flags & O_TRUNC) == 0) co_return file;
  pb::SetAttributes change;
  change.set_fid(fid);
  change.set_size(0);
  change.set_set_mtime_to_now(true);
  change.set_is_open_for_writing(true);
  truncated_fids_.insert(fid);
  Result<pb::Attributes> attributes =
      co_await mapped_pages_.RunTruncation(fid, client_.SetAttributes(caller, std::move(change)));
  truncated_fids_.erase(truncated_fids_.find(fid));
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
    if (MayNeedCapability(caller, existing->attributes, GetAccessBits(flags))) break;
    Caller unchecked = caller;  // The kernel has checked only the directory.
    unchecked.SetCheckedByKernel(false);
    Result<OpenedFile> opened = co_await OpenExisting(unchecked, existing->attributes.fid(), flags);
    if (opened.code() == pb::ACCESS_DENIED && caller.GetCredentials().is_checked_by_kernel()) break;
    if (opened.code() != pb::STALE) co_return opened;
  }
  co_return pb::STALE;  // Makes the kernel repeat its lookup.
}

Task<Status> FileHandlers::AddFile(const Request& request, OpenedFile& file, fuse_file_info& info, ReplyKind kind) {
  const int access_mode = info.flags & O_ACCMODE;
  const bool was_released = file.attributes.is_released();
  // An append lands at an offset that the kernel does not know.
  const bool is_appending = access_mode != O_RDONLY && (info.flags & O_APPEND) != 0;
  const bool reads_released_data = was_released && access_mode != O_WRONLY;
  const PageCache::Handle cache = {.open_version = file.attributes.data_version(),
                                   .is_direct = is_appending || reads_released_data,
                                   .is_readable = access_mode != O_WRONLY,
                                   .is_writable = access_mode != O_RDONLY,
                                   .has_direct_flag = (info.flags & O_DIRECT) != 0,
                                   .has_untraceable_writer = access_mode != O_RDONLY && !request.IsTraceable()};
  files_[file.handle] = {.fid = file.attributes.fid(),
                         .cache = cache,
                         .was_released = was_released,
                         .is_executed = (info.flags & kExecuteFlag) != 0,
                         .writeback_errors = writeback_errors_.OpenDescriptor(file.attributes.fid())};
  if (cache.is_readable && cache.is_writable) mapping_registry_.AddHandle();
  const Result<bool> keeps_pages = co_await page_cache_.PrepareOpen(file.attributes, cache, kind, request.GetThread());
  if (!keeps_pages.ok()) {
    co_await CloseFile(file.handle);
    co_return keeps_pages.status();
  }
  info.fh = file.handle;
  info.direct_io = cache.is_direct;
  const bool lacks_snapshots = access_mode == O_RDWR && mapped_pages_.RecordOpen(file.attributes.fid());
  info.keep_cache = *keeps_pages && !lacks_snapshots && !file.has_buffered_attributes;
  co_return Status();
}

Task<> FileHandlers::CloseFile(FileHandle file) {
  const OpenFile state = files_.extract(file).mapped();
  if (const auto call = unreserved_calls_.find(state.fid); call != unreserved_calls_.end() && call->second.file == file)
    EndUnreservedCall(state.fid);
  page_cache_.RecordClose(state.fid, state.cache);
  mapped_pages_.RecordClose(state.fid);
  if (state.cache.is_readable && state.cache.is_writable) mapping_registry_.RemoveHandle();
  const Status status = co_await client_.Close(file);
  if (!status.ok()) spdlog::warn("writes to FID {:#x} failed after its close: {}", state.fid, status.ToString());
}

Task<> FileHandlers::Create(fuse_req_t handle, EntryKey key, mode_t mode, fuse_file_info info) {
  const Fid parent = nodes_.GetFid(key.first);
  Request request(handle, "create", parent);
  request.HoldLocks({parent}, LockMode::kExclusive);
  RecordOpener(request, info.flags);
  Result<OpenedFile> file = co_await CreateOrOpen(request.GetCaller(), parent, key.second, mode, info.flags);
  if (!file.ok()) co_return request.Reply(file.status());
  // This request holds the directory's lock. The kernel's retry sends an OPEN, which may wait.
  if (file->attributes.is_released() && (info.flags & O_ACCMODE) != O_WRONLY && co_await RestoresAtOpen(request)) {
    std::ignore = co_await client_.Close(file->handle);
    co_return request.Reply(pb::STALE);
  }
  const Status status = co_await AddFile(request, *file, info, ReplyKind::kCreate);
  if (!status.ok()) co_return request.Reply(status);
  const fuse_entry_param entry = replier_.MakeCreatedEntry(request, key, file->attributes);
  if (fuse_reply_create(request.TakeHandle(), &entry, &info) != 0) co_await CloseFile(file->handle);
}

Task<> FileHandlers::Open(fuse_req_t handle, Fid fid, fuse_file_info info) {
  Request request(handle, "open", fid);
  if (page_cache_.IsWritebackOrProbe(request.GetThread(), fid)) {
    info.fh = WritebackCalls::kHandle;
    info.keep_cache = info.noflush = 1;
    fuse_reply_open(request.TakeHandle(), &info);
    co_return;
  }
  RecordOpener(request, info.flags);
  Result<OpenedFile> file = co_await OpenExisting(request.GetCaller(), fid, info.flags);
  if (!file.ok()) co_return request.ReplyToInodeRequest(file.status());

  if (file->attributes.is_released() && (info.flags & O_ACCMODE) != O_WRONLY) {
    const std::optional<Status> restored = co_await WaitAtOpen(request, *file, info.flags);
    if (!restored || !restored->ok()) {
      std::ignore = co_await client_.Close(file->handle);
      if (restored) request.ReplyToDataRequest(*restored);
      co_return;
    }
  }
  const Status status = co_await AddFile(request, *file, info, ReplyKind::kLookup);
  if (!status.ok()) co_return request.Reply(status);
  if (fuse_reply_open(request.TakeHandle(), &info) != 0) co_await CloseFile(file->handle);
}

Task<> FileHandlers::Read(fuse_req_t handle, fuse_file_info info, uint64_t offset, size_t length) {
  Request request(handle, "read", files_.at(info.fh).fid);
  // Only a direct read has a lock owner. The others fill the page cache, with pages locked.
  co_await (info.lock_owner == 0 ? FillPages(request, info.fh, offset, length)
                                 : ReadDirectly(request, info.fh, offset, length));
}

// After a failed read-ahead, the kernel reads the one page that is needed.
Task<> FileHandlers::FillPages(Request& request, FileHandle file, uint64_t offset, size_t length) {
  const Fid fid = files_.at(file).fid;
  const PageCache::Fill fill = {offset, length, GetNow()};
  const pid_t thread = request.GetThread();
  const absl::Cleanup finish_fill = [this, fid, fill, thread] { page_cache_.FinishFill(fid, fill, thread); };
  const bool is_read_ahead = fill.IsReadAhead();
  const Status restore_error = faults_.GetRestoreError(thread, file);
  if (!restore_error.ok()) co_return request.ReplyToDataRequest(restore_error);
  request.HoldPageLocks();
  page_cache_.BeginFill(fid, files_.at(file).cache, fill);

  std::optional<TimePoint> wait_start_time;
  bool may_restart = config_.restore_on_fault;
  while (true) {
    const uint64_t size_bound = page_cache_.GetSizeBound(fid);
    Result<std::string> data = co_await ReadPages(request, file, offset, length);
    if (data.code() == pb::NOT_RESIDENT) {
      if (!is_read_ahead && !(config_.restore_on_fault && co_await faults_.Suspend(thread, file))) {
        spdlog::warn("FID {:#x} is released, and a read into the page cache cannot wait for its restore", fid);
      }
      co_return request.ReplyErrno(FaultSuspender::kErrorNumber);
    }
    if (!data.ok()) co_return request.ReplyToDataRequest(data.status());
    if (!wait_start_time) wait_start_time = GetNow();
    const PageCache::FillAction action = co_await page_cache_.PrepareFillReply(
        fid, fill, offset + data->size(), thread, size_bound, GetNow() + kRepeatableFillTimeout);
    if (action == PageCache::FillAction::kReply) {
      mapped_pages_.RecordFill(fid, offset, *data, length);
      co_return SendReadReply(request.TakeHandle(), std::move(*data));
    }
    if (action == PageCache::FillAction::kTimeOut)
      co_return request.Reply(Status(pb::TIMED_OUT, "the kernel's size of the file could not be lowered"));
    if (action == PageCache::FillAction::kFail) co_return request.ReplyErrno(EIO);
    const Duration wait_time = GetNow() - *wait_start_time;
    if (wait_time >= kFillTimeout) break;
    if (wait_time < kRepeatableFillTimeout) continue;
    if (is_read_ahead) break;
    if (std::exchange(may_restart, false) && co_await faults_.Restart(thread, /*allows_faults=*/true)) break;
    if (action == PageCache::FillAction::kUnlockPages) break;
  }
  request.ReplyErrno(ESTALE);
}

Task<> FileHandlers::ReadDirectly(Request& request, FileHandle file, uint64_t offset, size_t length) {
  using enum Request::Interruption;
  if (request.HasIoUringDefect() && files_.at(file).cache.is_direct) {
    if (const Status status = co_await CheckDirectTransfer(request); !status.ok()) co_return request.Reply(status);
  }
  // The page faults of execve(2) cannot wait.
  if (files_.at(file).is_executed) {
    const auto restored = co_await request.RunInterruptibly(client_.WaitUntilResident(file), kTerminationSignal);
    if (!restored) co_return;
    if (!restored->ok()) co_return request.ReplyToDataRequest(*restored);
  }
  std::optional<Result<std::string>> data =
      co_await request.RunInterruptibly(client_.Read(file, offset, length, RestoreMode::kSkip), kFatalSignal);
  if (data && data->code() == pb::NOT_RESIDENT) {
    // Some kernels serve splice and sendfile by a direct read, during which they keep the caller's pipe locked. A write
    // through the same descriptor needs the lock of its position.
    const pid_t thread = request.GetThread();
    const SystemCall call = config_.restore_on_fault ? co_await ReadSystemCall(thread) : SystemCall();
    if (call.number == SYS_splice || call.number == SYS_sendfile ||
        (files_.at(file).cache.is_writable && HoldsFilePosition(thread, call, offset))) {
      const Status restore_error = faults_.GetRestoreError(thread, file);
      if (!restore_error.ok()) co_return request.ReplyToDataRequest(restore_error);
      if (co_await faults_.Suspend(thread, file)) co_return request.ReplyErrno(FaultSuspender::kErrorNumber);
    }
    data =
        co_await request.RunInterruptibly(client_.Read(file, offset, length, RestoreMode::kWait), kTerminationSignal);
  }
  if (!data) co_return;
  if (!data->ok()) co_return request.ReplyToDataRequest(data->status());
  std::vector<Fid> mapped_fids = page_cache_.ListWritableFiles();
  std::erase_if(mapped_fids, [this](Fid fid) { return !page_cache_.MayHaveDirtyPages(fid); });
  if (!co_await StoreInMappedBuffer(request.GetThread(), files_.at(file).fid, offset, **data, std::move(mapped_fids)))
    co_return request.ReplyErrno(EFAULT);
  SendReadReply(request.TakeHandle(), std::move(**data));
}

Task<Status> FileHandlers::CheckDirectTransfer(const Request& request) {
  if (!co_await IsInIoUring(request.GetThread())) co_return Status();
  spdlog::warn("thread {} gets EINVAL: on this kernel, io_uring cannot use an uncached descriptor",
               request.GetThread());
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

// After EOPNOTSUPP the kernel copies through the page cache; ENOSYS would turn this request off for all files. A
// released source whose fills cannot wait is refused before its first byte, because cp falls back to read(2) only then.
Task<> FileHandlers::RefuseCopy(fuse_req_t handle, FileHandle source) {
  const OpenFile& state = files_.at(source);
  Request request(handle, "copy_file_range", state.fid);
  if (!state.was_released) co_return request.ReplyErrno(EOPNOTSUPP);
  const Status restore_error = faults_.GetRestoreError(request.GetThread(), source);
  if (!restore_error.ok()) co_return request.ReplyToDataRequest(restore_error);
  const Result<InodeInfo> inode = co_await client_.GetAttributes(request.GetCaller(), state.fid);
  if (!inode.ok()) co_return request.ReplyToDataRequest(inode.status());
  if (!inode->attributes.is_released()) co_return request.ReplyErrno(EOPNOTSUPP);
  if (!config_.restore_on_read) co_return request.ReplyToDataRequest(pb::RESTORE_REFUSED);
  if (config_.restore_on_fault) co_await faults_.Suspend(request.GetThread(), source);
  request.ReplyErrno(FaultSuspender::kErrorNumber);
}

Task<> FileHandlers::Release(fuse_req_t handle, FileHandle file) {
  fuse_reply_err(handle, 0);
  if (file != WritebackCalls::kHandle) co_await CloseFile(file);
}

}  // namespace firn
