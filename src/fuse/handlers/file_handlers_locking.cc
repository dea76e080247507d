// The part of FileHandlers that limits how long reads and writes hold the kernel's locks; see InodeLockMonitor.
#include <fcntl.h>

#include "common/transient_errors.h"
#include "fuse/callers/caller_access.h"
#include "fuse/handlers/file_handlers.h"

namespace firn {
namespace {

// A healthy cluster serves a fill in this time, whatever the other holders of the file's locks have taken.
constexpr Duration kMinFillTimeout = 1s;
// The caller of a faster fill is not inspected.
constexpr Duration kInspectionDelay = 100ms;
// The delays of the writers that queue for one file add up.
constexpr Duration kMaxThrottledQueueWait = 5s;

template <typename T>
Task<> StoreResult(Task<T> task, Future<T> result) {
  result.Set(co_await task);
}

Task<> TimeOutAfter(Duration delay, Task<> wait, Future<Result<std::string>> result) {
  co_await Sleep(delay);
  co_await wait;
  result.Set(Status(pb::TIMED_OUT, "another call has waited too long for the file's pages"));
}

}  // namespace

Task<Result<std::string>> FileHandlers::ReadPages(const Request& request, FileHandle file, uint64_t offset,
                                                  size_t length) {
  const Fid fid = files_.at(file).fid;
  const TimePoint deadline = failed_fills_.BeginFill(fid, offset, length);
  const Future<Result<std::string>> result;
  TaskScope scope;
  scope.Spawn(StoreResult(client_.Read(file, offset, length, RestoreMode::kFail), result));
  if (!result.IsReady()) {
    scope.Spawn(TimeOutAfter(kMinFillTimeout, request.GetInodeLocks().WaitUntilOverdue(fid), result));
    scope.Spawn(
        TimeOutAfter(kInspectionDelay, request.GetInodeLocks().WaitUntilWriterIsOverdue(request.GetThread()), result));
  }
  std::optional<Result<std::string>> data = co_await result.TakeUntil(deadline);
  if (!data) data.emplace(Status(pb::TIMED_OUT, "the previous read of these pages has just timed out"));
  if (data->ok()) failed_fills_.RecordSuccess(fid, offset, length);
  if (IsTransient(data->code())) failed_fills_.RecordTimeout(fid, offset, length);
  co_return std::move(*data);
}

Task<bool> FileHandlers::RestoresAtOpen(const Request& request) const {
  if (config_.restore_on_open) co_return true;
  if (!config_.restore_on_read) co_return false;
  if (config_.restore_on_fault && !CanTrace(request.GetThread())) co_return true;
  co_return request.HasIoUringDefect() && co_await HasIoUring(request.GetThread());
}

Task<std::optional<Status>> FileHandlers::WaitAtOpen(Request& request, OpenedFile& file, int flags) {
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

Task<bool> FileHandlers::MayDelayWrite(const Request& request, fuse_file_info info, uint64_t offset, size_t length) {
  const pid_t thread = request.GetThread();
  ThrottledCall& previous = files_.at(info.fh).throttled_call;
  if (previous.thread == thread && previous.next_offset == offset && offset < previous.end_offset) {
    previous.next_offset += length;
    co_return false;
  }
  // Client::Append delays only the last part.
  if (length >= GetMinFullRequestSize() && (info.flags & O_APPEND) == 0) {
    const std::optional<WriteCall> call = co_await ReadWriteCall(thread, (info.flags & O_DIRECT) != 0);
    files_.at(info.fh).throttled_call = {thread, offset + length, offset + (call ? call->length : 0)};
  }
  const Duration busy_duration = request.GetInodeLocks().GetBusyDuration(files_.at(info.fh).fid);
  co_return std::min(busy_duration, request.GetIdleTime()) < kMaxThrottledQueueWait;
}

// The lock is first-in first-out, and no write in its queue may fail for the waiter. The queued fsync calls then find
// nothing to commit. After a failed O_DIRECT write the kernel would truncate the file.
Task<bool> FileHandlers::RestartWriteCall(const Request& request, fuse_file_info info, size_t length,
                                          bool may_end_call) {
  const pid_t thread = request.GetThread();
  const Fid fid = files_.at(info.fh).fid;
  const int* const recorded_count = restarted_writers_.Find(thread);
  const int restart_count = recorded_count != nullptr ? *recorded_count : 0;
  if (!config_.restore_on_fault || request.IsRejected() || (info.flags & O_DIRECT) != 0 ||
      request.GetInodeLocks().GetContention(fid) < LockContention::kUrgent || restart_count >= kMaxWriteRestartCount) {
    co_return false;
  }
  // A restart drops the written pages. Their mapping would fill them again, and the next write would wait for that.
  if (request.GetInodeLocks().HasWritebacks(fid)) co_return false;
  const std::optional<WriteCall> call = co_await ReadWriteCall(thread, /*has_direct_flag=*/false);
  if (!call) co_return false;
  const bool is_first_request = call->length == length || request.GetInodeLocks().IsNewHolder(fid, thread);
  if (!is_first_request && !may_end_call) co_return false;
  restarted_writers_.Update(thread) = restart_count + 1;
  co_return co_await faults_.Restart(thread, /*allows_faults=*/false);
}

// On a direct-I/O handle, io_uring would repeat the rest of a short write at the offset of its start; see
// HasIoUringDefect.
Task<bool> FileHandlers::ShouldEndWriteCall(const Request& request, fuse_file_info info, size_t length) {
  const OpenFile& state = files_.at(info.fh);
  if (request.GetInodeLocks().GetContention(state.fid) < LockContention::kUrgent || length < GetMinFullRequestSize() ||
      (info.flags & O_APPEND) != 0 || state.append) {
    co_return false;
  }
  const bool is_direct = state.cache.is_direct;
  const pid_t thread = request.GetThread();
  if (!request.IsTraceable()) co_return !is_direct;
  const bool has_direct_flag = (info.flags & O_DIRECT) != 0;
  const std::optional<uint64_t> flags = co_await GetWriteFlags(thread, has_direct_flag);
  if (!flags || IsAppend(*flags, /*has_append_mode=*/false)) co_return false;
  const std::optional<WriteCall> call = co_await ReadWriteCall(thread, has_direct_flag);
  co_return call && call->length > length;
}

}  // namespace firn
