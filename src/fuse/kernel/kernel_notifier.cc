#include "fuse/kernel/kernel_notifier.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include <array>

#include "common/limits.h"
#include "runtime/kernel.h"
#include "runtime/output_thread.h"

namespace firn {
namespace {

// FUSE_NOTIFY_STORE raises the size before it copies the data. The null buffer fails that copy, so no cached byte
// changes and the file's last byte need not be read. libfuse would log the EFAULT. Returns 0 or a negative errno.
int RaiseSize(fuse_session* session, Fid fid, uint64_t min_size) {
  if (min_size == 0) return 0;
  OutputThread::Drain();
  fuse_notify_store_out store = {.nodeid = ToNodeId(fid), .offset = min_size - 1, .size = 1};
  fuse_out_header header = {.len = sizeof(fuse_out_header) + sizeof store + 1, .error = FUSE_NOTIFY_STORE};
  const std::array<iovec, 3> parts = {{{&header, sizeof header}, {&store, sizeof store}, {nullptr, 1}}};
  return GetKernel().WriteMessage(fuse_session_fd(session), parts) >= 0 || errno == EFAULT ? 0 : -errno;
}

// libfuse has no function for FUSE_NOTIFY_PRUNE. Returns 0 or a negative errno.
int SendPrune(fuse_session* session, std::vector<Fid>& nodes) {
  constexpr int kPruneCode = 9;
  std::array<uint32_t, 4> body = {static_cast<uint32_t>(nodes.size())};
  const size_t list_size = nodes.size() * sizeof(Fid);
  fuse_out_header header = {.len = static_cast<uint32_t>(sizeof header + sizeof body + list_size), .error = kPruneCode};
  const std::array<iovec, 3> parts = {{{&header, sizeof header}, {&body, sizeof body}, {nodes.data(), list_size}}};
  return GetKernel().WriteMessage(fuse_session_fd(session), parts) >= 0 ? 0 : -errno;
}

// The kernel takes the lock of `node` before it checks for a directory. No entry has a slash in its name. libfuse would
// log the ENOTDIR. Returns 0 or a negative errno.
int SendProbe(fuse_session* session, Fid node) {
  std::array<char, 2> name = {'/', '\0'};
  fuse_notify_inval_entry_out entry = {.parent = ToNodeId(node), .namelen = 1};
  fuse_out_header header = {.len = sizeof header + sizeof entry + sizeof name, .error = FUSE_NOTIFY_INVAL_ENTRY};
  const std::array<iovec, 3> parts = {{{&header, sizeof header}, {&entry, sizeof entry}, {&name, sizeof name}}};
  return GetKernel().WriteMessage(fuse_session_fd(session), parts) >= 0 ? 0 : -errno;
}

}  // namespace

int KernelNotifier::InvalidateAttributes(Fid fid) {
  return -fuse_lowlevel_notify_inval_inode(session_, ToNodeId(fid), -1, 0);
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

Task<int> KernelNotifier::UnhashEntry(Fid parent, std::string name, TimePoint deadline) {
  return RunOnWorker(
      [session = session_, parent, name = std::move(name)] {
        return fuse_lowlevel_notify_inval_entry(session, ToNodeId(parent), name.c_str(), name.size());
      },
      deadline);
}

Task<bool> KernelNotifier::ProbeInodeLock(Fid node, TimePoint deadline) {
  const auto notify = [session = session_, node] { return SendProbe(session, node); };
  co_return (co_await StartJob(notify, probe_workers_).TakeUntil(deadline)).has_value();
}

Task<int> KernelNotifier::PruneInodes(std::vector<Fid> nodes) {
  return RunOnWorker([session = session_, nodes = std::move(nodes)]() mutable { return SendPrune(session, nodes); },
                     kNoDeadline);
}

Task<int> KernelNotifier::InvalidatePages(Fid fid, uint64_t offset, TimePoint deadline, uint64_t length) {
  co_return (co_await StartPageInvalidation(fid, offset, length).TakeUntil(deadline)).value_or(ETIMEDOUT);
}

Future<int> KernelNotifier::StartPageInvalidation(Fid fid, uint64_t offset, uint64_t length) {
  const Future<int> result;
  jobs_.Spawn(RunPageInvalidation(fid, offset, length, result));
  return result;
}

Task<> KernelNotifier::RunPageInvalidation(Fid fid, uint64_t offset, uint64_t length, Future<int> result) {
  invalidated_fids_.insert(fid);
  if (drop_callback_) co_await drop_callback_(fid, offset, length);
  const Future<int> job = StartJob(
      [session = session_, fid, offset, length] {
        return fuse_lowlevel_notify_inval_inode(session, ToNodeId(fid), static_cast<off_t>(offset),
                                                static_cast<off_t>(length));
      },
      workers_);
  const int error_number = co_await job.Take();
  invalidated_fids_.erase(invalidated_fids_.find(fid));
  result.Set(error_number);
}

Task<int> KernelNotifier::RaiseSizeOfOpenFile(Fid fid, uint64_t min_size, TimePoint deadline) {
  return RunOnWorker(
      [session = session_, fid, min_size] {
        const int result = RaiseSize(session, fid, min_size);
        if (result != 0) return result;
        // The store leaves an empty page, which the kernel would exclude from its read-ahead.
        return fuse_lowlevel_notify_inval_inode(session, ToNodeId(fid), static_cast<off_t>(min_size - 1), 1);
      },
      deadline);
}

int KernelNotifier::RaiseSizeOfClosedFile(Fid fid, uint64_t min_size) { return -RaiseSize(session_, fid, min_size); }

Future<int> KernelNotifier::StartJob(Function<int()> notify, WorkerPool& pool) {
  OutputThread::Drain();
  const Future<int> result;
  jobs_.Spawn(RunJob(std::move(notify), pool, result));
  return result;
}

Task<int> KernelNotifier::RunOnWorker(Function<int()> notify, TimePoint deadline) {
  co_return (co_await StartJob(std::move(notify), workers_).TakeUntil(deadline)).value_or(ETIMEDOUT);
}

Task<> KernelNotifier::RunJob(Function<int()> notify, WorkerPool& pool, Future<int> result) {
  const size_t probe_count = &pool == &probe_workers_ ? 1 : 0;
  probe_count_ += probe_count;
  const int error_number = -co_await pool.Run(std::move(notify));
  probe_count_ -= probe_count;
  result.Set(error_number);
}

}  // namespace firn
