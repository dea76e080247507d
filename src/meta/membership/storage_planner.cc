// The planner only chooses placements. Data nodes and archive nodes compare their inventories with them, move
// what is misplaced, and report when they are done.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cluster/chunk_placement.h"
#include "cluster/placement.h"
#include "meta/membership/group_balancer.h"
#include "meta/membership/planner.h"

namespace firn::meta {
namespace {

// A smaller change of a node's capacity is not worth a new placement, which makes all data nodes compare inventories.
constexpr double kCapacityTolerance = 1.02;
// Up to this many equal nodes, rendezvous hashing leaves the fullest within 6% of the mean.
constexpr int kMaxHashedNodeCount = 16;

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

// As each of `nodes` reports it or `present` has recorded it, or else 0.
std::vector<uint64_t> ListCapacities(const ClusterHealth& health, const pb::NodeSet& present,
                                     const std::vector<NodeId>& nodes) {
  std::vector<uint64_t> capacities;
  for (const NodeId node : nodes) {
    const pb::Heartbeat* heartbeat = health.FindHeartbeat(node);
    const auto index = static_cast<int>(std::ranges::find(present.nodes(), node) - present.nodes().begin());
    const uint64_t recorded_capacity = index < present.capacities_size() ? present.capacities(index) : 0;
    const bool has_reported = heartbeat != nullptr && heartbeat->capacity_bytes() != 0;
    capacities.push_back(has_reported ? heartbeat->capacity_bytes() : recorded_capacity);
  }
  return capacities;
}

// Whether `present`, whose nodes now have `capacities`, should be balanced again.
bool IsOutdated(const pb::NodeSet& present, const std::vector<uint64_t>& capacities) {
  if (std::ranges::min(capacities) == 0) return false;
  if (present.capacities().empty() && present.nodes_size() > kMaxHashedNodeCount) return true;
  std::vector<double> ratios;
  for (int index = 0; const uint64_t capacity : capacities) {
    const uint64_t recorded_capacity = present.capacities().empty() ? 1 : present.capacities(index++);
    ratios.push_back(static_cast<double>(capacity) / static_cast<double>(recorded_capacity));
  }
  return std::ranges::max(ratios) > kCapacityTolerance * std::ranges::min(ratios);
}

// The placement on `nodes` that should follow the newest one of `map`, if that must change.
std::optional<pb::NodeSet> PlanPlacement(const ClusterHealth& health, const pb::ClusterMap& map,
                                         const std::vector<NodeId>& nodes) {
  const pb::NodeSet& present = *map.chunk_placements().rbegin();
  const bool has_same_nodes = std::ranges::equal(nodes, present.nodes());
  pb::NodeSet placement;
  placement.mutable_nodes()->Assign(nodes.begin(), nodes.end());
  if (GetFeatureLevel(map) < kDataDisksLevel || nodes.size() <= kReplicaCount)
    return has_same_nodes ? std::nullopt : std::optional(placement);
  const std::vector<uint64_t> capacities = ListCapacities(health, present, nodes);
  if (has_same_nodes && !IsOutdated(present, capacities)) return std::nullopt;
  // Hashing has given a node of unknown capacity as much as the largest one.
  const uint64_t default_capacity = std::max<uint64_t>(std::ranges::max(capacities), 1);
  for (const uint64_t capacity : capacities) placement.add_capacities(capacity == 0 ? default_capacity : capacity);
  BalanceGroups(map, placement);
  return placement;
}

// A chunk that is not committed yet is in no inventory, and its holders may be silent or have it in quarantine. So the
// earlier placements are dropped only once no such chunk can be committed, and `nodes` have all that were.
void DropEarlierPlacements(const ClusterHealth& health, pb::ClusterMap& map, const std::vector<NodeId>& nodes) {
  auto& placements = *map.mutable_chunk_placements();
  if (placements.size() == 1) return;
  if (GetFeatureLevel(map) >= kFormat5Level) {
    map.set_fenced_placement_version(map.chunk_placement_version());
    const auto has_seen_fence = [&](NodeId node) {
      return health.FindHeartbeat(node)->fenced_placement_version() == map.chunk_placement_version();
    };
    if (!std::ranges::all_of(nodes, has_seen_fence)) return;
  }
  placements.DeleteSubrange(0, placements.size() - 1);
}

void PlanChunks(const ClusterHealth& health, pb::ClusterMap& map) {
  auto& placements = *map.mutable_chunk_placements();
  pb::NodeSet& present = *placements.rbegin();
  // A node that has no disk yet is no spare.
  ClusterHealth usable = health;
  std::erase_if(usable.heartbeats, [&](const auto& entry) {
    return GetFeatureLevel(map) >= kDataDisksLevel && entry.second->capacity_bytes() == 0 &&
           !Contains(present.nodes(), entry.first);
  });
  const std::vector<NodeId> nodes = ChooseNodes(usable, map, kDataRole, present.nodes(), kReplicaCount);
  if (std::optional<pb::NodeSet> placement = PlanPlacement(health, map, nodes)) {
    if (std::ranges::equal(nodes, present.nodes()) && std::ranges::equal(placement->replicas(), present.replicas())) {
      present = *std::move(placement);
      return;
    }
    spdlog::info("chunks are placed on nodes {}", fmt::join(nodes, ", "));
    AppendPlacement(map, *std::move(placement));
  } else if (std::ranges::none_of(nodes, [&](NodeId node) { return health.dead_nodes.contains(node); }) &&
             std::ranges::all_of(placements, [&](const pb::NodeSet& placement) {
               return HaveSettled(health, placement.nodes(), map.chunk_placement_version()) &&
                      !RetainsItems(health, map, placement.nodes(), nodes);
             })) {
    DropEarlierPlacements(health, map, nodes);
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
