#include "fuse/callers/file_position_guard.h"

#include <sys/syscall.h>

#include <algorithm>

#include "fuse/callers/io_uring_probe.h"
#include "fuse/callers/submissions.h"
#include "runtime/kernel_version.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kCheckTimeout = 1s;

bool SearchSubmissionQueues(pid_t thread, Fid fid, uint64_t offset, bool is_asynchronous) {
  return std::ranges::any_of(ReadSubmissions(thread, {.number = SYS_io_uring_enter}, fid),
                             [&](const Submission& entry) {
                               if (entry.offset != Submission::kFilePosition) return false;
                               if (entry.descriptor == Submission::kRegisteredFile) return is_asynchronous;
                               return IsAtFilePosition(thread, entry, offset);
                             });
}

bool HasExplicitOffset(const SystemCall& call, uint64_t offset) {
  constexpr std::array kNumbers = {SYS_pread64, SYS_pwrite64, SYS_preadv, SYS_pwritev, SYS_preadv2, SYS_pwritev2};
  return std::ranges::find(kNumbers, call.number) != kNumbers.end() && call.arguments[3] == offset;
}

}  // namespace

bool MayPositionBeStuck() {
  static const bool result = IsKernelAtLeast("6.2");
  return result;
}

bool FilePositionGuard::RecordTransfer(uint64_t offset, uint64_t length, bool is_write) {
  const bool is_repeat = begin_offset_ <= offset && offset < end_offset_;
  if (offset != end_offset_) begin_offset_ = offset;
  end_offset_ = offset + length;
  return is_repeat && MayPositionBeStuck() && (is_write || GetNow() >= next_read_check_time_);
}

// The reads of a program that seeks back all the time are checked once in each interval.
void FilePositionGuard::RecordCheck(bool is_stuck) {
  if (!is_stuck) next_read_check_time_ = GetNow() + kCheckInterval;
}

// The search waits for the lock of the thread's address space, which a page fault on this mount may hold.
Task<bool> HasStuckFilePosition(pid_t thread, Fid fid, uint64_t offset) {
  if (HasExplicitOffset(co_await ReadSystemCall(thread), offset)) co_return false;
  const bool is_asynchronous = co_await IsInAsynchronousIo(thread);
  const auto search = [=] { return SearchSubmissionQueues(thread, fid, offset, is_asynchronous); };
  if (!(co_await RunBlockingUntil(GetNow() + kCheckTimeout, search)).value_or(false)) co_return false;
  co_return co_await RunBlocking([] { return GetIoUringDefects().keeps_file_position; });
}

}  // namespace firn
