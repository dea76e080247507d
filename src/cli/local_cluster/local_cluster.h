#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/cluster_files.h"
#include "cli/local_cluster/ports.h"
#include "cli/local_cluster/process.h"

namespace firn {

// A process of a local cluster: a node of the configuration, or a mount.
struct LocalProcess {
  NodeConfig node;                  // For a mount, the id is 0 and the role is kClientRole.
  std::filesystem::path directory;  // The data directory or the mount point.
  ProcessHandle handle;
  std::string metrics_address;  // Empty unless the cluster has metrics.

  bool IsMount() const { return node.role == kClientRole; }
  bool IsAlive() const { return handle.IsAlive(); }
  std::string GetRoleName() const;
};

// A cluster whose processes and files are all on this machine, under one directory. See `firn cluster --help`.
class LocalCluster {
 public:
  // Accesses no mount and changes nothing. `directory` need not hold a cluster.
  static Result<LocalCluster> Open(const std::filesystem::path& directory);

  const std::filesystem::path& GetDirectory() const { return directory_; }
  ClusterFiles GetFiles() const { return {.config_path = directory_ / "firn.toml"}; }
  std::filesystem::path GetLogPath(const LocalProcess& process) const;

  bool IsCreated() const { return !config_.cluster_id.empty(); }
  const ClusterConfig& GetConfig() const { return config_; }
  uint32_t GetMountCount() const { return mount_count_; }

  // The nodes, then the mounts.
  std::vector<LocalProcess> ListProcesses(bool includes_removed_nodes = false) const;

  // Creates the directory if it is absent, waits for other commands that change the cluster, and reloads its state.
  // The methods below need this lock.
  Status Lock();

  // Reads the configuration again.
  Status Load();

  // Fails if a data directory needs a newer program than this one.
  Status CheckFeatureLevel() const;

  // Creates the cluster, or stores new settings and stops the processes that run with other ones. Selects ports if no
  // process runs and the stored ones are not free.
  Status Configure(ClusterConfig config, uint32_t mount_count);

  // Each process that starts from now on serves metrics, on a loopback address of its own.
  Status EnableMetrics();

  // Starts those of `processes` that are not alive, and waits until they accept requests.
  Status StartProcesses(const std::vector<LocalProcess>& processes) const;

  // Has a new process take over the running mount `process`, which goes on if that fails.
  Status TakeOverMount(const LocalProcess& process) const;

  // Waits until every shard has a leader and every mount answers.
  Status WaitUntilServing() const;

  // Unmounts and ends `processes`, the mounts first so that they can close their sessions.
  static Status StopProcesses(const std::vector<LocalProcess>& processes);

 private:
  std::filesystem::path GetPidPath(std::string_view name) const;
  std::vector<std::string> MakeArguments(const LocalProcess& process) const;
  Result<UniqueDescriptor> SpawnProcess(const LocalProcess& process) const;
  Status StartConcurrently(const std::vector<LocalProcess>& processes) const;

  std::filesystem::path directory_;
  ClusterConfig config_;
  uint32_t mount_count_ = 0;
  bool has_metrics_ = false;
  UniqueDescriptor lock_;
  PortReservation ports_;
};

}  // namespace firn
