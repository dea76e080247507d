#pragma once

#include <map>

#include "sim/runtime/world.h"

namespace firn::sim {

// The ways in which a process is slow. The network's apply to what it sends, which stays in order, as with TCP.
struct Slowness {
  Duration send_delay{};
  uint64_t bytes_per_second = 0;  // 0 for no limit.
  double loss_probability = 0;    // A lost message is retransmitted after a timeout.
  Duration sync_latency{};        // 0 leaves the disk as it is.
  double running_share = 1;       // Of each 100 ms, as under a CPU quota.

  std::string ToString() const;
};

// Makes a process slow while it exists. The fabric's delay function must add GetDelay.
class SlowProcess {
 public:
  SlowProcess(World& world, Process& process, const Slowness& slowness);
  ~SlowProcess();

  Duration GetDelay(const Message& message);

 private:
  Task<> ThrottleProcess();

  World& world_;
  Process& process_;
  const Slowness slowness_;
  const Duration normal_sync_latency_;
  TimePoint link_free_time_;
  std::map<const Process*, TimePoint> release_times_;  // Of the last message to each target.
  TaskScope throttle_;
};

}  // namespace firn::sim
