#include <gmock/gmock.h>

#include "raft/core.h"
#include "raft/methods.h"
#include "sim_cluster.h"

namespace firn::raft {
namespace {

class AppendFastPathTest : public testing::Test {
 protected:
  using Filter = std::function<bool(const sim::Message&, const pb::RaftMessage&)>;

  void SetUp() override {
    ASSERT_TRUE(cluster_.WaitUntilHealthy() && cluster_.Commit(1));
    world_.RunFor(1s);
  }

  void SetFilter(Filter is_delivered) {
    world_.GetFabric().SetFilter([is_delivered](const sim::Message& message) {
      if (message.method != methods::kDeliverRaftMessages.id || message.body == nullptr) return true;
      return is_delivered(message, static_cast<const pb::RaftMessageBatch*>(message.body)->messages(0));
    });
  }

  void ProposeFor(Duration duration) {
    for (const TimePoint end_time = world_.GetNow() + duration; world_.GetNow() < end_time; world_.RunFor(300us)) {
      cluster_.Propose(1);
      cluster_.FindLeader(1);
    }
  }

  SimCluster cluster_{{.group_count = 1, .segment_size = 4 * kMiB, .retained_bytes = 16 * kMiB}};
  sim::World& world_ = cluster_.GetWorld();
};

TEST_F(AppendFastPathTest, HeartbeatsThatOvertakeEntriesCauseNoRepeat) {
  world_.GetFabric().SetDelayFunction(
      [](const sim::Message& message) { return message.reactor_key == kLogReactorKey ? 20ms : 0ms; });
  size_t sent_count = 0;
  SetFilter([&](const sim::Message& message, const pb::RaftMessage& body) {
    EXPECT_EQ(message.reactor_key == kLogReactorKey, !body.append_request().entries().empty());
    sent_count += body.append_request().entries_size();
    return true;
  });
  const size_t previous_count = cluster_.GetHistory(1).steps.size();
  ProposeFor(1s);
  ASSERT_TRUE(cluster_.WaitUntilConverged());
  EXPECT_EQ(sent_count, 2 * (cluster_.GetHistory(1).steps.size() - previous_count));
}

TEST_F(AppendFastPathTest, LeaderUsesTheHeartbeatsConnectionUntilTheFastPathWorksAgain) {
  bool is_broken = true;
  size_t fast_count = 0;
  SetFilter([&](const sim::Message& message, const pb::RaftMessage& /*body*/) {
    fast_count += message.reactor_key == kLogReactorKey ? 1 : 0;
    return !is_broken || message.reactor_key != kLogReactorKey;
  });
  ASSERT_TRUE(cluster_.Commit(1, 1, 3 * kHeartbeatInterval));
  for (int index = 0; index < 20; ++index) ASSERT_TRUE(cluster_.Commit(1, 1, kHeartbeatInterval / 2));
  is_broken = false;
  world_.RunFor(2s);
  fast_count = 0;
  ASSERT_TRUE(cluster_.Commit(1));
  EXPECT_GT(fast_count, 0);
}

// The acknowledgements extend the leader's lease, so the followers must not vote.
TEST_F(AppendFastPathTest, EntriesWithoutHeartbeatsKeepTheLeader) {
  const size_t term_count = cluster_.GetHistory(1).leaders_by_term.size();
  SetFilter([](const sim::Message& /*message*/, const pb::RaftMessage& body) {
    return !body.has_append_request() || !body.append_request().entries().empty();
  });
  for (int index = 0; index < 10; ++index) {
    ASSERT_TRUE(cluster_.Commit(1, 1, kHeartbeatInterval));
    world_.RunFor(2 * kHeartbeatInterval);
    EXPECT_NE(cluster_.FindLeader(1), 0);
  }
  EXPECT_EQ(cluster_.GetHistory(1).leaders_by_term.size(), term_count);
}

// The request extends the follower's log, but a copy from a later term arrives just before it.
TEST_F(AppendFastPathTest, NoRequestIsAcknowledgedInAnEndedTerm) {
  std::optional<pb::RaftMessage> request;
  SetFilter([&](const sim::Message& message, const pb::RaftMessage& body) {
    if (message.reactor_key == kLogReactorKey) request = body;
    return message.reactor_key != kLogReactorKey;
  });
  cluster_.Propose(1);
  ASSERT_TRUE(world_.RunUntil([&] { return request.has_value(); }, kHeartbeatInterval));
  const NodeId leader = cluster_.FindLeader(1);
  std::vector<uint64_t> acknowledged_terms;
  SetFilter([&](const sim::Message& /*message*/, const pb::RaftMessage& body) {
    if (body.append_response().durable_index() > request->append_request().previous_index())
      acknowledged_terms.push_back(body.term());
    return !body.has_append_response();
  });

  pb::RaftMessageBatch batch;
  *batch.add_messages() = *request;
  *batch.add_messages() = *request;
  batch.mutable_messages(0)->set_term(request->term() + 1);
  sim::Process& sender = cluster_.GetNode(leader);
  sender.Invoke(
      [&] { sender.GetNetwork().Send({leader % 3 + 1, kLogReactorKey}, methods::kDeliverRaftMessages.id, batch); });
  world_.RunFor(kHeartbeatInterval / 2);
  EXPECT_THAT(acknowledged_terms, testing::ElementsAre(request->term() + 1));
}

}  // namespace
}  // namespace firn::raft
