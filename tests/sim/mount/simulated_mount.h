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

 private:
  void DeliverRequest(std::string request);

  Process& process_;
  KernelModel model_{[this](std::string request) { DeliverRequest(std::move(request)); }};
  const SimulatedKernel::Host& host_;
  MountOptions options_;
  Dispatcher dispatcher_;
  std::optional<MountServer> server_;
  bool is_ready_ = false;
};

}  // namespace firn::sim
