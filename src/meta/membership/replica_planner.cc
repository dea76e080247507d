// A move of a replica takes three maps:
//   1. The target becomes an extra host, and starts an empty replica.
//   2. Once it has stored that map, it takes the source's position among the voters. The group's leader adds it as a
//      learner, promotes it and removes the source.
//   3. Once the group has committed that membership, the source stops being a host, and retires its replica.
#include <deque>
#include <optional>
#include <tuple>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "meta/membership/planner.h"

namespace firn::meta {
namespace {

// Each move costs its target a checkpoint's worth of writes.
constexpr int kMaxMovesPerTarget = 2;

void Erase(google::protobuf::RepeatedField<uint32_t>& nodes, NodeId node) {
  nodes.erase(std::remove(nodes.begin(), nodes.end(), node), nodes.end());
}

class ReplicaPlanner {
 public:
  ReplicaPlanner(const ClusterHealth& health, bool may_balance, pb::ClusterMap& map)
      : health_(health), may_balance_(may_balance), map_(map), leaders_(map.groups_size()) {
    for (const auto& [node, heartbeat] : health.heartbeats) {
      for (const pb::ReplicaStatus& replica : heartbeat->replicas()) {
        if (replica.shard() >= leaders_.size()) continue;
        replicas_[{replica.shard(), node}] = &replica;
        const pb::ReplicaStatus*& leader = leaders_[replica.shard()];
        if (replica.is_leader() && (leader == nullptr || leader->term() < replica.term())) leader = &replica;
      }
    }
  }

  void Run() {
    for (ShardId id = map_.open_shard_count() + 1; id < leaders_.size(); ++id) AdvanceAddedShard(id);
    // The nodes may be on the wrong disks. After a move, its source would delete the replica on its right disk too.
    if (std::ranges::any_of(leaders_, [](const auto* leader) { return leader && leader->is_halted(); })) return;
    for (ShardId id = 0; id < leaders_.size(); ++id) AdvanceMove(id);
    for (ShardId id = 0; id < leaders_.size(); ++id) RemoveSurplusVoter(id);
    while (const std::optional<Move> move = ChooseMove()) StartMove(*move);
    if (may_balance_ && std::ranges::none_of(map_.groups(), &pb::GroupPlacement::is_changing)) BalanceLeaders(map_);
  }

 private:
  // In the order of urgency.
  enum class Reason : uint8_t { kDeadNode, kMissingReplica, kDrain, kSharedDomain, kBalance };
  struct Move {
    Reason reason;
    int load_change;  // The target's replica count less the source's.
    ShardId group;
    NodeId source;  // 0 adds a replica.
    NodeId target;

    auto operator<=>(const Move&) const = default;
  };

  pb::GroupPlacement& GetGroup(ShardId id) { return *map_.mutable_groups(static_cast<int>(id)); }

  // With an absent voter, the others can win an election with an empty log and without that node. So the shard opens
  // only once none of them has an empty log.
  void AdvanceAddedShard(ShardId id) {
    pb::GroupPlacement& group = GetGroup(id);
    if (leaders_[id] != nullptr) {
      const bool may_open = group.absent_voter() == 0 || AreVotersCurrent(id, group.absent_voter());
      if (!may_open || id != map_.open_shard_count() + 1) return;
      map_.set_open_shard_count(id);
      group.clear_absent_voter();
      return;
    }
    std::vector<NodeId> silent_voters(group.voters().begin(), group.voters().end());
    std::erase_if(silent_voters, [this](NodeId node) { return health_.IsLive(node); });
    if (group.absent_voter() != 0 || silent_voters.size() != 1 || group.voters_size() < 3) return;
    spdlog::info("shard {}: the first election does not wait for node {}", id, silent_voters.front());
    group.set_absent_voter(silent_voters.front());
  }

  void AdvanceMove(ShardId id) {
    pb::GroupPlacement& group = GetGroup(id);
    if (const NodeId target = group.pending_target(); target != 0) {
      if (!health_.IsLeaving(map_, target)) {
        if (!replicas_.contains({id, target}) || health_.FindHeartbeat(target)->map_version() < group.epoch()) return;
        ReplaceVoter(group);
      }
      group.clear_pending_source();
      group.clear_pending_target();
    } else if (group.is_changing() && HasCommittedVoters(id)) {
      spdlog::info("shard {}: the voters are nodes {}", id, fmt::join(group.voters(), ", "));
      group.set_is_changing(false);
      group.clear_extra_hosts();
      group.set_committed_term(leaders_[id]->term());
      group.set_committed_index(leaders_[id]->applied_index());
    }
  }

