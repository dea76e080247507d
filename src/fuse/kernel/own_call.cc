#include "fuse/kernel/own_call.h"

#include <sched.h>
#include <unistd.h>

#include <thread>

#include "runtime/worker_pool.h"

namespace firn {
namespace {

// Not the shared pool: these calls wait for kernel locks whose holders need that pool for their replies.
WorkerPool& GetOwnCallPool() {
  static auto* const pool = new WorkerPool("firn-own-call", 256);
  return *pool;
}

}  // namespace

Task<int> OwnCall::Run(Function<bool()> call) const { return Run(std::move(call), GetOwnCallPool()); }

// With /dev/fuse in the thread's descriptor table, a mount that is killed during the call would keep its connection
// open, and wait for itself forever.
Task<int> OwnCall::Run(Function<bool()> call, WorkerPool& pool) const {
  return pool.Run([call = std::move(call), thread = thread_]() mutable {
    int error_number = 0;
    std::thread([&] {
      *thread = gettid();
      const bool is_detached = close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0 && unshare(CLONE_FS) == 0;
      error_number = is_detached && call() ? 0 : errno;
      *thread = -1;
    }).join();
    return error_number;
  });
}

}  // namespace firn
