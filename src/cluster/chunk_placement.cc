#include "cluster/chunk_placement.h"

#include <functional>
#include <span>

#include "cluster/placement.h"
#include "common/checksum.h"
#include "common/coding.h"

namespace firn {
namespace {

constexpr size_t kChunkTargetCount = kReplicaCount + 2;

int GetNewestIndex(const pb::ClusterMap& map) { return map.chunk_placements_size() - 1; }

std::span<const NodeId> GetRow(const pb::NodeSet& placement, size_t row) {
  return {placement.replicas().data() + row * kReplicaCount, kReplicaCount};
}

// Empty if the placement at `index` has no table.
std::span<const NodeId> FindTableReplicas(const pb::ClusterMap& map, int index, uint32_t group) {
  for (;; ++index) {
    const pb::NodeSet& placement = map.chunk_placements(index);
    if (!placement.is_delta()) return placement.replicas().empty() ? std::span<NodeId>() : GetRow(placement, group);
    const auto& groups = placement.changed_groups();
    const auto entry = std::ranges::lower_bound(groups, group);
    if (entry != groups.end() && *entry == group) return GetRow(placement, entry - groups.begin());
  }
}

// The nodes that the table names, and then others by rendezvous hashing.
std::vector<NodeId> PlaceGroup(const pb::ClusterMap& map, int index, uint32_t group, size_t node_count) {
  const std::span<const NodeId> replicas = FindTableReplicas(map, index, group);
  std::vector<NodeId> chosen(replicas.begin(), replicas.end());
  if (chosen.size() == node_count) return chosen;
  std::string key;
  AppendBigEndian(key, uint64_t{group});
  std::vector<std::pair<uint64_t, NodeId>> ranking;
  for (const NodeId node : map.chunk_placements(index).nodes()) {
    if (!Contains(chosen, node)) ranking.emplace_back(ComputeHash(key, node), node);
  }
  std::ranges::sort(ranking, std::greater{});
  std::vector<NodeId> candidates(ranking.size());
  std::ranges::transform(ranking, candidates.begin(), &std::pair<uint64_t, NodeId>::second);
  return ChooseAcrossDomains(map, std::move(candidates), node_count, std::move(chosen));
}

}  // namespace

std::vector<NodeId> GetChunkReplicas(const pb::ClusterMap& map, const ChunkId& chunk) {
  return PlaceGroup(map, GetNewestIndex(map), GetPlacementGroup(chunk), kReplicaCount);
}

std::vector<NodeId> GetChunkTargets(const pb::ClusterMap& map, const ChunkId& chunk) {
  return PlaceGroup(map, GetNewestIndex(map), GetPlacementGroup(chunk), kChunkTargetCount);
}

std::vector<NodeId> GetChunkSources(const pb::ClusterMap& map, const ChunkId& chunk) {
  if (map.chunk_placements_size() == 1) return GetChunkTargets(map, chunk);
  std::vector<NodeId> sources;
  for (const size_t node_count : {kReplicaCount, kChunkTargetCount}) {
    for (int index = GetNewestIndex(map); index >= 0; --index) {
      for (const NodeId node : PlaceGroup(map, index, GetPlacementGroup(chunk), node_count)) {
        if (!Contains(sources, node)) sources.push_back(node);
      }
    }
  }
  return sources;
}

std::vector<bool> GetNodeGroups(const pb::ClusterMap& map, NodeId node) {
  const auto& nodes = map.chunk_placements().rbegin()->nodes();
  std::vector<bool> groups(kPlacementGroupCount, Contains(nodes, node));
  if (std::cmp_less_equal(nodes.size(), kReplicaCount)) return groups;
  for (uint32_t group = 0; group < kPlacementGroupCount; ++group)
    groups[group] = Contains(GetChunkReplicas(map, {.nonce = group}), node);
  return groups;
}

std::map<NodeId, double> ComputeChunkShares(const pb::ClusterMap& map) {
  const pb::NodeSet& placement = *map.chunk_placements().rbegin();
  const std::vector<NodeId> nodes(placement.nodes().begin(), placement.nodes().end());
  std::map<NodeId, double> shares;
  if (placement.replicas().empty() &&
      std::ranges::all_of(nodes, [&](NodeId node) { return CountDomainConflicts(map, node, nodes) == 0; })) {
    const auto node_count = static_cast<double>(std::max(nodes.size(), kReplicaCount));
    for (const NodeId node : nodes) shares[node] = kReplicaCount / node_count;
    return shares;
  }
  for (uint32_t group = 0; group < kPlacementGroupCount; ++group) {
    for (const NodeId node : GetChunkReplicas(map, {.nonce = group})) shares[node] += 1.0 / kPlacementGroupCount;
  }
  return shares;
}

void AppendPlacement(pb::ClusterMap& map, pb::NodeSet placement) {
  pb::NodeSet& previous = *map.mutable_chunk_placements()->rbegin();
  previous.clear_capacities();
  if (!previous.replicas().empty() && !placement.replicas().empty()) {
    pb::NodeSet delta;
    *delta.mutable_nodes() = previous.nodes();
    delta.set_is_delta(true);
    for (uint32_t group = 0; group < kPlacementGroupCount; ++group) {
      const std::span<const NodeId> replicas = GetRow(previous, group);
      if (std::ranges::equal(replicas, GetRow(placement, group))) continue;
      delta.add_changed_groups(group);
      delta.mutable_replicas()->Add(replicas.begin(), replicas.end());
    }
    previous = std::move(delta);
  }
  *map.add_chunk_placements() = std::move(placement);
  map.set_chunk_placement_version(map.version());
}

}  // namespace firn
