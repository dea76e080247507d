#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace firn::sim {

// Sums over runs. They show whether the runs reach the states that the checks are about.
struct Statistics {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"events", "virtual seconds", "faults", "calls", "applied changes", "calls failed by faults",
       "changes applied without an answer", "bytes read", "archives completed", "restores completed",
       "restores cancelled", "compactions requested", "cluster map versions", "releases by policy", "volumes repacked",
       "undeletes", "undeletes with an archive copy", "volumes downloaded", "directories split"});

  std::array<uint64_t, kNames.size()> counts{};
  uint64_t trace_hash = 0;
};

struct SimulationOptions {
  bool is_contended = false;        // See MaximizeContention.
  bool has_backend = false;         // See AddBackend.
  bool has_data_disks = false;      // See AddDataDisks.
  bool splits_directories = false;  // See ForceSplits.
};

// Runs a whole cluster under the workload and faults of `seed`. A violation ends the process.
Statistics RunSimulation(uint64_t seed, SimulationOptions options);

}  // namespace firn::sim
