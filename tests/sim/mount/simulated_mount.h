#pragma once

#include "fuse/mount_server.h"
#include "sim/kernel/simulated_kernel.h"

namespace firn::sim {

// One host: the production MountServer and libfuse in a process of their own, and the model of its kernel.
class SimulatedMount {
 public:
  SimulatedMount(World& world, SimulatedKernel& kernel, const std::string& name, MountOptions options);

  Process& GetProcess() { return process_; }
  KernelModel& GetModel() { return model_; }
  const SimulatedKernel::Host& GetHost() const { return host_; }
  bool IsReady() const { return is_ready_; }
  uint64_t GetCachedReplyCount() const { return cached_reply_count_; }

  // For a reader thread, between its search of the ReplyCache and its reply or its passing on of the request.
  Function<Duration()> draw_reader_delay = [] { return 0s; };

 private:
  void DeliverRequest(std::string request);
  Task<> ReadRequest(std::string request);

  Process& process_;
  KernelModel model_{[this](std::string request) { DeliverRequest(std::move(request)); }};
  const SimulatedKernel::Host& host_;
  MountOptions options_;
  Dispatcher dispatcher_;
  fuse_session* session_ = nullptr;
  std::optional<MountServer> server_;
  bool is_ready_ = false;
  uint64_t cached_reply_count_ = 0;
  TaskScope reads_;
};

}  // namespace firn::sim
