#pragma once

#include "io/task_scope.h"
#include "sim/cluster/scenario.h"

namespace firn::sim {

// Requests repacks and retires volumes at random while the load and the faults run, from a process that no fault
// touches.
class VolumeOperator {
 public:
  VolumeOperator(World& world, const Scenario& scenario)
      : world_(world), scenario_(scenario), process_(world.AddClient("volume-operator")) {}

  void Start();
  void Stop() { tasks_.CancelAll(); }

  // Empty once no archive node has a volume to repack.
  std::string DescribeUnfinishedRepacks();

 private:
  Task<> RunRequests();

  World& world_;
  const Scenario& scenario_;
  Process& process_;
  TaskScope tasks_;
};

}  // namespace firn::sim
