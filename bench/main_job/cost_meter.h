#pragma once

#include <map>
#include <string>
#include <vector>

namespace firn::campaign {

using CountsByName = std::map<std::string, double>;

// Counters of the work that the file system, the benchmark and the machine have done.
struct Costs {
  CountsByName fuse_requests;     // By opcode.
  CountsByName rpcs;              // By method, as the servers have handled them.
  CountsByName rpc_us;            // By method: from the arrival at the server to the response.
  CountsByName cpu_us;            // By role. The role of the benchmark is "caller".
  CountsByName context_switches;  // By role, of the threads that are alive.
  CountsByName machine_us;        // "busy", "steal" and "idle" of all cores.
};

// Returns (later - earlier) / divisor, without the names that did not grow.
Costs ComputeCostsPerOperation(const Costs& later, const Costs& earlier, double divisor);

// Lines for the progress output.
std::string FormatCosts(const Costs& costs);

struct MeteredProcess {
  std::string role;
  int pid = 0;
  std::string metrics_address;  // Empty if it has none.
};

// A process that has exited contributes nothing.
Costs ReadCosts(const std::vector<MeteredProcess>& processes);

}  // namespace firn::campaign
