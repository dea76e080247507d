#pragma once

#include <string>
#include <vector>

#include "client/types.h"
#include "sim/cluster/history.h"
#include "sim/runtime/world.h"

namespace firn::sim {

// Which faults a run has, and so what its calls are promised.
enum class FaultProfile {
  kNone,
  kFrozenArchive,  // Movers and archive nodes stop. No namespace call, write or resident read may notice.
  kSingle,         // One process at a time fails, and recovers before the next. No namespace call may fail.
  kUnlimited,      // Any faults of the fault model together. Calls may fail, but within 30 s.
};

// Everything that a seed decides before its run. Each seed leaves out a random subset of the operations and faults,
// which reaches states that an even mix would not.
struct Scenario {
  ClusterConfig config;
  size_t meta_reactor_count = 1;
  ClientOptions client_options;
  bool has_kernel_cache = false;
  bool has_clock_skew = false;
  double preemption_probability = 0;
  NetworkConditions network;
  QueueConditions queue;
  DiskConditions disk;

  FaultProfile fault_profile = FaultProfile::kNone;
  Role faultiest_role = kMetaRole;
  Duration duration{};
  Duration mean_fault_interval{};
  Duration max_fault_duration{};
  double cancellation_probability = 0;  // Of a call, as when a signal interrupts it.

  Duration mean_change_interval{};  // Of the operator's membership changes. 0 for none.
  uint32_t max_shard_count = 0;
  Duration mean_repack_interval{};  // Of the operator's requests to repack or retire volumes. 0 for none.

  bool has_data_disks = false;
  bool has_backend = false;  // Of all archive nodes.
  BackendConditions backend;

  bool has_quotas = false;  // An administrator changes projects and limits.

  size_t client_count = 0;
  size_t workers_per_client = 0;
  double watch_probability = 0;  // That another client keeps reading what a call changes.
  size_t name_count = 0;
  size_t released_file_count = 0;  // Before the workers start.
  bool has_fragmented_file = false;
  uint64_t max_write_length = 0;
  uint64_t max_offset = 0;
  Duration burst_interval{};                 // Workers start their calls together, so that the calls race.
  std::vector<OperationKind> operation_mix;  // Each kind as often as its weight.

  TimePoint GetNextBurst(TimePoint now) const { return now - now.time_since_epoch() % burst_interval + burst_interval; }
  std::string ToString() const;
};

// The nodes of `role` that have a process, whether or not they are in the cluster map.
std::vector<NodeId> ListAllNodes(const ClusterConfig& config, Role role);

Scenario DrawScenario(Random& random);
// Changes `scenario` to the case in which calls on a healthy cluster are slowest: the most workers move directories on
// the slowest disks and network, while the operator moves leaders.
void MaximizeContention(Random& random, Scenario& scenario);
// Gives the archive nodes of `scenario` a back end.
void AddBackend(Random& random, Scenario& scenario);
// Gives the data nodes unequal numbers of disks, and most of the faults.
void AddDataDisks(Random& random, Scenario& scenario);

// Changes `scenario` so that most directories are split during the faults, and then gain names on other shards.
void ForceSplits(Random& random, Scenario& scenario);
ProcessClock DrawClock(const Scenario& scenario, Random& random);
ProcessClock DrawClientClock(const Scenario& scenario, Random& random);

}  // namespace firn::sim
