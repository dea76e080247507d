#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cli/cluster_files.h"
#include "cli/output.h"
#include "cluster/map_client.h"
#include "proto/admin.pb.h"
#include "proto/data_disks.pb.h"
#include "runtime/system_loop.h"

namespace firn {

// An operator's access to the cluster map, on an event loop of its own. Reading needs the client certificate, and
// changing needs that of a metadata node.
class ClusterOperator {
 public:
  // Loads the configuration and fetches the map. An empty `certificate_name` selects any metadata node whose key is in
  // the certificate directory.
  static Result<std::unique_ptr<ClusterOperator>> Connect(ClusterFiles files, std::string certificate_name = {});

  ClusterOperator(ClusterFiles files, ClusterConfig config, std::string certificate_name);

  const ClusterConfig& GetConfig() const { return config_; }
  SharedMap GetMap() const { return maps_->GetSharedMap(); }
  // Fails with UNAVAILABLE unless the leader of group 0 answers within kRequestTimeout.
  Status FetchLatestMap();
  Result<NodeId> FindNodeId(const std::string& name) const;
  bool IsNameUsed(std::string_view name) const;
  std::vector<pb::NodeReport> CollectReports();
  // Includes the movers, and so may wait for an election.
  std::vector<pb::NodeReport> CollectAllReports();

  Network& GetNetwork() { return *network_; }
  Result<Network*> GetPrivilegedNetwork();
  Status ChangeCluster(const pb::ChangeClusterRequest& request);

  // Adds `node` to the map, issues its certificate and appends it to the configuration file. Repeating it completes an
  // interrupted call.
  Status AddNode(const NodeConfig& node);

  // Removes `node` from the map, and marks it in the configuration file.
  Status RemoveNode(NodeId node);
  Status SetNodeState(NodeId node, pb::NodeState state);

  // Also lists an added disk in the configuration file, and takes a removed one out.
  Result<pb::DiskList> ChangeDisk(NodeId node, const pb::ChangeDiskRequest& request);

  // Returns once each group has `count` voters.
  Status SetMetaReplicaCount(uint32_t count);

  // Waits until `node` is safe to stop, or as safe as it can be in a cluster of this size. Fails after `timeout`.
  Status WaitUntilStoppable(NodeId node, Duration timeout);

  // Waits until the latest map satisfies `condition`, and returns false if `timeout` passes first.
  bool WaitForMap(FunctionRef<bool(const pb::ClusterMap&)> condition, std::optional<Duration> timeout = std::nullopt);

  template <typename T>
  T Run(Task<T> task) {
    return loop_.RunUntilComplete(std::move(task));
  }

 private:
  Status CheckNodeTables() const;
  Status EditConfigFile(FunctionRef<Result<std::string>(std::string)> edit) const;

  SystemLoop loop_;
  const ClusterFiles files_;
  const ClusterConfig config_;
  const std::string certificate_name_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Network> privileged_network_;
  std::optional<MapClient> maps_;
};

// As ReportStatus, but an invalid argument or a missing file is a usage error.
ExitStatus ReportOperatorError(const Status& status);

}  // namespace firn
