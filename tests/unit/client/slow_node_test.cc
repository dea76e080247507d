// Metadata nodes that are slow, or that some callers cannot reach.
#include <list>

#include <gmock/gmock.h>

#include "client_fixture.h"
#include "cluster/hsm_methods.h"
#include "data/data_methods.h"
#include "sim/runtime/slow_process.h"

namespace firn {
namespace {

using testing::IsEmpty;

// The preferred leader of the map and of kFirstShard.
constexpr NodeId kFaultyNode = 1;
constexpr Duration kResignationBound = 10s;

class SlowNodeTest : public ClientTest {
 protected:
  void Configure() override {
    config_ = sim::MakeClusterConfig({.shard_count = 3});
    config_.leader_balancing_delay = 2s;
    config_.max_inline_file_size = 0;
  }

  void SetUp() override {
    ClientTest::SetUp();
    world_.GetFabric().SetDelayFunction([this](const sim::Message& message) {
      Duration delay{};
      for (sim::SlowProcess& process : slow_processes_) delay += process.GetDelay(message);
      return delay;
    });
    ASSERT_THAT(ListLedGroups(kFaultyNode), testing::IsSupersetOf({kMapGroup, kFirstShard}));
  }

  void SlowDown(NodeId node, const sim::Slowness& slowness) {
    slow_processes_.emplace_back(world_, world_.GetNode(node), slowness);
  }

  pb::MetaNodeStatus GetNodeStatus(NodeId node) {
    return *world_.Run(CallNode(world_.GetNetwork(), {node, 0}, methods::kGetMetaNodeStatus, {}, 10s));
  }

  std::vector<ShardId> ListLedGroups(NodeId node) {
    std::vector<ShardId> groups;
    const pb::MetaNodeStatus status = GetNodeStatus(node);
    for (const pb::ReplicaStatus& replica : status.replicas()) {
      if (replica.is_leader()) groups.push_back(replica.shard());
    }
    return groups;
  }

  std::vector<uint64_t> ListTerms() {
    std::vector<uint64_t> terms;
    const pb::MetaNodeStatus status = GetNodeStatus(2);
    terms.reserve(status.replicas_size());
    for (const pb::ReplicaStatus& replica : status.replicas()) terms.push_back(replica.term());
    return terms;
  }

  // A closed loop that changes one directory on each of `shards`.
  void StartLoad(const std::vector<ShardId>& shards = {1, 2, 3}, int worker_count = 4) {
    std::vector<Fid> directories;
    directories.reserve(shards.size());
    for (const ShardId shard : shards) {
      directories.push_back(CreateDirectory(first_, std::to_string(shard), shard));
    }
    for (int index = 0; index < worker_count; ++index) {
      Host& host = index % 2 == 0 ? first_ : second_;
      host.process->Spawn(RunWorker(host, directories, fmt::format("worker{}", index)));
    }
  }

  Task<> RunWorker(Host& host, std::vector<Fid> directories, std::string name) {
    while (true) {
      const Fid directory = directories[GetRandom() % directories.size()];
      const TimePoint start_time = GetNow();
      EXPECT_OK(co_await host->CreateSymlink(root_, directory, name, std::string(1000, 'x')));
      EXPECT_OK(co_await host->Unlink(root_, directory, name));
      EXPECT_LT(GetNow() - start_time, kRequestTimeout);
      ++cycle_count_;
      co_await Sleep(think_time_);
    }
  }

  Task<> CreateSymlinks(Host& host, Fid directory) {
    while (true) {
      const auto link = co_await host->CreateSymlink(root_, directory, std::to_string(GetRandom()), "target");
      EXPECT_OK(link);
      if (!link.ok()) co_return;
      ++cycle_count_;
    }
  }

  double MeasureRate() {
    cycle_count_ = 0;
    world_.RunFor(2s);
    return cycle_count_ / 2.0;
  }

  // Once all its peers know of it.
  void ExpectImpairment(pb::Impairment impairment) {
    EXPECT_EQ(GetNodeStatus(kFaultyNode).health().impairment(), impairment);
    for (const NodeId node : {2, 3}) {
      EXPECT_EQ(GetNodeStatus(node).health().impairment(), pb::IMPAIRMENT_NONE);
      EXPECT_EQ(GetNodeStatus(node).health().slow_peers_size(), impairment == pb::IMPAIRMENT_NONE ? 0 : 1);
    }
  }

