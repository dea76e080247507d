#include "fuse/handlers/read_handlers.h"

#include <sys/syscall.h>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "client/file_context.h"
#include "common/retry_delays.h"
#include "common/transient_errors.h"
#include "fuse/handlers/mapped_read_buffer.h"
#include "fuse/handlers/set_from_task.h"

namespace firn {
namespace {

constexpr size_t kMinThreadedReplySize = 256 * kKiB;
// Replaces kRepeatableFillTimeout if the failure of the fill can reach the program.
constexpr Duration kFillTimeout = 1s;
// A healthy cluster serves a fill in this time, whatever the other holders of the file's locks have taken.
constexpr Duration kMinFillTimeout = 1s;
// For the GETATTR and the first fill of one read. The repeats of a failed fill follow.
constexpr Duration kMaxReadDuration = 25s;
// The caller of a faster fill is not inspected.
constexpr Duration kInspectionDelay = 100ms;

Task<> TimeOutAfter(Duration delay, Task<> wait, Future<Result<std::string>> result) {
  co_await Sleep(delay);
  co_await wait;
  result.Set(Status(pb::TIMED_OUT, "another call has waited too long for the file's pages"));
}

}  // namespace

Task<> ReadHandlers::Read(fuse_req_t handle, fuse_file_info info, uint64_t offset, size_t length) {
  if (info.fh == WritebackCalls::kHandle) co_return Request(handle, "read", kRootFid).ReplyErrno(ENODATA);
  Request request(handle, "read", files_.at(info.fh).fid);
  // Only a direct read has a lock owner. The others fill the page cache, with pages locked.
  co_await (info.lock_owner == 0 ? FillPages(request, info.fh, offset, length)
                                 : ReadDirectly(request, info.fh, offset, length));
}

// After a failed read-ahead, the kernel reads the one page that is needed.
Task<> ReadHandlers::FillPages(Request& request, FileHandle file, uint64_t offset, size_t length) {
  const Fid fid = files_.at(file).fid;
  const PageFill fill = {offset, length, GetNow()};
  const pid_t thread = request.GetThread();
  const absl::Cleanup finish_fill = [this, fid, fill, thread] { page_cache_.files.FinishFill(fid, fill, thread); };
  const bool is_read_ahead = fill.IsReadAhead();
  const Status restore_error = faults_.GetRestoreError(thread, file);
  if (!restore_error.ok()) co_return request.ReplyToDataRequest(restore_error);
  request.HoldPageLocks();
  page_cache_.files.BeginFill(fid, files_.at(file).cache, fill, thread);
  page_cache_.dropped_pages.RecordFill(fid, offset, length);
  if (page_cache_.dropped_pages.HasPages(fid) && IsMappedBufferThread(thread))
    page_cache_.dropped_pages.RecordRepairedRead(fid);

  std::optional<TimePoint> wait_start_time;
  bool may_restart = config_.restore_on_fault;
  while (true) {
    const uint64_t size_bound = page_cache_.files.GetSizeBound(fid);
    uint64_t data_version = 0;
    Result<std::string> data = co_await ReadPages(request, file, offset, length, data_version);
    if (data.code() == pb::NOT_RESIDENT) {
      if (!is_read_ahead && !(config_.restore_on_fault && co_await faults_.Suspend(thread, file))) {
        spdlog::warn("FID {:#x} is released, and a read into the page cache cannot wait for its restore", fid);
      }
      co_return request.ReplyErrno(FaultSuspender::kErrorNumber);
    }
    if (!data.ok()) co_return request.ReplyToDataRequest(data.status());
    if (!wait_start_time) wait_start_time = GetNow();
    const FillAction action = co_await page_cache_.replies.PrepareFillReply(
        fid, fill, offset + data->size(), thread, size_bound, GetNow() + kRepeatableFillTimeout);
    if (action == FillAction::kReply) {
      mapped_pages_.RecordFill(fid, offset, *data, length, data_version);
      co_return SendReadReply(request.TakeHandle(), std::move(*data));
    }
    if (action == FillAction::kTimeOut)
      co_return request.Reply(Status(pb::TIMED_OUT, "the kernel's size of the file could not be lowered"));
    if (action == FillAction::kFail) co_return request.ReplyErrno(EIO);
    const Duration wait_time = GetNow() - *wait_start_time;
    if (wait_time < kRepeatableFillTimeout) continue;
    if (is_read_ahead || IsMappedBufferThread(thread)) break;
    if (std::exchange(may_restart, false) && co_await faults_.Restart(thread, /*allows_faults=*/true)) break;
    if (action == FillAction::kUnlockPages || wait_time >= kFillTimeout) break;
  }
  request.ReplyErrno(ESTALE);
}

Task<Result<std::string>> ReadHandlers::ReadPages(const Request& request, FileHandle file, uint64_t offset,
                                                  size_t length, uint64_t& data_version) {
  const Fid fid = files_.at(file).fid;
  TimePoint deadline = failed_fills_.BeginFill(fid, offset, length);
  if (const CallRecord& call = request.GetCall(); call.size_request.request_count + 1 == call.GetRequestCount()) {
    const Duration size_duration = call.reply_time - call.size_request.start_time;
    deadline = std::min(deadline, GetNow() + std::max(kMaxReadDuration - size_duration, kMinFillTimeout));
  }
  // The call may have waited for the page's lock behind the requests that have just failed.
  const Duration page_wait =
      std::min(GetNow() - request.GetCall().reply_time, request.GetInodeLocks().GetFailureDuration(fid));
  if (page_wait > 0s) deadline = std::min(deadline, GetNow() + std::max(kFileIoTimeout - page_wait, kMinFillTimeout));
  const Future<Result<std::string>> result;
  TaskScope scope;
  scope.Spawn(SetFromTask(client_.Read(file, offset, length, RestoreMode::kFail, &data_version), result));
  if (!result.IsReady()) {
    const Duration min_timeout = std::min(kMinFillTimeout, request.GetInodeLocks().GetDrainDeadline(fid) - GetNow());
    scope.Spawn(TimeOutAfter(min_timeout, request.GetInodeLocks().WaitUntilOverdue(fid), result));
    scope.Spawn(
        TimeOutAfter(kInspectionDelay, request.GetInodeLocks().WaitUntilWriterIsOverdue(request.GetThread()), result));
  }
  std::optional<Result<std::string>> data = co_await result.TakeUntil(deadline);
  if (!data)
    data.emplace(Status(pb::TIMED_OUT, "an earlier request of this read, or for its pages, has used up the timeout"));
  if (data->ok()) failed_fills_.RecordSuccess(fid, offset, length);
  if (IsTransient(data->code())) failed_fills_.RecordTimeout(fid, offset, length);
  co_return std::move(*data);
}

Task<> ReadHandlers::ReadDirectly(Request& request, FileHandle file, uint64_t offset, size_t length) {
  using enum Request::Interruption;
  request.AllowReplay();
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
    const Status restore_error = faults_.GetRestoreError(thread, file);
    if (!restore_error.ok()) co_return request.ReplyToDataRequest(restore_error);
    const bool holds_position = HoldsFilePosition(thread, call, offset);
    const bool blocks_other_calls = call.number == SYS_splice || call.number == SYS_sendfile ||
                                    (holds_position && files_.at(file).cache.is_writable);
    if (!blocks_other_calls || !co_await faults_.Suspend(thread, file)) {
      data = co_await request.RunInterruptibly(ReadAfterRestore(thread, file, offset, length, holds_position),
                                               kTerminationSignal);
    }
    if (data && data->code() == pb::NOT_RESIDENT) co_return request.ReplyErrno(FaultSuspender::kErrorNumber);
  }
  if (!data) co_return;
  if (!data->ok()) co_return request.ReplyToDataRequest(data->status());
  std::vector<Fid> mapped_fids = page_cache_.files.ListWritableFiles();
  std::erase_if(mapped_fids, [this](Fid fid) { return !page_cache_.files.MayHaveDirtyPages(fid); });
  if (!co_await StoreInMappedBuffer(request.GetThread(), files_.at(file).fid, offset, **data, std::move(mapped_fids)))
    co_return request.ReplyErrno(EFAULT);
  SendReadReply(request.TakeHandle(), std::move(**data));
}

