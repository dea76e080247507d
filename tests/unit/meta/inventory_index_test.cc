#include "meta/state/inventory_index.h"

#include <set>

#include "archive/imported_volume.h"
#include "cluster/chunk_placement.h"
#include "meta/hsm/file_actions.h"
#include "sim/runtime/random.h"
#include "state_machine_fixture.h"

namespace firn::meta {
namespace {

using Records = std::map<std::string, std::string>;

class InventoryIndexTest : public StateMachineFixture {
 protected:
  Fid WriteFile(const std::string& name, uint64_t chunk_count) {
    const Fid fid = Create(kRootFid, name);
    pb::Command command = MakeRequest();
    pb::CommitWrite& commit = *command.mutable_mutate()->mutable_mutation()->mutable_commit_write();
    commit.set_fid(fid);
    for (uint64_t index = 0; index < chunk_count; ++index) {
      pb::Extent& extent = *commit.add_extents();
      *extent.mutable_chunk() = ChunkId{fid, last_index, random.GetNext()}.ToProto();
      extent.set_offset(10 * index);
      extent.set_length(10);
    }
    EXPECT_EQ(Apply(command).error(), pb::OK);
    return fid;
  }

  void ImportFile(const std::string& name) {
    pb::Command command = MakeRequest();
    pb::Import& import = *command.mutable_mutate()->mutable_mutation()->mutable_import_files();
    import.set_parent(kRootFid);
    pb::Import::File& file = *import.add_files();
    file.set_name(name);
    file.set_mode(0644);
    file.set_size(10);
    for (const NodeId node : {7, 5}) {
      pb::ArchiveLocation& location = *file.add_locations();
      location.set_node(node);
      location.set_volume(MakeImportedVolumeId(node, 1, /*is_synthetic=*/false));
      location.set_offset(10 * last_index);
    }
    EXPECT_EQ(Apply(command).mutate().items().at(0).error(), pb::OK);
  }

  void RemoveFile(const std::string& name) {
    const pb::DirectoryEntry entry = GetEntry(kRootFid, name);
    EXPECT_EQ(Apply(MakeRequest(PlanRemove(kRootFid, entry))).error(), pb::OK);
    pb::Command command;
    command.mutable_collect_orphans()->add_fids(entry.fid());
    Apply(command);
  }

  void IndexRecords(uint32_t count) {
    pb::Command command;
    command.set_index_inventory(count);
    Apply(command);
  }

  // Leaves the store as a shard from before the indexes has it.
  void DropIndexes() {
    pb::ShardHeader header = machine.GetState().header();
    header.clear_is_inventory_indexed();
    WriteBatch batch;
    batch.Put(MakeKey(Table::kHeader), header.SerializeAsString());
    for (const auto& [key, value] : ReadIndexes()) batch.Delete(key);
    store.Write(batch);
    machine.Reload();
  }

  Records ReadIndexes() const {
    Records records;
    for (const Table table : {Table::kGroupChunk, Table::kDigest}) {
      machine.GetState().ScanPrefix(MakeKey(table), [&](std::string_view key, std::string_view value) {
        return records.emplace(key, value).second;
      });
    }
    return records;
  }

  // Adds the records that the shard reads to record_count. Calls `between_pages` after each page.
  std::set<ChunkId> ListChunks(const std::set<uint32_t>& groups, FunctionRef<void()> between_pages = [] {}) {
    std::set<ChunkId> chunks;
    pb::ListGroupChunksRequest request;
    request.mutable_groups()->Add(groups.begin(), groups.end());
    do {
      const pb::ListGroupChunksResponse page = ListGroupChunks(machine.GetState(), request, 100);
      for (const pb::ChunkId& id : page.chunks()) {
        EXPECT_TRUE(groups.contains(GetPlacementGroup(ChunkId::FromProto(id))));
        chunks.insert(ChunkId::FromProto(id));
      }
      record_count += page.scanned_count();
      request.set_cursor(page.cursor());
      between_pages();
    } while (!request.cursor().empty());
    return chunks;
  }

  bool IsIndexed() const { return machine.GetState().header().is_inventory_indexed(); }

