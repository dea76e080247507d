#include "sim_cluster.h"

#include <algorithm>
#include <ranges>

#include <gtest/gtest.h>

#include "common/checksum.h"
#include "raft/applied_state.h"

namespace firn::raft {
namespace {

constexpr int kKeyCount = 61;

std::string MakeKey(bool is_even, uint64_t number) { return fmt::format("{}{}", is_even ? "key" : "\xff\xff", number); }
std::string GetStorePath(GroupId group) { return fmt::format("store{}", group); }
uint64_t GetNumber(const KeyValueReader& store, std::string_view key) {
  return std::stoull(store.Get(key).value_or("0"));
}

class CheckingStateMachine final : public StateMachine {
 public:
  CheckingStateMachine(NodeId node, KeyValueStore& store, GroupHistory& history)
      : node_(node), store_(store), history_(history) {}

  // Each command reads and then replaces or deletes one of many keys, so a wrong checkpoint changes a later digest.
  void Apply(uint64_t index, std::string_view command, WriteBatch& batch) override {
    const uint64_t hash = ComputeHash(command, GetNumber(store_, "digest"));
    const std::string key = MakeKey(hash % 2 == 0, hash % kKeyCount);
    const GroupHistory::Step step{GetNumber(store_, "index"), ComputeHash(store_.Get(key).value_or(""), hash)};
    if (!history_.damaged_nodes.contains(node_)) CheckStep(index, step);
    if (const auto proposal = proposals_.extract(index)) EXPECT_EQ(proposal.mapped(), command);

    hash % 7 == 0 ? batch.Delete(key) : batch.Put(key, std::string(command.substr(0, 200)));
    batch.Put("index", std::to_string(index));
    batch.Put("digest", std::to_string(step.digest));
    store_.Write(batch);
  }

  uint64_t GetOutcomeHash() const override { return GetNumber(store_, "digest"); }

  void PublishOutcome() override {
    const uint64_t index = GetNumber(store_, "index");
    EXPECT_TRUE(is_leading_);
    EXPECT_EQ(GetOutcomeHash(), history_.steps[index].digest) << "node " << node_ << " acknowledges index " << index;
    history_.acknowledged_index = std::max(history_.acknowledged_index, index);
  }

  void Reload() override {
    EXPECT_FALSE(is_leading_);
    ++history_.checkpoint_count;
  }

  void StartLeading(uint64_t term) override {
    EXPECT_FALSE(std::exchange(is_leading_, true));
    EXPECT_TRUE(history_.leaders_by_term.emplace(term, node_).second) << "term " << term << " has a second leader";
  }

  void StopLeading() override {
    EXPECT_TRUE(std::exchange(is_leading_, false));
    proposals_.clear();
  }

  void ExpectCommand(uint64_t index, std::string command) { proposals_[index] = std::move(command); }

 private:
  void CheckStep(uint64_t index, GroupHistory::Step step) {
    if (testing::Test::HasFailure()) return;
    if (!history_.steps.contains(index)) {
      const uint64_t last_index = history_.steps.empty() ? 0 : history_.steps.rbegin()->first;
      ASSERT_EQ(step.previous_index, last_index) << "node " << node_ << " lost an entry before index " << index;
      history_.steps[index] = step;
    }
    ASSERT_EQ(step.digest, history_.steps[index].digest) << "node " << node_ << " diverged at index " << index;
  }

  const NodeId node_;
  KeyValueStore& store_;
  GroupHistory& history_;
  bool is_leading_ = false;
  std::map<uint64_t, std::string> proposals_;
};

struct TestService final : Service {
  struct Group {
    std::unique_ptr<KeyValueStore> store;
    std::optional<CheckingStateMachine> state_machine;
    std::unique_ptr<Replica> replica;
  };

  Task<> StartGroup(Environment& environment, ReplicaOptions options, GroupHistory& history) {
    Group& group = groups[options.group];
    Result<std::unique_ptr<KeyValueStore>> store =
        co_await environment.disk->OpenStore(GetStorePath(options.group), {.has_own_log = false});
    if (!store.ok()) AbortProcess(store.status().ToString());
    group.store = std::move(*store);
    options.store = group.store.get();
    options.state_machine = &group.state_machine.emplace(environment.node, *group.store, history);
    group.replica = *co_await host->StartReplica(std::move(options));
  }