  void ReplaceVoter(pb::GroupPlacement& group) {
    Erase(*group.mutable_extra_hosts(), group.pending_target());
    if (group.pending_source() == 0) {
      group.add_voters(group.pending_target());
    } else {
      std::ranges::replace(*group.mutable_voters(), group.pending_source(), group.pending_target());
      group.add_extra_hosts(group.pending_source());
    }
    group.set_epoch(map_.version());
  }

  // After meta_replica_count was lowered. It is a move without a target, so it begins with step 2.
  void RemoveSurplusVoter(ShardId id) {
    pb::GroupPlacement& group = GetGroup(id);
    const std::vector<NodeId> voters(group.voters().begin(), group.voters().end());
    if (leaders_[id] == nullptr) return;
    if (group.is_changing()) return RedirectRemoval(id);
    if (voters.size() <= GetMetaReplicaCount(map_)) return;
    std::map<NodeId, int> replica_counts = CountReplicas(map_);
    const NodeId source = std::ranges::max(voters, {}, [&](NodeId node) {
      return std::tuple(!IsCurrent(id, node), health_.IsLeaving(map_, node), CountDomainConflicts(map_, node, voters),
                        replica_counts[node], node);
    });
    spdlog::info("shard {}: removing the replica on node {}", id, source);
    Erase(*group.mutable_voters(), source);
    group.add_extra_hosts(source);
    group.set_is_changing(true);
    group.set_epoch(map_.version());
  }

  // The leader never removes a live voter of five while two others are down, so a silent one must leave instead.
  void RedirectRemoval(ShardId id) {
    pb::GroupPlacement& group = GetGroup(id);
    if (group.voters_size() != 4 || group.pending_target() != 0) return;
    const auto is_silent = [this](NodeId node) { return !health_.IsLive(node); };
    const auto source = std::ranges::find_if(*group.mutable_extra_hosts(), [&](NodeId node) {
      return IsCurrent(id, node) && Contains(leaders_[id]->membership().voters(), node);
    });
    if (source == group.mutable_extra_hosts()->end() || std::ranges::count_if(group.voters(), is_silent) < 2) return;
    std::iter_swap(source, std::ranges::find_if(*group.mutable_voters(), is_silent));
    group.set_epoch(map_.version());
  }

  bool HasCommittedVoters(ShardId id) {
    const pb::ReplicaStatus* leader = leaders_[id];
    return leader != nullptr && leader->is_membership_committed() &&
           leader->membership().epoch() == GetGroup(id).epoch() && leader->membership().learners().empty() &&
           std::ranges::is_permutation(leader->membership().voters(), GetGroup(id).voters());
  }

  bool IsCurrent(ShardId id, NodeId node) const {
    const auto replica = replicas_.find({id, node});
    return replica != replicas_.end() && replica->second->is_current();
  }

  bool AreVotersCurrent(ShardId id, NodeId ignored_node = 0) {
    return std::ranges::all_of(GetGroup(id).voters(),
                               [&](NodeId node) { return node == ignored_node || IsCurrent(id, node); });
  }

  std::optional<Move> ChooseMove() {
    replica_counts_ = CountReplicas(map_);
    std::map<NodeId, int> incoming_counts;
    for (ShardId id = 0; id < leaders_.size(); ++id) {
      if (!GetGroup(id).is_changing()) continue;
      for (NodeId node : GetGroupHosts(map_, id)) {
        const bool is_voter = leaders_[id] != nullptr && Contains(leaders_[id]->membership().voters(), node);
        const bool is_joining = node == GetGroup(id).pending_target() || Contains(GetGroup(id).voters(), node);
        if (is_joining && !is_voter) ++incoming_counts[node];
      }
    }
    std::optional<Move> best;
    for (ShardId id = 0; id < leaders_.size(); ++id) {
      if (leaders_[id] == nullptr || GetGroup(id).pending_target() != 0) continue;
      std::vector<NodeId> sources(GetGroup(id).voters().begin(), GetGroup(id).voters().end());
      // A group grows only once it has no voter to replace, which may need the same target.
      const bool has_leaving_voter =
          std::ranges::any_of(sources, [this](NodeId node) { return health_.IsLeaving(map_, node); });
      if (sources.size() < GetMetaReplicaCount(map_) && may_balance_ && !has_leaving_voter) sources.push_back(0);
      for (NodeId source : sources) {
        const std::optional<Move> move = FindMove(id, source);
        // A busy target is awaited, since a worse one would need a second move.
        if (move && incoming_counts[move->target] < kMaxMovesPerTarget && (!best || *move < *best)) best = move;
      }
    }
    return best;
  }