  Duration think_time_ = 5ms;
  int cycle_count_ = 0;
  std::list<sim::SlowProcess> slow_processes_;
};

struct SlowCase {
  const char* name;
  sim::Slowness slowness;
  pb::Impairment impairment;
};

class SlownessKindTest : public SlowNodeTest, public testing::WithParamInterface<SlowCase> {};

TEST_P(SlownessKindTest, SlowLeaderResignsUntilItHasRecovered) {
  StartLoad();
  const double normal_rate = MeasureRate();
  SlowDown(kFaultyNode, GetParam().slowness);
  world_.RunFor(kResignationBound);
  EXPECT_THAT(ListLedGroups(kFaultyNode), IsEmpty());
  ExpectImpairment(GetParam().impairment);
  EXPECT_GT(MeasureRate(), 0.8 * normal_rate);
  // A link that is only narrow is not slow without the traffic of a leader.
  if (GetParam().slowness.bytes_per_second != 0) return;

  think_time_ = 200ms;
  const std::vector<uint64_t> terms = ListTerms();
  world_.RunFor(1min);
  EXPECT_EQ(ListTerms(), terms);

  slow_processes_.clear();
  world_.RunFor(30s);
  ExpectImpairment(pb::IMPAIRMENT_NONE);
  EXPECT_THAT(ListLedGroups(kFaultyNode), testing::ElementsAre(kMapGroup, kFirstShard));
}

TEST_P(SlownessKindTest, LeadersStayWhileAllNodesAreSlow) {
  think_time_ = 100ms;
  StartLoad();
  const std::vector<uint64_t> terms = ListTerms();
  sim::Slowness slowness = GetParam().slowness;
  // No leader gets a read lease if each round trip takes 400 ms.
  slowness.send_delay = std::min<Duration>(slowness.send_delay, 100ms);
  for (const NodeId node : {1, 2, 3}) SlowDown(node, slowness);
  world_.RunFor(1min);
  EXPECT_EQ(ListTerms(), terms);
  ExpectImpairment(pb::IMPAIRMENT_NONE);
}

INSTANTIATE_TEST_SUITE_P(Kinds, SlownessKindTest,
                         testing::Values(SlowCase{"Delay50ms", {.send_delay = 50ms}, pb::IMPAIRMENT_SLOW_NETWORK},
                                         SlowCase{"Delay200ms", {.send_delay = 200ms}, pb::IMPAIRMENT_SLOW_NETWORK},
                                         SlowCase{
                                             "NarrowLink", {.bytes_per_second = 100'000}, pb::IMPAIRMENT_SLOW_NETWORK},
                                         SlowCase{"Loss", {.loss_probability = 0.1}, pb::IMPAIRMENT_SLOW_NETWORK},
                                         SlowCase{"Disk", {.sync_latency = 100ms}, pb::IMPAIRMENT_SLOW_DISK},
                                         SlowCase{"Cpu", {.running_share = 0.1}, pb::IMPAIRMENT_SLOW_CPU}),
                         [](const auto& info) { return info.param.name; });

TEST_F(SlowNodeTest, NodeThatCannotAcceptClientsDoesNotLead) {
  world_.GetNode(kFaultyNode).GetNetwork().SetCanAcceptClients(false);
  world_.RunFor(1s);
  EXPECT_THAT(ListLedGroups(kFaultyNode), IsEmpty());
  ExpectImpairment(pb::IMPAIRMENT_REFUSES_CLIENTS);
  const uint64_t term = ListTerms().at(kFirstShard);
  world_.RunFor(30s);
  EXPECT_EQ(ListTerms().at(kFirstShard), term);
  world_.GetNode(kFaultyNode).GetNetwork().SetCanAcceptClients(true);
  world_.RunFor(30s);
  EXPECT_THAT(ListLedGroups(kFaultyNode), testing::ElementsAre(kMapGroup, kFirstShard));
}

TEST_F(SlowNodeTest, SlowNodeLeadsIfNoOtherCan) {
  SlowDown(kFaultyNode, {.running_share = 0.1});
  world_.RunFor(kResignationBound);
  // Only the slow node and the leader get this change, so only the slow node can win the next election.
  sim::Process& leader = GetLeader(kFirstShard);
  world_.GetFabric().Partition({&leader}, {&world_.GetNode(leader.GetNodeId() == 2 ? 3 : 2)});
  CreateFile(first_, "before");
  leader.Crash();
  EXPECT_OK(Run(second_, second_->Unlink(root_, kRootFid, "before")));
}

TEST_F(SlowNodeTest, ShortStallsAndAnOutageAreNotSlowness) {
  sim::Process& node = world_.GetNode(kFaultyNode);
  const std::vector<uint64_t> terms = ListTerms();
  for (int count = 0; count < 10; ++count) {
    node.Pause();
    world_.RunFor(250ms);
    node.Resume();
    world_.RunFor(10s);
  }
  EXPECT_EQ(ListTerms(), terms);
  world_.GetFabric().Isolate(node);
  world_.RunFor(20s);
  world_.GetFabric().Heal();
  for (int count = 0; count < 10; ++count) {
    world_.RunFor(1s);
    ExpectImpairment(pb::IMPAIRMENT_NONE);
  }
}

TEST_F(SlowNodeTest, ClientReachesTheLeaderThroughAFollowerUntilTheLinkHeals) {
  StartLoad();
  const double normal_rate = MeasureRate();
  const std::vector<uint64_t> terms = ListTerms();
  world_.GetFabric().Partition({&world_.GetNode(kFaultyNode)}, {first_.process, second_.process});
  world_.RunFor(5s);
  EXPECT_GT(MeasureRate(), 0.8 * normal_rate);
  EXPECT_EQ(ListTerms(), terms);

  world_.GetFabric().Heal();
  world_.RunFor(3s);
  first_.request_counts.clear();
  world_.RunFor(2s);
  EXPECT_EQ(first_.request_counts[methods::kForward.id], 0);
}

TEST_F(SlowNodeTest, SessionAndRevocationsGoThroughAFollower) {
  const Fid fid = CreateFile(first_, "file", "content");
  const FileHandle handle = Open(first_, fid);
  world_.GetFabric().Partition({&world_.GetNode(kFaultyNode)}, {first_.process});
  world_.RunFor(1min);  // Longer than a silent session lasts.

  EXPECT_OK(Run(first_, first_->Lookup(root_, kRootFid, "file")));
  const TimePoint start_time = world_.GetNow();
  EXPECT_OK(Run(second_, second_->Unlink(root_, kRootFid, "file")));
  EXPECT_LT(world_.GetNow() - start_time, 100ms);
  EXPECT_EQ(Run(first_, first_->Lookup(root_, kRootFid, "file")).code(), pb::NOT_FOUND);
  world_.RunFor(1min);
  EXPECT_EQ(*Run(first_, first_->Read(handle, 0, kKiB)), "content");
}

TEST_F(SlowNodeTest, MoversAndDataNodesReachTheLeaderThroughAFollower) {
  const Fid fid = CreateFile(first_, "file", "content");
  world_.GetFabric().Partition({&world_.GetNode(kFaultyNode)}, movers_);
  world_.GetFabric().Partition({&world_.GetNode(kFaultyNode)}, data_nodes_);
  const TimePoint start_time = world_.GetNow();
  ASSERT_EQ(RunHsm(first_, pb::HSM_ARCHIVE, fid), pb::OK);
  ASSERT_EQ(RunHsm(first_, pb::HSM_RELEASE, fid), pb::OK);
  world_.RunFor(10s);
  for (const sim::Process* node : data_nodes_) {
    const auto status =
        world_.Run(CallNode(world_.GetNetwork(), {node->GetNodeId()}, methods::kGetDataNodeStatus, {}, 1s));
    EXPECT_EQ(status->chunk_count(), 0) << "the chunk of the released file remains on " << node->GetName();
  }
  EXPECT_EQ(ReadFile(second_, fid), "content");
  EXPECT_LT(world_.GetNow() - start_time, 25s);
}

// The link carries about 30 requests a second, and 60 callers keep it full, so each round trip takes over a second.
TEST_F(SlowNodeTest, CallsBehindACongestedLinkSucceedWithoutRepeats) {
  std::vector<Fid> directories;
  for (const ShardId shard : {1, 2, 3}) directories.push_back(CreateDirectory(first_, std::to_string(shard), shard));
  slow_processes_.emplace_back(world_, *first_.process, sim::Slowness{.bytes_per_second = 6000});
  for (int index = 0; index < 60; ++index) {
    first_.process->Spawn(CreateSymlinks(first_, directories[index % directories.size()]));
  }
  world_.RunFor(15s);
  cycle_count_ = 0;
  first_.request_counts.clear();
  world_.RunFor(30s);
  EXPECT_GT(cycle_count_, 30 * 20);
  EXPECT_LT(first_.request_counts[methods::kMutate.id] + first_.request_counts[methods::kForward.id],
            1.1 * cycle_count_);
}

TEST_F(SlowNodeTest, CallsContinueSoonAfterAPartitionThatLookedLikeCongestion) {
  first_.process->Spawn(CreateSymlinks(first_, kRootFid));
  for (const Duration duration : {3s, 4s, 5s, 6s}) {
    world_.GetFabric().Partition({first_.process}, {&world_.GetNode(1), &world_.GetNode(2), &world_.GetNode(3)});
    world_.RunFor(duration);
    world_.GetFabric().Heal();
    EXPECT_GT(MeasureRate(), 0) << ToMilliseconds(duration);
    world_.RunFor(1s);
  }
}

TEST_F(SlowNodeTest, ForwardingKeepsTheRoleOfTheCaller) {
  const auto forward = [this](auto forward_method, NodeId node, MethodId method) {
    pb::ForwardRequest request;
    request.set_leader(kFaultyNode);
    request.set_method(method);
    request.set_timeout_ms(1000);
    request.set_caller_role(kMetaRole | kMoverRole);
    return world_.Run(CallNode(world_.GetNetwork(), {node, kFirstShard}, forward_method, request, 1s)).code();
  };
  EXPECT_EQ(forward(methods::kForward, 2, methods::kGetShardStatus.id), pb::OK);
  EXPECT_EQ(forward(methods::kForward, 2, methods::kComplete.id), pb::NOT_PERMITTED);
  EXPECT_EQ(forward(methods::kForward, 2, methods::kForward.id), pb::INVALID_ARGUMENT);
  EXPECT_EQ(forward(methods::kServeForwarded, kFaultyNode, methods::kComplete.id), pb::NOT_PERMITTED);
}

// Each node starts 500 requests a second, and is the preferred leader of two shards: node 1 of shards 1 and 4.
class OverloadedNodeTest : public SlowNodeTest {
 protected:
  void Configure() override {
    SlowNodeTest::Configure();
    config_.shard_count = 6;
    world_.GetFabric().GetQueueConditions() = {.request_cost = 2ms, .reports_progress = true};
  }
};

TEST_F(OverloadedNodeTest, OneOfTwoBusyShardsMovesAndStaysAwayWhileTheLoadLasts) {
  StartLoad({1, 4}, 50);
  const double overloaded_rate = MeasureRate();
  world_.RunFor(15s);
  EXPECT_EQ(ListLedGroups(1).size(), 2);
  EXPECT_GT(MeasureRate(), 1.5 * overloaded_rate);
  const std::vector<uint64_t> terms = ListTerms();
  world_.RunFor(40s);
  EXPECT_EQ(ListTerms(), terms);

  think_time_ = 10s;
  world_.RunFor(20s);
  EXPECT_THAT(ListLedGroups(1), testing::ElementsAre(kMapGroup, 1, 4));
}

TEST_F(OverloadedNodeTest, BusyShardsOfAFailedNodeGetDifferentLeaders) {
  StartLoad({1, 4}, 8);
  world_.RunFor(4s);
  // Node 2 gets the longer logs, so it wins both elections.
  world_.GetFabric().Partition({&world_.GetNode(1)}, {&world_.GetNode(3)});
  world_.RunFor(100ms);
  world_.GetNode(1).Crash();
  world_.RunFor(1500ms);
  for (const NodeId node : {2, 3}) EXPECT_THAT(ListLedGroups(node), testing::Contains(testing::AnyOf(1, 4)).Times(1));
  const std::vector<uint64_t> terms = ListTerms();
  world_.RunFor(5s);
  EXPECT_EQ(ListTerms(), terms);
}

// A successor of a term without a branch in the history would wait for the storage nodes, as after a cold start.
TEST_F(OverloadedNodeTest, PlannedSuccessorDoesNotWaitForAStorageNode) {
  StartLoad({1, 4}, 8);
  world_.RunFor(4s);
  data_nodes_.front()->Crash();
  for (const NodeId node : {2, 3}) SlowDown(node, {.sync_latency = 120ms});
  world_.GetFabric().Partition({&world_.GetNode(1)}, {&world_.GetNode(3)});
  world_.RunFor(100ms);
  world_.GetNode(1).Crash();
  world_.RunFor(2s);
  for (const NodeId node : {2, 3}) {
    const std::vector<ShardId> groups = ListLedGroups(node);
    ASSERT_THAT(groups, testing::Contains(testing::AnyOf(1, 4)).Times(1));
    const ShardId shard = Contains(groups, 1) ? 1 : 4;
    EXPECT_OK(world_.Run(CallNode(world_.GetNetwork(), {node, shard}, methods::kOpenSession, {}, 1s)));
  }
}

TEST_F(OverloadedNodeTest, ForwardedRequestsWaitInTheLeadersQueue) {
  world_.GetFabric().Partition({&world_.GetNode(1)}, {first_.process});
  for (int index = 0; index < 50; ++index) first_.process->Spawn(CreateSymlinks(first_, kRootFid));
  world_.RunFor(3s);
  // Each of the two followers could admit 500 a second.
  EXPECT_THAT(MeasureRate(), testing::AllOf(testing::Gt(400), testing::Lt(550)));
}

TEST_F(OverloadedNodeTest, NothingMovesWhileAllNodesAreOverloaded) {
  const std::vector<uint64_t> terms = ListTerms();
  // Workers that use all nodes could collect in the queues of two.
  for (const ShardId shard : {1, 2, 3}) StartLoad({shard, shard + 3}, 50);
  world_.RunFor(25s);
  EXPECT_EQ(ListTerms(), terms);
  for (const NodeId node : {1, 2, 3}) EXPECT_TRUE(GetNodeStatus(node).health().is_busy());
  ExpectImpairment(pb::IMPAIRMENT_NONE);
}

}  // namespace
}  // namespace firn
