#include <random>
#include <set>

#include "common/extents.h"
#include "common/limits.h"
#include "meta/hsm/file_actions.h"
#include "meta/state/extent_store.h"
#include "meta/state/layout.h"
#include "state_machine_fixture.h"

namespace firn::meta {
namespace {

// Counts the records that are read and written, and the deletion markers that scans pass in a log-structured store.
class CountingStore final : public KeyValueStore {
 public:
  explicit CountingStore(KeyValueStore& base) : base_(base) {}

  std::optional<std::string> Get(std::string_view key) const override {
    ++record_count_;
    return base_.Get(key);
  }

  void Scan(std::string_view begin, std::string_view end, Visitor visitor) const override {
    std::string last_key(end);
    base_.Scan(begin, end, [&](std::string_view key, std::string_view value) {
      ++record_count_;
      const bool should_continue = visitor(key, value);
      if (!should_continue) last_key = key;
      return should_continue;
    });
    ++record_count_;
    marker_count_ += std::distance(markers_.lower_bound(std::string(begin)), markers_.lower_bound(last_key));
  }

  void Write(const WriteBatch& batch) override {
    record_count_ += batch.operations.size();
    for (const WriteBatch::Operation& operation : batch.operations) {
      if (operation.kind == WriteBatch::Kind::kDelete) markers_.insert(operation.key);
    }
    base_.Write(batch);
  }

  Task<Status> Sync() override { return base_.Sync(); }
  std::unique_ptr<KeyValueReader> CreateSnapshot() override { return base_.CreateSnapshot(); }

  uint64_t TakeRecordCount() { return std::exchange(record_count_, 0); }
  uint64_t TakeMarkerCount() { return std::exchange(marker_count_, 0); }

 private:
  KeyValueStore& base_;
  std::set<std::string> markers_;
  mutable uint64_t record_count_ = 0;
  mutable uint64_t marker_count_ = 0;
};

class FragmentedLayoutTest : public StateMachineFixture {
 protected:
  // For each byte, its chunk's nonce and its offset in that chunk; zeros for a hole.
  using ByteMap = std::vector<std::pair<uint64_t, uint64_t>>;

  static constexpr uint64_t kMaxRecordCount = 4 * kExtentBudget;
  static constexpr uint64_t kFirstRestoredNonce = 1'000'000;

  ErrorCode ApplyCounted(pb::Command command) {
    counted_machine.Reload();
    counting_store.TakeRecordCount();
    command.set_version(command_version);
    WriteBatch batch;
    const ErrorCode error = counted_machine.Apply(++last_index, command, batch).result.error();
    max_record_count = std::max(max_record_count, counting_store.TakeRecordCount());
    machine.Reload();
    return error;
  }

  void Mutate(const pb::Mutation& mutation) {
    pb::Command command = MakeRequest();
    *command.mutable_mutate()->mutable_mutation() = mutation;
    ASSERT_EQ(ApplyCounted(command), pb::OK);
  }

  // One commit, whose ranges are back to back in one chunk.
  void Write(const std::vector<FileRange>& ranges) {
    pb::Mutation mutation;
    mutation.mutable_commit_write()->set_fid(fid);
    const ChunkId chunk{fid, last_index, ++last_nonce};
    for (uint64_t chunk_offset = 0; const FileRange& range : ranges) {
      pb::Extent& extent = *mutation.mutable_commit_write()->add_extents();
      extent.set_offset(range.begin);
      extent.set_length(range.end - range.begin);
      *extent.mutable_chunk() = chunk.ToProto();
      extent.set_chunk_offset(chunk_offset);
      expected.resize(std::max(expected.size(), range.end));
      for (uint64_t offset = range.begin; offset < range.end; ++offset) expected[offset] = {last_nonce, chunk_offset++};
    }
    Mutate(mutation);
  }

