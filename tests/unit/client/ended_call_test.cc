// A call that has failed, timed out or died with its client changes nothing later.
#include "unit/client/client_fixture.h"

namespace firn {
namespace {

constexpr std::string_view kOldContent = "old content";
constexpr std::string_view kNewContent = "new content";
constexpr WriteOptions kCoherent = {.is_coherent = true};

enum class Call : uint8_t { kWrite, kAppend, kTruncate, kUnlink, kRename, kRenameAcrossShards };

// Both clients have the file open for writing. `first_` makes the call that ends.
class EndedCallTest : public ClientTest {
 protected:
  EndedCallTest() : ClientTest(MakeConfig(/*shard_count=*/2, GetHighestFeatureLevel())) {}

  void SetUp() override {
    ClientTest::SetUp();
    directory_ = CreateDirectory(first_, "near", kFirstShard);
    remote_directory_ = CreateDirectory(first_, "remote", kFirstShard + 1);
    for (const Fid parent : {directory_, remote_directory_}) CreateFile(first_, "source", "source", parent);
    fid_ = CreateFile(first_, "file", kOldContent, directory_);
    first_handle_ = Open(first_, fid_);
    second_handle_ = Open(second_, fid_);
    world_.RunFor(1s);
  }

  Task<Status> MakeCall(Call call) {
    pb::SetAttributes truncation;
    truncation.set_fid(fid_);
    truncation.set_size(0);
    switch (call) {
      case Call::kWrite:
        co_return co_await first_->Write(first_handle_, 0, "late", kCoherent);
      case Call::kAppend:
        co_return co_await first_->Append(first_handle_, "late", kCoherent);
      case Call::kTruncate:
        co_return (co_await first_->SetAttributes(root_, truncation)).status();
      case Call::kUnlink:
        co_return co_await first_->Unlink(root_, directory_, "file");
      case Call::kRename:
      case Call::kRenameAcrossShards:
        break;
    }
    const Fid source_parent = call == Call::kRename ? directory_ : remote_directory_;
    co_return co_await first_->Rename(root_, source_parent, "source", directory_, "file");
  }

  // Returns once the first attempt of `call` is on its way, which takes `delay`, like each later one.
  auto StartDelayedCall(Call call, Duration delay) {
    world_.GetFabric().SetDelayFunction([this, delay](const sim::Message& message) {
      return &message.source == first_.process && message.method == methods::kMutate.id ? delay : Duration::zero();
    });
    first_.request_counts.clear();
    const auto result = world_.Start(*first_.process, MakeCall(call));
    EXPECT_TRUE(world_.RunUntil([this] { return first_.request_counts[methods::kMutate.id] > 0; }, 1s));
    return result;
  }

  void DropMutations() {
    filter_ = [this](const sim::Message& message) {
      return &message.source != first_.process ||
             (message.method != methods::kMutate.id && message.method != methods::kForward.id);
    };
  }

  Task<> CreateSymlinks() {
    while (true) EXPECT_OK(co_await first_->CreateSymlink(root_, directory_, std::to_string(GetRandom()), "target"));
  }

  void WriteNewContent() { EXPECT_OK(Run(second_, second_->Write(second_handle_, 0, kNewContent, kCoherent))); }

  std::string ReadByName() {
    const Result<InodeInfo> inode = Run(second_, second_->Lookup(root_, directory_, "file"));
    return inode.ok() ? ReadFile(second_, inode->attributes.fid()) : inode.status().ToString();
  }

