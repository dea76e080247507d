#include "fuse/callers/write_call.h"

#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <utility>
#include <vector>

#include "runtime/proc_files.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr Duration kMemoryReadTimeout = 100ms;

// More than a thread uses in the kernel between two requests of one call, and the rounding of that time.
constexpr uint64_t kMinUserTickCount = 5;

std::optional<uint64_t> ReadVectorLength(pid_t thread, uintptr_t address, uint64_t segment_count) {
  std::vector<iovec> segments(std::min<uint64_t>(segment_count, UIO_MAXIOV));
  const iovec local = {segments.data(), segments.size() * sizeof(iovec)};
  const iovec remote = {std::bit_cast<void*>(address), local.iov_len};
  if (std::cmp_not_equal(process_vm_readv(thread, &local, 1, &remote, 1, 0), local.iov_len)) return std::nullopt;
  uint64_t length = 0;
  for (const iovec& segment : segments) length += segment.iov_len;
  return length;
}

Task<uint64_t> ReadUserTickCount(pid_t thread) {
  const auto read_stat = [thread] { return ReadProcFile(thread, "stat"); };
  const std::optional<TaskStat> stat = ParseTaskStat(co_await RunBlocking(read_stat));
  co_return stat ? stat->user_ticks : 0;
}

}  // namespace

// Reading the vector waits for the lock of the thread's address space, which a page fault on this mount may hold.
Task<std::optional<WriteCall>> ReadWriteCall(pid_t thread) {
  const SystemCall call = co_await ReadSystemCall(thread);
  const bool is_vector = call.number == SYS_writev || call.number == SYS_pwritev || call.number == SYS_pwritev2;
  std::optional<uint64_t> length;
  if (call.number == SYS_write || call.number == SYS_pwrite64) length = call.arguments[2];
  if (is_vector) {
    const auto read_length = [thread, call] { return ReadVectorLength(thread, call.arguments[1], call.arguments[2]); };
    length = (co_await RunBlockingUntil(GetNow() + kMemoryReadTimeout, read_length)).value_or(std::nullopt);
  }
  if (!length) co_return std::nullopt;
  const uint64_t max_length = INT_MAX / getpagesize() * getpagesize();  // The kernel's MAX_RW_COUNT.
  co_return WriteCall{.call = call, .length = std::min(*length, max_length), .is_vector = is_vector};
}

// A runnable thread shows no system call.
Task<bool> HasLeftSystemCall(pid_t thread, SystemCall call) {
  const uint64_t start_tick_count = co_await ReadUserTickCount(thread);
  const SystemCall current = co_await ReadSystemCallOnWorker(thread);
  if (current.number != SystemCall::kRunning) co_return current != call;
  co_return co_await ReadUserTickCount(thread) >= start_tick_count + kMinUserTickCount;
}

}  // namespace firn
