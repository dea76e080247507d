#include "fuse/kernel/kernel_notifier.h"

namespace firn {

int KernelNotifier::InvalidateAttributes(Fid fid) {
  return -fuse_lowlevel_notify_inval_inode(session_, ToNodeId(fid), -1, 0);
}

Task<int> KernelNotifier::InvalidateEntry(Fid parent, std::string name, TimePoint deadline) {
  return RunOnWorker(
      [session = session_, parent, name = std::move(name)] {
        return fuse_lowlevel_notify_inval_entry(session, ToNodeId(parent), name.c_str(), name.size());
      },
      deadline);
}

Task<int> KernelNotifier::ExpireEntry([[maybe_unused]] Fid parent, [[maybe_unused]] std::string name,
                                      [[maybe_unused]] TimePoint deadline) {
#if FUSE_VERSION >= FUSE_MAKE_VERSION(3, 17)
  co_return co_await RunOnWorker(
      [session = session_, parent, name = std::move(name)] {
        return fuse_lowlevel_notify_expire_entry(session, ToNodeId(parent), name.c_str(), name.size());
      },
      deadline);
#else
  co_return ENOSYS;
#endif
}

Task<int> KernelNotifier::InvalidatePages(Fid fid, uint64_t offset, TimePoint deadline, uint64_t length) {
  return RunOnWorker(
      [session = session_, fid, offset, length] {
        return fuse_lowlevel_notify_inval_inode(session, ToNodeId(fid), static_cast<off_t>(offset),
                                                static_cast<off_t>(length));
      },
      deadline);
}

Task<int> KernelNotifier::StoreByte(Fid fid, uint64_t offset, char byte) {
  return RunOnWorker(
      [session = session_, fid, offset, byte]() mutable {
        fuse_bufvec data = {.count = 1, .buf = {{.size = 1, .mem = &byte}}};
        return fuse_lowlevel_notify_store(session, ToNodeId(fid), static_cast<off_t>(offset), &data, {});
      },
      kNoDeadline);
}

Task<int> KernelNotifier::RunOnWorker(Function<int()> notify, TimePoint deadline) {
  const Future<int> result;
  jobs_.Spawn(RunJob(std::move(notify), result));
  co_return (co_await result.TakeUntil(deadline)).value_or(ETIMEDOUT);
}

Task<> KernelNotifier::RunJob(Function<int()> notify, Future<int> result) {
  result.Set(-co_await workers_.Run(std::move(notify)));
}

}  // namespace firn
