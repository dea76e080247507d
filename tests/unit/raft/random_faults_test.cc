// Random faults under load, then recovery. FIRN_RAFT_FIRST_SEED and FIRN_RAFT_SEED_COUNT select other seeds.
#include <cstdlib>
#include <set>

#include <gtest/gtest.h>

#include "raft/methods.h"
#include "sim_cluster.h"

namespace firn::raft {
namespace {

SimClusterOptions DrawOptions(uint64_t seed) {
  sim::Random random(~seed);
  SimClusterOptions options{.seed = seed, .has_uneven_machines = true};
  options.voter_count = random.ChooseOneOf({1, 3, 3, 3, 5, 5});
  options.node_count = options.voter_count == 3 && random.Draw(0.3) ? 5 : options.voter_count;
  options.group_count = random.GetBetween(1, 3);
  options.segment_size = random.ChooseOneOf({2 * kKiB, 16 * kKiB});
  options.segment_limit = random.GetBetween(2, 8);
  options.retained_bytes = random.ChooseOneOf({4 * kKiB, 32 * kKiB, kMiB});
  return options;
}

class FaultRun {
 public:
  explicit FaultRun(uint64_t seed) : options_(DrawOptions(seed)), cluster_(options_) {}

  void InjectFaultsUnderLoad() {
    world_.GetScheduler().SetPreemptionProbability(random_.ChooseOneOf({0.0, 0.2}));
    const double fault_probability = random_.ChooseOneOf({0.005, 0.02, 0.06});
    if (random_.Draw(0.3)) InterruptNewLeaders();
    for (int step = 0; step < 2000 && !testing::Test::HasFailure(); ++step) {
      if (random_.Draw(fault_probability)) InjectFault();
      for (NodeId node = 1; node <= options_.node_count; ++node) RepairAtRandom(node);
      if (random_.Draw(0.01)) world_.GetFabric().Heal();
      cluster_.Propose(DrawGroup(), random_.Draw(0.01) ? 3000 : random_.GetBelow(100));
      world_.RunFor(random_.GetDuration(0ms, random_.ChooseOneOf<Duration>({300us, 20ms})));
      for (GroupId group = 1; group <= options_.group_count; ++group) cluster_.FindLeader(group);
    }
  }

  void CheckRecovery() {
    world_.GetFabric().Heal();
    world_.GetFabric().GetConditions() = {};
    world_.GetFabric().SetFilter(nullptr);
    for (NodeId node = 1; node <= options_.node_count; ++node) cluster_.GetNode(node).GetDisk().GetConditions() = {};
    // Operations in flight keep their latency and can still fail.
    for (Duration delay : {3s, 0s}) {
      for (NodeId node = 1; node <= options_.node_count; ++node) ResumeOrStart(cluster_.GetNode(node));
      world_.RunFor(delay);
    }
    ASSERT_TRUE(cluster_.WaitUntilHealthy()) << cluster_.DescribeReplicas();
    for (GroupId group = 1; group <= options_.group_count; ++group) {
      ASSERT_TRUE(cluster_.Commit(group, 1, 1s)) << cluster_.DescribeReplicas();
    }
    ASSERT_TRUE(cluster_.WaitUntilConverged(2s)) << cluster_.DescribeReplicas();
  }

  void AddTotals(std::map<std::string, uint64_t>& totals) {
    totals["damaged_disks"] += damage_count_;
    for (GroupId group = 1; group <= options_.group_count; ++group) {
      totals["commands"] += cluster_.GetHistory(group).steps.size();
      totals["leaders"] += cluster_.GetHistory(group).leaders_by_term.size();
      totals["checkpoints"] += cluster_.GetHistory(group).checkpoint_count;
    }
  }

 private:
  NodeId DrawNode() { return random_.GetBetween(1, options_.node_count); }
  GroupId DrawGroup() { return random_.GetBetween(1, options_.group_count); }

