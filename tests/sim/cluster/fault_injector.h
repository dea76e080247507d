#pragma once

#include <list>
#include <map>
#include <set>
#include <vector>

#include "proto/data_disks.pb.h"
#include "sim/cluster/workload.h"
#include "sim/runtime/slow_process.h"

namespace firn::sim {

// True if every metadata node answers, and each replica in the latest cluster map is current and knows a leader.
Task<bool> AreAllReplicasCurrent(Network& network, const ClusterConfig& config);

// Injects the faults of a scenario's profile, and restarts the servers that exit, as an init system would.
//
// The fault model: processes, power, clocks and the network fail in any combination, and any disk may be slow or full
// or refuse writes. Stored data is lost (wiped, rolled back, corrupted or unreadable) on one node of a role at a time.
class FaultInjector {
 public:
  FaultInjector(RunContext& context, Workload& workload);

  void Start();
  // Ends all faults.
  void Stop();

  // Cuts the power of every server, and starts them again.
  void RestartAllServers();

  // Restarts `server` with an empty disk. For a cluster that has repaired all earlier losses.
  void WipeServer(Process& server);

  bool HasDivergedReplica() const { return has_diverged_replica_; }
  bool HasCorruptedArchive() const { return has_corrupted_archive_; }
  bool HasShrunkDataDisk() const { return has_shrunk_data_disk_; }
  uint64_t GetFaultCount() const { return fault_count_; }

 private:
  using Fault = Task<> (FaultInjector::*)();

  // Holds back the messages of some methods until `end`, and lets them arrive in any order within `jitter` of it.
  struct Stall {
    std::set<MethodId> methods;
    const Process* process = nullptr;  // If set, only its messages.
    bool includes_requests = true;
    bool includes_responses = true;
    TimePoint end;
    Duration jitter{};
  };

  struct SlowClient {
    Duration delay{};
    double probability = 0;
    bool receives_late = false;  // Otherwise it sends late.
  };

  Task<> InjectSequentially();
  Task<> InjectConcurrently();
  Task<> SuperviseServers();
  Task<> TakeDiskImages();
  Task<> WaitForNextFault();
  Task<> WaitForMessage();
  void ObserveMessage(const Message& message);
  Duration GetMessageDelay(const Message& message);
  Duration GetStallDelay(const Message& message);
  Task<> WaitForRecovery();

  Task<> CrashServer();
  Task<> CrashManyServers();
  Task<> FailTwoMetaServers();
  Task<> PauseServer();
  Task<> IsolateServer();
  Task<> SlowDownServer();
  Task<> CheckResignation(const Process& server);
  Task<> CutOffFromRoles();
  Task<> PartitionNetwork();
  Task<> DegradeNetwork();
  Task<> StallMethods();
  Task<> StallCompletions();
  Task<> RunStall(Stall stall);
  Task<> JumpWallClock();
  Task<> DegradeDisk();
  Task<> ReplaceDisk();
  Task<> CorruptDisk();
  Task<> UnmountDataDisk();
  Task<> HangDataDisk();
  Task<> DrainDataDisk();
  static Task<> SendDiskChange(Network& network, NodeId node, pb::ChangeDiskRequest request);
  Task<> DivergeReplica();
  Task<> FailClient();
  Task<> KeepClientSlow(const Process& process);
  Duration GetSlowClientDelay(const Message& message);
  Task<> FreezeArchive();
  Task<> DegradeBackends();
  Task<> DamageBackend();

  bool IsSpared(const Process& server) const;
  Process& ChooseServer();
  Process* ChooseServerToDamage();
  const std::vector<std::string>& GetDiskPaths(const Process& server) const;
  SimDisk& ChooseDisk(Process& server);
  Duration DrawDuration();
  Task<> KeepDown(Process& server);
  Task<> KeepPaused(Process& process, Duration duration);
  Task<> KeepBlocked(std::vector<Process*> sources, std::vector<Process*> targets, bool is_one_way,
                     Duration min_duration = 0s);
  std::vector<Process*> ListProcesses();
  void LogFault(std::string_view fault, const Process& process);

  RunContext& context_;
  Workload& workload_;
  World& world_;
  Random& random_;
  std::vector<Process*> servers_;
  std::vector<Fault> enabled_faults_;
  std::map<NodeId, DiskImage> images_;
  std::multiset<NodeId> held_down_nodes_;
  std::set<NodeId> corrupted_meta_nodes_;
  std::set<size_t> faulty_clients_;
  std::map<const Process*, SlowClient> slow_clients_;
  std::list<SlowProcess> slow_servers_;
  std::list<Stall> stalls_;
  std::set<MethodId> seen_methods_;
  MethodId awaited_method_ = 0;
  Notifier message_sent_;
  Process* next_victim_ = nullptr;
  std::map<Role, const Process*> damaged_servers_;
  std::set<const Process*> unmounting_servers_;
  Process* disk_operator_ = nullptr;
  bool has_diverged_replica_ = false;
  bool has_corrupted_archive_ = false;
  bool has_shrunk_data_disk_ = false;
  uint64_t fault_count_ = 0;
  TaskScope supervisor_;
  TaskScope faults_;
};

}  // namespace firn::sim