  std::unique_ptr<Host> host;
  std::map<GroupId, Group> groups;
  TaskScope tasks;
};

Task<Result<std::unique_ptr<Service>>> StartService(Environment& environment, uint32_t voter_count,
                                                    std::map<GroupId, GroupHistory>& histories) {
  auto service = std::make_unique<TestService>();
  Result<std::unique_ptr<Host>> host = co_await Host::Open(environment);
  FIRN_CO_RETURN_IF_ERROR(host);
  service->host = std::move(*host);
  for (auto& [group, history] : histories) {
    ReplicaOptions options{group, std::vector<NodeId>(voter_count)};
    for (uint32_t index = 0; index < voter_count; ++index) {
      options.initial_voters[index] = (group - 1 + index) % voter_count + 1;
    }
    environment.reactors[group % environment.reactors.size()].loop->Post([&, options, target = service.get()] {
      target->tasks.Spawn(target->StartGroup(environment, options, history));
    });
  }
  co_return std::unique_ptr<Service>(std::move(service));
}

}  // namespace

SimCluster::SimCluster(SimClusterOptions options) : options_(options), world_(options.seed) {
  for (GroupId group = 1; group <= options.group_count; ++group) histories_[group];
  ClusterConfig config = sim::MakeClusterConfig({.meta_count = options.node_count});
  config.wal_segment_size = options.segment_size;
  config.wal_segment_limit = options.segment_limit;
  config.raft_retained_bytes = options.retained_bytes;
  for (NodeId node = 1; node <= options.node_count; ++node) {
    sim::ProcessOptions process{fmt::format("meta{}", node), kMetaRole, node, 2, config};
    process.start_service = [this](Environment& environment) {
      return StartService(environment, options_.voter_count, histories_);
    };
    if (options.has_uneven_machines) {
      constexpr int64_t kMaxDrift = (1 << sim::ProcessClock::kDriftBits) / 20;
      process.reactor_count = world_.GetRandom().GetBetween(1, 3);
      process.clock.monotonic_offset = world_.GetRandom().GetDuration(0s, 100h);
      process.clock.drift = world_.GetRandom().ChooseOneOf<int64_t>({-kMaxDrift, 0, kMaxDrift});
    }
    world_.AddProcess(std::move(process));
  }
}

sim::MemoryStore& SimCluster::GetStore(NodeId node, GroupId group) {
  return *GetNode(node).GetDisk().FindStore(GetStorePath(group));
}

void SimCluster::DamageStore(NodeId node, GroupId group, bool changes_outcomes) {
  histories_[group].damaged_nodes.insert(node);
  WriteBatch batch;
  batch.Put("unread", std::to_string(node));
  for (int number = 0; changes_outcomes && number < kKeyCount; ++number) {
    for (const bool is_even : {false, true}) batch.Put(MakeKey(is_even, number), std::to_string(node));
  }
  sim::MemoryStore& store = GetStore(node, group);
  store.Write(batch);
  store.MarkSynced(store.GetBatchCount());
}

pb::ReplicaStatus SimCluster::GetStatus(NodeId node, GroupId group) {
  pb::ReplicaStatus status;
  CallReplica(node, group, [&](Replica& replica) { status = replica.GetStatus(); });
  return status;
}

bool SimCluster::CallReplica(NodeId node, GroupId group, FunctionRef<void(Replica&)> function) {
  sim::Process& process = GetNode(node);
  auto* service = process.GetService<TestService>();
  if (service == nullptr || service->groups[group].replica == nullptr) return false;
  process.Invoke([&] { function(*service->groups[group].replica); }, group % process.GetReactorCount());
  return true;
}

NodeId SimCluster::FindLeader(GroupId group) {
  NodeId leader = 0;
  for (NodeId node = 1; node <= options_.node_count; ++node) {
    CallReplica(node, group, [&](Replica& replica) {
      if (!replica.HasReadLease()) return;
      EXPECT_EQ(std::exchange(leader, node), 0) << "node " << node << " also has a read lease";
      EXPECT_GE(GetNumber(GetStore(node, group), "index"), histories_[group].acknowledged_index) << "stale read";
    });
  }
  return leader;
}

bool SimCluster::IsCurrent(NodeId node) {
  uint32_t current_count = 0;
  for (const auto& [group, history] : histories_) {
    CallReplica(node, group, [&](Replica& replica) { current_count += replica.GetStatus().is_current() ? 1 : 0; });
  }
  return current_count == options_.group_count;
}

std::vector<NodeId> SimCluster::GetRunningMembers(GroupId group) {
  const NodeId leader = FindLeader(group);
  if (leader == 0) return {};
  pb::Membership membership;
  CallReplica(leader, group, [&](Replica& replica) { membership = replica.GetMembership(); });
  std::vector<NodeId> members;
  for (NodeId node = 1; node <= options_.node_count; ++node) {
    if (GetNode(node).IsRunning() && GetMemberRole(membership, node) != MemberRole::kNone) members.push_back(node);
  }
  return members;
}

bool SimCluster::WaitUntilHealthy(Duration timeout) {
  const auto is_healthy = [&](const auto& item) {
    const std::vector<NodeId> members = GetRunningMembers(item.first);
    return !members.empty() && std::ranges::all_of(members, [&](NodeId node) {
      bool is_current = false;
      CallReplica(node, item.first, [&](Replica& replica) { is_current = replica.GetStatus().is_current(); });
      return is_current;
    });
  };
  return world_.RunUntil([&] { return std::ranges::all_of(histories_, is_healthy); }, timeout);
}

void SimCluster::Propose(GroupId group, size_t size) {
  for (NodeId node = 1; node <= options_.node_count; ++node) {
    if (GetNode(node).IsPaused()) continue;
    CallReplica(node, group, [&](Replica& replica) {
      std::string command = fmt::format("{:<{}}", ++command_count_, size);
      if (const Result<uint64_t> index = replica.Propose(command); index.ok()) {
        GetNode(node).GetService<TestService>()->groups[group].state_machine->ExpectCommand(*index, std::move(command));
      }
    });
  }
}

bool SimCluster::Commit(GroupId group, size_t count, Duration timeout) {
  const GroupHistory& history = histories_[group];
  const size_t expected_count = history.steps.size() + count;
  for (const TimePoint deadline = world_.GetNow() + timeout; world_.GetNow() < deadline;) {
    Propose(group);
    if (world_.RunUntil([&] { return history.steps.size() >= expected_count; }, 2ms)) return true;
  }
  return false;
}

bool SimCluster::WaitUntilConverged(Duration timeout) {
  const auto has_converged = [&](const auto& item) {
    const auto& [group, history] = item;
    const std::vector<NodeId> members = GetRunningMembers(group);
    const uint64_t last_index = history.steps.empty() ? 0 : history.steps.rbegin()->first;
    const auto get_entries = [&](NodeId node) {
      const sim::MemoryStore::Entries& entries = GetStore(node, group).GetEntries();
      return std::ranges::subrange(entries.lower_bound(kFirstStateMachineKey), entries.end());
    };
    return !members.empty() && std::ranges::all_of(members, [&](NodeId node) {
      return CallReplica(node, group, [](Replica&) {}) && GetNumber(GetStore(node, group), "index") == last_index &&
             std::ranges::equal(get_entries(node), get_entries(members[0]));
    });
  };
  return world_.RunUntil([&] { return std::ranges::all_of(histories_, has_converged); }, timeout);
}

std::string SimCluster::DescribeReplicas() {
  std::string text;
  for (const auto& [group, history] : histories_) {
    for (NodeId node = 1; node <= options_.node_count; ++node) {
      CallReplica(node, group, [&](Replica& replica) {
        text += fmt::format("node {}: {} {}\n", node, replica.GetStatus().ShortDebugString(),
                            replica.GetMembership().ShortDebugString());
      });
    }
  }
  return text;
}

}  // namespace firn::raft
