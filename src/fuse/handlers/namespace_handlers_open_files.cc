// The part of NamespaceHandlers that serves the GETATTR requests of read(2) and lseek(2).
#include <sys/syscall.h>

#include "common/retry_delays.h"
#include "fuse/handlers/namespace_handlers.h"

namespace firn {
namespace {

// The caller of a faster request is not inspected.
constexpr Duration kInspectionDelay = 100ms;
// The queued callers of an overdue file get this time each.
constexpr Duration kOverdueTimeout = 20ms;

// Fails `request` once the contention of `fid` is kOverdue, if its system call may be lseek(2).
Task<> FailSeekWhenOverdue(Request& request, Fid fid) {
  InodeLockMonitor& inode_locks = request.GetInodeLocks();
  co_await Sleep(inode_locks.GetContention(fid) == LockContention::kOverdue ? kOverdueTimeout : kInspectionDelay);
  const SystemCall call = co_await ReadSystemCall(request.GetThread());
  if (call.number != SYS_lseek && !call.IsUnknown()) co_return;
  request.HoldPageLocks();
  co_await inode_locks.WaitUntilOverdue(fid);
  request.ReplyToDataRequest(Status(pb::TIMED_OUT, "another call has waited too long for the file's lock"));
}

}  // namespace

// The task does not suspend after the read of the size, which a write of this mount would make outdated.
Task<Result<InodeInfo>> NamespaceHandlers::ReadOpenFileAttributes(Request& request, Fid fid) {
  request.GetCall().size_request = {request.GetCall().GetRequestCount(), GetNow()};
  TaskScope scope;
  if (!client_.HasLeasedAttributes(fid)) scope.Spawn(FailSeekWhenOverdue(request, fid));
  // A read waits as long for the attributes as for its data.
  const TimePoint read_deadline = GetNow() + 2 * kRequestTimeout;
  Result<InodeInfo> inode = co_await client_.GetAttributes(request.GetCaller(), fid);
  const auto may_retry = [&] { return inode.code() == pb::UNAVAILABLE && !request.IsAnswered(); };
  if (!may_retry() || (co_await ReadSystemCall(request.GetThread())).number == SYS_lseek) co_return inode;
  for (Caller caller; may_retry() && GetNow() < read_deadline;) {
    co_await Sleep(kForegroundRetryDelay);
    caller.timeout = read_deadline - GetNow();
    inode = co_await client_.GetAttributes(caller, fid);
  }
  co_return inode;
}

// An open file is released only after the mount's session has expired. The page fill that follows could not wait,
// because FaultSuspender cannot stop its caller. This request holds no kernel lock.
Task<> NamespaceHandlers::WaitBeforeCachedRead(fuse_req_t handle, Node node, FileHandle file) {
  Request request(handle, "read", nodes_.GetFid(node));
  const std::optional<Status> status =
      co_await request.RunInterruptibly(client_.WaitUntilResident(file), Request::Interruption::kTerminationSignal);
  if (!status) co_return;
  if (!status->ok()) co_return request.ReplyToDataRequest(*status);
  fuse_req_interrupt_func(handle, nullptr, nullptr);  // The handle outlives this Request.
  co_await GetAttributes(request.TakeHandle(), node, file);
}

}  // namespace firn
