// A shard's leader whose store has silently lost records. See journal/outcome-comparison.md.
#include "admin/status.h"
#include "common/permissions.h"
#include "meta/state/keys.h"
#include "unit/mover/hsm_cluster.h"

namespace firn::mover {
namespace {

using meta::MakeKey;
using meta::Table;

constexpr uint64_t kFileSize = 8 * kKiB;

class DivergedLeaderTest : public HsmClusterTest {
 protected:
  DivergedLeaderTest() {
    config.shard_count = 1;
    config.feature_level = kFormat5Level;
    config.meta_scrub_interval = 24h;
    config.archive_quiet_time = 100 * 24h;
    config.purge_delay = 10s;
  }

  pb::HsmFile AddFile(const std::string& name) {
    pb::HsmFile file;
    file.set_parent(kRootFid);
    file.set_name(name);
    file.set_fid(world.Run(client->CreateNode(caller, kRootFid, name, S_IFREG | 0644))->fid());
    WriteFile(file.fid(), 0, MakeContent(file.fid(), kFileSize));
    return file;
  }

  // Deletes the keys with `prefix` from the store of the preferred leader.
  void DeleteRecords(const std::string& prefix) {
    sim::MemoryStore& store = *meta_nodes[0]->GetDisk().FindStore("shard-1");
    const size_t record_count = store.GetEntries().size();
    WriteBatch batch;
    batch.DeleteRange(prefix, meta::GetPrefixEnd(prefix));
    store.Write(batch);
    store.MarkSynced(store.GetBatchCount());
    ASSERT_LT(store.GetEntries().size(), record_count);
  }

  void WipeLastNode() {
    world.RunFor(5s);
    meta_nodes.back()->Crash();
    meta_nodes.back()->GetDisk().Wipe();
    meta_nodes.back()->Start();
    world.RunFor(10s);
  }

  void ReplaceClient() {
    world.Run(client->Shutdown());
    client = std::make_unique<Client>(world.GetNetwork(), config);
  }

  void ExpectOnlyFormerLeaderIsRebuilt() {
    world.RunFor(30s);
    const pb::StatusReport report = world.Run(CollectStatus(world.GetNetwork(), config));
    EXPECT_FALSE(report.shards(0).is_halted());
    std::vector<uint64_t> divergence_counts;
    for (const pb::NodeReport& node : report.nodes()) {
      for (const pb::ReplicaStatus& replica : node.meta().replicas()) {
        if (replica.shard() == kFirstShard) divergence_counts.push_back(replica.divergences_found());
      }
    }
    EXPECT_EQ(divergence_counts, (std::vector<uint64_t>{1, 0, 0}));
  }
};

TEST_F(DivergedLeaderTest, CreateOfALostNameGetsTheAnswerOfTheMajority) {
  StartCluster();
  Files files{AddFile("lost")};
  DeleteRecords(MakeKey(Table::kEntry, kRootFid, std::string_view("lost")));
  ReplaceClient();

  EXPECT_EQ(world.Run(client->CreateNode(caller, kRootFid, "lost", S_IFREG | 0644)).code(), pb::ALREADY_EXISTS);

  for (int index = 0; index < 5; ++index) files.push_back(AddFile(fmt::format("later{}", index)));
  ExpectOnlyFormerLeaderIsRebuilt();
  ExpectOriginalContent(files, kFileSize);
}

TEST_F(DivergedLeaderTest, LostExtentOfASparseFileIsNotArchivedAsAHole) {
  constexpr uint64_t kExtentCount = 300;
  StartCluster();
  const pb::HsmFile file = AddFile("sparse");
  for (uint64_t index = 1; index < kExtentCount; ++index)
    WriteFile(file.fid(), 2 * index * kFileSize, MakeContent(index, kFileSize));
  const std::string content = *world.Run(ReadFile(file.fid()));
  DeleteRecords(MakeKey(Table::kExtent, file.fid(), 3 * kFileSize));

  ArchiveAndRelease({file});

  ExpectOnlyFormerLeaderIsRebuilt();
  ReplaceClient();
  EXPECT_TRUE(*world.Run(ReadFile(file.fid())) == content);
}

TEST_F(DivergedLeaderTest, ChunkOfALostFileIsNotDestroyed) {
  StartCluster();
  const pb::HsmFile file = AddFile("lost");
  AddFile("later");
  world.RunFor(10s);
  for (const Table table : {Table::kInode, Table::kExtent, Table::kChunk}) DeleteRecords(MakeKey(table, file.fid()));

  for (sim::Process* node : data_nodes) node->Restart();

  ExpectOnlyFormerLeaderIsRebuilt();
  ReplaceClient();
  ExpectOriginalContent({file}, kFileSize);
}

TEST_F(DivergedLeaderTest, DisputedLeaderDeniesNoAttributeThatItsFollowerHas) {
  StartCluster();
  AddFile("kept");
  pb::SetXattr change;
  change.set_fid(AddFile("lost").fid());
  change.set_name("user.origin");
  change.set_value("run 17");
  ASSERT_TRUE(world.Run(client->SetXattr(caller, change)).ok());
  DeleteRecords(MakeKey(Table::kXattrs));
  WipeLastNode();
  ReplaceClient();

  EXPECT_TRUE(world.Run(client->Lookup(caller, kRootFid, "kept")).ok());
  EXPECT_EQ(world.Run(client->GetXattr(caller, change.fid(), change.name())).code(), pb::UNAVAILABLE);
}

TEST_F(DivergedLeaderTest, LeaderWhoseCountsShowALossResignsAndTheShardIsDisputed) {
  StartCluster();
  AddFile("lost");
  DeleteRecords(MakeKey(Table::kEntry));

  WipeLastNode();

  const pb::StatusReport report = world.Run(CollectStatus(world.GetNetwork(), config));
  EXPECT_TRUE(std::ranges::any_of(report.nodes(0).meta().replicas(), &pb::ReplicaStatus::is_disputed));
}

TEST_F(DivergedLeaderTest, LeaderOfAColdStartAnswersNoReadFromLostRecordsBeforeItsFirstPass) {
  // Each step of a pass then covers two files, and their extents are the last records.
  config.max_inline_file_size = kFileSize;
  config.raft_retained_bytes = 2 * kFileSize;
  StartCluster();
  pb::HsmFile file;
  for (int index = 0; index < 1000; ++index) file = AddFile(fmt::format("file{}", index));
  world.Run(client->Shutdown());
  world.RunFor(5s);
  DeleteRecords(MakeKey(Table::kExtent, file.fid()));
  for (sim::Process* node : meta_nodes) node->Crash();
  for (sim::Process* node : meta_nodes) node->Start();
  client = std::make_unique<Client>(world.GetNetwork(), config);

  const Result<std::string> content = world.Run(ReadFile(file.fid()));

  ASSERT_TRUE(content.ok()) << content.status().ToString();
  EXPECT_TRUE(*content == MakeContent(file.fid(), kFileSize));
  ExpectOnlyFormerLeaderIsRebuilt();
}

}  // namespace
}  // namespace firn::mover
