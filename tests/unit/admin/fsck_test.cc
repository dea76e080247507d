#include "admin/fsck.h"

#include <sys/stat.h>

#include <gmock/gmock.h>

#include "fake_cluster.h"

namespace firn {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr NodeId kDataNode = FakeCluster::kFirstDataNode;
constexpr NodeId kArchiveNode = FakeCluster::kFirstArchiveNode;
constexpr int kFileCount = 20;

// /outer/inner, on different shards, and files in both that each have two chunks and an archive object.
class FsckTest : public testing::Test {
 public:
  FsckTest() {
    for (int index = 0; index < kFileCount; ++index) {
      const Fid parent = index % 2 == 0 ? outer : inner;
      files.push_back(cluster.CreateInode(parent, fmt::format("file{}", index), S_IFREG, GetShard(parent)));
      chunks.push_back(cluster.AddChunk(files.back()));
      chunks.push_back(cluster.AddChunk(files.back()));
      objects.push_back(cluster.AddObject(files.back()));
    }
  }

  pb::FsckReport RunCheck() { return world.Run(RunFsck(world.GetNetwork(), cluster.config)); }

  void ExpectClean() {
    const pb::FsckReport report = RunCheck();
    EXPECT_TRUE(IsClean(report)) << report.DebugString();
  }

  void ExpectOnlyError(const std::string& text) {
    const pb::FsckReport report = RunCheck();
    EXPECT_THAT(report.errors(), ElementsAre(HasSubstr(text)));
    EXPECT_FALSE(IsClean(report));
  }

  void ExpectOnlyCount(const std::string& field_name, uint64_t count) {
    pb::FsckReport report = RunCheck();
    EXPECT_FALSE(IsClean(report));
    const auto* field = pb::FsckReport::descriptor()->FindFieldByName(field_name);
    EXPECT_EQ(pb::FsckReport::GetReflection()->GetUInt64(report, field), count);
    pb::FsckReport::GetReflection()->ClearField(&report, field);
    EXPECT_TRUE(IsClean(report)) << report.DebugString();
  }

