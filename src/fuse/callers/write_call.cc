#include "fuse/callers/write_call.h"

#include <sys/syscall.h>

#include "common/limits.h"
#include "fuse/callers/thread_memory.h"
#include "runtime/worker_pool.h"

namespace firn {

Task<std::optional<WriteCall>> ReadWriteCall(pid_t thread, bool has_direct_flag) {
  const SystemCall call = co_await ReadSystemCall(thread);
  const bool is_vector = call.number == SYS_writev || call.number == SYS_pwritev || call.number == SYS_pwritev2;
  if (!is_vector && call.number != SYS_write && call.number != SYS_pwrite64) co_return std::nullopt;
  if (has_direct_flag && !IsInsideWriteCall(thread)) co_return std::nullopt;
  const auto get_length = [=] {
    return ThreadBuffer(thread, call.arguments[1], call.arguments[2], is_vector).GetLength();
  };
  uint64_t length = 0;
  if (is_vector) {
    length = (co_await RunBlockingUntil(GetNow() + kMemoryReadTimeout, get_length)).value_or(0);
  } else {
    length = get_length();
  }
  if (length == 0) co_return std::nullopt;
  co_return WriteCall{.call = call, .length = length, .is_vector = is_vector};
}

void StartBufferPrefault(pid_t thread, const WriteCall& call, uint64_t offset) {
  if (!call.call) return;
  static auto* const pool = new WorkerPool("firn-prefault", 8);  // A page may be that of a slow file.
  pool->Submit([thread, call, offset] {
    const ThreadBuffer buffer(thread, call.call->arguments[1], call.call->arguments[2], call.is_vector);
    for (const iovec& segment : buffer.GetSegments(offset, std::min(call.length - offset, kMiB)))
      ReadArray<char>(thread, std::bit_cast<uintptr_t>(segment.iov_base), segment.iov_len);
  });
}

}  // namespace firn
