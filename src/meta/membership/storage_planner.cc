// The planner only chooses sets of nodes. Data nodes and archive nodes compare their inventories with the set, move
// what is misplaced, and report when they are done.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cluster/placement.h"
#include "meta/membership/planner.h"

namespace firn::meta {
namespace {

// `present` with the live active nodes of `role`, and without its leaving nodes while `copy_count` others remain.
std::vector<NodeId> ChooseNodes(const ClusterHealth& health, const pb::ClusterMap& map, Role role, const auto& present,
                                size_t copy_count) {
  std::vector<NodeId> nodes(present.begin(), present.end());
  copy_count = std::min(copy_count, nodes.size());
  std::ranges::copy_if(health.ListTargets(map, role), std::back_inserter(nodes),
                       [&](NodeId node) { return !Contains(present, node); });
  // A node that is silent, but not yet dead, is no spare.
  const size_t live_count = health.ListTargets(map, role).size();
  if (live_count < copy_count) return nodes;
  std::vector<NodeId> remaining_nodes = nodes;
  std::erase_if(remaining_nodes, [&](NodeId node) { return health.IsLeaving(map, node); });
  // Nothing moves an archive copy off an active node, so two copies in one failure domain would stay there.
  const bool lacks_domain =
      role == kArchiveRole && remaining_nodes.size() > 1 &&
      CountDomainConflicts(map, remaining_nodes[0], remaining_nodes) + 1 == remaining_nodes.size();
  // A drain may reduce the domains to one, but not while an added node of another domain has yet to start.
  const auto is_awaited = [&](NodeId node) {
    return !health.IsLeaving(map, node) && !Contains(remaining_nodes, node) &&
           CountDomainConflicts(map, node, remaining_nodes) == 0;
  };
  const bool awaits_domain = lacks_domain && std::ranges::any_of(GetNodesWithRole(map, role), is_awaited);
  std::erase_if(nodes, [&](NodeId node) {
    const bool is_needed = lacks_domain && (awaits_domain || FindNode(map, node)->state() == pb::NODE_ACTIVE) &&
                           CountDomainConflicts(map, node, remaining_nodes) == 0;
    return health.IsLeaving(map, node) && !is_needed;
  });
  return nodes;
}

bool HaveSettled(const ClusterHealth& health, const auto& nodes, uint64_t placement_version) {
  return std::ranges::all_of(nodes, [&](NodeId node) {
    const pb::Heartbeat* heartbeat = health.FindHeartbeat(node);
    return health.dead_nodes.contains(node) ||
           (heartbeat != nullptr && heartbeat->settled_placement_version() == placement_version);
  });
}

// No other node takes over an item that is in quarantine, so a node of `former_nodes` that retains some stays a source.
bool RetainsItems(const ClusterHealth& health, const pb::ClusterMap& map, const auto& former_nodes,
                  const std::vector<NodeId>& nodes) {
  return std::ranges::any_of(former_nodes, [&](NodeId node) {
    const pb::Heartbeat* heartbeat = health.FindHeartbeat(node);
    if (Contains(nodes, node)) return false;
    if (health.dead_nodes.contains(node)) return FindNode(map, node)->retains_items();
    return heartbeat == nullptr || heartbeat->retains_items();  // It may have yet to report to this leader.
  });
}

// A draining node counts as dead after a few seconds, which a restart takes too. So the map remembers its last report.
// While drain_map_version is set, that report may be from a node that has died before its drain, and must not last.
void RecordRetention(const ClusterHealth& health, pb::ClusterMap& map) {
  for (pb::MapNode& node : *map.mutable_nodes()) {
    const bool is_dead = health.dead_nodes.contains(node.id());
    if (node.state() != pb::NODE_DRAINING || !HoldsData(map, node.id()) || (is_dead && node.drain_map_version() != 0)) {
      node.clear_retains_items();
      node.clear_drain_map_version();
    } else if (const pb::Heartbeat* heartbeat = is_dead ? nullptr : health.FindHeartbeat(node.id())) {
      // A shard may name the copies that have left the quarantine, so the other nodes must search for them again.
      if (node.retains_items() && !heartbeat->retains_items() && Contains(map.leaving_archive_nodes(), node.id()))
        map.set_archive_placement_version(map.version());
      if (!node.retains_items() && heartbeat->retains_items()) node.set_drain_map_version(map.version());
      if (heartbeat->map_version() >= node.drain_map_version()) node.clear_drain_map_version();
      node.set_retains_items(heartbeat->retains_items());
    }
  }
}

void PlanChunks(const ClusterHealth& health, pb::ClusterMap& map) {
  auto& placements = *map.mutable_chunk_placements();
  const auto& present = placements.rbegin()->nodes();
  const std::vector<NodeId> nodes = ChooseNodes(health, map, kDataRole, present, kReplicaCount);
  if (!std::ranges::equal(nodes, present)) {
    spdlog::info("chunks are placed on nodes {}", fmt::join(nodes, ", "));
    placements.Add()->mutable_nodes()->Assign(nodes.begin(), nodes.end());
    map.set_chunk_placement_version(map.version());
  } else if (std::ranges::none_of(nodes, [&](NodeId node) { return health.dead_nodes.contains(node); }) &&
             std::ranges::all_of(placements, [&](const pb::NodeSet& placement) {
               return HaveSettled(health, placement.nodes(), map.chunk_placement_version()) &&
                      !RetainsItems(health, map, placement.nodes(), nodes);
             })) {
    placements.DeleteSubrange(0, placements.size() - 1);
  }
}

void PlanArchive(const ClusterHealth& health, pb::ClusterMap& map) {
  const std::vector<NodeId> nodes = ChooseNodes(health, map, kArchiveRole, map.archive_nodes(), kArchiveCopyCount);
  if (!std::ranges::equal(nodes, map.archive_nodes())) {
    spdlog::info("archive copies are placed on nodes {}", fmt::join(nodes, ", "));
    std::vector<NodeId> leaving_nodes = GetNodesWithRole(map, kArchiveRole);
    std::erase_if(leaving_nodes, [&](NodeId node) { return Contains(nodes, node) || !HoldsData(map, node); });
    map.mutable_leaving_archive_nodes()->Assign(leaving_nodes.begin(), leaving_nodes.end());
    map.mutable_archive_nodes()->Assign(nodes.begin(), nodes.end());
    map.set_archive_placement_version(map.version());
  } else if (std::ranges::all_of(nodes, [&](NodeId node) { return health.IsLive(node); }) &&
             HaveSettled(health, nodes, map.archive_placement_version()) &&
             !RetainsItems(health, map, map.leaving_archive_nodes(), nodes)) {
    map.clear_leaving_archive_nodes();
  }
}

}  // namespace

void PlanStorage(const ClusterHealth& health, pb::ClusterMap& map) {
  RecordRetention(health, map);
  PlanChunks(health, map);
  PlanArchive(health, map);
}

}  // namespace firn::meta