  static void ResumeOrStart(sim::Process& process) {
    if (process.IsPaused()) process.Resume();
    if (!process.IsRunning()) process.Start();
  }

  void RepairAtRandom(NodeId node) {
    sim::Process& process = cluster_.GetNode(node);
    if (random_.Draw(0.02)) ResumeOrStart(process);
    if (random_.Draw(0.005)) process.GetDisk().GetConditions() = {};
    if (random_.Draw(0.003)) images_[node].push_back(process.GetDisk().TakeImage());
    if (damaged_nodes_.contains(node) && cluster_.IsCurrent(node)) damaged_nodes_.erase(node);
  }

  void InjectFault() {
    const NodeId leader = cluster_.FindLeader(DrawGroup());
    sim::Process& process = cluster_.GetNode(leader != 0 && random_.Draw(0.3) ? leader : DrawNode());
    switch (random_.GetBelow(15)) {
      case 0:
        return process.Crash();
      case 1:
        return process.Restart();
      case 2:
        return process.IsRunning() ? process.Kill() : void();
      case 3:
        return process.Pause();
      case 4:
        return world_.GetFabric().Isolate(process);
      case 5:
        return world_.GetFabric().Block(process, cluster_.GetNode(DrawNode()));
      case 6:
        return ChangeNetworkConditions();
      case 7:
        return ChangeDiskConditions(process.GetDisk());
      case 8:
        for (NodeId node = 1; node <= options_.node_count; ++node) cluster_.GetNode(node).Crash();
        return DamageDisk(process);
      case 9:
      case 10:
        return DamageDisk(process);
      case 11:
        return ReviveDeposedLeader(leader);
      default:
        return CallLeader();
    }
  }

  // Most followers get only a few appends of a term, and its leader is soon cut off, so that logs diverge deeply.
  void InterruptNewLeaders() {
    world_.GetFabric().SetFilter([this](const sim::Message& message) {
      if (message.method != methods::kDeliverRaftMessages.id || message.body == nullptr) return true;
      const auto is_within_budget = [&](const pb::RaftMessage& item) {
        if (item.append_request().entries().empty()) return !cut_terms_.contains({item.group(), item.term()});
        const uint64_t budget = random_.Draw(0.2) ? 1000 : random_.GetBelow(4);
        const std::tuple link(item.group(), item.term(), message.target.GetNodeId());
        uint64_t& remaining_count = append_budgets_.try_emplace(link, budget).first->second;
        if (remaining_count > 0) return remaining_count-- > 0;
        if (random_.Draw(0.2)) cut_terms_.emplace(item.group(), item.term());
        return false;
      };
      return std::ranges::all_of(static_cast<const pb::RaftMessageBatch*>(message.body)->messages(), is_within_budget);
    });
  }

  // A leader is paused during an election, and then reaches only a node that may have forgotten that election.
  void ReviveDeposedLeader(NodeId leader) {
    const NodeId follower = DrawNode();
    if (leader == 0 || follower == leader) return;
    sim::Process& process = cluster_.GetNode(leader);
    world_.GetFabric().Isolate(process);
    process.Pause();
    world_.RunFor(700ms);
    std::ignore = cluster_.Commit(DrawGroup(), 3, 50ms);
    DamageDisk(cluster_.GetNode(follower));
    ResumeOrStart(cluster_.GetNode(follower));
    world_.GetFabric().Heal();
    for (NodeId node = 1; node <= options_.node_count; ++node) {
      if (node == leader || node == follower) continue;
      world_.GetFabric().Partition({&process, &cluster_.GetNode(follower)}, {&cluster_.GetNode(node)});
    }
    ResumeOrStart(process);
  }

  void ChangeNetworkConditions() {
    world_.GetFabric().GetConditions() = {.max_latency = random_.ChooseOneOf<Duration>({200us, 200us, 20ms}),
                                          .loss_probability = random_.ChooseOneOf({0.0, 0.02, 0.2}),
                                          .duplication_probability = random_.ChooseOneOf({0.0, 0.2}),
                                          .delay_probability = random_.ChooseOneOf({0.0, 0.05, 0.3}),
                                          .max_delay = random_.ChooseOneOf<Duration>({5ms, 200ms, 3s})};
  }

