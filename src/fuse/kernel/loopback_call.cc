#include "fuse/kernel/loopback_call.h"

#include "runtime/kernel.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

// Not the shared pool: these calls wait for kernel locks whose holders need that pool for their replies.
WorkerPool& GetLoopbackCallPool() {
  static auto* const pool = new WorkerPool("firn-loopback", 256);
  return *pool;
}

}  // namespace

Task<int> LoopbackCall::Run(Function<bool()> call) const { return Run(std::move(call), GetLoopbackCallPool()); }

Task<int> LoopbackCall::Run(Function<bool()> call, WorkerPool& pool) const {
  return pool.Run([call = std::move(call), thread = thread_]() mutable {
    return GetKernel().RunOnPrivateThread([&](pid_t private_thread) {
      *thread = private_thread;
      const bool has_succeeded = call();
      *thread = -1;
      return has_succeeded;
    });
  });
}

}  // namespace firn
