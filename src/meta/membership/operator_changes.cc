#include "meta/membership/operator_changes.h"

#include "cluster/config_file.h"
#include "cluster/placement.h"

namespace firn::meta {
namespace {

// Every version of the map is one log entry and one message.
constexpr uint32_t kMaxAddedShardId = 4096;
constexpr int kMaxNodeCount = 4096;

template <typename... Arguments>
Status MakeError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {pb::INVALID_ARGUMENT, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

Status AddNode(const pb::MapNode& request, pb::ClusterMap& map) {
  NodeConfig config = ToNodeConfig(request);
  config.id = 1;  // Any valid id.
  FIRN_RETURN_IF_ERROR(ValidateNode(config));
  NodeId last_id = 0;
  for (const pb::MapNode& node : map.nodes()) {
    last_id = std::max(last_id, node.id());
    if (node.address() != request.address() || node.name() == request.name()) continue;
    if (node.state() != pb::NODE_REMOVED) return MakeError("{} has the address {}", node.name(), node.address());
  }
  const auto node = std::ranges::find(*map.mutable_nodes(), request.name(), &pb::MapNode::name);
  if (node == map.mutable_nodes()->end()) {
    if (map.nodes_size() >= kMaxNodeCount) return MakeError("the cluster map has {} nodes already", kMaxNodeCount);
    pb::MapNode& added = *map.add_nodes() = request;
    added.set_id(last_id + 1);
    added.set_state(pb::NODE_ACTIVE);
    return {};
  }
  if (node->state() == pb::NODE_REMOVED) return MakeError("{} was removed, and a name is not reused", node->name());
  if (node->role() != request.role() || node->domain() != request.domain()) {
    return MakeError("{} exists with role {} and domain \"{}\"", node->name(),
                     GetRoleName(static_cast<Role>(node->role())), node->domain());
  }
  if (node->address() != request.address()) node->set_has_moved(true);
  node->set_address(request.address());
  return {};
}

// The groups of a cluster that began with fewer than kReplicaCount nodes grow one at a time.
size_t CountVoters(const pb::GroupPlacement& group) {
  return group.voters_size() + (group.pending_target() != 0 && group.pending_source() == 0 ? 1 : 0);
}

size_t GetCopyCount(const pb::ClusterMap& map, Role role) {
  if (role == kMetaRole && GetMetaReplicaCount(map) > kReplicaCount) return GetMetaReplicaCount(map);
  if (role == kMetaRole) return CountVoters(std::ranges::max(map.groups(), {}, CountVoters));
  if (role == kDataRole) return std::min<size_t>(kReplicaCount, map.chunk_placements().rbegin()->nodes_size());
  return role == kArchiveRole ? std::min<size_t>(kArchiveCopyCount, map.archive_nodes_size()) : 0;
}

Status CheckReplaceable(const pb::ClusterMap& map, const pb::MapNode& node) {
  const auto role = static_cast<Role>(node.role());
  size_t remaining_count = 0;
  // Groups that have yet to grow to five voters need even an empty node.
  bool is_needed = HoldsData(map, node.id()) || (role == kMetaRole && GetMetaReplicaCount(map) > kReplicaCount);
  for (const pb::MapNode& other : map.nodes()) {
    if (other.role() != role || other.id() == node.id()) continue;
    if (other.state() == pb::NODE_ACTIVE) {
      ++remaining_count;
    } else if (HoldsData(map, other.id())) {
      is_needed = true;  // Even if it is empty, as the target of that node's drain.
    }
  }
  if (remaining_count >= GetCopyCount(map, role) || !is_needed) return {};
  return MakeError("without {}, {} active {} nodes would remain for {} copies; add a node first", node.name(),
                   remaining_count, GetRoleName(role), GetCopyCount(map, role));
}

Status SetNodeState(const pb::ChangeClusterRequest::StateChange& request, pb::ClusterMap& map) {
  const auto node = std::ranges::find(*map.mutable_nodes(), request.node(), &pb::MapNode::id);
  if (node == map.mutable_nodes()->end()) return MakeError("node {} does not exist", request.node());
  if (!pb::NodeState_IsValid(request.state())) return MakeError("unknown state {}", static_cast<int>(request.state()));
  if (node->state() == request.state()) return {};
  if (node->state() == pb::NODE_REMOVED) return MakeError("{} was removed", node->name());
  if (request.state() == pb::NODE_REMOVED && node->retains_items()) {
    return {pb::BUSY, fmt::format("{} still holds data in quarantine, until purge_delay after the last restore or "
                                  "rollback. If the node is gone for good, undrain it and drain it again",
                                  node->name())};
  }
  if (request.state() == pb::NODE_REMOVED && HoldsData(map, node->id())) {
    return {pb::BUSY, fmt::format("{} still holds data; drain it first, and wait for that to finish", node->name())};
  }
  if (node->state() == pb::NODE_ACTIVE) FIRN_RETURN_IF_ERROR(CheckReplaceable(map, *node));
  node->set_state(request.state());
  return {};
}

// A new group's first election can do without only one of its voters, so only live nodes are chosen.
Status AddShards(uint32_t shard_count, const ClusterHealth& health, pb::ClusterMap& map) {
  if (shard_count <= GetShardCount(map)) return {};
  if (shard_count > kMaxAddedShardId) return MakeError("shard count {} exceeds {}", shard_count, kMaxAddedShardId);
  std::vector<NodeId> nodes = health.ListTargets(map, kMetaRole);
  const size_t voter_count = std::min<size_t>(GetCopyCount(map, kMetaRole), GetMetaReplicaCount(map));
  if (nodes.size() < voter_count) {
    return {pb::UNAVAILABLE,
            fmt::format("a new shard needs {} active metadata nodes, and {} are reporting", voter_count, nodes.size())};
  }
  std::map<NodeId, int> replica_counts = CountReplicas(map);
  std::map<NodeId, int> leader_counts;
  for (int shard = kFirstShard; shard < map.groups_size(); ++shard) ++leader_counts[map.groups(shard).voters(0)];
  while (GetShardCount(map) < shard_count) {
    std::ranges::sort(nodes, {}, [&](NodeId node) { return std::pair(replica_counts[node], node); });
    std::vector<NodeId> voters = ChooseAcrossDomains(map, nodes, voter_count);
    std::ranges::sort(voters, {}, [&](NodeId node) { return std::pair(leader_counts[node], node); });
    for (NodeId node : voters) ++replica_counts[node];
    ++leader_counts[voters.front()];
    AppendGroup(map, voters);
  }
  return {};
}

Status SetMetaReplicaCount(uint32_t count, pb::ClusterMap& map) {
  if (count == GetMetaReplicaCount(map)) return {};
  const auto is_active = [](const pb::MapNode& node) {
    return node.role() == kMetaRole && node.state() == pb::NODE_ACTIVE;
  };
  FIRN_RETURN_IF_ERROR(
      CheckMetaReplicaCount(count, GetFeatureLevel(map), std::ranges::count_if(map.nodes(), is_active)));
  map.set_meta_replica_count(count);
  return {};
}

}  // namespace

Status ApplyOperatorChange(const pb::ChangeClusterRequest& request, const ClusterHealth& health, pb::ClusterMap& map) {
  if (request.has_add_node()) return AddNode(request.add_node(), map);
  if (request.has_set_node_state()) return SetNodeState(request.set_node_state(), map);
  if (request.has_meta_replica_count()) return SetMetaReplicaCount(request.meta_replica_count(), map);
  return AddShards(request.shard_count(), health, map);
}

}  // namespace firn::meta
