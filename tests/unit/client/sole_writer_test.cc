#include "unit/client/client_fixture.h"

namespace firn {
namespace {

class SoleWriterTest : public ClientTest {
 protected:
  static bool IsSoleWriterAtEnd(Host& host, FileHandle handle, uint64_t offset) {
    return host.process->Invoke([&] { return host->IsSoleWriterAtEnd(handle, offset); });
  }
};

TEST_F(SoleWriterTest, SecondWriterFindsTheBufferCommitted) {
  const Fid fid = CreateFile(first_, "file");
  const FileHandle handle = Open(first_, fid);
  Open(second_, fid, kReadAccess);
  world_.RunFor(10ms);  // The shard answers the reader and the recalled writer at the same time.
  EXPECT_TRUE(IsSoleWriterAtEnd(first_, handle, 0));
  EXPECT_OK(Run(first_, first_->Write(handle, 0, "aa", {.must_not_replace = true})));

  const OpenedFile other = *Run(second_, second_->Open(root_, fid, kWriteAccess));
  EXPECT_EQ(other.attributes.size(), 2);
  EXPECT_FALSE(IsSoleWriterAtEnd(first_, handle, 2));
  EXPECT_FALSE(IsSoleWriterAtEnd(second_, other.handle, 2));
  EXPECT_OK(Run(second_, second_->Close(other.handle)));
}

TEST_F(SoleWriterTest, WriterBecomesSoleAgainAtTheNewEnd) {
  const Fid fid = CreateFile(first_, "file");
  const FileHandle handle = Open(first_, fid);
  const FileHandle other = Open(second_, fid);
  EXPECT_OK(Run(second_, second_->Append(other, "bbb")));
  EXPECT_OK(Run(second_, second_->Close(other)));
  world_.RunFor(2s);
  EXPECT_FALSE(IsSoleWriterAtEnd(first_, handle, 0));  // Starts the renewal.
  world_.RunFor(100ms);
  EXPECT_FALSE(IsSoleWriterAtEnd(first_, handle, 0));
  EXPECT_TRUE(IsSoleWriterAtEnd(first_, handle, 3));
}

TEST_F(SoleWriterTest, UnreachableWriterDelaysOneOpenAndThenReplacesNothing) {
  const Fid fid = CreateFile(first_, "file");
  const FileHandle handle = Open(first_, fid);
  filter_ = [this](const sim::Message& message) { return &message.source != first_.process; };
  world_.RunFor(1500ms);
  EXPECT_OK(Run(first_, first_->Write(handle, 0, "aa", {.must_not_replace = true})));

  const TimePoint start_time = GetNow();
  const FileHandle other = Open(second_, fid);
  EXPECT_LT(GetNow() - start_time, 3s);
  EXPECT_OK(Run(second_, second_->Append(other, "bbb")));
  EXPECT_OK(Run(second_, second_->Close(other)));
  filter_ = nullptr;
  EXPECT_EQ(Run(first_, first_->Close(handle)).code(), pb::STALE);
  EXPECT_EQ(ReadFile(second_, fid), "bbb");
}

}  // namespace
}  // namespace firn
