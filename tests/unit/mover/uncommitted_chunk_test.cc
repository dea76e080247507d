// Chunks that are stored, but not yet committed, while their data nodes or disks are replaced.
#include <span>

#include "cluster/map_methods.h"
#include "cluster/meta_methods.h"
#include "cluster/placement.h"
#include "cluster/shard_router.h"
#include "common/permissions.h"
#include "unit/mover/hsm_cluster.h"

namespace firn::mover {
namespace {

constexpr uint64_t kRestoredSize = 8 * kMaxChunkSize;
constexpr uint64_t kEditOffset = 10;

// Three data nodes hold all chunks, and three more are drained.
class UncommittedChunkTest : public HsmClusterTest {
 protected:
  using Nodes = std::span<sim::Process*>;

  UncommittedChunkTest() {
    config = sim::MakeClusterConfig({.data_count = 2 * kReplicaCount, .shard_count = kShardCount});
    config.feature_level = GetHighestFeatureLevel();
    config.archive_bandwidth = 256 * kKiB;
    config.archive_quiet_time = 100 * 24h;
    StartCluster();
    old_nodes = Nodes(data_nodes).first(kReplicaCount);
    new_nodes = Nodes(data_nodes).last(kReplicaCount);
    Drain(new_nodes);
  }

  pb::ClusterMap SetState(Nodes nodes, pb::NodeState state) {
    ShardRouter router(operator_process.GetNetwork(), config);
    pb::ClusterMap map;
    for (const sim::Process* node : nodes) {
      pb::ChangeClusterRequest request;
      request.mutable_set_node_state()->set_node(node->GetNodeId());
      request.mutable_set_node_state()->set_state(state);
      map = *world.Run(operator_process, router.Call(kMapGroup, methods::kChangeCluster, request, kNoDeadline));
    }
    return map;
  }

  void Drain(Nodes nodes) {
    const TimePoint deadline = world.GetNow() + 40s;
    while (HoldsData(SetState(nodes, pb::NODE_DRAINING), nodes.back()->GetNodeId())) {
      ASSERT_LT(world.GetNow(), deadline);
      world.RunFor(1s);
    }
  }

  void ReplaceSilentNodes() {
    for (sim::Process* node : old_nodes) node->Crash();
    SetState(new_nodes, pb::NODE_ACTIVE);
    Drain(old_nodes);
  }

  void ReplaceDisks() {
    for (sim::Process* node : old_nodes) {
      node->Crash();
      node->GetDisk().RestoreImage({});
      node->Start();
      world.RunFor(10s);
    }
  }

  // The file has a change that is in no archive copy, and none of its data is in a chunk yet.
  void StartRestoreOfChangedFile() {
    files = CreateReleasedFiles(1, kRestoredSize);
    const FileHandle handle = world.Run(client->Open(caller, files[0].fid(), kWriteAccess))->handle;
    pb::Allocate hole;
    hole.set_offset(kEditOffset);
    hole.set_length(1);
    hole.set_punch_hole(true);
    hole.set_keep_size(true);
    ASSERT_TRUE(world.Run(client->Allocate(handle, hole)).ok());
    ASSERT_TRUE(world.Run(client->Close(handle)).ok());
    restore = StartRequest(pb::HSM_RESTORE, files);
    world.RunFor(50s);
  }

  void ExpectContent(Fid fid, const std::string& expected) {
    const Result<std::string> content = world.Run(ReadFile(fid));
    ASSERT_TRUE(content.ok()) << content.status().ToString();
    EXPECT_TRUE(*content == expected);
  }

  void ExpectRestoredContent() {
    EXPECT_EQ(WaitForOutcome(restore), pb::OK);
    std::string expected = MakeContent(files[0].fid(), kRestoredSize);
    expected[kEditOffset] = '\0';
    ExpectContent(files[0].fid(), expected);
  }

  sim::Process& operator_process = world.AddProcess({.name = "operator", .role = kMetaRole});
  Nodes old_nodes;
  Nodes new_nodes;
  Files files;
  Outcome restore;
};

TEST_F(UncommittedChunkTest, CommitAfterTheDrainStoresItsChunksAgain) {
  const Fid fid = CreateFiles(1, 0)[0].fid();
  const std::string content = MakeContent(fid, kMiB);
  const FileHandle handle = world.Run(client->Open(caller, fid, kWriteAccess))->handle;
  world.GetFabric().SetFilter([](const sim::Message& message) {
    return message.method != methods::kMutate.id && message.method != methods::kServeForwardedClient.id;
  });
  ASSERT_TRUE(world.Run(client->Write(handle, 0, content)).ok());
  world.RunFor(3s);
  ReplaceSilentNodes();
  world.GetFabric().SetFilter(nullptr);
  ASSERT_TRUE(world.Run(client->Close(handle)).ok());
  ExpectContent(fid, content);
}

TEST_F(UncommittedChunkTest, WriterThatWasPausedAcrossAColdStartAndNewDisksStoresItsChunksAgain) {
  const Fid fid = CreateFiles(1, 0)[0].fid();
  const std::string content = MakeContent(fid, kMaxChunkSize);
  sim::Process& host = world.AddClient("writer");
  Client& writer = host.Own(host.Invoke([&] { return std::make_unique<Client>(host.GetNetwork(), config); }));
  const FileHandle handle = world.Run(host, writer.Open(caller, fid, kWriteAccess))->handle;
  ASSERT_TRUE(world.Run(host, writer.Write(handle, 0, content)).ok());
  world.RunFor(1s);
  host.Pause();
  for (sim::Process* node : meta_nodes) node->Crash();
  for (sim::Process* node : meta_nodes) node->Start();
  world.RunFor(60s);
  ReplaceDisks();
  host.Resume();
  ASSERT_TRUE(world.Run(host, writer.Close(handle)).ok());
  ExpectContent(fid, content);
}

TEST_F(UncommittedChunkTest, RestoreSurvivesTheDrainOfSilentNodes) {
  StartRestoreOfChangedFile();
  ReplaceSilentNodes();
  ExpectRestoredContent();
}

TEST_F(UncommittedChunkTest, RestoreSurvivesTheReplacementOfOneDiskAfterAnother) {
  StartRestoreOfChangedFile();
  ReplaceDisks();
  ExpectRestoredContent();
}

}  // namespace
}  // namespace firn::mover