  void WriteFragments(uint64_t offset, uint64_t count, uint64_t length = 2, uint64_t stride = 3) {
    std::vector<FileRange> ranges;
    for (uint64_t index = 0; index < count; ++index) {
      ranges.push_back({offset + index * stride, offset + index * stride + length});
      if (ranges.size() == 4000 || index + 1 == count) Write(std::exchange(ranges, {}));
    }
  }

  void Truncate(uint64_t size) {
    pb::Mutation mutation;
    mutation.mutable_set_attributes()->set_fid(fid);
    mutation.mutable_set_attributes()->set_size(size);
    Mutate(mutation);
    expected.resize(size);
  }

  void Punch(uint64_t begin, uint64_t end) {
    pb::Mutation mutation;
    pb::Allocate& request = *mutation.mutable_allocate();
    request.set_fid(fid);
    request.set_offset(begin);
    request.set_length(end - begin);
    request.set_punch_hole(true);
    request.set_keep_size(true);
    Mutate(mutation);
    for (; begin < std::min(end, expected.size()); ++begin) expected[begin] = {};
  }

  // Applies `change` as one log entry.
  void ChangeInode(FunctionRef<void(ShardState&, pb::Inode&)> change) {
    ShardState state(kFirstShard, counting_store);
    counting_store.TakeRecordCount();
    state.BeginEntry(++last_index, 0, command_version);
    pb::Inode inode = GetInode(fid);
    change(state, inode);
    state.PutInode(inode);
    WriteBatch batch;
    state.FinishEntry(batch);
    max_record_count = std::max(max_record_count, counting_store.TakeRecordCount());
    machine.Reload();
  }

  void Release() {
    ChangeInode([](ShardState& state, pb::Inode& inode) {
      inode.mutable_hsm()->mutable_object()->set_size(inode.attributes().size());
      hsm::ReleaseContent(state, inode);
    });
    expected.assign(expected.size(), {});
  }

  // Returns the command that completes the restore. `expected` becomes the content after it.
  pb::Command StartRestore(uint64_t chunk_size) {
    pb::Command command;
    pb::Completion& completion = *command.mutable_hsm()->mutable_complete()->add_completions();
    ChangeInode([&](ShardState& state, pb::Inode& inode) {
      hsm::FileActions actions(state, inode);
      actions.QueueRestore(0, hsm::RestoreCause::kRequest);
      *completion.mutable_attempt() = actions.StartAttempt(/*mover=*/9).attempt();
      actions.Store();
    });
    pb::RestoredContent& content = *completion.mutable_restored();
    content.set_first_nonce(kFirstRestoredNonce);
    content.set_chunk_size(chunk_size);
    content.set_length(GetInode(fid).released_length());
    content.add_runs()->set_count((content.length() + chunk_size - 1) / chunk_size);
    for (uint64_t offset = 0; offset < content.length(); ++offset) {
      if (expected[offset].first == 0)
        expected[offset] = {kFirstRestoredNonce + offset / chunk_size, offset % chunk_size};
    }
    return command;
  }

  void FinishRestore(const pb::Command& completion) {
    for (int entry_count = 0; GetInode(fid).attributes().is_released(); ++entry_count) {
      ASSERT_LT(entry_count, 1000);
      ApplyCounted(completion);
    }
  }

  void Remove() {
    ASSERT_EQ(Apply(MakeRequest(PlanRemove(kRootFid, GetEntry(kRootFid, "file")))).error(), pb::OK);
    pb::Command command;
    command.mutable_collect_orphans()->add_fids(fid);
    ApplyCounted(command);
  }

  // Returns false if no cleanup is queued.
  bool CleanOnce() {
    if (CountRecords(Table::kLayoutCleanup) == 0) return false;
    pb::Command command;
    command.mutable_clean_layouts()->add_fids(fid);
    ApplyCounted(command);
    return true;
  }

  void FinishCleanup() {
    for (int entry_count = 0; CleanOnce(); ++entry_count) ASSERT_LT(entry_count, 1000);
  }

