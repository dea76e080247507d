#include "client_fixture.h"
#include "cluster/map_methods.h"

namespace firn {
namespace {

// The drain of the node that leads kFirstShard, in a cluster with a spare metadata node.
class LeaderTransferTest : public ClientTest {
 protected:
  void Configure() override { config_ = sim::MakeClusterConfig({.meta_count = 4}); }

  NodeId DrainLeader() {
    const NodeId leader = GetShardStatus(kFirstShard).leader();
    pb::ChangeClusterRequest request;
    request.mutable_set_node_state()->set_node(leader);
    request.mutable_set_node_state()->set_state(pb::NODE_DRAINING);
    sim::Process& process = world_.AddProcess({.name = "operator", .role = kMetaRole});
    ShardRouter router(process.GetNetwork(), config_);
    EXPECT_OK(world_.Run(process, router.Call(kMapGroup, methods::kChangeCluster, request, kNoDeadline)));
    return leader;
  }

  // Creates names for `duration`, and expects that no call waits for a lease to expire.
  void ExpectNoGracePeriod(Duration duration) {
    const TimePoint end_time = world_.GetNow() + duration;
    for (int index = 0; world_.GetNow() < end_time; ++index) {
      const TimePoint start_time = world_.GetNow();
      EXPECT_OK(Run(second_, second_->CreateSymlink(root_, kRootFid, std::to_string(index), "target")));
      ASSERT_LT(world_.GetNow() - start_time, config_.lease_duration / 2);
      world_.RunFor(100ms);
    }
  }
};

TEST_F(LeaderTransferTest, DrainWaitsUntilTheSessionOfADeadClientHasEnded) {
  CreateFile(first_, "file");
  first_.process->Crash();
  world_.RunFor(config_.lease_duration + 1s);
  const NodeId old_leader = DrainLeader();
  ExpectNoGracePeriod(35s);
  EXPECT_NE(GetShardStatus(kFirstShard).leader(), old_leader);
}

TEST_F(LeaderTransferTest, RepeatedOpenSessionLeavesNoUnusedSession) {
  const uint64_t earlier_count = GetShardStatus(kFirstShard).sessions();
  int response_count = 0;
  filter_ = [&](const sim::Message& message) {
    // The repeat may go through a follower, since the leader has not answered.
    const bool is_forwarded_repeat =
        message.method == methods::kServeForwardedClient.id && message.response_status == nullptr &&
        static_cast<const pb::ForwardRequest*>(message.body)->method() == methods::kOpenSession.id;
    response_count += is_forwarded_repeat ? 1 : 0;
    const bool is_response = message.method == methods::kOpenSession.id && message.response_status != nullptr;
    return !is_response || !message.response_status->ok() || response_count++ > 0;
  };
  CreateFile(second_, "file");
  filter_ = nullptr;
  EXPECT_EQ(response_count, 2);
  EXPECT_EQ(GetShardStatus(kFirstShard).sessions(), earlier_count + 1);
}

}  // namespace
}  // namespace firn
