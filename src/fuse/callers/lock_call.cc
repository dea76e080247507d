#include "fuse/callers/lock_call.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "fuse/callers/thread_memory.h"
#include "runtime/worker_pool.h"

namespace firn {

Task<std::optional<struct flock>> ReadLockArgument(pid_t thread, SystemCall call) {
  constexpr std::array kLockCommands = {F_GETLK, F_SETLK, F_SETLKW, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW};
  if (call.number != SYS_fcntl || std::ranges::count(kLockCommands, static_cast<int>(call.arguments[1])) == 0)
    co_return std::nullopt;
  const auto read_argument = [=] { return ReadArray<struct flock>(thread, call.arguments[2], 1); };
  const auto locks = co_await RunBlockingUntil(GetNow() + kMemoryReadTimeout, read_argument);
  if (!locks || locks->empty()) co_return std::nullopt;
  co_return locks->front();
}

}  // namespace firn