  size_t CountRecords(Table table) const {
    const auto& entries = store.GetEntries();
    return std::distance(entries.lower_bound(MakeKey(table)), entries.lower_bound(GetPrefixEnd(MakeKey(table))));
  }

  std::vector<pb::Extent> ReadExtents() const {
    std::vector<pb::Extent> extents;
    for (uint64_t offset = 0; offset != kMaxOffset;) {
      const pb::Layout layout = *ReadLayout(machine.GetState(), GetInode(fid), offset, kMaxBatchSize);
      extents.insert(extents.end(), layout.extents().begin(), layout.extents().end());
      offset = layout.end();
    }
    return extents;
  }

  // Checks the content, and all that is counted.
  void CheckState() const {
    const pb::Inode inode = GetInode(fid);
    ByteMap bytes(inode.attributes().size());
    uint64_t resident_bytes = 0;
    std::set<ChunkId> chunks;
    for (const pb::Extent& extent : ReadExtents()) {
      for (uint64_t index = 0; index < extent.length() && extent.has_chunk(); ++index, ++resident_bytes) {
        bytes.at(extent.offset() + index) = {extent.chunk().nonce(), extent.chunk_offset() + index};
      }
      if (extent.has_chunk()) chunks.insert(ChunkId::FromProto(extent.chunk()));
    }
    ASSERT_TRUE(bytes == expected);
    EXPECT_LE(resident_bytes, inode.resident_bytes());
    EXPECT_GE(resident_bytes + GetMaxOvercount(inode), inode.resident_bytes());
    EXPECT_EQ(machine.GetState().header().counters().resident_bytes(), inode.resident_bytes());
    EXPECT_EQ(CountRecords(Table::kExtent), inode.extent_count());
    for (const ChunkId& chunk : chunks) ASSERT_TRUE(machine.GetState().Get(MakeKey(Table::kChunk, chunk)));
    EXPECT_TRUE(inode.has_layout_cleanup() || CountRecords(Table::kChunk) == chunks.size());
  }

  CountingStore counting_store{store};
  ShardStateMachine counted_machine{kFirstShard, counting_store};
  const Fid fid = Create(kRootFid, "file");
  uint64_t last_nonce = 0;
  uint64_t max_record_count = 0;
  ByteMap expected;
};

// The parameter is the number of extents. One limit holds for each.
class EntryWorkTest : public FragmentedLayoutTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override { WriteFragments(0, GetParam()); }

  void TearDown() override {
    if (machine.GetState().GetInode(fid)) CheckState();
    FinishCleanup();
    if (machine.GetState().GetInode(fid)) CheckState();
    EXPECT_LE(max_record_count, kMaxRecordCount);
  }