Task<Result<std::string>> ReadHandlers::ReadAfterRestore(pid_t thread, FileHandle file, uint64_t offset, size_t length,
                                                         bool holds_position) {
  const Future<Result<std::string>> result;
  TaskScope scope;
  scope.Spawn(SetFromTask(client_.Read(file, offset, length, RestoreMode::kWait), result));
  if (holds_position) scope.Spawn(SuspendForWaiter(thread, file, result));
  co_return co_await result.Take();
}

Task<> ReadHandlers::SuspendForWaiter(pid_t thread, FileHandle file, Future<Result<std::string>> result) {
  for (;; co_await Sleep(kBackgroundRetryDelay)) {
    co_await position_waiters_.WaitForWaiter(files_.at(file).fid);
    if (co_await faults_.Suspend(thread, file)) co_return result.Set(Status(pb::NOT_RESIDENT));
  }
}

// The kernel copies the data during the reply, on the replying thread.
void ReadHandlers::SendReadReply(fuse_req_t handle, std::string data) {
  if (data.size() < kMinThreadedReplySize) {
    fuse_reply_buf(handle, data.data(), data.size());
    return;
  }
  fuse_req_interrupt_func(handle, nullptr, nullptr);  // The handle now outlives its Request.
  ++unsent_reply_count_;
  reply_threads_.Submit([this, handle, data = std::move(data)] {
    fuse_reply_buf(handle, data.data(), data.size());
    --unsent_reply_count_;
  });
}

// After EOPNOTSUPP the kernel copies through the page cache; ENOSYS would turn this request off for all files. A
// released source whose fills cannot wait is refused before its first byte, because cp falls back to read(2) only then.
Task<> ReadHandlers::RefuseCopy(fuse_req_t handle, FileHandle source) {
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

}  // namespace firn
