#include "data/data_methods.h"
#include "unit/client/client_fixture.h"

namespace firn {
namespace {

class SmallFileTest : public ClientTest {
 protected:
  void Configure() override {
    config_.max_inline_file_size = 8 * kKiB;
    config_.inline_data_capacity = 4 * config_.max_inline_file_size;
  }

  int64_t GetInlineBytes() { return GetShardStatus(kFirstShard).counters().inline_bytes(); }

  static pb::SetAttributes MakeTimeChange(Fid fid, WallTime mtime) {
    pb::SetAttributes change;
    change.set_fid(fid);
    change.set_mtime(mtime);
    return change;
  }
};

TEST_F(SmallFileTest, FileUpToTheLimitNeedsNoDataNode) {
  const std::string content = MakeContent(config_.max_inline_file_size);
  const Fid fid = CreateFile(first_, "small", content);
  EXPECT_EQ(ReadFile(second_, fid), content);
  EXPECT_EQ(first_.request_counts[methods::kWriteChunks.id] + second_.request_counts[methods::kReadChunk.id], 0);

  EXPECT_EQ(ReadFile(second_, CreateFile(first_, "large", content + "x")), content + "x");
  EXPECT_EQ(second_.request_counts[methods::kReadChunk.id], 1);
  EXPECT_EQ(GetInlineBytes(), content.size());
}

TEST_F(SmallFileTest, InlineDataIsOverwrittenExtendedAndTruncated) {
  const Fid fid = CreateFile(first_, "file", "0123456789");
  const FileHandle handle = Open(first_, fid);
  EXPECT_OK(Run(first_, first_->Write(handle, 3, "ab")));
  EXPECT_OK(Run(first_, first_->Write(handle, 12, "cd")));
  EXPECT_OK(Run(first_, first_->Flush(handle)));
  const std::string tail = MakeContent(100 * kKiB);
  EXPECT_OK(Run(first_, first_->Append(handle, tail)));
  EXPECT_OK(Run(first_, first_->Close(handle)));
  EXPECT_TRUE(ReadFile(second_, fid) == "012ab56789" + std::string(2, '\0') + "cd" + tail);
  EXPECT_OK(Truncate(first_, fid, 7));
  EXPECT_EQ(ReadFile(second_, fid), "012ab56");
  EXPECT_EQ(GetInlineBytes(), 7);
}

TEST_F(SmallFileTest, InlineFileIsArchivedReleasedAndRestored) {
  const std::string content = MakeContent(3000);
  const Fid fid = CreateFile(first_, "file", content);
  EXPECT_EQ(RunHsm(first_, pb::HSM_ARCHIVE, fid), pb::OK);
  EXPECT_EQ(RunHsm(first_, pb::HSM_RELEASE, fid), pb::OK);
  EXPECT_EQ(GetInlineBytes(), 0);
  EXPECT_EQ(ReadFile(second_, fid), content);
}

TEST_F(SmallFileTest, FullShardTakesNoInlineDataUntilFilesAreRemoved) {
  const std::string content = MakeContent(config_.max_inline_file_size);
  for (int index = 0; index < 6; ++index) {
    EXPECT_EQ(ReadFile(second_, CreateFile(first_, std::to_string(index), content)), content);
  }
  EXPECT_EQ(GetInlineBytes(), config_.inline_data_capacity);
  EXPECT_OK(Run(first_, first_->Unlink(root_, kRootFid, "0")));
  world_.RunFor(10s);
  CreateFile(first_, "later", "x");
  EXPECT_EQ(GetInlineBytes(), 3 * content.size() + 1);
}

TEST_F(SmallFileTest, TimesShareTheCommitOfBufferedWrites) {
  for (const size_t size : {100, 100'000}) {
    const std::string content = MakeContent(size);
    const Fid fid = CreateFile(first_, std::to_string(size));
    EXPECT_OK(Run(first_, first_->Write(Open(first_, fid), 0, content)));
    EXPECT_EQ(CountRequests(first_, first_->SetAttributes(root_, MakeTimeChange(fid, 1234))), 1);
    EXPECT_EQ(Run(second_, second_->GetAttributes(root_, fid))->attributes.mtime(), 1234);
    EXPECT_EQ(ReadFile(second_, fid), content);
  }
}

TEST_F(SmallFileTest, RefusedTimesDoNotFailTheWrites) {
  const Caller user(1000, 1000);
  const Fid fid = Run(first_, first_->CreateNode(root_, kRootFid, "file", 0666))->fid();
  const FileHandle handle = Run(first_, first_->Open(user, fid, kWriteAccess))->handle;
  EXPECT_OK(Run(first_, first_->Write(handle, 0, "content")));
  EXPECT_EQ(Run(first_, first_->SetAttributes(user, MakeTimeChange(fid, 1234))).code(), pb::NOT_PERMITTED);
  EXPECT_OK(Run(first_, first_->Close(handle)));
  EXPECT_NE(Run(second_, second_->GetAttributes(root_, fid))->attributes.mtime(), 1234);
  EXPECT_EQ(ReadFile(second_, fid), "content");
}

TEST_F(SmallFileTest, TimesThatWereReportedAsNotAppliedAreNotSentLater) {
  const Fid fid = CreateFile(first_, "file");
  const FileHandle handle = Open(first_, fid);
  EXPECT_OK(Run(first_, first_->Write(handle, 0, MakeContent(100'000))));
  filter_ = [](const sim::Message& message) { return message.method != methods::kWriteChunks.id; };
  EXPECT_EQ(Run(first_, first_->SetAttributes(root_, MakeTimeChange(fid, 1234))).code(), pb::UNAVAILABLE);
  filter_ = nullptr;
  EXPECT_OK(Run(first_, first_->Close(handle)));
  EXPECT_NE(Run(second_, second_->GetAttributes(root_, fid))->attributes.mtime(), 1234);
}

TEST_F(SmallFileTest, LookupsAfterAListingShareOneRequestAndStayCoherent) {
  const Fid directory = CreateDirectory(first_, "directory", kFirstShard);
  for (int index = 0; index < 50; ++index) CreateFile(first_, std::to_string(index), "", directory);
  for (const ShardId shard : {1, 2}) {
    EXPECT_OK(Run(first_, first_->CreateDirectory(root_, directory, fmt::format("on{}", shard), 0755, shard)));
  }
  EXPECT_OK(Run(second_, second_->ReadDirectory(root_, directory, "", Client::Listing::kLazyPrefetch)));
  world_.RunFor(200ms);
  for (const char* name : {"on1", "on2"}) EXPECT_EQ(CountRequests(second_, second_->Lookup(root_, directory, name)), 0);
  int request_count = 0;
  for (int index = 0; index < 50; ++index) {
    request_count += CountRequests(second_, second_->Lookup(root_, directory, std::to_string(index)));
  }
  EXPECT_EQ(request_count, 2);

  EXPECT_OK(Run(first_, first_->Unlink(root_, directory, "7")));
  EXPECT_OK(Run(first_, first_->Rename(root_, directory, "on2", directory, "renamed")));
  for (const char* name : {"7", "on2"})
    EXPECT_EQ(Run(second_, second_->Lookup(root_, directory, name)).code(), pb::NOT_FOUND);
}

}  // namespace
}  // namespace firn
