// Metadata that is empty, old or from another history, and wall clocks that are wrong. See docs/operators/recovery.md.
#include <set>

#include "admin/fsck.h"
#include "admin/status.h"
#include "backup/accept_history.h"
#include "backup/confirm.h"
#include "client/deleted_name_reader.h"
#include "cluster/map_methods.h"
#include "cluster/meta_methods.h"
#include "cluster/shard_router.h"
#include "unit/mover/hsm_cluster.h"

namespace firn::mover {
namespace {

constexpr uint64_t kFileSize = 20 * kKiB;

class HistoryTest : public HsmClusterTest {
 protected:
  using Images = std::vector<sim::DiskImage>;

  struct StoredCounts {
    uint64_t chunks = 0;
    uint64_t copies = 0;
    uint64_t quarantined_chunks = 0;
    uint64_t quarantined_copies = 0;
    bool operator==(const StoredCounts&) const = default;
  };

  HistoryTest() {
    config.purge_delay = 10min;
    config.archive_quiet_time = 100 * 24h;
  }

  static Images TakeImages(const std::vector<sim::Process*>& nodes) {
    Images images;
    for (sim::Process* node : nodes) images.push_back(node->GetDisk().TakeImage());
    return images;
  }

  // Without `images` the disks are empty. Returns the images that it has replaced.
  Images ReplaceDisks(const std::vector<sim::Process*>& nodes, Images images = {}) {
    for (sim::Process* node : nodes) node->Crash();
    const Images replaced_images = TakeImages(nodes);
    images.resize(nodes.size());
    for (size_t index = 0; index < nodes.size(); ++index) nodes[index]->GetDisk().RestoreImage(images[index]);
    for (sim::Process* node : nodes) node->Start();
    return replaced_images;
  }

  Images ReplaceMetadata(Images images = {}) {
    client.reset();
    Images replaced_images = ReplaceDisks(meta_nodes, std::move(images));
    client = std::make_unique<Client>(world.GetNetwork(), config);
    world.RunFor(45s);  // The earlier client's sessions end.
    return replaced_images;
  }

  // Three resident and three released files.
  Files CreateMixedFiles() {
    Files files = CreateFiles(kShardCount, kFileSize);
    std::ranges::copy(CreateReleasedFiles(kShardCount, kFileSize), std::back_inserter(files));
    world.RunFor(5s);
    return files;
  }

  void Unlink(const Files& files) {
    for (const pb::HsmFile& file : files)
      ASSERT_TRUE(world.Run(client->Unlink(caller, file.parent(), file.name())).ok());
  }

  void ExpectReadable(const Files& files) {
    for (const pb::HsmFile& file : files)
      EXPECT_TRUE(*world.Run(ReadFile(file.fid())) == MakeContent(file.fid(), kFileSize));
  }

  std::vector<ShardId> ListHaltedShards() {
    std::vector<ShardId> shards;
    const pb::StatusReport report = world.Run(CollectStatus(world.GetNetwork(), config));
    for (const pb::ShardReport& shard : report.shards()) {
      if (shard.is_halted()) shards.push_back(shard.shard());
    }
    return shards;
  }

  StoredCounts CountStoredItems() {
    StoredCounts counts;
    const pb::StatusReport report = world.Run(CollectStatus(world.GetNetwork(), config));
    for (const pb::NodeReport& node : report.nodes()) {
      counts.chunks += node.data().chunk_count();
      counts.copies += node.archive().copy_count();
      counts.quarantined_chunks += node.data().quarantined_chunks();
      counts.quarantined_copies += node.archive().quarantined_copies();
    }
    return counts;
  }

  bool IsFsckClean() { return IsClean(world.Run(RunFsck(world.GetNetwork(), config, {}))); }

  void SetNodeState(NodeId node, pb::NodeState state) {
    pb::ChangeClusterRequest request;
    request.mutable_set_node_state()->set_node(node);
    request.mutable_set_node_state()->set_state(state);
    ShardRouter router(operator_process.GetNetwork(), config);
    ASSERT_TRUE(
        world.Run(operator_process, router.Call(kMapGroup, methods::kChangeCluster, request, world.GetNow() + 10s))
            .ok());
  }

