#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "sim/mount/scenario.h"

namespace firn::sim {

// Sums over runs. They show whether the runs reach the states that the checks are about.
struct MountStatistics {
  static constexpr auto kNames =
      std::to_array<std::string_view>({"events", "virtual seconds", "FUSE requests", "calls", "calls failed by faults",
                                       "calls of over 10 s", "takeovers"});

  std::array<uint64_t, kNames.size()> counts{};
  uint64_t trace_hash = 0;
};

// Runs mounts, their kernels' models and a cluster under the workload and faults of `seed`. A violation ends the
// process.
MountStatistics RunMountSimulation(uint64_t seed, MountVariant variant);

}  // namespace firn::sim