  Fid directory_ = 0;
  Fid remote_directory_ = 0;
  Fid fid_ = 0;
  FileHandle first_handle_ = 0;
  FileHandle second_handle_ = 0;
};

class EachEndedCallTest : public EndedCallTest, public testing::WithParamInterface<Call> {};

INSTANTIATE_TEST_SUITE_P(Calls, EachEndedCallTest,
                         testing::Values(Call::kWrite, Call::kAppend, Call::kTruncate, Call::kUnlink, Call::kRename,
                                         Call::kRenameAcrossShards));

TEST_P(EachEndedCallTest, RequestOfADeadClientDoesNotFollowALaterWrite) {
  StartDelayedCall(GetParam(), 50ms);
  first_.process->Crash();
  WriteNewContent();
  world_.RunFor(5s);
  EXPECT_EQ(ReadByName(), kNewContent);
}

TEST_P(EachEndedCallTest, RequestOfADeadClientExpires) {
  StartDelayedCall(GetParam(), 1100ms);
  first_.process->Crash();
  world_.RunFor(5s);
  EXPECT_EQ(ReadByName(), kOldContent);
}

TEST_P(EachEndedCallTest, LiveClientRepeatsARequestThatWasOvertaken) {
  const auto result = StartDelayedCall(GetParam(), 50ms);
  WriteNewContent();
  ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }, 2s));
  EXPECT_OK(**result);
  EXPECT_EQ(first_.request_counts[methods::kMutate.id], 2);
  EXPECT_NE(ReadByName(), kNewContent);
}

TEST_P(EachEndedCallTest, CallSucceedsOnASlowLinkBesideABusyWriter) {
  const auto result = StartDelayedCall(GetParam(), 900ms);
  while (!result->has_value()) WriteNewContent();
  EXPECT_OK(**result);
}

TEST_P(EachEndedCallTest, CallThatHasTimedOutIsNotAppliedAfterThePartition) {
  DropMutations();
  EXPECT_EQ(Run(first_, MakeCall(GetParam())).code(), pb::TIMED_OUT);
  filter_ = nullptr;
  world_.RunFor(10s);
  EXPECT_EQ(ReadByName(), kOldContent);
}

TEST_F(EndedCallTest, CacheOfASilentClientDoesNotOutlastACallThatIsAppliedAtItsDeadline) {
  Caller caller;
  caller.timeout = 500ms;
  EXPECT_OK(Run(second_, second_->Lookup(root_, directory_, "file")));
  filter_ = [this](const sim::Message& message) { return &message.target != second_.process; };
  EXPECT_FALSE(Run(first_, first_->Unlink(caller, directory_, "file")).ok());
  ASSERT_TRUE(second_.process->Invoke([this] { return second_->FindCachedEntry(root_, directory_, "file"); }));
  filter_ = nullptr;
  world_.RunFor(5s);
  EXPECT_EQ(ReadByName(), kOldContent);
}

TEST_F(EndedCallTest, RequestOfADeadClientDoesNotFollowARead) {
  WriteNewContent();
  StartDelayedCall(Call::kWrite, 300ms);
  first_.process->Crash();
  world_.RunFor(200ms);
  EXPECT_EQ(ReadByName(), kNewContent);
  world_.RunFor(5s);
  EXPECT_EQ(ReadByName(), kNewContent);
}

TEST_F(EndedCallTest, RequestOfADeadClientDoesNotFollowAWriteThatManyOthersHaveFollowed) {
  StartDelayedCall(Call::kWrite, 900ms);
  first_.process->Crash();
  WriteNewContent();
  const std::string tail(300, 'x');
  for (size_t index = 0; index < tail.size(); ++index)
    world_.Start(*second_.process, second_->Write(second_handle_, kNewContent.size() + index, "x", kCoherent));
  world_.RunFor(5s);
  EXPECT_EQ(ReadByName(), std::string(kNewContent) + tail);
}

TEST_F(EndedCallTest, DelayedRepeatOfADeadClientDoesNotFollowALaterWrite) {
  StartDelayedCall(Call::kWrite, 200ms);
  EXPECT_OK(Run(second_, second_->Write(second_handle_, 0, "other", kCoherent)));
  ASSERT_TRUE(world_.RunUntil([this] { return first_.request_counts[methods::kMutate.id] == 2; }, 1s));
  first_.process->Crash();
  WriteNewContent();
  world_.RunFor(5s);
  EXPECT_EQ(ReadByName(), kNewContent);
}

TEST_F(EndedCallTest, ReadsDoNotStarveBehindTheLateEntriesOfASlowLog) {
  for (sim::Process* node : meta_nodes_) node->GetDisk().GetConditions().sync_latency = 800ms;
  for (int worker = 0; worker < 4; ++worker) {
    first_.process->Spawn(CreateSymlinks());
    world_.RunFor(300ms);
  }
  for (int round = 0; round < 10; ++round) {
    EXPECT_OK(Run(second_, second_->ReadDirectory(root_, directory_, {})));
    world_.RunFor(300ms);
  }
}