  std::optional<Move> FindMove(ShardId id, NodeId source) {
    const pb::GroupPlacement& group = GetGroup(id);
    const bool is_dead = health_.dead_nodes.contains(source);
    // A change in progress is only redirected, if its target has died.
    if (group.is_changing() && (!is_dead || Contains(leaders_[id]->membership().voters(), source))) return {};
    std::vector<NodeId> others(group.voters().begin(), group.voters().end());
    std::erase(others, source);
    std::optional<std::tuple<size_t /*domain conflicts*/, int /*replicas*/, NodeId>> best;
    for (NodeId node : targets_) {
      if (Contains(group.voters(), node)) continue;
      const std::tuple candidate(CountDomainConflicts(map_, node, others), replica_counts_[node], node);
      best = std::min(best.value_or(candidate), candidate);
    }
    if (!best) return {};
    const auto [conflict_count, target_load, target] = *best;
    const int load_change = target_load - replica_counts_[source];
    const auto make_move = [&](Reason reason) { return Move{reason, load_change, id, source, target}; };
    if (is_dead) return make_move(Reason::kDeadNode);
    if (source != 0 && health_.IsLeaving(map_, source)) return make_move(Reason::kDrain);
    if (!may_balance_ || !AreVotersCurrent(id)) return {};
    if (source == 0) return make_move(Reason::kMissingReplica);
    const size_t present_conflict_count = CountDomainConflicts(map_, source, others);
    if (conflict_count < present_conflict_count) return make_move(Reason::kSharedDomain);
    if (conflict_count > present_conflict_count || load_change > -2 || id == kMapGroup) return {};
    return make_move(Reason::kBalance);
  }

  void StartMove(const Move& move) {
    spdlog::info("shard {}: starting a replica on node {} to replace node {}", move.group, move.target, move.source);
    pb::GroupPlacement& group = GetGroup(move.group);
    group.set_pending_source(move.source);
    group.set_pending_target(move.target);
    if (!Contains(group.extra_hosts(), move.target)) group.add_extra_hosts(move.target);
    group.set_is_changing(true);
    group.set_epoch(map_.version());
  }

  const ClusterHealth& health_;
  const bool may_balance_;
  pb::ClusterMap& map_;
  const std::vector<NodeId> targets_ = health_.ListTargets(map_, kMetaRole);
  std::vector<const pb::ReplicaStatus*> leaders_;  // By group; null if no live node claims to lead it.
  std::map<std::pair<ShardId, NodeId>, const pb::ReplicaStatus*> replicas_;
  std::map<NodeId, int> replica_counts_;
};

// A breadth-first search for a chain of shards that takes one leadership from `start` to a node with two fewer.
bool PassLeadership(NodeId start, pb::ClusterMap& map) {
  std::map<NodeId, std::vector<pb::GroupPlacement*>> led_groups;
  for (int shard = kFirstShard; shard < map.groups_size(); ++shard) {
    led_groups[map.groups(shard).voters(0)].push_back(map.mutable_groups(shard));
  }
  std::map<NodeId, pb::GroupPlacement*> received_groups = {{start, nullptr}};
  for (std::deque<NodeId> queue = {start}; !queue.empty(); queue.pop_front()) {
    NodeId node = queue.front();
    if (led_groups[node].size() + 2 <= led_groups[start].size()) {
      while (pb::GroupPlacement* group = received_groups.at(node)) {
        const NodeId previous_leader = group->voters(0);
        std::iter_swap(group->mutable_voters()->begin(), std::ranges::find(*group->mutable_voters(), node));
        node = previous_leader;
      }
      return true;
    }
    for (pb::GroupPlacement* group : led_groups[node]) {
      for (NodeId voter : group->voters()) {
        if (received_groups.try_emplace(voter, group).second) queue.push_back(voter);
      }
    }
  }
  return false;
}

}  // namespace

std::map<NodeId, int> CountReplicas(const pb::ClusterMap& map) {
  std::map<NodeId, int> counts;
  for (int shard = kFirstShard; shard < map.groups_size(); ++shard) {
    const pb::GroupPlacement& group = map.groups(shard);
    for (NodeId node : group.voters()) counts[node] += node == group.pending_source() ? 0 : 1;
    if (group.pending_target() != 0) ++counts[group.pending_target()];
  }
  return counts;
}

void BalanceLeaders(pb::ClusterMap& map) {
  const std::vector<NodeId> nodes = GetNodesWithRole(map, kMetaRole);
  while (std::ranges::any_of(nodes, [&map](NodeId node) { return PassLeadership(node, map); })) {
  }
}

void PlanReplicas(const ClusterHealth& health, bool may_balance, pb::ClusterMap& map) {
  ReplicaPlanner(health, may_balance, map).Run();
}

}  // namespace firn::meta
