#pragma once

#include <deque>

#include "fuse/mount_server.h"
#include "sim/kernel/simulated_kernel.h"

namespace firn::sim {

// One host: the production MountServer and libfuse in a process of their own, and the model of its kernel.
class SimulatedMount {
 public:
  SimulatedMount(World& world, SimulatedKernel& kernel, const std::string& name, MountOptions options);

  Process& GetProcess() { return daemons_.back().process; }
  KernelModel& GetModel() { return model_; }
  const SimulatedKernel::Host& GetHost() const { return host_; }
  bool IsReady() const { return is_ready_; }
  uint64_t GetCachedReplyCount() const { return cached_reply_count_; }
  // Such a process must not be resumed.
  bool IsPredecessor(const Process& process) const {
    return std::any_of(daemons_.begin(), daemons_.end() - 1,
                       [&](const Daemon& each) { return &each.process == &process; });
  }

  // Has a new process take the mount over, and start after `delay`. Unless `is_completed`, the old one only writes its
  // state and goes on. Runs in the main process.
  Task<Status> TakeOver(Duration delay, bool is_completed);

  // For a reader thread, between its search of the ReplyCache and its reply or its passing on of the request.
  Function<Duration()> draw_reader_delay = [] { return 0s; };

 private:
  struct Daemon {
    Process& process;
    MountOptions options;
    Dispatcher dispatcher;
    fuse_session* session = nullptr;
    std::optional<MountServer> server;
  };

  Daemon& AddDaemon(std::string_view init_request);
  Status HandOver(bool is_completed);
  void ReadRequestLater();
  Task<> ReadRequest(std::string request);
  Task<Status> RunTakeover(bool is_completed);

  World& world_;
  MountOptions options_;
  std::deque<std::string> requests_;  // That no process has read.
  KernelModel model_{[this](std::string request) {
    requests_.push_back(std::move(request));
    ReadRequestLater();
  }};
  const SimulatedKernel::Host& host_;
  std::deque<Daemon> daemons_;  // All but the last are paused for ever.
  bool is_ready_ = false;
  bool uses_reply_cache_ = true;
  uint64_t cached_reply_count_ = 0;
  TaskScope reads_;
};

}  // namespace firn::sim
