#include "admin/stop_safety.h"

#include <map>
#include <set>

#include <fmt/format.h>

#include "admin/status.h"
#include "archive/archive_methods.h"
#include "cluster/placement.h"
#include "cluster/repair_count.h"
#include "common/limits.h"

namespace firn {
namespace {

class StopCheck {
 public:
  StopCheck(const pb::ClusterMap& map, const std::vector<pb::NodeReport>& reports, const std::vector<NodeId>& nodes)
      : map_(map), stopping_nodes_(nodes) {
    for (const pb::NodeReport& report : reports) {
      if (!Contains(nodes, report.id()) && !report.has_error()) remaining_nodes_[report.id()] = &report;
      if (Contains(nodes, report.id()) && report.has_archive()) stopping_archives_[report.id()] = &report.archive();
      if (report.meta().health().is_disk_nearly_full()) full_nodes_.insert(report.id());
      for (const pb::ReplicaStatus& replica : report.meta().replicas())
        replicas_[replica.shard()][report.id()] = &replica;
    }
  }

  Status Run() {
    for (ShardId group = kMapGroup; group <= GetShardCount(map_); ++group) FIRN_RETURN_IF_ERROR(CheckGroup(group));
    for (const pb::NodeSet& placement : map_.chunk_placements()) FIRN_RETURN_IF_ERROR(CheckDataNodes(placement));
    const std::vector<NodeId> archive_nodes = GetArchiveSources(map_);
    const std::vector<NodeId> lacking_nodes = ListLackingNodes(archive_nodes, &pb::NodeReport::archive);
    if (lacking_nodes.size() >= std::min(kArchiveCopyCount, archive_nodes.size()) && IsAffected(archive_nodes))
      return MakeRefusal("an archived file may have no readable copy", lacking_nodes);
    for (const NodeId node : archive_nodes) FIRN_RETURN_IF_ERROR(CheckSoleCopies(node));
    return {};
  }

 private:
  bool IsAffected(const auto& nodes) const {
    return std::ranges::any_of(nodes, [this](NodeId node) { return Contains(stopping_nodes_, node); });
  }

  Status MakeRefusal(std::string_view consequence, const std::vector<NodeId>& lacking_nodes) const {
    std::vector<std::string> reasons;
    for (NodeId node : lacking_nodes) {
      const char* reason = remaining_nodes_.contains(node) ? "is catching up" : "does not answer";
      if (remaining_nodes_.contains(node) && remaining_nodes_.at(node)->archive().has_storage_error())
        reason = "cannot reach its volumes";
      if (remaining_nodes_.contains(node) && remaining_nodes_.at(node)->data().is_failing_writes())
        reason = "cannot write to its disk";
      if (full_nodes_.contains(node)) reason = "has a full disk";
      const pb::MapNode* entry = FindNode(map_, node);
      reasons.push_back(fmt::format("{} {}", entry != nullptr ? entry->name() : std::to_string(node),
                                    Contains(stopping_nodes_, node) ? "would be stopped" : reason));
    }
    return {pb::UNAVAILABLE, fmt::format("{}: {}", consequence, fmt::join(reasons, ", "))};
  }

  // A node that does not answer is not made worse by a stop.
  Status CheckSoleCopies(NodeId node) const {
    const auto archive = stopping_archives_.find(node);
    if (archive == stopping_archives_.end()) return {};
    const std::string& name = FindNode(map_, node)->name();
    if (const Fid fid = archive->second->sole_copy_fid(); fid != 0) {
      return {pb::UNAVAILABLE, fmt::format("{} has the only copy of some files, such as FID {}; their reads would "
                                           "wait until it returns",
                                           name, fid)};
    }
    if (!archive->second->is_reconciling()) return {};
    return {pb::UNAVAILABLE, fmt::format("{} is catching up, and may have the only copy of a file", name)};
  }

  // During a move, the voters in the group's log differ from those in the map.
  Status CheckGroup(ShardId group) {
    FIRN_RETURN_IF_ERROR(CheckVoters(group, map_.groups(static_cast<int>(group)).voters()));
    for (const auto& [node, replica] : replicas_[group]) {
      if (replica->is_leader()) FIRN_RETURN_IF_ERROR(CheckVoters(group, replica->membership().voters()));
    }
    return {};
  }

  Status CheckVoters(ShardId group, const google::protobuf::RepeatedField<uint32_t>& voters) {
    // A group whose majority is nearly full refuses new records already, and its nodes must stop to get larger disks.
    const auto is_full = [this](NodeId node) { return full_nodes_.contains(node); };
    const bool accepts_records = 2 * std::ranges::count_if(voters, is_full) < voters.size();
    std::vector<NodeId> lacking_nodes;
    std::ranges::copy_if(voters, std::back_inserter(lacking_nodes), [&](NodeId node) {
      if (accepts_records && is_full(node)) return true;
      const auto replica = replicas_[group].find(node);
      return !remaining_nodes_.contains(node) || replica == replicas_[group].end() || !replica->second->is_current();
    });
    if (2 * std::ssize(lacking_nodes) < voters.size() || !IsAffected(voters)) return {};
    const std::string name = group == kMapGroup ? "the cluster map" : fmt::format("shard {}", group);
    return MakeRefusal(name + " would have no majority", lacking_nodes);
  }

