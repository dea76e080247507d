#include "fuse/handlers/request.h"

#include <spdlog/spdlog.h>

#include "fuse/callers/thread_status.h"

namespace firn {
namespace {

constexpr Duration kOverdueLookupTimeout = 25ms;
constexpr Duration kSignalPollInterval = 100ms;

std::vector<uint32_t> ReadGroups(fuse_req_t request) {
  std::vector<gid_t> groups(64);
  while (true) {
    const int count = fuse_req_getgroups(request, static_cast<int>(groups.size()), groups.data());
    const bool is_complete = std::cmp_less_equal(count, groups.size());
    groups.resize(std::max(count, 0));
    if (is_complete) return groups;
  }
}

Caller MakeCaller(fuse_req_t request) {
  constexpr uint32_t kNobodyId = 65534;
  const fuse_ctx& context = *fuse_req_ctx(request);
  const bool is_squashed = context.uid == 0 && static_cast<SessionData*>(fuse_req_userdata(request))->root_squash;
  Caller caller = is_squashed ? Caller(kNobodyId, kNobodyId)
                              : Caller(context.uid, context.gid, [request] { return ReadGroups(request); });
  caller.umask = context.umask;
  return caller;
}

bool IsUnexpected(int error_number) {
  return error_number == EIO || error_number == EAGAIN || error_number == ETIMEDOUT || error_number == ENOSPC;
}

}  // namespace

Request::Request(fuse_req_t request, const char* operation, Fid fid)
    : request_(request),
      operation_(operation),
      fid_(fid),
      thread_(fuse_req_ctx(request)->pid),
      caller_(MakeCaller(request)) {
  caller_.kernel_call_id = reinterpret_cast<uintptr_t>(request);
  caller_.thread_id = thread_;
}

Request::~Request() {
  if (request_ != nullptr) ReplyErrno(ENOTCONN);
}

void Request::HoldLocks(LockQueueMonitor& monitor, std::initializer_list<Fid> locks, bool is_exclusive) {
  monitor_ = &monitor;
  locks_ = locks;
  is_exclusive_ = is_exclusive;
  start_time_ = GetNow();
  if (!monitor.Admit(GetCall())) caller_.timeout = is_exclusive ? Duration::zero() : kOverdueLookupTimeout;
}

fuse_req_t Request::TakeHandle() {
  if (monitor_ != nullptr) monitor_->RecordEnd(GetCall(), GetNow(), has_failed_);
  return std::exchange(request_, nullptr);
}

void Request::Reply(const Status& status) {
  const int error_number = ToErrno(status.code());
  has_failed_ = IsUnexpected(error_number);
  if (has_failed_) {
    spdlog::warn("{} on FID {:#x} by thread {} failed with {}{}: {}", operation_, fid_, thread_,
                 strerrorname_np(error_number), caller_.timeout < kRequestTimeout ? " behind slow requests" : "",
                 status.ToString());
  }
  ReplyErrno(error_number);
}

void Request::ReplyToDataRequest(const Status& status) {
  if (status.code() == pb::STALE || status.code() == pb::CANCELED) {
    spdlog::info("{} on FID {:#x} by thread {} failed: {}", operation_, fid_, thread_, status.ToString());
  }
  Reply(status.code() == pb::UNAVAILABLE ? Status(pb::TIMED_OUT, status.message()) : status);
}

// The kernel reports only the first signal, so after one that does not end the wait the others are polled for.
Task<> Request::WaitForResultOrSignal(const TaskScope& scope, Interruption interruption) {
  const auto on_interrupt = [](fuse_req_t /*request*/, void* data) {
    auto* self = static_cast<Request*>(data);
    self->is_interrupted_ = true;
    self->woken_.NotifyAll();
  };
  fuse_req_interrupt_func(request_, on_interrupt, this);
  while (scope.GetTaskCount() > 0) {
    if (is_interrupted_ && (interruption == Interruption::kAnySignal || HasTerminationSignal(thread_))) break;
    co_await woken_.Wait(is_interrupted_ ? GetNow() + kSignalPollInterval : kNoDeadline);
  }
}

}  // namespace firn