  sim::Random random{1};
  uint64_t record_count = 0;
};

class NodeCountTest : public InventoryIndexTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(NodeCountTest, PassOfAllNodesReadsEachChunkOnceForEachReplica) {
  constexpr uint64_t kChunkCount = 20'000;
  for (int index = 0; index < 20; ++index) WriteFile(std::to_string(index), kChunkCount / 20);
  std::vector<std::set<uint32_t>> node_groups(GetParam());
  for (uint32_t group = 0; group < kPlacementGroupCount; ++group) {
    const uint64_t first_node = random.GetNext() % GetParam();
    for (uint64_t replica = 0; replica < 3; ++replica) node_groups[(first_node + replica) % GetParam()].insert(group);
  }
  uint64_t replica_count = 0;
  for (const std::set<uint32_t>& groups : node_groups) replica_count += ListChunks(groups).size();
  EXPECT_EQ(replica_count, 3 * kChunkCount);
  // The record after a group shows its end.
  EXPECT_LE(record_count, 3 * (kChunkCount + kPlacementGroupCount));
}

INSTANTIATE_TEST_SUITE_P(Nodes, NodeCountTest, testing::Values(3, 20, 200));

TEST_F(InventoryIndexTest, ListingIsCompleteWhenTheIndexAppearsOrDisappears) {
  WriteFile("file", 2000);
  std::set<uint32_t> groups;
  for (uint32_t group = 0; group < kPlacementGroupCount; group += 3) groups.insert(group);
  const std::set<ChunkId> expected = ListChunks(groups);
  ASSERT_GT(expected.size(), 500);
  EXPECT_EQ(ListChunks(groups, [this] { DropIndexes(); }), expected);
  EXPECT_EQ(ListChunks(groups, [this] { IndexRecords(500); }), expected);
  EXPECT_TRUE(IsIndexed());
}

TEST_F(InventoryIndexTest, MigrationBesideChangesEndsWithTheIndexesOfAnUndisturbedOne) {
  std::vector<std::string> names;
  const auto change_files = [&] {
    const std::string name = std::to_string(last_index);
    random.Draw(0.5) ? ImportFile(name) : void(WriteFile(name, 3));
    names.push_back(name);
    if (!random.Draw(0.4)) return;
    std::swap(names[random.GetNext() % names.size()], names.back());
    RemoveFile(names.back());
    names.pop_back();
  };
  for (int count = 0; count < 200; ++count) change_files();
  DropIndexes();
  EXPECT_FALSE(ListDigests(machine.GetState(), 0, 10).is_indexed());
  int entry_count = 0;
  for (; !IsIndexed(); ++entry_count) {
    IndexRecords(7);
    change_files();
    if (random.Draw(0.1)) machine.Reload();
  }
  EXPECT_GT(entry_count, 50);
  const Records records = ReadIndexes();
  DropIndexes();
  IndexRecords(UINT32_MAX);
  EXPECT_EQ(ReadIndexes(), records);
  EXPECT_EQ(ListDigests(machine.GetState(), 0, 10).entries().at(0).digest().holders_size(), 2);
}

TEST_F(InventoryIndexTest, EarlierCommandVersionBuildsNoIndex) {
  WriteFile("file", 1);
  DropIndexes();
  command_version = pb::COMMAND_VERSION_SPLIT_DIRECTORIES;
  IndexRecords(100);
  ImportFile("stub");
  WriteFile("other", 1);
  EXPECT_FALSE(IsIndexed());
  EXPECT_TRUE(ReadIndexes().empty());
}

// Its copies stay on the archive nodes for purge_delay, and their ranges would differ all that time.
TEST_F(InventoryIndexTest, DeletedOrSupersededObjectKeepsItsDigestUntilThePurge) {
  ImportFile("deleted");
  ImportFile("superseded");
  const Records records = ReadIndexes();
  RemoveFile("deleted");
  EXPECT_EQ(ReadIndexes(), records);

  ShardState state(kFirstShard, store);
  state.BeginEntry(++last_index, 0, command_version);
  pb::Inode inode = *state.GetInode(GetEntry(kRootFid, "superseded").fid());
  hsm::RetireObject(state, inode);
  state.PutInode(inode);
  WriteBatch batch;
  state.FinishEntry(batch);
  EXPECT_EQ(ReadIndexes(), records);
}

TEST_F(InventoryIndexTest, EmptyFileChangesNoIndex) {
  ImportFile("stub");
  const Records records = ReadIndexes();
  Create(kRootFid, "empty");
  EXPECT_EQ(ReadIndexes(), records);
  RemoveFile("empty");
  EXPECT_EQ(ReadIndexes(), records);
}

}  // namespace
}  // namespace firn::meta
