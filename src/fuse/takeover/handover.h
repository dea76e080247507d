#pragma once

#include "fuse/dispatcher.h"
#include "fuse/takeover/request_gate.h"

namespace firn {

// Brings a MountServer to a point at which another one can continue its work, and carries its state there. At that
// point the kernel caches nothing under a lease, no thread of the mount is changing its state, no write is buffered,
// and each unanswered request can be served from its beginning. See journal/takeover.md.
class Handover {
 public:
  // `serve_request` bypasses HoldRequest.
  Handover(Client& client, KernelNotifier& notifier, KernelCache& kernel_cache, PageCache& page_cache,
           Dispatcher& dispatcher, Function<void(const fuse_buf&)> serve_request);

  // Precedes the serving of each request, which must not follow if it returns true.
  bool HoldRequest(const fuse_buf& buffer) { return gate_.HoldRequest(buffer); }

  // Calls `hand_over` at that point. If that succeeds, the event loop must never run again. Otherwise, or if the task
  // is cancelled, the mount goes on. Fails with UNAVAILABLE if the point is not reached in 20 s.
  Task<Status> RunWhilePaused(Function<Status()> hand_over);

  // The writer is in `hand_over`. The reader is new, and sends nothing to the kernel or the cluster before Resume.
  void Transfer(StateArchive& archive);
  void Resume();

 private:
  bool IsNeeded(const fuse_in_header& request);
  bool MayWaitForKernelLock() const;
  // What the pause waits for, or nothing.
  std::optional<std::string_view> FindRunningWork() const;
  // Holds requests for up to `timeout`. If it returns nothing, they are still held.
  Task<std::optional<std::string_view>> Pause(Duration timeout);
  void EndPause();
  Task<> CloseHandlesLater(std::vector<FileHandle> handles);

  Client& client_;
  KernelNotifier& notifier_;
  KernelCache& kernel_cache_;
  PageCache& page_cache_;
  Dispatcher& dispatcher_;
  RequestGate gate_;
  TaskScope tasks_;
};

}  // namespace firn
