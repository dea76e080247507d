#include "fuse/handlers/open_handlers.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <spdlog/spdlog.h>

#include "common/permissions.h"
#include "fuse/callers/caller_access.h"

namespace firn {
namespace {

// The kernel's __FMODE_EXEC, which it sets in the flags of an open by execve.
constexpr int kExecuteFlag = 0x20;
constexpr int kMaxCreateAttempts = 100;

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

Task<Result<OpenedFile>> OpenHandlers::OpenExisting(const Caller& caller, Fid fid, int flags) {
  // The kernel serves reads, mappings and execve(2) from cached pages without a request, so the open counts as a read.
  const bool records_access = (flags & O_ACCMODE) != O_WRONLY && (flags & O_NOATIME) == 0;
  Result<OpenedFile> file = co_await client_.Open(caller, fid, GetAccessBits(flags), records_access);
  if (!file.ok() || (flags & O_TRUNC) == 0) co_return file;
  pb::SetAttributes change;
  change.set_fid(fid);
  change.set_size(0);
  change.set_set_mtime_to_now(true);
  change.set_is_open_for_writing(true);
  Result<pb::Attributes> attributes =
      co_await mapped_pages_.RunTruncation(fid, client_.SetAttributes(caller, std::move(change)));
  if (attributes.ok()) co_return OpenedFile{file->handle, std::move(*attributes)};
  std::ignore = co_await client_.Close(file->handle);
  co_return attributes.status();
}

// The kernel has just found the name absent, but another mount may create or remove it at any time.
Task<Result<OpenedFile>> OpenHandlers::CreateOrOpen(const Caller& caller, Fid parent, const std::string& name,
                                                    mode_t mode, int flags) {
  const pb::HandleUse use = (flags & O_ACCMODE) == O_RDONLY ? pb::USE_NONE : pb::USE_WRITE;
  for (int attempt = 0; attempt < kMaxCreateAttempts; ++attempt) {
    Result<OpenedFile> created = co_await client_.CreateFile(caller, parent, name, mode, use);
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

Task<Status> OpenHandlers::AddFile(const Request& request, OpenedFile& file, fuse_file_info& info, ReplyKind kind) {
  const int access_mode = info.flags & O_ACCMODE;
  const bool was_released = file.attributes.is_released();
  // An append lands at an offset that the kernel does not know.
  const bool is_appending = access_mode != O_RDONLY && (info.flags & O_APPEND) != 0;
  const bool reads_released_data = was_released && access_mode != O_WRONLY;
  const CachedHandle cache = {.open_version = file.attributes.data_version(),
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
  replier_.EraseFileStatus(file.attributes.fid());
  const Result<bool> keeps_pages =
      co_await page_cache_.replies.PrepareOpen(file.attributes, cache, kind, request.GetThread());
  if (!keeps_pages.ok()) {
    co_await CloseFile(file.handle);
    co_return keeps_pages.status();
  }
  info.fh = file.handle;
  info.direct_io = cache.is_direct;
  const bool lacks_snapshots = access_mode == O_RDWR && mapped_pages_.RecordOpen(file.attributes.fid());
  info.keep_cache = *keeps_pages && !lacks_snapshots && !file.has_buffered_attributes;
  if (info.keep_cache == 0) page_cache_.dropped_pages.RecordDroppingOpen(file.attributes.fid());
  co_return Status();
}

Task<> OpenHandlers::CloseFile(FileHandle file) {
  const OpenFile state = files_.extract(file).mapped();
  write_calls_.RecordClose(state.fid, file);
  page_cache_.files.RecordClose(state.fid, state.cache);
  mapped_pages_.RecordClose(state.fid);
  if (state.cache.is_readable && state.cache.is_writable) mapping_registry_.RemoveHandle();
  const Status status = co_await client_.Close(file);
  if (!status.ok()) spdlog::warn("writes to FID {:#x} failed after its close: {}", state.fid, status.ToString());
}

Task<bool> OpenHandlers::RestoresAtOpen(const Request& request) const {
  if (config_.restore_on_open) co_return true;
  if (!config_.restore_on_read) co_return false;
  if (config_.restore_on_fault && !CanTrace(request.GetThread())) co_return true;
  co_return request.HasIoUringDefect() && co_await HasIoUring(request.GetThread());
}

Task<std::optional<Status>> OpenHandlers::WaitAtOpen(Request& request, OpenedFile& file, int flags) {
  const std::optional<uint64_t> call_flags = co_await ReadOpenFlags(request.GetThread());
  if ((call_flags.value_or(0) & O_TRUNC) != 0) {
    file.attributes.set_is_released(false);
    co_return Status();
  }
  if (!co_await RestoresAtOpen(request)) co_return Status();
  const std::optional<Status> outcome = co_await request.RunInterruptibly(client_.WaitUntilResident(file.handle),
                                                                          Request::Interruption::kTerminationSignal);
  // An open that may have O_TRUNC needs no restore. Otherwise its first read gets the error.
  if (outcome && !outcome->ok() && !call_flags && (flags & O_ACCMODE) == O_RDWR) co_return Status();
  if (outcome) file.attributes.set_is_released(false);
  co_return outcome;
}

Task<> OpenHandlers::Create(fuse_req_t handle, EntryKey key, mode_t mode, fuse_file_info info) {
  const Fid parent = nodes_.GetFid(key.first);
  Request request(handle, "create", parent);
  request.HoldLocks({parent}, LockMode::kExclusive);
  appends_.RecordOpener(request, info.flags);
  Result<OpenedFile> file = co_await CreateOrOpen(request.GetCaller(), parent, key.second, mode, info.flags);
  if (!file.ok()) co_return request.ReplyToInodeRequest(file.status());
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

Task<> OpenHandlers::Open(fuse_req_t handle, Fid fid, fuse_file_info info) {
  Request request(handle, "open", fid);
  request.AllowReplay();
  if (page_cache_.IsWritebackOrProbe(request.GetThread(), fid)) {
    info.fh = WritebackCalls::kHandle;
    info.keep_cache = info.noflush = 1;
    fuse_reply_open(request.TakeHandle(), &info);
    co_return;
  }
  request.GetCall().ExcludeSource(fid);
  request.GetCall().SetFinalRequestExpected(false);
  replier_.RecordOpen(fid);
  appends_.RecordOpener(request, info.flags);
  request.ChargeOutageBudget();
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

Task<> OpenHandlers::Release(fuse_req_t handle, FileHandle file) {
  fuse_reply_err(handle, 0);
  if (file != WritebackCalls::kHandle) co_await CloseFile(file);
}

}  // namespace firn
