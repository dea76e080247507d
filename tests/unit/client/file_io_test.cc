#include "client/prefetch_window.h"
#include "data/data_methods.h"
#include "unit/client/client_fixture.h"

namespace firn {
namespace {

class FileIoTest : public ClientTest {
 protected:
  pb::Layout GetLayout(Fid fid) {
    pb::GetInodeRequest request;
    request.set_fid(fid);
    request.set_layout_offset(0);
    return world_.Run(router_.Call(GetShard(fid), methods::kGetInode, request, GetNow() + 10s))->layout();
  }
};

TEST_F(FileIoTest, RandomWritesReadsAndTruncatesMatchAModel) {
  const Fid fid = CreateFile(first_, "file");
  const FileHandle handle = Open(first_, fid);
  std::string expected;
  for (int step = 0; step < 400; ++step) {
    const uint64_t offset = GetRandom() % 100'000;
    const std::string data = MakeContent(1 + GetRandom() % 5000);
    const uint64_t choice = GetRandom() % 10;
    if (choice < 5) {
      EXPECT_OK(Run(first_, first_->Write(handle, offset, data)));
      expected.resize(std::max(expected.size(), offset + data.size()));
      expected.replace(offset, data.size(), data);
    } else if (choice == 5) {
      EXPECT_OK(Run(first_, first_->Append(handle, data)));
      expected += data;
    } else if (choice == 6) {
      EXPECT_OK(Truncate(first_, fid, offset));
      expected.resize(offset);
    } else {
      ASSERT_EQ(*Run(first_, first_->Read(handle, offset, data.size())),
                expected.substr(std::min(offset, expected.size()), data.size()));
    }
    ASSERT_EQ(Run(first_, first_->GetAttributes(root_, fid))->attributes.size(), expected.size());
  }
  EXPECT_OK(Run(first_, first_->Close(handle)));
  EXPECT_EQ(ReadFile(second_, fid), expected);
}

TEST_F(FileIoTest, SequentialReaderPrefetchesAndSeesALaterCommit) {
  std::string content = MakeContent(9 * kMiB);
  const Fid fid = CreateFile(first_, "file", content);
  const FileHandle reader = Open(second_, fid, kReadAccess);
  constexpr uint64_t kReadSize = 8 * kKiB;
  for (uint64_t offset = 0; offset < content.size(); offset += kReadSize) {
    if (offset == 8 * kMiB) {
      const FileHandle writer = Open(first_, fid);
      EXPECT_OK(Run(first_, first_->Write(writer, offset, "changed")));
      EXPECT_OK(Run(first_, first_->Close(writer)));
      content.replace(offset, 7, "changed");
    }
    ASSERT_TRUE(*Run(second_, second_->Read(reader, offset, kReadSize)) == content.substr(offset, kReadSize)) << offset;
  }
  EXPECT_LT(second_.request_counts[methods::kReadChunk.id], 40);
}

TEST_F(FileIoTest, BufferedDataIsCommittedWithoutAFlush) {
  const Fid fid = CreateFile(first_, "file");
  EXPECT_OK(Run(first_, first_->Write(Open(first_, fid), 0, "content")));
  world_.RunFor(3s);
  EXPECT_EQ(ReadFile(second_, fid), "content");
}

TEST_F(FileIoTest, DelayedAttributesDoNotChangeTheSizeAfterABufferedAppend) {
  const Fid fid = CreateFile(second_, "log", std::string(1000, 'a'));
  const FileHandle handle = Open(first_, fid);
  world_.GetFabric().SetDelayFunction([this](const sim::Message& message) -> Duration {
    return &message.target == first_.process && message.method == methods::kGetInode.id ? 500ms : 0ms;
  });
  const auto delayed_stat = world_.Start(*first_.process, first_->GetAttributes(root_, fid));
  world_.RunFor(50ms);
  EXPECT_OK(Truncate(first_, fid, 10));
  ASSERT_FALSE(delayed_stat->has_value());
  world_.RunFor(500ms);
  ASSERT_EQ(delayed_stat->value()->attributes.size(), 1000);

  EXPECT_OK(Run(first_, first_->Append(handle, "b")));
  EXPECT_EQ(Run(first_, first_->GetAttributes(root_, fid))->attributes.size(), 11);
}

TEST_F(FileIoTest, IncompleteAppendIsNotSplitByAnotherClient) {
  const Fid fid = CreateFile(first_, "log");
  const FileHandle first = Open(first_, fid);
  const FileHandle second = Open(second_, fid);
  const std::string part(kMiB, 'a');
  for (int index = 0; index < 20; ++index) {
    EXPECT_OK(Run(first_, first_->Append(first, part, {.is_incomplete = index < 19})));
    world_.RunFor(200ms);
    if (index == 19) break;
    EXPECT_OK(Run(second_, second_->Append(second, "b")));
    EXPECT_OK(Run(second_, second_->Flush(second)));
  }
  EXPECT_OK(Run(first_, first_->Close(first)));
  EXPECT_TRUE(ReadFile(second_, fid) == std::string(19, 'b') + std::string(20 * kMiB, 'a'));
}

TEST_F(FileIoTest, FlushWaitsForAnIncompleteAppend) {
  const Fid fid = CreateFile(first_, "log");
  const FileHandle first = Open(first_, fid);
  const FileHandle second = Open(second_, fid);
  EXPECT_OK(Run(first_, first_->Append(first, "a", {.is_incomplete = true})));
  const auto flush = world_.Start(*first_.process, first_->Flush(first));
  world_.RunFor(200ms);
  EXPECT_OK(Run(second_, second_->Append(second, "b")));
  EXPECT_OK(Run(second_, second_->Close(second)));
  EXPECT_OK(Run(first_, first_->Append(first, "a")));
  world_.RunFor(200ms);
  EXPECT_OK(flush->value());
  EXPECT_EQ(ReadFile(second_, fid), "baa");
}

TEST_F(FileIoTest, AppliedCommitIsNotRepeatedAfterItsSessionExpires) {
  const Fid fid = CreateFile(first_, "file");
  const FileHandle first = Open(first_, fid);
  EXPECT_OK(Run(first_, first_->Write(first, 0, "old")));
  filter_ = [this](const sim::Message& message) {
    return &message.target != first_.process || message.method != methods::kMutate.id;
  };
  EXPECT_EQ(Run(first_, first_->Flush(first)).code(), pb::TIMED_OUT);
  world_.GetFabric().Isolate(*first_.process);
  world_.RunFor(60s);
  ASSERT_EQ(ReadFile(second_, fid), "old");
  const FileHandle second = Open(second_, fid);
  EXPECT_OK(Run(second_, second_->Write(second, 0, "new")));
  EXPECT_OK(Run(second_, second_->Close(second)));
  filter_ = nullptr;
  world_.GetFabric().Heal();
  EXPECT_EQ(Run(first_, first_->Close(first)).code(), pb::TIMED_OUT);
  EXPECT_EQ(ReadFile(second_, fid), "new");
}

TEST_F(FileIoTest, LostCommitIsRepeatedAfterItsSessionExpires) {
  const Fid fid = CreateFile(first_, "file", "first");
  const FileHandle handle = Open(first_, fid);
  EXPECT_OK(Run(first_, first_->Append(handle, " second")));
  filter_ = [](const sim::Message& message) { return message.method != methods::kMutate.id; };
  EXPECT_EQ(Run(first_, first_->Flush(handle)).code(), pb::TIMED_OUT);
  world_.GetFabric().Isolate(*first_.process);
  world_.RunFor(60s);
  filter_ = nullptr;
  world_.GetFabric().Heal();
  EXPECT_OK(Run(first_, first_->Close(handle)));
  EXPECT_EQ(ReadFile(second_, fid), "first second");
}

TEST_F(FileIoTest, StridedWritesShareChunksAndAreCompacted) {
  constexpr uint64_t kRecordSize = 400;
  const std::string content = MakeContent(2000 * kRecordSize);
  const Fid fid = CreateFile(first_, "file");
  for (Host* host : {&first_, &second_}) {
    const FileHandle handle = Open(*host, fid);
    for (uint64_t offset = host == &first_ ? 0 : kRecordSize; offset < content.size(); offset += 2 * kRecordSize) {
      EXPECT_OK(Run(*host, (*host)->Write(handle, offset, content.substr(offset, kRecordSize))));
    }
    EXPECT_OK(Run(*host, (*host)->Close(handle)));
    EXPECT_EQ(host->request_counts[methods::kWriteChunks.id], 3);
  }
  EXPECT_EQ(GetLayout(fid).extents_size(), 2000);
  world_.RunFor(5s);
  EXPECT_EQ(GetLayout(fid).extents_size(), 1);
  EXPECT_TRUE(ReadFile(first_, fid) == content);
}

TEST_F(FileIoTest, OnlyOneWriterCompactsASharedFile) {
  constexpr uint64_t kRecordSize = 400;
  const Fid fid = CreateFile(first_, "file");
  const std::array hosts = {&first_, &second_};
  const std::array handles = {Open(first_, fid), Open(second_, fid)};
  for (uint64_t index = 0; index < 200; ++index) {
    Host& host = *hosts[index % 2];
    EXPECT_OK(Run(host, host->Write(handles[index % 2], index * kRecordSize, MakeContent(kRecordSize))));
  }
  for (const int index : {0, 1}) EXPECT_OK(Run(*hosts[index], (*hosts[index])->Close(handles[index])));
  for (Host* host : hosts) host->request_counts.clear();
  for (sim::Process* node : data_nodes_) node->GetDisk().GetConditions().sync_latency = 200ms;
  world_.RunFor(40s);
  EXPECT_EQ(GetLayout(fid).extents_size(), 1);
  EXPECT_EQ(first_.request_counts[methods::kWriteChunks.id] + second_.request_counts[methods::kWriteChunks.id], 3);
}

Task<Status> RewriteFirstByte(Client& client, FileHandle handle, int count) {
  while (count-- > 0) FIRN_CO_RETURN_IF_ERROR(co_await client.Write(handle, 0, "0"));
  co_return Status();
}

TEST_F(FileIoTest, TinyWritesLeaveABacklogThatAFlushCanCommitOnSlowDisks) {
  const FileHandle handle = Open(first_, CreateFile(first_, "file"));
  for (sim::Process* node : meta_nodes_) node->GetDisk().GetConditions().sync_latency = 500ms;
  EXPECT_OK(Run(first_, RewriteFirstByte(*first_.client, handle, 300'000)));
  EXPECT_OK(Run(first_, first_->Close(handle)));
}

TEST(PrefetchWindowTest, GrowsOnlyWhileItIsUsedAndReadsAreFast) {
  PrefetchWindow window;
  const auto run_round = [&](Duration latency, int max_read_count) {
    int read_count = 0;
    for (; read_count < max_read_count && window.HasCapacity(); ++read_count) window.BeginRead(kMiB);
    for (int index = 0; index < read_count; ++index) window.EndRead(kMiB, latency, true);
    return read_count;
  };
  for (int round = 0; round < 100; ++round) run_round(1ms, 1);
  const int initial_count = run_round(1ms, 1000);
  EXPECT_EQ(initial_count, 8);
  for (int round = 0; round < 10; ++round) run_round(1ms, 1000);
  EXPECT_GT(run_round(1s, 1000), 8 * initial_count);
  EXPECT_EQ(run_round(1s, 1000), initial_count);
}

TEST_F(FileIoTest, ReadSpansSeveralLayoutWindows) {
  const Fid fid = CreateFile(first_, "file");
  const FileHandle handle = Open(first_, fid);
  std::string expected;
  for (int index = 0; index < 2 * kMaxBatchSize + 1; ++index) {
    EXPECT_OK(Run(first_, first_->Write(handle, 2 * index + 1, "x")));
    expected.append("\0x", 2);
  }
  EXPECT_OK(Run(first_, first_->Close(handle)));
  EXPECT_TRUE(ReadFile(second_, fid) == expected);
}

TEST_F(FileIoTest, FencedChunkIsStoredAgain) {
  const Fid fid = CreateFile(first_, "file");
  const FileHandle handle = Open(first_, fid);
  EXPECT_OK(Run(first_, first_->Append(handle, "content")));
  filter_ = [](const sim::Message& message) { return message.method != methods::kMutate.id; };
  EXPECT_EQ(Run(first_, first_->Flush(handle)).code(), pb::TIMED_OUT);
  world_.RunFor(60s);
  filter_ = nullptr;
  EXPECT_OK(Run(first_, first_->Close(handle)));
  EXPECT_EQ(first_.request_counts[methods::kWriteChunks.id], 6);
  EXPECT_EQ(ReadFile(second_, fid), "content");
}

TEST_F(FileIoTest, LostChunkIsAnErrorAndNeverZeros) {
  const Fid fid = CreateFile(first_, "file", "content");
  for (sim::Process* node : data_nodes_) {
    node->Crash();
    node->GetDisk().Wipe();
  }
  for (sim::Process* node : data_nodes_) node->Start();
  EXPECT_EQ(Run(second_, second_->Read(Open(second_, fid), 0, 100)).code(), pb::IO_ERROR);
}

TEST_F(FileIoTest, FullClusterFailsTheWriteItself) {
  for (sim::Process* node : data_nodes_) node->GetDisk().GetConditions().capacity_bytes = 64 * kMiB;
  world_.RunFor(3s);
  const Fid fid = CreateFile(first_, "file");
  const FileHandle handle = Open(first_, fid);
  const std::string block = MakeContent(kMiB);
  uint64_t size = 0;
  Status status;
  while ((status = Run(first_, first_->Write(handle, size, block))).ok() && size < 64 * kMiB) {
    size += block.size();
    world_.RunFor(10ms);
  }
  EXPECT_EQ(status.code(), pb::NO_SPACE);
  EXPECT_OK(Run(first_, first_->Close(handle)));
  EXPECT_EQ(Run(second_, second_->GetAttributes(root_, fid))->attributes.size(), size);
}

class SmallBufferTest : public FileIoTest {
  void Configure() override { first_options_.write_buffer_size = 2 * kMiB; }
};

TEST_F(SmallBufferTest, WriterWaitsForBufferSpace) {
  const Fid fid = CreateFile(first_, "file");
  const FileHandle handle = Open(first_, fid);
  const std::string block = MakeContent(kMiB);
  for (sim::Process* node : data_nodes_) node->Pause();
  EXPECT_OK(Run(first_, first_->Append(handle, block)));
  EXPECT_OK(Run(first_, first_->Append(handle, block)));
  const auto blocked = world_.Start(*first_.process, first_->Append(handle, block));
  world_.RunFor(5s);
  EXPECT_FALSE(blocked->has_value());
  for (sim::Process* node : data_nodes_) node->Resume();
  EXPECT_OK(Run(first_, first_->Close(handle)));
  EXPECT_OK(blocked->value());
  EXPECT_TRUE(ReadFile(second_, fid) == block + block + block);
}

TEST_F(SmallBufferTest, WriteThatTimesOutIsNotStored) {
  const Fid fid = CreateFile(first_, "file");
  const FileHandle handle = Open(first_, fid);
  const std::string block = MakeContent(2 * kMiB);
  for (sim::Process* node : data_nodes_) node->Pause();
  EXPECT_OK(Run(first_, first_->Append(handle, block)));
  EXPECT_EQ(Run(first_, first_->Append(handle, "refused")).code(), pb::TIMED_OUT);
  for (sim::Process* node : data_nodes_) node->Resume();
  EXPECT_OK(Run(first_, first_->Close(handle)));
  EXPECT_TRUE(ReadFile(second_, fid) == block);
}

TEST_F(FileIoTest, ReadDoesNotWaitForAnAppendWithFurtherParts) {
  const Fid fid = CreateFile(first_, "log");
  const FileHandle handle = Open(first_, fid);
  EXPECT_OK(Run(first_, first_->Append(handle, "a")));
  EXPECT_OK(Run(first_, first_->Append(handle, "b", {.is_incomplete = true, .remaining_length = 1})));
  EXPECT_EQ(*Run(first_, first_->Read(handle, 0, 10)), "a");
  world_.RunFor(10s);
  EXPECT_EQ(ReadFile(second_, fid), "a");
  EXPECT_OK(Run(first_, first_->Append(handle, "c")));
  EXPECT_EQ(*Run(first_, first_->Read(handle, 0, 10)), "abc");
}

}  // namespace
}  // namespace firn