  // Those of `nodes` that would not offer all that they should hold.
  template <typename NodeStatus>
  std::vector<NodeId> ListLackingNodes(const auto& nodes,
                                       const NodeStatus& (pb::NodeReport::*get_status)() const) const {
    std::vector<NodeId> lacking_nodes;
    std::ranges::copy_if(nodes, std::back_inserter(lacking_nodes), [&](NodeId node) {
      if (!remaining_nodes_.contains(node)) return true;
      const pb::NodeReport& report = *remaining_nodes_.at(node);
      return CountRepairs((report.*get_status)()) != 0 || report.archive().has_storage_error() ||
             report.data().is_failing_writes();
    });
    return lacking_nodes;
  }

  // Any two nodes share chunks, unless they are in one failure domain and there are enough others.
  Status CheckDataNodes(const pb::NodeSet& placement) const {
    const std::vector<NodeId> nodes(placement.nodes().begin(), placement.nodes().end());
    if (!IsAffected(nodes)) return {};
    const std::vector<NodeId> lacking_nodes = ListLackingNodes(nodes, &pb::NodeReport::data);
    const std::vector<NodeId> sample = ChooseAcrossDomains(map_, nodes, kReplicaCount);
    const bool are_domains_distinct =
        std::ranges::none_of(sample, [&](NodeId node) { return CountDomainConflicts(map_, node, sample) > 0; });
    const size_t shared_count = are_domains_distinct ? CountDomainConflicts(map_, lacking_nodes[0], lacking_nodes) : 0;
    if (nodes.size() >= kReplicaCount && lacking_nodes.size() == shared_count + 1) return {};
    return MakeRefusal("a chunk may have no majority of its replicas", lacking_nodes);
  }

  const pb::ClusterMap& map_;
  const std::vector<NodeId>& stopping_nodes_;
  std::map<NodeId, const pb::NodeReport*> remaining_nodes_;           // Those that answer and would keep running.
  std::set<NodeId> full_nodes_;                                       // The metadata nodes whose disks are nearly full.
  std::map<NodeId, const pb::ArchiveNodeStatus*> stopping_archives_;  // Those that answer.
  std::map<ShardId, std::map<NodeId, const pb::ReplicaStatus*>> replicas_;
};

}  // namespace

Status CheckSafeToStop(const pb::ClusterMap& map, const std::vector<pb::NodeReport>& reports,
                       const std::vector<NodeId>& nodes) {
  return StopCheck(map, reports, nodes).Run();
}

Task<Status> ConfirmSafeToStop(Network& network, const ClusterConfig& config, const pb::ClusterMap& map,
                               std::vector<NodeId> nodes) {
  std::vector<NodeId> unchecked_nodes = GetArchiveSources(map);
  if (std::erase_if(unchecked_nodes, [&](NodeId node) { return Contains(nodes, node); }) == 0) unchecked_nodes.clear();
  std::set<NodeId> failed_nodes;
  pb::CheckVolumesRequest request;
  request.set_request_id(GetRandom());
  while (true) {
    std::vector<pb::NodeReport> reports = co_await CollectNodeReports(network, config, GetServers(map));
    for (pb::NodeReport& report : reports) {
      if (failed_nodes.contains(report.id()) && report.has_archive())
        report.mutable_archive()->set_has_storage_error(true);
    }
    FIRN_CO_RETURN_IF_ERROR(CheckSafeToStop(map, reports, nodes));
    if (unchecked_nodes.empty()) co_return Status();
    for (const NodeId node : std::exchange(unchecked_nodes, {})) {
      const auto response = co_await CallNode(network, {node}, methods::kCheckVolumes, request, 2 * kLongPollDuration);
      if (response.code() == pb::BUSY) {
        unchecked_nodes.push_back(node);
      } else if (!response.ok()) {
        failed_nodes.insert(node);
      }
    }
  }
}

bool AreOtherNodesCurrent(const pb::ClusterMap& map, const std::vector<pb::NodeReport>& reports, Role role,
                          NodeId ignored_node) {
  return std::ranges::all_of(reports, [&](const pb::NodeReport& report) {
    if (report.id() == ignored_node || FindNode(map, report.id())->role() != role || !HoldsData(map, report.id()))
      return true;
    if (report.has_meta()) return std::ranges::all_of(report.meta().replicas(), &pb::ReplicaStatus::is_current);
    return !report.has_error() && !report.archive().has_storage_error() && CountRepairs(report.data()) == 0 &&
           CountRepairs(report.archive()) == 0;
  });
}

}  // namespace firn