  struct CountingReport : backup::Report {
    void AddFile(const pb::RecoveryFinding& /*finding*/) override { ++finding_count; }
    int finding_count = 0;
  };

  // Returns the number of files in the report.
  int Accept() {
    CountingReport report;
    const Status status = world
                              .Run(operator_process, backup::AcceptHistory(operator_process.GetNetwork(), config,
                                                                           /*allows_empty_shards=*/false, report))
                              .status();
    EXPECT_TRUE(status.ok()) << status.ToString();
    world.RunFor(20s);
    return report.finding_count;
  }

  std::vector<sim::Process*> ListStorageNodes() {
    std::vector<sim::Process*> nodes = data_nodes;
    nodes.insert(nodes.end(), archive_nodes.begin(), archive_nodes.end());
    return nodes;
  }

  // The data nodes store the chunks of `make_change`, but learn nothing of their commits. Returns the replaced images.
  Images RollBackUnreportedChange(FunctionRef<void()> make_change) {
    Images old_images = TakeImages(meta_nodes);
    for (sim::Process* node : ListStorageNodes()) {
      for (sim::Process* meta_node : meta_nodes) world.GetFabric().Block(*meta_node, *node);
    }
    make_change();
    for (sim::Process* meta_node : meta_nodes) meta_node->Crash();
    for (sim::Process* node : ListStorageNodes()) {
      node->Restart();
      for (sim::Process* meta_node : meta_nodes) world.GetFabric().Unblock(*meta_node, *node);
    }
    client.reset();
    Images right_images = TakeImages(meta_nodes);
    for (size_t index = 0; index < meta_nodes.size(); ++index) {
      meta_nodes[index]->GetDisk().RestoreImage(old_images[index]);
      meta_nodes[index]->Start();
    }
    return right_images;
  }

  void JumpWallClocks(const std::vector<sim::Process*>& nodes, Duration offset) {
    for (sim::Process* node : nodes) node->JumpWallClock(offset);
  }