  sim::World world;
  FakeCluster cluster{world};
  Fid outer = cluster.CreateInode(kRootFid, "outer", S_IFDIR, 2);
  Fid inner = cluster.CreateInode(outer, "inner", S_IFDIR, 1);
  std::vector<Fid> files;
  std::vector<ChunkId> chunks;
  std::vector<ObjectId> objects;
};

TEST_F(FsckTest, ScansEverythingOfAHealthyCluster) {
  const pb::FsckReport report = RunCheck();
  EXPECT_TRUE(IsClean(report)) << report.DebugString();
  EXPECT_EQ(report.scanned_inodes(), kFileCount + 3);
  EXPECT_EQ(report.scanned_chunks(), 2 * kFileCount);
  EXPECT_EQ(report.scanned_archive_objects(), kFileCount);
}

TEST_F(FsckTest, AcceptsHardLinksAndOrphans) {
  cluster.entries[{inner, "link"}] = cluster.entries.at({outer, "file0"});
  cluster.inodes[files[0]].set_link_count(2);
  const pb::Attributes removed = cluster.inodes[files[1]];
  cluster.Unlink(inner, "file1");
  (cluster.inodes[files[1]] = removed).set_link_count(0);
  cluster.counters[1].set_orphans(1);
  ExpectClean();
}

TEST_F(FsckTest, FindsAnEntryWithoutAnInode) {
  pb::DirectoryEntry& entry = cluster.entries[{inner, "bad\xFF"}];
  entry.set_name("bad\xFF");
  entry.set_fid(MakeFid(2, 999));
  entry.set_type(S_IFREG);
  ExpectOnlyError("does not exist, but \"bad\\377\"");
}

TEST_F(FsckTest, FindsAnInodeWithoutAName) {
  cluster.entries.erase({inner, "file3"});
  ExpectOnlyError("has 0 names instead of 1");
}

TEST_F(FsckTest, FindsALinkCountThatIsTooLow) {
  cluster.entries[{inner, "link"}] = cluster.entries.at({outer, "file0"});
  ExpectOnlyError("has 2 names instead of 1");
}

TEST_F(FsckTest, FindsAWrongEntryType) {
  cluster.entries.at({outer, "file0"}).set_type(S_IFLNK);
  ExpectOnlyError("contradicts \"file0\"");
}

TEST_F(FsckTest, FindsAWrongParent) {
  cluster.inodes[inner].set_parent(kRootFid);
  ExpectOnlyError("contradicts \"inner\"");
}

TEST_F(FsckTest, FindsAWrongDirectoryLinkCount) {
  cluster.inodes[outer].set_link_count(2);
  ExpectOnlyError("has link count 2, but 1 subdirectories");
}

TEST_F(FsckTest, FindsEntriesOfAMissingDirectory) {
  cluster.entries[{MakeFid(1, 999), "file1"}] = cluster.entries.extract({inner, "file1"}).mapped();
  ExpectOnlyError("does not exist, but has 1 entries");
}

TEST_F(FsckTest, FindsEntriesOfAFile) {
  cluster.Rename(inner, "file1", files[0], "file1");
  ExpectOnlyError("is not a directory, but has 1 entries");
}

TEST_F(FsckTest, FindsALoopWhoseLinkCountsAreRight) {
  cluster.Rename(kRootFid, "outer", inner, "outer");
  EXPECT_THAT(RunCheck().errors(), ElementsAre(HasSubstr("form a loop"), HasSubstr("form a loop")));
}

TEST_F(FsckTest, FindsAWrongCounter) {
  cluster.counters[2].set_files(11);
  ExpectOnlyError("shard 2 counts 11 files, but has 10");
}

TEST_F(FsckTest, FindsWrongUsage) {
  cluster.usage_error.resident_bytes = 5;
  ExpectOnlyError("0 bytes and 5 resident bytes for user 0, but has");
}

TEST_F(FsckTest, FindsAnActionThatIsNotCounted) {
  cluster.inodes[files[0]].set_action(pb::ACTION_RESTORE);
  ExpectOnlyError("shard 2 counts 0 actions, but has 1");
}

TEST_F(FsckTest, ReportsTheErrorsThatAShardFinds) {
  cluster.inode_errors[files[4]] = "extents overlap";
  ExpectOnlyError("extents overlap");
}

TEST_F(FsckTest, CountsLeakedTemporaryFiles) {
  cluster.leaked_temporary_files_per_shard = 2;
  ExpectOnlyCount("leaked_temporary_files", 4);
}

TEST_F(FsckTest, CountsMissingAndBadReplicas) {
  cluster.stored_chunks[kDataNode].erase(chunks.front());
  cluster.stored_chunks[kDataNode].erase(chunks.back());
  cluster.stored_chunks[kDataNode + 1][chunks[7]] = true;
  ExpectOnlyCount("missing_chunks", 3);
}

TEST_F(FsckTest, CountsAllChunksOfAWipedNode) {
  cluster.stored_chunks[kDataNode + 2].clear();
  ExpectOnlyCount("missing_chunks", chunks.size());
}

TEST_F(FsckTest, CountsLeakedChunksOfAnyFid) {
  for (Fid fid : {Fid{5}, files[0], files[1], MakeFid(1, 999), MakeFid(2, 999), MakeFid(77, 1)}) {
    cluster.stored_chunks[kDataNode][{fid, 1, 12345}] = false;
  }
  ExpectOnlyCount("leaked_chunks", 6);
}

TEST_F(FsckTest, CountsMissingBadAndDifferentCopies) {
  cluster.stored_copies[kArchiveNode].erase(objects[0]);
  cluster.stored_copies[kArchiveNode][objects[5]].set_is_bad(true);
  cluster.stored_copies[kArchiveNode + 1][objects[19]].set_checksum(1);
  ExpectOnlyCount("missing_archive_objects", 3);
}

TEST_F(FsckTest, CountsLeakedCopies) {
  cluster.referenced_objects.erase(objects[8]);
  ExpectOnlyCount("leaked_archive_objects", 2);
}

TEST_F(FsckTest, AcceptsUncommittedChunksAndObjectsThatAwaitTheirPurge) {
  cluster.pending_chunks.insert(cluster.referenced_chunks.extract(chunks[3]));
  cluster.referenced_objects.erase(objects[8]);
  cluster.pending_objects.insert(objects[8]);
  ExpectClean();
}

TEST_F(FsckTest, WaitsForALateReplicaAndALateDeletion) {
  cluster.stored_chunks[kDataNode].erase(chunks[0]);
  cluster.referenced_chunks.erase(chunks[1]);
  cluster.before_each_request = [this, repair_time = world.GetNow() + 3s] {
    if (world.GetNow() < repair_time) return;
    cluster.stored_chunks[kDataNode][chunks[0]] = false;
    for (auto& [node, stored] : cluster.stored_chunks) stored.erase(chunks[1]);
  };
  ExpectClean();
}

TEST_F(FsckTest, WaitsForTheCollectionOfAChunkThatWasNeverCommitted) {
  cluster.referenced_chunks.erase(chunks[1]);
  cluster.before_each_request = [this, collection_time = world.GetNow() + 16s] {
    if (world.GetNow() < collection_time) return;
    for (auto& [node, stored] : cluster.stored_chunks) stored.erase(chunks[1]);
  };
  ExpectClean();
}

TEST_F(FsckTest, ReportsAnUnreachableNodeInsteadOfMissingChunks) {
  world.GetNode(kDataNode).Pause();
  const pb::FsckReport report = RunCheck();
  EXPECT_THAT(report.errors(), ElementsAre(HasSubstr("cannot scan data1")));
  EXPECT_EQ(report.missing_chunks(), 0);
}

TEST_F(FsckTest, ReportsUnreachableShards) {
  for (NodeId node : {1, 2, 3}) world.GetNode(node).Pause();
  EXPECT_THAT(RunCheck().errors(), Contains(HasSubstr("cannot scan shard 2")));
}

// Before each request it renames a file or a directory between shards, and replaces a file that has a chunk.
class ConcurrentChangeTest : public FsckTest {
 public:
  ConcurrentChangeTest() {
    for (int index = 0; index < 6; ++index) {
      const std::string name = fmt::format("moving{}", index);
      const Fid fid = cluster.CreateInode(outer, name, index % 2 == 0 ? S_IFDIR : S_IFREG, 1 + index / 3);
      if (index % 2 == 0) cluster.CreateInode(fid, "child", S_IFREG, GetShard(fid));
    }
    CreateTemporaryFile();
    cluster.before_each_request = [this] {
      const std::string name = fmt::format("moving{}", GetRandom() % 6);
      const bool is_outer = cluster.entries.contains({outer, name});
      cluster.Rename(is_outer ? outer : inner, name, is_outer ? inner : outer, name);
      cluster.Unlink(inner, "temporary");
      cluster.referenced_chunks.erase(temporary_chunk);
      for (auto& [node, stored] : cluster.stored_chunks) stored.erase(temporary_chunk);
      CreateTemporaryFile();
    };
  }

  void CreateTemporaryFile() {
    temporary_chunk = cluster.AddChunk(cluster.CreateInode(inner, "temporary", S_IFREG, 2));
  }

  ChunkId temporary_chunk;
};

TEST_F(ConcurrentChangeTest, GivesNoFalseError) {
  for (int run = 0; run < 100; ++run) ExpectClean();
}

TEST_F(ConcurrentChangeTest, StillFindsAFault) {
  cluster.inodes[files[2]].set_link_count(2);
  ExpectOnlyError("has 1 names instead of 2");
}

}  // namespace
}  // namespace firn
