#include "fuse/handlers/write_limiter.h"

#include <fcntl.h>

namespace firn {
namespace {

// The delays of the writers that queue for one file add up.
constexpr Duration kMaxThrottledQueueWait = 5s;

}  // namespace

Task<bool> WriteLimiter::MayDelayWrite(const Request& request, fuse_file_info info, uint64_t offset, size_t length) {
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

// On a direct-I/O handle, io_uring would repeat the rest of a short write at the offset of its start; see
// HasIoUringDefect. The kernel ends a request at each page of the caller's buffer that is not resident.
Task<bool> WriteLimiter::ShouldEndWriteCall(const Request& request, fuse_file_info info, size_t length) {
  const OpenFile& state = files_.at(info.fh);
  if (request.GetInodeLocks().GetContention(state.fid) < LockContention::kUrgent || length == 1 ||
      (info.flags & O_APPEND) != 0 || state.append) {
    co_return false;
  }
  const bool is_direct = state.cache.is_direct;
  const pid_t thread = request.GetThread();
  const bool has_direct_flag = (info.flags & O_DIRECT) != 0;
  const bool is_full = length >= GetMinFullRequestSize();
  if (!is_full && (is_direct || has_direct_flag)) co_return false;
  if (!request.IsTraceable()) co_return is_full && !is_direct;
  const std::optional<uint64_t> flags = co_await GetWriteFlags(thread, has_direct_flag);
  if (!flags || IsAppend(*flags, /*has_append_mode=*/false)) co_return false;
  const std::optional<WriteCall> call = co_await ReadWriteCall(thread, has_direct_flag);
  co_return call && call->length > (is_full ? length : kMaxFuseWriteSize);
}

// The lock is first-in first-out, and no write in its queue may fail for the waiter. The queued fsync calls then find
// nothing to commit. After a failed O_DIRECT write the kernel would truncate the file.
Task<bool> WriteLimiter::RestartWriteCall(const Request& request, fuse_file_info info, size_t length,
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

}  // namespace firn