  sim::Process& operator_process = world.AddProcess({.name = "operator", .role = kMetaRole});
  const std::vector<ShardId> all_shards = {1, 2, 3};
};

TEST_F(HistoryTest, GenerationsOfANameKeepTheirOrderWhileTheClocksGoBack) {
  StartCluster();
  for (const pb::HsmFile& neighbor : CreateFiles(kShardCount, kFileSize)) {
    const Fid directory = neighbor.parent();
    std::vector<Fid> expected_fids;
    for (const pb::HsmFile& file : CreateFiles(size_t{2} * kShardCount, kFileSize)) {
      ASSERT_TRUE(world.Run(client->Rename(caller, file.parent(), file.name(), directory, "name", {})).ok());
      JumpWallClocks(meta_nodes, -1min);
      expected_fids.push_back(file.fid());
      if (expected_fids.size() % 2 == 1) continue;
      ASSERT_TRUE(world.Run(client->Unlink(caller, directory, "name")).ok());
      JumpWallClocks(meta_nodes, -1min);
    }
    ASSERT_NE(GetShard(expected_fids[0]), GetShard(expected_fids[1]));

    DeletedNameReader reader(client->GetRouter(), {directory}, {});
    DeletedNameReader::Generations names = world.Run(reader.ReadNext())->at(0);

    ASSERT_EQ(names.size(), expected_fids.size());
    std::ranges::sort(names, {}, [&](const auto& name) { return std::ranges::find(expected_fids, name.id().fid()); });
    for (size_t index = 1; index < names.size(); ++index) EXPECT_TRUE(IsOlder(names[index - 1], names[index]));
  }
}

TEST_F(HistoryTest, EmptyMetadataHaltsAndDeletesNothing) {
  StartCluster();
  const Files files = CreateMixedFiles();
  const StoredCounts counts = CountStoredItems();
  Images right_images = ReplaceMetadata();
  world.RunFor(2 * config.purge_delay);
  EXPECT_EQ(ListHaltedShards(), all_shards);
  EXPECT_EQ(world.Run(client->CreateDirectory(caller, kRootFid, "new", 0777)).code(), pb::UNAVAILABLE);
  EXPECT_FALSE(IsFsckClean());
  EXPECT_EQ(CountStoredItems(), counts);
  ReplaceMetadata(std::move(right_images));
  ExpectReadable(files);
  EXPECT_TRUE(IsFsckClean());
}

TEST_F(HistoryTest, RootWithOnlyDirectoriesOfOtherShardsIsProtected) {
  StartCluster();
  ASSERT_TRUE(world.Run(client->CreateDirectory(caller, kRootFid, "project", 0777, kFirstShard + 1)).ok());
  world.RunFor(5s);
  ReplaceMetadata();
  EXPECT_EQ(ListHaltedShards(), (std::vector<ShardId>{kFirstShard, kFirstShard + 1}));
}

TEST_F(HistoryTest, ShardDoesNotServeAfterAColdStartUntilAStorageNodeHasReported) {
  StartCluster();
  CreateMixedFiles();
  for (sim::Process* node : ListStorageNodes()) node->Crash();
  ReplaceMetadata();
  EXPECT_EQ(world.Run(client->CreateDirectory(caller, kRootFid, "new", 0777)).code(), pb::UNAVAILABLE);
  archive_nodes[0]->Start();
  world.RunFor(5s);
  EXPECT_EQ(ListHaltedShards(), all_shards);
}

TEST_F(HistoryTest, OnlyTheShardThatLacksChangesHalts) {
  StartCluster();
  const Files files = CreateMixedFiles();
  Images old_images = TakeImages(meta_nodes);
  Unlink({files[1]});
  world.RunFor(5s);
  Images right_images = ReplaceMetadata(std::move(old_images));
  EXPECT_EQ(ListHaltedShards(), std::vector{GetShard(files[1].fid())});
  ReplaceMetadata(std::move(right_images));
  EXPECT_TRUE(ListHaltedShards().empty());
}

// The only node that has seen the later changes returns after the old history has grown beyond them.
TEST_F(HistoryTest, DivergedHistoryIsRefusedHoweverLongItHasGrown) {
  StartCluster();
  CreateMixedFiles();
  const std::vector<sim::Process*> old_nodes = {data_nodes[0], data_nodes[1], data_nodes[2], archive_nodes[0]};
  const Images old_metadata = TakeImages(meta_nodes);
  const Images old_storage = TakeImages(old_nodes);
  CreateMixedFiles();
  const uint64_t copy_count = world.Run(archive->GetNodeStatus(archive_nodes[1]->GetNodeId(), 1s))->copy_count();
  archive_nodes[1]->Crash();
  for (sim::Process* node : meta_nodes) node->Crash();
  ReplaceDisks(old_nodes, old_storage);
  for (sim::Process* node : meta_nodes) node->Start();
  ReplaceMetadata(old_metadata);
  Unlink(CreateFiles(100, kFileSize));

  archive_nodes[1]->Start();
  world.RunFor(2 * config.purge_delay);
  EXPECT_EQ(ListHaltedShards(), all_shards);
  EXPECT_EQ(world.Run(archive->GetNodeStatus(archive_nodes[1]->GetNodeId(), 1s))->copy_count(), copy_count);
}

TEST_F(HistoryTest, AcceptedRollbackQuarantinesForThePurgeDelayAndIssuesNewFids) {
  StartCluster();
  const Files old_files = CreateMixedFiles();
  StoredCounts expected_counts = CountStoredItems();
  Images old_images = TakeImages(meta_nodes);
  const Files lost_files = CreateMixedFiles();
  ReplaceMetadata(std::move(old_images));
  Accept();
  EXPECT_TRUE(IsFsckClean());
  JumpWallClocks(ListStorageNodes(), 30 * 24h);
  for (sim::Process* node : ListStorageNodes()) node->Restart();
  world.RunFor(config.purge_delay - 2min);
  EXPECT_EQ(CountStoredItems(), (StoredCounts{18, 12, 9, 6}));
  world.RunFor(5min);
  EXPECT_EQ(CountStoredItems(), expected_counts);
  for (const pb::HsmFile& file : CreateFiles(12, kFileSize)) {
    EXPECT_EQ(std::ranges::count(lost_files, file.fid(), &pb::HsmFile::fid), 0);
  }
  ExpectReadable(old_files);
}

// The parameter is the number of milliseconds of renames before the disk images are taken.
class RollbackUnderRenamesTest : public HistoryTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr size_t kFileCount = 30;