TEST_F(EndedCallTest, WritesOfOtherRangesAndAppendsAreNotRepeated) {
  auto result = StartDelayedCall(Call::kWrite, 50ms);
  EXPECT_OK(Run(second_, second_->Write(second_handle_, 4, "other", kCoherent)));
  ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }, 2s));
  EXPECT_EQ(first_.request_counts[methods::kMutate.id], 1);

  world_.RunFor(1s);
  result = StartDelayedCall(Call::kAppend, 50ms);
  EXPECT_OK(Run(second_, second_->Append(second_handle_, "other", kCoherent)));
  ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }, 2s));
  EXPECT_EQ(first_.request_counts[methods::kMutate.id], 1);
}

TEST_F(EndedCallTest, StoppingClientDropsAWriteThatHasNotReturned) {
  filter_ = [this](const sim::Message& message) { return &message.source != first_.process; };
  const auto write = world_.Start(*first_.process, MakeCall(Call::kWrite));
  world_.RunFor(2s);
  EXPECT_OK(Run(first_, first_->CommitAllFiles()));
  filter_ = nullptr;
  world_.RunFor(5s);
  EXPECT_EQ(write->value().code(), pb::CANCELED);
  EXPECT_EQ(ReadByName(), kOldContent);
}

TEST_F(EndedCallTest, StoppingClientKeepsAWritebackFromReplacingALaterWrite) {
  filter_ = [this](const sim::Message& message) { return &message.source != first_.process; };
  EXPECT_OK(Run(first_, first_->Write(first_handle_, 0, "late", {.is_writeback = true})));
  world_.RunFor(3s);
  const auto commit = world_.Start(*first_.process, first_->CommitAllFiles());
  WriteNewContent();
  filter_ = nullptr;
  ASSERT_TRUE(world_.RunUntil([&] { return commit->has_value(); }, 30s));
  EXPECT_FALSE((*commit)->ok());
  EXPECT_EQ(ReadByName(), kNewContent);
}

TEST_F(EndedCallTest, TimesAreNotSetByACommitAfterTheirCallHasTimedOut) {
  const OpenedFile file = *Run(first_, first_->CreateFile(root_, directory_, "timed", 0644));
  EXPECT_OK(Run(first_, first_->Write(file.handle, 0, "buffered", kCoherent)));
  DropMutations();
  pb::SetAttributes change;
  change.set_fid(file.attributes.fid());
  change.set_atime(1);
  EXPECT_EQ(Run(first_, first_->SetAttributes(root_, change)).code(), pb::TIMED_OUT);
  filter_ = nullptr;
  EXPECT_OK(Run(first_, first_->Close(file.handle)));
  EXPECT_NE(Run(second_, second_->GetAttributes(root_, change.fid()))->attributes.atime(), 1);
}

TEST_F(EndedCallTest, BufferOfAnExpiredSessionDoesNotSurviveATruncationOfAnArchivedFile) {
  const Fid fid = CreateFile(first_, "archived", kOldContent);
  ASSERT_EQ(RunHsm(first_, pb::HSM_ARCHIVE, fid), pb::OK);
  world_.RunFor(5s);
  FileHandle handle = Open(first_, fid);
  EXPECT_EQ(CountRequests(first_, first_->Append(handle, "late", kCoherent)), 0);
  first_.process->Pause();
  world_.RunFor(40s);
  EXPECT_OK(Truncate(second_, fid, kOldContent.size()));
  EXPECT_FALSE(Run(second_, second_->GetAttributes(root_, fid))->attributes.is_dirty());
  first_.process->Resume();
  EXPECT_EQ(Run(first_, first_->Close(handle)).code(), pb::STALE);
  EXPECT_EQ(ReadFile(second_, fid), kOldContent);

  world_.RunFor(5s);
  handle = Open(first_, fid);
  EXPECT_EQ(CountRequests(first_, first_->Append(handle, "!", kCoherent)), 0);
  EXPECT_OK(Run(first_, first_->Close(handle)));
}

}  // namespace
}  // namespace firn
