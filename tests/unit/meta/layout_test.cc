#include "meta/state/layout.h"

#include <random>
#include <set>

#include "meta/state/garbage.h"
#include "state_machine_fixture.h"

namespace firn::meta {
namespace {

class LayoutTest : public StateMachineFixture {
 protected:
  ChunkId MakeChunkId() { return {fid, last_index, ++last_nonce}; }

  ErrorCode Commit(const ChunkId& chunk, uint64_t offset, uint64_t length, bool is_append = false) {
    pb::Command command = MakeRequest();
    pb::CommitWrite& commit = *command.mutable_mutate()->mutable_mutation()->mutable_commit_write();
    commit.set_fid(fid);
    commit.set_is_append(is_append);
    pb::Extent& extent = *commit.add_extents();
    extent.set_offset(offset);
    extent.set_length(length);
    *extent.mutable_chunk() = chunk.ToProto();
    return Apply(command).error();
  }

  ErrorCode Truncate(uint64_t size) {
    pb::Command command = MakeRequest();
    pb::SetAttributes& change = *command.mutable_mutate()->mutable_mutation()->mutable_set_attributes();
    change.set_fid(fid);
    change.set_size(size);
    return Apply(command).error();
  }

  // For each byte, its chunk's nonce and its offset in that chunk; zeros for a hole.
  using ByteMap = std::vector<std::pair<uint64_t, uint64_t>>;

  ByteMap ReadByteMap() const {
    const pb::Inode inode = GetInode(fid);
    ByteMap bytes(inode.attributes().size());
    for (uint64_t offset = 0; offset < bytes.size();) {
      const pb::Layout layout = *ReadLayout(machine.GetState(), inode, offset, 3);
      for (const pb::Extent& extent : layout.extents()) {
        for (uint64_t index = 0; index < extent.length(); ++index) {
          bytes.at(extent.offset() + index) = {extent.chunk().nonce(), extent.chunk_offset() + index};
        }
      }
      offset = layout.end();
    }
    return bytes;
  }

  const Fid fid = Create(kRootFid, "file");
  uint64_t last_nonce = 0;
};

TEST_F(LayoutTest, RandomWritesAndTruncatesMatchAByteMap) {
  std::mt19937 random(1);
  ByteMap expected;
  std::vector<ChunkId> chunks;
  for (int round = 0; round < 500; ++round) {
    const uint64_t length = 1 + random() % 40;
    const int operation = static_cast<int>(random() % 10);
    const uint64_t offset = operation == 1 ? expected.size() : random() % 300;
    if (operation == 0) {
      ASSERT_EQ(Truncate(offset), pb::OK);
      expected.resize(offset);
    } else {
      chunks.push_back(MakeChunkId());
      ASSERT_EQ(Commit(chunks.back(), operation == 1 ? 0 : offset, length, operation == 1), pb::OK);
      expected.resize(std::max(expected.size(), offset + length));
      for (uint64_t index = 0; index < length; ++index) expected[offset + index] = {last_nonce, index};
    }
    ASSERT_EQ(ReadByteMap(), expected);
  }

  std::set<uint64_t> live_nonces;
  for (const auto& [nonce, offset] : expected) live_nonces.insert(nonce);
  for (const ChunkId& chunk : chunks) {
    EXPECT_EQ(GetChunkVerdict(machine.GetState(), chunk) == pb::VERDICT_LIVE, live_nonces.contains(chunk.nonce));
  }
}

TEST_F(LayoutTest, FencedChunkCannotBeCommittedButALaterEpochCan) {
  const ChunkId abandoned = MakeChunkId();
  EXPECT_EQ(GetChunkVerdict(machine.GetState(), abandoned), pb::VERDICT_PENDING);
  pb::Command fence;
  *fence.mutable_fence_chunks()->add_chunks() = abandoned.ToProto();
  Apply(fence);
  EXPECT_EQ(GetChunkVerdict(machine.GetState(), abandoned), pb::VERDICT_GARBAGE);
  EXPECT_EQ(Commit(abandoned, 0, 10), pb::EPOCH_FENCED);
  EXPECT_EQ(Commit(MakeChunkId(), 0, 10), pb::OK);
}

TEST_F(LayoutTest, RemovedChunkCannotBeCommittedAgain) {
  const ChunkId removed = MakeChunkId();
  const ChunkId concurrent = MakeChunkId();
  ASSERT_EQ(Commit(removed, 0, 10), pb::OK);
  ASSERT_EQ(Truncate(0), pb::OK);
  EXPECT_EQ(Commit(removed, 0, 10), pb::EPOCH_FENCED);
  EXPECT_EQ(Commit(concurrent, 0, 10), pb::OK);

  pb::Command trim;
  trim.set_trim_chunk_events(UINT64_MAX);
  Apply(trim);
  EXPECT_FALSE(machine.GetState().Get(MakeKey(Table::kRemovedChunk, removed)));
  EXPECT_EQ(Commit(removed, 0, 10), pb::EPOCH_FENCED);
  EXPECT_EQ(Commit(MakeChunkId(), 0, 10), pb::OK);
}

TEST_F(LayoutTest, OrphanKeepsItsChunksUntilItIsCollected) {
  const ChunkId chunk = MakeChunkId();
  ASSERT_EQ(Commit(chunk, 0, 10), pb::OK);
  ASSERT_EQ(Apply(MakeRequest(PlanRemove(kRootFid, GetEntry(kRootFid, "file")))).error(), pb::OK);
  EXPECT_EQ(GetChunkVerdict(machine.GetState(), chunk), pb::VERDICT_LIVE);
  pb::Command collection;
  collection.mutable_collect_orphans()->add_fids(fid);
  Apply(collection);
  EXPECT_TRUE(effects.has_chunk_events);
  EXPECT_EQ(GetChunkVerdict(machine.GetState(), chunk), pb::VERDICT_GARBAGE);
}

}  // namespace
}  // namespace firn::meta
