#include "meta/membership/group_balancer.h"

#include <array>
#include <random>
#include <set>

#include "cluster/chunk_placement.h"
#include "cluster/placement.h"
#include "common/function.h"

namespace firn::meta {
namespace {

class GroupBalancer {
 public:
  GroupBalancer(const pb::ClusterMap& map, const pb::NodeSet& placement) : groups_(kPlacementGroupCount) {
    std::map<std::string, size_t> domains;
    nodes_.reserve(placement.nodes_size());
    for (const NodeId id : placement.nodes()) {
      const std::string& domain = FindNode(map, id)->domain();
      // No domain has a name with a space.
      const auto entry = domains.try_emplace(domain.empty() ? fmt::format(" {}", id) : domain, domains.size()).first;
      const uint64_t capacity = placement.capacities(static_cast<int>(nodes_.size()));
      nodes_.push_back({id, entry->second, static_cast<double>(capacity), {}});
      targets_.emplace(nodes_.back().GetNextLoad(), &nodes_.back());
    }
    domain_limit_ = kReplicaCount + 1 - std::min(domains.size(), kReplicaCount);
    KeepPresentReplicas(map);
  }

  void FillVacancies() {
    for (uint32_t group = 0; group < kPlacementGroupCount; ++group) {
      for (Node*& slot : groups_[group]) {
        if (slot != nullptr) continue;
        const auto is_allowed = [&](const auto& target) { return IsAllowed(group, *target.second, nullptr); };
        AddReplica(group, slot, *std::ranges::find_if(targets_, is_allowed)->second);
      }
    }
  }

  // Each node sheds replicas, the fullest first, until no other node could take one and stay emptier.
  void MoveReplicas() {
    std::set<std::pair<double, Node*>, std::greater<>> sources;
    for (Node& node : nodes_) sources.emplace(node.GetLoad(), &node);
    while (!sources.empty()) {
      Node& source = *sources.extract(sources.begin()).value().second;
      if (MoveReplica(source)) sources.emplace(source.GetLoad(), &source);
    }
  }

  void WriteTable(pb::NodeSet& placement) const {
    for (const auto& replicas : groups_) {
      for (const Node* node : replicas) placement.add_replicas(node->id);
    }
  }

 private:
  struct Node {
    double GetLoad() const { return static_cast<double>(groups.size()) / capacity; }
    double GetNextLoad() const { return static_cast<double>(groups.size() + 1) / capacity; }

    NodeId id;
    size_t domain;
    double capacity;
    std::vector<uint32_t> groups;
  };

  void KeepPresentReplicas(const pb::ClusterMap& map) {
    std::map<NodeId, Node*> nodes_by_id;
    for (Node& node : nodes_) nodes_by_id[node.id] = &node;
    for (uint32_t group = 0; group < kPlacementGroupCount; ++group) {
      for (size_t slot = 0; const NodeId id : GetChunkReplicas(map, {.nonce = group})) {
        const auto node = nodes_by_id.find(id);
        if (node != nodes_by_id.end() && IsAllowed(group, *node->second, nullptr))
          AddReplica(group, groups_[group][slot], *node->second);
        ++slot;
      }
    }
  }

  // Whether `target` may join `group`, in the place of `source` unless that is null.
  bool IsAllowed(uint32_t group, const Node& target, const Node* source) const {
    size_t conflict_count = 0;
    for (const Node* node : groups_[group]) {
      if (node == &target) return false;
      if (node != nullptr && node != source && node->domain == target.domain) ++conflict_count;
    }
    return conflict_count < domain_limit_;
  }

  void EditGroups(Node& node, FunctionRef<void(std::vector<uint32_t>&)> edit) {
    auto entry = targets_.extract({node.GetNextLoad(), &node});
    edit(node.groups);
    entry.value().first = node.GetNextLoad();
    targets_.insert(std::move(entry));
  }

  void AddReplica(uint32_t group, Node*& slot, Node& node) {
    slot = &node;
    EditGroups(node, [group](auto& groups) { groups.push_back(group); });
  }

  bool MoveReplica(Node& source) {
    for (const auto [load, target] : targets_) {
      if (load >= source.GetLoad()) return false;
      // A file's chunks have consecutive groups, so a target must not get a run of them.
      const size_t first_index = random_();
      for (size_t offset = 0; offset < source.groups.size(); ++offset) {
        const size_t index = (first_index + offset) % source.groups.size();
        const uint32_t group = source.groups[index];
        if (!IsAllowed(group, *target, &source)) continue;
        EditGroups(source, [index](auto& groups) {
          groups[index] = groups.back();
          groups.pop_back();
        });
        AddReplica(group, *std::ranges::find(groups_[group], &source), *target);
        return true;
      }
    }
    return false;
  }

  std::vector<Node> nodes_;
  std::vector<std::array<Node*, kReplicaCount>> groups_;
  std::set<std::pair<double, Node*>> targets_;  // All nodes, by GetNextLoad.
  size_t domain_limit_;                         // Of one group's replicas in one domain.
  std::minstd_rand random_;                     // With the default seed, so that a plan can be reproduced.
};

}  // namespace

void BalanceGroups(const pb::ClusterMap& map, pb::NodeSet& placement) {
  GroupBalancer balancer(map, placement);
  balancer.FillVacancies();
  balancer.MoveReplicas();
  balancer.WriteTable(placement);
}

}  // namespace firn::meta
