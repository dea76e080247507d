#pragma once

#include <optional>
#include <vector>

#include "cluster/cluster_map.h"
#include "io/task_scope.h"

namespace firn {

// Makes `map` the map of `network` if it is newer. Ignores one of an unknown format.
void AdoptMap(Network& network, SharedMap map);
void AdoptMap(Network& network, pb::GetClusterMapResponse& response);

// Reads and updates the cluster map of a Network. All users of that network see each update.
//
// Any server can supply the map, so it is found while one node of the known map or of the configuration remains.
class MapClient {
 public:
  // Gives `network` the initial map of `config`, unless it has a map.
  MapClient(Network& network, const ClusterConfig& config);

  // The reference is invalid after a suspension. A task that needs one version throughout takes GetSharedMap.
  const pb::ClusterMap& GetMap() const { return *network_.GetClusterMap(); }
  SharedMap GetSharedMap() const { return network_.GetClusterMap(); }

  // Waits until the map's version is above `version`. Returns false at `deadline`.
  Task<bool> WaitForNewerMap(uint64_t version, TimePoint deadline = kNoDeadline);

  // For a caller with a reason to think that the map is stale. Asks a few servers in the background, other ones each
  // time, at a bounded rate.
  void StartRefresh();

  // Asks all servers. Returns true if the leader of group 0 answered; otherwise the map is the newest of the others.
  Task<bool> FetchLatestMap();

  // Never returns. Asks one server every few seconds, and stays with it while it answers. Pauses while RecordUse is not
  // called, so that an idle client sends nothing.
  Task<> FollowMap();
  void RecordUse(TimePoint now) {
    last_use_time_ = now;
    if (used_.HasWaiters()) used_.NotifyAll();
  }

 private:
  struct Survey {
    TimePoint deadline;
    bool is_latest = false;
    size_t pending_count = 0;
    Notifier answered;
  };

  // The servers of the map and the configuration, metadata nodes first.
  std::vector<NodeId> ListSources() const;
  Task<Result<bool>> AskNode(NodeId node);
  Task<> AskInSurvey(NodeId node, Survey& survey);
  Task<bool> AskNodes(std::vector<NodeId> nodes);
  Task<> Refresh();

  Network& network_;
  std::vector<NodeId> configured_servers_;
  std::optional<uint64_t> next_source_index_;  // Of Refresh.
  TimePoint last_use_time_;
  Notifier used_;
  TaskScope refresh_;
};

}  // namespace firn