  const uint64_t size = 3 * GetParam() - 1;
};

INSTANTIATE_TEST_SUITE_P(ExtentCounts, EntryWorkTest, testing::Values(20'000, 80'000));

TEST_P(EntryWorkTest, TruncationToAFewExtentsIsCountedAtOnce) {
  Truncate(31);
  EXPECT_EQ(GetInode(fid).resident_bytes(), 21);
}

TEST_P(EntryWorkTest, Truncation) { Truncate(size / 2); }

TEST_P(EntryWorkTest, RewriteDuringTheCleanup) {
  Truncate(0);
  WriteFragments(1, GetParam());
}

TEST_P(EntryWorkTest, PunchedHole) { Punch(size / 4, size - 10); }

TEST_P(EntryWorkTest, Overwrite) { Write({{1, size / 2}, {size / 2 + 2, size - 10}}); }

TEST_P(EntryWorkTest, Release) {
  Release();
  EXPECT_EQ(GetInode(fid).resident_bytes(), 0);
}

TEST_P(EntryWorkTest, LastWriteToAReleasedFile) {
  Release();
  WriteFragments(0, size / 2, 2, 2);
  Write({{size - 1, size}});
  FinishCleanup();
  EXPECT_FALSE(GetInode(fid).attributes().is_released());
}

TEST_P(EntryWorkTest, RestoreOfManyChunks) {
  Release();
  FinishRestore(StartRestore(/*chunk_size=*/3));
}

TEST_P(EntryWorkTest, RestoreBelowManyWritesAndHoles) {
  Release();
  WriteFragments(0, GetParam() - 10);
  const pb::Command completion = StartRestore(/*chunk_size=*/size / 3);
  Punch(size / 4, size / 2);
  FinishRestore(completion);
  EXPECT_TRUE(std::ranges::none_of(ReadExtents(), IsHoleExtent));
}

TEST_P(EntryWorkTest, Removal) {
  Remove();
  EXPECT_FALSE(machine.GetState().GetInode(fid));
  EXPECT_EQ(machine.GetState().header().counters().resident_bytes(), 0);
  FinishCleanup();
  EXPECT_EQ(CountRecords(Table::kExtent), 0);
  EXPECT_EQ(CountRecords(Table::kChunk), 0);
  EXPECT_EQ(machine.GetState().header().counters().resident_bytes(), 0);
}

TEST_F(FragmentedLayoutTest, EntryOfAnEarlierFormatRemovesAllExtentsItself) {
  command_version = pb::COMMAND_VERSION_PARENTS;
  WriteFragments(0, 20'000);
  Truncate(31);
  EXPECT_EQ(CountRecords(Table::kExtent), 11);
  EXPECT_EQ(GetInode(fid).attributes().replaced_bytes(), 0);
  EXPECT_EQ(ReadExtents()[0].chunk_length(), 0);
}

TEST_F(FragmentedLayoutTest, CommitPassesEachDeletionMarkerOnce) {
  constexpr uint64_t kCount = 2000;
  WriteFragments(0, kCount, 100, 100);
  Write({{0, 100 * kCount}});
  counting_store.TakeMarkerCount();
  Write(std::vector<FileRange>(kCount, {8, 16}));
  EXPECT_LE(counting_store.TakeMarkerCount(), 2 * kCount);
  WriteFragments(20, kCount, 8, 16);
  EXPECT_LE(counting_store.TakeMarkerCount(), 2 * kCount);
  Truncate(0);
  counting_store.TakeMarkerCount();
  WriteFragments(0, kCount);
  EXPECT_LE(counting_store.TakeMarkerCount(), 2 * kCount);
  CheckState();
}

TEST_F(FragmentedLayoutTest, RandomChangesDuringCleanupsMatchAByteMap) {
  constexpr uint64_t kSize = 60'000;
  std::mt19937 random(1);
  int unclean_round_count = 0;
  for (int round = 0; round < 120; ++round) {
    const uint64_t begin = random() % kSize;
    const uint64_t end = begin + 1 + random() % (kSize - begin);
    std::vector<FileRange> ranges(1 + random() % 40);
    for (FileRange& range : ranges) {
      range.begin = random() % kSize;
      range.end = range.begin + 1 + random() % 4000;
    }
    const uint64_t operation = random() % 10;
    if (operation == 0) Truncate(begin);
    if (operation == 1) Punch(begin, end);
    if (operation == 2) Write({{begin, end}});
    if (operation == 3 || operation == 4) Write(ranges);
    if (operation == 5) CleanOnce();
    if (operation == 6 && round % 2 == 0) FinishCleanup();
    if (operation > 6) WriteFragments(begin / 2, 10'000);
    ASSERT_NO_FATAL_FAILURE(CheckState()) << "round " << round;
    unclean_round_count += GetInode(fid).layout_cleanup().segments_size() > 1 ? 1 : 0;
  }
  EXPECT_GT(unclean_round_count, 10);
  FinishCleanup();
  CheckState();
}

TEST_F(FragmentedLayoutTest, ChunkOfDiscardedExtentsIsNotUsed) {
  WriteFragments(0, 20'000);
  const ChunkId first_chunk = ChunkId::FromProto(ReadExtents().front().chunk());
  const ChunkId last_chunk = ChunkId::FromProto(ReadExtents().back().chunk());
  Truncate(10);
  ASSERT_TRUE(machine.GetState().Get(MakeKey(Table::kChunk, last_chunk)));
  EXPECT_FALSE(UsesAnyChunk(machine.GetState(), fid, {last_chunk}));
  EXPECT_TRUE(UsesAnyChunk(machine.GetState(), fid, {first_chunk, last_chunk}));
}

TEST_F(FragmentedLayoutTest, SwapDoesNotReferToAChunkThatWasFreedBetweenItsSteps) {
  constexpr uint64_t kSize = 30'000;
  Write({{0, kSize}});
  Release();
  WriteFragments(0, kSize / 3);
  const pb::Command completion = StartRestore(/*chunk_size=*/kSize);
  ApplyCounted(completion);
  const uint64_t released_length = GetInode(fid).released_length();
  ASSERT_TRUE(released_length != 0 && released_length < kSize);
  Truncate(released_length);
  FinishCleanup();
  ApplyCounted(completion);
  EXPECT_TRUE(GetInode(fid).attributes().is_released());
  EXPECT_EQ(GetInode(fid).hsm().temporary_epoch(), 0);
  FinishRestore(StartRestore(/*chunk_size=*/kSize));
  CheckState();
}

TEST_F(FragmentedLayoutTest, LostChunkOfAnUnfinishedSwapRestartsTheRestore) {
  constexpr uint64_t kSize = 30'000;
  Write({{0, kSize}});
  Release();
  ChangeInode([](ShardState& /*state*/, pb::Inode& inode) {
    inode.mutable_hsm()->set_archived_data_version(inode.attributes().data_version());
  });
  ApplyCounted(StartRestore(/*chunk_size=*/1));
  const uint64_t released_length = GetInode(fid).released_length();
  ASSERT_TRUE(released_length != 0 && released_length < kSize);

  pb::Command command;
  pb::LostChunkList::Item& item = *command.mutable_hsm()->mutable_release_lost_files()->add_items();
  *item.mutable_chunk() = ReadExtents().back().chunk();
  item.mutable_confirmed_object()->set_fid(fid);
  ApplyCounted(command);

  EXPECT_EQ(GetInode(fid).released_length(), kSize);
  EXPECT_EQ(GetInode(fid).attributes().action(), pb::ACTION_RESTORE);
  FinishCleanup();
  FinishRestore(StartRestore(/*chunk_size=*/1));
  CheckState();
}

TEST_F(FragmentedLayoutTest, RelocationKeepsLaterChanges) {
  Write({{0, 1000}});
  Write({{100, 1000}});
  EXPECT_EQ(GetInode(fid).attributes().replaced_bytes(), 900);
  const pb::Extent source = ReadExtents().front();
  EXPECT_EQ(source.chunk_length(), 1000);
  Write({{10, 20}});
  Punch(30, 40);
  Truncate(90);

  pb::Mutation mutation;
  pb::CommitWrite& commit = *mutation.mutable_commit_write();
  commit.set_fid(fid);
  commit.set_compacted_layout_generation(0);
  *commit.mutable_relocation()->add_sources() = source;
  pb::Extent& copy = *commit.add_extents() = source;
  copy.mutable_chunk()->set_nonce(++last_nonce);
  const uint64_t data_version = GetInode(fid).attributes().data_version();
  Mutate(mutation);
  for (auto& [nonce, chunk_offset] : expected) nonce = nonce == source.chunk().nonce() ? last_nonce : nonce;
  CheckState();
  EXPECT_EQ(GetInode(fid).attributes().data_version(), data_version);
}

}  // namespace
}  // namespace firn::meta
