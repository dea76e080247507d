// How soon a change has a witness, so that a shard halts if all its replicas lose the change.
#include "admin/status.h"
#include "cluster/change_log_methods.h"
#include "cluster/shard_router.h"
#include "unit/mover/hsm_cluster.h"

namespace firn::mover {
namespace {

// The window in docs/guarantees.md, and the time that the position needs through the simulated network.
constexpr Duration kWitnessWindow = 10ms;
constexpr Duration kMessageDelay = 1ms;

class WitnessTest : public HsmClusterTest, public testing::WithParamInterface<uint64_t> {
 protected:
  WitnessTest() : HsmClusterTest(GetParam()) {
    config.shard_count = 1;
    config.feature_level = kFormat5Level;
    StartCluster();
    CreateName("first");
    world.RunFor(world.GetRandom().GetDuration(2s, 3s));
  }

  void CreateName(const std::string& name) {
    ASSERT_TRUE(world.Run(client->CreateNode(caller, kRootFid, name, S_IFREG | 0644)).ok());
  }

  // By a method other than kMutate.
  void RegisterConsumer() {
    pb::ChangeLogCommand command;
    command.mutable_add()->set_name("consumer");
    ASSERT_TRUE(
        world.Run(client->GetRouter().Call(kFirstShard, methods::kChangeConsumers, command, world.GetNow() + 5s)).ok());
  }

  void TakeImages() {
    for (sim::Process* node : meta_nodes) images.push_back(node->GetDisk().TakeImage());
  }

  void CrashMetaNodes() {
    for (sim::Process* node : meta_nodes) node->Crash();
  }

  bool DoesShardHaltOnImages() {
    for (size_t index = 0; index < meta_nodes.size(); ++index) {
      meta_nodes[index]->GetDisk().RestoreImage(images[index]);
      meta_nodes[index]->Start();
    }
    world.RunFor(20s);
    return world.Run(CollectStatus(world.GetNetwork(), config)).shards(0).is_halted();
  }

  std::vector<sim::DiskImage> images;
};

// The position of the first change has just left, so that of the second waits for the whole interval.
TEST_P(WitnessTest, ChangeOfADeadClientHasAWitnessAfterTheWindow) {
  CreateName("second");
  TakeImages();
  CreateName("third");
  client.reset();
  world.RunFor(kWitnessWindow + kMessageDelay);
  CrashMetaNodes();

  EXPECT_TRUE(DoesShardHaltOnImages());
}

TEST_P(WitnessTest, ChangeOfADeadClientWithinTheWindowIsLostWhole) {
  CreateName("second");
  TakeImages();
  CreateName("third");
  client.reset();
  CrashMetaNodes();

  ASSERT_FALSE(DoesShardHaltOnImages());
  client = std::make_unique<Client>(world.GetNetwork(), config);
  EXPECT_TRUE(world.Run(client->Lookup(caller, kRootFid, "second")).ok());
  EXPECT_EQ(world.Run(client->Lookup(caller, kRootFid, "third")).code(), pb::NOT_FOUND);
}

TEST_P(WitnessTest, StorageNodeWitnessesAChangeOfAnyMethod) {
  TakeImages();
  RegisterConsumer();
  client.reset();
  world.RunFor(kWitnessWindow + kMessageDelay);
  CrashMetaNodes();

  EXPECT_TRUE(DoesShardHaltOnImages());
}

TEST_P(WitnessTest, ClientWitnessesAChangeOfAnyMethod) {
  TakeImages();
  for (const auto* nodes : {&data_nodes, &archive_nodes}) {
    for (sim::Process* node : *nodes) node->Crash();
  }
  RegisterConsumer();
  CrashMetaNodes();
  for (const auto* nodes : {&data_nodes, &archive_nodes}) {
    for (sim::Process* node : *nodes) node->Start();
  }

  EXPECT_TRUE(DoesShardHaltOnImages());
}

INSTANTIATE_TEST_SUITE_P(Seeds, WitnessTest, testing::Range<uint64_t>(1, 6));

}  // namespace
}  // namespace firn::mover
