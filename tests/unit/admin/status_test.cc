#include "admin/status.h"

#include <gmock/gmock.h>

#include "fake_cluster.h"

namespace firn {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class StatusTest : public testing::Test {
 public:
  pb::StatusReport CollectReport() { return world.Run(CollectStatus(world.GetNetwork(), cluster.config)); }

  std::vector<NodeId> ListNodesSafeToRestart() {
    std::vector<NodeId> nodes;
    for (const pb::StatusReport report = CollectReport(); const pb::NodeReport& node : report.nodes()) {
      if (node.is_safe_to_restart()) nodes.push_back(node.id());
    }
    return nodes;
  }

  sim::World world;
  FakeCluster cluster{world};
};

TEST_F(StatusTest, ARestartIsSafeOnlyIfTheOtherReplicasAreACurrentMajority) {
  EXPECT_THAT(ListNodesSafeToRestart(), ElementsAre(1, 2, 3));
  cluster.recovering_nodes = {2};
  EXPECT_THAT(ListNodesSafeToRestart(), ElementsAre(2));
  world.GetNode(2).Pause();
  EXPECT_THAT(ListNodesSafeToRestart(), IsEmpty());
}

TEST_F(StatusTest, AnswersPromptlyWithAPausedNode) {
  world.GetNode(1).Pause();
  const TimePoint start_time = world.GetNow();
  const pb::StatusReport report = CollectReport();
  EXPECT_LT(world.GetNow() - start_time, 4s);
  EXPECT_TRUE(report.nodes(0).has_error());
  EXPECT_EQ(report.shards(0).status().counters().directories(), 1);
}

TEST_F(StatusTest, ExplainsAShardWithoutAMajority) {
  world.GetNode(1).Pause();
  world.GetNode(2).Pause();
  cluster.recovering_nodes = {3};
  const TimePoint start_time = world.GetNow();
  EXPECT_EQ(CollectReport().shards(0).wait_reason(), "only 1 of 3 replicas answer; meta3: recovering");
  EXPECT_LT(world.GetNow() - start_time, 3s);
}

TEST(FindShardLeaderTest, IgnoresTheLeaderOfAnEarlierTerm) {
  std::vector<pb::NodeReport> reports;
  const auto add_replica = [&reports](NodeId node, uint64_t term, bool is_leader) {
    reports.emplace_back().set_id(node);
    pb::ReplicaStatus& replica = *reports.back().mutable_meta()->add_replicas();
    replica.set_shard(1);
    replica.set_term(term);
    replica.set_is_leader(is_leader);
  };
  add_replica(1, 4, true);
  add_replica(2, 5, false);
  EXPECT_EQ(FindShardLeader(reports, 1), 0);
  add_replica(3, 5, true);
  EXPECT_EQ(FindShardLeader(reports, 1), 3);
}

}  // namespace
}  // namespace firn