  void ChangeDiskConditions(sim::SimDisk& disk) {
    sim::DiskConditions& conditions = disk.GetConditions();
    conditions.sync_latency = random_.ChooseOneOf<Duration>({1ms, 30ms, 500ms, 3s});
    conditions.sync_error_probability = random_.Draw(0.2) ? 0.05 : 0;
    if (random_.Draw(0.2)) conditions.capacity_bytes = disk.GetUsedBytes();
  }

  // The fault model: at any time, a minority of voters has lost data and has not caught up.
  void DamageDisk(sim::Process& process) {
    const NodeId node = process.GetNodeId();
    if (!damaged_nodes_.contains(node) && damaged_nodes_.size() >= options_.voter_count / 2) return;
    damaged_nodes_.insert(node);
    ++damage_count_;
    process.Crash();
    sim::SimDisk& disk = process.GetDisk();
    const std::vector<std::string> paths = disk.ListAllFiles();
    if (random_.Draw(0.25) && !paths.empty()) {
      const std::string& path = random_.Choose(paths);
      const uint64_t size = disk.FindFile(path)->GetVisible().GetSize();
      if (size > 0) disk.FlipBit(path, random_.GetBelow(size));
    } else {
      disk.RestoreImage(images_[node].empty() || random_.Draw(0.3) ? sim::DiskImage() : random_.Choose(images_[node]));
    }
    if (random_.Draw(0.5)) process.Start();
  }

  void CallLeader() {
    const GroupId group = DrawGroup();
    const NodeId leader = cluster_.FindLeader(group);
    if (leader == 0 || cluster_.GetNode(leader).IsPaused()) return;
    cluster_.CallReplica(leader, group, [&](Replica& replica) {
      const NodeId node = DrawNode();
      if (options_.node_count == options_.voter_count || random_.Draw(0.2)) {
        std::ignore = replica.TransferLeadership(node);
        return;
      }
      const pb::Membership membership = replica.GetMembership();
      const MemberRole role = GetMemberRole(membership, node);
      if (role == MemberRole::kVoter && membership.voters_size() == 3) return;
      const MemberRole next_role = role == MemberRole::kLearner ? MemberRole::kVoter
                                   : role == MemberRole::kNone  ? MemberRole::kLearner
                                                                : MemberRole::kNone;
      std::ignore = replica.ChangeMembership(node, next_role);
    });
  }

  const SimClusterOptions options_;
  SimCluster cluster_;
  sim::World& world_ = cluster_.GetWorld();
  sim::Random& random_ = world_.GetRandom();
  std::map<NodeId, std::vector<sim::DiskImage>> images_;
  std::set<NodeId> damaged_nodes_;
  std::map<std::tuple<GroupId, uint64_t, NodeId>, uint64_t> append_budgets_;
  std::set<std::pair<GroupId, uint64_t>> cut_terms_;
  uint64_t damage_count_ = 0;
};

uint64_t GetEnvironmentNumber(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

TEST(RandomFaultsTest, SafeDuringFaultsAndLiveAfterwards) {
  const uint64_t first_seed = GetEnvironmentNumber("FIRN_RAFT_FIRST_SEED", 1);
  const uint64_t seed_count = GetEnvironmentNumber("FIRN_RAFT_SEED_COUNT", 300);
  std::map<std::string, uint64_t> totals;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    FaultRun run(seed);
    run.InjectFaultsUnderLoad();
    if (!HasFailure()) run.CheckRecovery();
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
    run.AddTotals(totals);
  }
  for (const auto& [name, total] : totals) {
    fmt::print("{}: {}\n", name, total);
    if (seed_count >= 100) EXPECT_GT(total, seed_count) << "the runs hardly exercise " << name;
  }
}

}  // namespace
}  // namespace firn::raft