  Task<> MoveBetweenShards(pb::HsmFile file, std::vector<Fid> directories, TimePoint end_time) {
    for (Fid parent = file.parent(); GetNow() < end_time;) {
      const Fid target = world.GetRandom().Choose(directories);
      EXPECT_TRUE((co_await client->Rename(caller, parent, file.name(), target, file.name(), {})).ok());
      parent = target;
    }
  }

  // Returns the images that `nodes` had while transactions were open.
  Images RunRenames(const Files& files, const std::vector<sim::Process*>& nodes) {
    const std::vector<Fid> directories = {files[0].parent(), files[1].parent(), files[2].parent()};
    for (const pb::HsmFile& file : files) tasks.Spawn(MoveBetweenShards(file, directories, GetNow() + 500ms));
    world.RunFor(GetParam() * 1ms);
    Images images = TakeImages(nodes);
    world.Run(tasks.WaitUntilAtMost(0));
    world.RunFor(5s);
    return images;
  }

  void ExpectAllFiles(const Files& files) {
    EXPECT_TRUE(IsFsckClean());
    EXPECT_EQ(SumCounter(&pb::ShardCounters::files), kFileCount);
    ExpectReadable(files);
  }
};

TEST_P(RollbackUnderRenamesTest, AllShardsEndTheirTransactionsAtomically) {
  StartCluster();
  const Files files = CreateFiles(kFileCount, kFileSize);
  ReplaceMetadata(RunRenames(files, meta_nodes));
  EXPECT_EQ(Accept(), 0);
  ExpectAllFiles(files);
}

TEST_P(RollbackUnderRenamesTest, OneShardLosesNoFile) {
  config.nodes = sim::MakeClusterConfig({.meta_count = 4, .shard_count = kShardCount}).nodes;
  StartCluster();
  const Files files = CreateFiles(kFileCount, kFileSize);
  const Images old_images = RunRenames(files, meta_nodes);
  Images images = TakeImages(meta_nodes);
  std::copy(old_images.begin() + 1, old_images.end(), images.begin() + 1);
  ReplaceMetadata(std::move(images));
  ASSERT_EQ(ListHaltedShards(), std::vector<ShardId>{2});
  EXPECT_GT(Accept(), 0);
  ExpectAllFiles(files);
}

INSTANTIATE_TEST_SUITE_P(, RollbackUnderRenamesTest, testing::Values(20, 53, 101));

TEST_F(HistoryTest, ConfirmationDeletesRemovedChunksAndKeepsThoseOfLostChanges) {
  StartCluster();
  const Files old_files = CreateFiles(kShardCount, kFileSize);
  world.RunFor(5s);
  Images old_images = TakeImages(meta_nodes);
  CreateFiles(kShardCount, kFileSize);
  world.RunFor(5s);
  ReplaceMetadata(std::move(old_images));
  Accept();
  Unlink(old_files);
  world.RunFor(20s);
  EXPECT_EQ(CountStoredItems(), (StoredCounts{18, 0, 18, 0}));
  data_nodes[0]->Crash();
  world.RunFor(1s);
  data_nodes[0]->Start();
  EXPECT_TRUE(*world.Run(operator_process, backup::ConfirmRecovery(operator_process.GetNetwork(), config)));
  world.RunFor(10s);
  EXPECT_EQ(CountStoredItems(), (StoredCounts{9, 0, 9, 0}));
}

TEST_F(HistoryTest, AcceptanceDoesNotCoverALaterRollback) {
  StartCluster();
  CreateMixedFiles();
  ReplaceMetadata();
  Accept();
  Images accepted_images = TakeImages(meta_nodes);
  CreateMixedFiles();
  ReplaceMetadata(std::move(accepted_images));
  EXPECT_EQ(ListHaltedShards(), all_shards);
}

TEST_F(HistoryTest, ChunksOfAnUnnoticedRollbackAreQuarantined) {
  StartCluster();
  const Files files = CreateFiles(kShardCount, kFileSize);
  world.RunFor(5s);
  Images right_images =
      RollBackUnreportedChange([&] { WriteFile(files[0].fid(), kFileSize, std::string(kFileSize, 'x')); });
  world.RunFor(config.purge_delay / 2);
  EXPECT_TRUE(ListHaltedShards().empty());
  EXPECT_EQ(CountStoredItems(), (StoredCounts{12, 0, 3, 0}));
  ReplaceMetadata(std::move(right_images));
  EXPECT_EQ(CountStoredItems(), (StoredCounts{12, 0, 0, 0}));
  EXPECT_EQ(*world.Run(ReadFile(files[0].fid())), MakeContent(files[0].fid(), kFileSize) + std::string(kFileSize, 'x'));
}

TEST_F(HistoryTest, ChunksOfFilesThatTheShardLacksHaltItAlthoughThePositionsAgree) {
  StartCluster();
  CreateMixedFiles();
  RollBackUnreportedChange([&] { CreateFiles(kShardCount, kFileSize); });
  world.RunFor(10s);
  EXPECT_EQ(ListHaltedShards(), all_shards);
}

TEST_F(HistoryTest, NodeThatMissedRemovalsDeletesThemAtOnceAfterAColdStart) {
  StartCluster();
  const Files files = CreateFiles(6, kFileSize);
  world.RunFor(5s);
  data_nodes[0]->Crash();
  Unlink(files);
  world.RunFor(5s);
  for (sim::Process* node : meta_nodes) node->Restart();
  data_nodes[0]->Start();
  world.RunFor(10s);
  EXPECT_EQ(CountStoredItems(), StoredCounts());
}

TEST_F(HistoryTest, TwoHistoriesIssueDifferentSessionIds) {
  StartCluster();
  const Images images = TakeImages(meta_nodes);
  ShardRouter router(world.GetNetwork(), config);
  std::set<uint64_t> session_ids;
  for (int history = 0; history < 2; ++history) {
    ReplaceMetadata(images);
    for (int index = 0; index < 10; ++index) {
      session_ids.insert(world.Run(router.Call(kFirstShard, methods::kOpenSession, {}, kNoDeadline))->session_id());
    }
  }
  EXPECT_EQ(session_ids.size(), 20);
}

TEST_F(HistoryTest, OldClusterMapIsReplacedByTheNewestThatANodeHas) {
  StartCluster();
  Images old_images = TakeImages(meta_nodes);
  ShardRouter router(operator_process.GetNetwork(), config);
  const auto set_shard_count = [&](uint32_t shard_count) {
    pb::ChangeClusterRequest request;
    request.set_shard_count(shard_count);
    return *world.Run(operator_process, router.Call(kMapGroup, methods::kChangeCluster, request, kNoDeadline));
  };
  set_shard_count(kShardCount + 1);
  world.RunFor(10s);
  const uint64_t version = set_shard_count(kShardCount + 1).version();
  ReplaceMetadata(std::move(old_images));
  EXPECT_GT(set_shard_count(kShardCount + 2).version(), version);
}

class DrainOnOldDisksTest : public HistoryTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(AreStorageNodesDown, DrainOnOldDisksTest, testing::Bool());

TEST_P(DrainOnOldDisksTest, DeletesNoReplicaOfTheRightDisks) {
  const std::vector<NodeId> drained_nodes = {1, 2, 3};
  config.nodes = sim::MakeClusterConfig({.meta_count = 6, .shard_count = kShardCount}).nodes;
  StartCluster();
  const Images old_images = TakeImages(meta_nodes);
  const Files files = CreateMixedFiles();
  const std::vector<sim::Process*> stopped_nodes = GetParam() ? ListStorageNodes() : std::vector<sim::Process*>();
  for (sim::Process* node : stopped_nodes) node->Crash();
  const Images right_images = ReplaceMetadata(old_images);
  for (const NodeId node : drained_nodes) SetNodeState(node, pb::NODE_DRAINING);
  world.RunFor(3min);
  for (sim::Process* node : stopped_nodes) node->Start();
  world.RunFor(30s);

  ReplaceMetadata(right_images);
  ASSERT_TRUE(ListHaltedShards().empty());
  ExpectReadable(files);
  world.RunFor(3min);
  for (const NodeId node : drained_nodes) world.GetNode(node).Crash();
  world.RunFor(5s);
  ExpectReadable(files);
}

// The parameter is the number of drained nodes. With 1 the old logs on the present hosts have a majority, with 2 they
// do not, and with 3 only the former hosts have any.
class DrainedHistoryTest : public HistoryTest, public testing::WithParamInterface<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(DrainedNodeCounts, DrainedHistoryTest, testing::Values(1, 2, 3));

TEST_P(DrainedHistoryTest, AcceptedDisksFromBeforeAMoveRepeatTheMove) {
  const uint32_t drained_count = GetParam();
  config.nodes = sim::MakeClusterConfig({.meta_count = 3 + drained_count, .shard_count = kShardCount}).nodes;
  StartCluster();
  const Files files = CreateMixedFiles();
  const Images old_images = TakeImages(meta_nodes);
  for (NodeId node = 1; node <= drained_count; ++node) SetNodeState(node, pb::NODE_DRAINING);
  world.RunFor(2min);

  ReplaceMetadata(old_images);
  Accept();
  world.RunFor(1min);
  for (size_t index = drained_count; index < meta_nodes.size(); ++index) {
    meta_nodes[index]->Crash();
    world.RunFor(5s);
    ExpectReadable(files);
    meta_nodes[index]->Start();
    world.RunFor(5s);
  }
  EXPECT_TRUE(IsFsckClean());
}

TEST_F(HistoryTest, EmptyDisksAfterAllReplicasMovedAreNotAcceptedAsEmptyShards) {
  config.nodes = sim::MakeClusterConfig({.meta_count = 6, .shard_count = kShardCount}).nodes;
  StartCluster();
  const Files files = CreateMixedFiles();
  for (const NodeId node : {1, 2, 3}) SetNodeState(node, pb::NODE_DRAINING);
  world.RunFor(2min);

  const Images right_images = ReplaceMetadata();
  Network& network = operator_process.GetNetwork();
  backup::Report report;
  EXPECT_EQ(
      world.Run(operator_process, backup::AcceptHistory(network, config, /*allows_empty_shards=*/false, report)).code(),
      pb::NOT_PERMITTED);
  ReplaceMetadata(right_images);
  ExpectReadable(files);
}

TEST_P(DrainedHistoryTest, DisksFromBeforeTheRemovalOfNodesCanBeAccepted) {
  const uint32_t removed_count = std::min(GetParam(), 2U);
  config.nodes = sim::MakeClusterConfig({.meta_count = 3 + removed_count, .shard_count = kShardCount}).nodes;
  StartCluster();
  const Files files = CreateMixedFiles();
  const Images old_images = TakeImages(meta_nodes);
  for (const pb::NodeState state : {pb::NODE_DRAINING, pb::NODE_REMOVED}) {
    for (NodeId node = 1; node <= removed_count; ++node) SetNodeState(node, state);
    world.RunFor(2min);
  }
  ReplaceMetadata(old_images);
  Accept();
  world.RunFor(1min);
  ExpectReadable(files);
}

TEST_F(HistoryTest, WallClockNeitherAdvancesNorDelaysPurges) {
  StartCluster();
  const Files early_files = CreateReleasedFiles(kShardCount, kFileSize);
  const Files skewed_files = CreateReleasedFiles(kShardCount, kFileSize);
  const Files late_files = CreateReleasedFiles(kShardCount, kFileSize);
  Unlink(early_files);
  JumpWallClocks(meta_nodes, 24h);
  Unlink(skewed_files);
  world.RunFor(12s);
  JumpWallClocks(meta_nodes, -24h);
  Unlink(late_files);
  world.RunFor(config.purge_delay - 20s);
  EXPECT_EQ(CountStoredItems().copies, 18);
  world.RunFor(1min);
  EXPECT_EQ(CountStoredItems().copies, 0);
}

TEST_F(HistoryTest, FilesWrittenUnderAClockThatIsAheadAreArchivedInTime) {
  config.archive_quiet_time = 1min;
  StartCluster();
  JumpWallClocks(meta_nodes, 24h);
  const Files files = CreateFiles(500, kFileSize);
  JumpWallClocks(meta_nodes, -24h);
  world.RunFor(3min);
  EXPECT_EQ(SumCounter(&pb::ShardCounters::archives_completed), files.size());
}

}  // namespace
}  // namespace firn::mover
