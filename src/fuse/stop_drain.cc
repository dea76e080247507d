#include "fuse/stop_drain.h"

#include "fuse/kernel/loopback_call.h"

namespace firn {
namespace {

constexpr Duration kDrainTimeout = kFileIoTimeout + kRequestTimeout / 2;
constexpr Duration kNextRequestTimeout = 1s;
constexpr Duration kDrainPollInterval = 2ms;

template <typename Body>
const Body& GetBody(const fuse_in_header& request) {
  return *reinterpret_cast<const Body*>(&request + 1);
}

}  // namespace

Task<> StopDrain::DrainChanges() {
  is_draining_ = true;
  const TimePoint deadline = GetNow() + kDrainTimeout;
  for (TimePoint busy_time = GetNow(); GetNow() < deadline; co_await Sleep(kDrainPollInterval)) {
    if (HasRunningChange()) {
      busy_time = GetNow();
    } else if (!HasIncompleteCall() || GetNow() >= busy_time + kNextRequestTimeout) {
      break;
    }
  }
}

bool StopDrain::IsRefused(const fuse_in_header& request) const {
  const auto thread = static_cast<pid_t>(request.pid);
  if (!is_draining_ || !dispatcher_.handlers || !IsChangeOpcode(request.opcode) ||
      LoopbackCall::IsThreadOfAnyCall(thread)) {
    return false;
  }
  const RequestHandlers& handlers = *dispatcher_.handlers;
  if (request.opcode == FUSE_FSYNC) {
    const auto file = handlers.files.find(GetBody<fuse_fsync_in>(request).fh);
    return file == handlers.files.end() || !file->second.syncing_threads.contains(thread);
  }
  if (request.opcode != FUSE_WRITE) return true;
  const auto& write = GetBody<fuse_write_in>(request);
  return (write.write_flags & FUSE_WRITE_CACHE) == 0 &&
         !handlers.write_calls.ContinuesAppend(write.fh, {.thread = thread, .offset = write.offset});
}

// One that can be served again from its beginning is waiting for a restore.
bool StopDrain::HasRunningChange() const {
  return dispatcher_.running_change_count > std::ranges::count_if(dispatcher_.replayable_requests, &Request::IsChange);
}

bool StopDrain::HasIncompleteCall() const {
  return std::ranges::any_of(dispatcher_.handlers->files, [](const auto& file) {
    return file.second.append || !file.second.syncing_threads.empty();
  });
}

}  // namespace firn
