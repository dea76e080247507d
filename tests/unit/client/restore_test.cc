#include "unit/client/client_fixture.h"

namespace firn {
namespace {

constexpr std::string_view kContent = "archived content";

// A released file that first_ has open, and movers that are paused.
class RestoreTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    fid_ = CreateFile(second_, "file", kContent);
    ASSERT_EQ(RunHsm(second_, pb::HSM_ARCHIVE, fid_), pb::OK);
    ASSERT_EQ(RunHsm(second_, pb::HSM_RELEASE, fid_), pb::OK);
    for (sim::Process* mover : movers_) mover->Pause();
    handle_ = Open(first_, fid_);
  }

  void StartBlockedRead() {
    read_ = world_.Start(*first_.process, first_->Read(handle_, 0, 100));
    world_.RunFor(1s);
    ASSERT_FALSE(read_->has_value());
  }

  Result<std::string> FinishRead(Duration timeout) {
    if (!world_.RunUntil([this] { return read_->has_value(); }, timeout)) return Status(pb::BUSY, "still waiting");
    return **read_;
  }

  void ResumeMovers() {
    for (sim::Process* mover : movers_) mover->Resume();
  }

  Fid fid_ = 0;
  FileHandle handle_ = 0;
  std::shared_ptr<std::optional<Result<std::string>>> read_;
};

TEST_F(RestoreTest, ReadOutlastsAFailoverAnOutageAndItsSession) {
  StartBlockedRead();
  GetLeader(kFirstShard).Restart();
  world_.RunFor(20s);
  world_.GetFabric().Isolate(*first_.process);
  world_.RunFor(3min);
  world_.GetFabric().Heal();
  ResumeMovers();
  EXPECT_EQ(*FinishRead(60s), kContent);
}

TEST_F(RestoreTest, FullDisksEndTheReadWithNoSpace) {
  for (sim::Process* node : data_nodes_) node->GetDisk().GetConditions().capacity_bytes = 1;
  StartBlockedRead();
  ResumeMovers();
  EXPECT_EQ(FinishRead(30min).code(), pb::NO_SPACE);
}

TEST_F(RestoreTest, UnlinkEndsTheReadWithStale) {
  StartBlockedRead();
  EXPECT_OK(Run(second_, second_->Unlink(root_, kRootFid, "file")));
  EXPECT_EQ(FinishRead(100ms).code(), pb::STALE);
}

TEST_F(RestoreTest, CancelEndsTheReadAndALaterReadRestores) {
  StartBlockedRead();
  EXPECT_EQ(RunHsm(second_, pb::HSM_CANCEL, fid_), pb::OK);
  EXPECT_EQ(FinishRead(100ms).code(), pb::CANCELED);
  ResumeMovers();
  EXPECT_EQ(*Run(first_, first_->Read(handle_, 0, 100)), kContent);
}

TEST_F(RestoreTest, TruncateToZeroEndsTheReadAtTheEndOfTheFile) {
  StartBlockedRead();
  EXPECT_OK(Truncate(second_, fid_, 0));
  EXPECT_EQ(*FinishRead(100ms), "");
}

TEST_F(RestoreTest, WritesDoNotWaitAndSurviveTheRestore) {
  EXPECT_OK(Truncate(first_, fid_, 9));
  EXPECT_OK(Run(first_, first_->Append(handle_, "tail")));
  EXPECT_OK(Run(first_, first_->Write(handle_, 0, "A")));
  EXPECT_EQ(*Run(first_, first_->Read(handle_, 9, 100)), "tail");
  ResumeMovers();
  EXPECT_EQ(ReadFile(second_, fid_), "Archived tail");
}

TEST_F(RestoreTest, ReadThatMayNotWaitStartsTheRestore) {
  EXPECT_EQ(Run(first_, first_->Read(handle_, 0, 100, RestoreMode::kFail)).code(), pb::NOT_RESIDENT);
  ResumeMovers();
  world_.RunFor(10s);
  EXPECT_EQ(*Run(first_, first_->Read(handle_, 0, 100, RestoreMode::kFail)), kContent);
}

TEST_F(RestoreTest, ReleaseIsRefusedWhileOpenAndSucceedsRightAfterClose) {
  ResumeMovers();
  EXPECT_OK(Run(first_, first_->WaitUntilResident(handle_)));
  EXPECT_EQ(RunHsm(second_, pb::HSM_RELEASE, fid_), pb::BUSY);
  EXPECT_OK(Run(first_, first_->Close(handle_)));
  EXPECT_EQ(RunHsm(second_, pb::HSM_RELEASE, fid_), pb::OK);
}

TEST_F(RestoreTest, ReleaseIsRetryableWhileTheHolderIsSilent) {
  ResumeMovers();
  EXPECT_OK(Run(first_, first_->WaitUntilResident(handle_)));
  first_.process->Pause();
  EXPECT_EQ(RunHsm(second_, pb::HSM_RELEASE, fid_), pb::UNAVAILABLE);
  first_.process->Resume();
}

TEST_F(RestoreTest, ReleaseWaitsForAHolderThatIsBrieflySilent) {
  ResumeMovers();
  EXPECT_OK(Run(first_, first_->WaitUntilResident(handle_)));
  filter_ = [this, end_time = GetNow() + 1200ms](const sim::Message& message) {
    return &message.source != first_.process || GetNow() >= end_time;
  };
  EXPECT_EQ(RunHsm(second_, pb::HSM_RELEASE, fid_), pb::BUSY);
}

TEST_F(RestoreTest, RepeatedReleaseIsRetryableOnlyWhileTheHolderIsSilent) {
  ResumeMovers();
  EXPECT_OK(Run(first_, first_->WaitUntilResident(handle_)));
  for (const bool is_silent : {false, true}) {
    filter_ = [end_time = GetNow() + 100ms](const sim::Message& message) {
      return message.method != methods::kMutate.id || GetNow() >= end_time;
    };
    pb::HsmFile file;
    file.set_fid(fid_);
    const auto release = world_.Start(*second_.process, second_->RequestHsm(root_, pb::HSM_RELEASE, {file}));
    world_.RunFor(ShardRouter::kDefaultAttemptTimeout - 10ms);
    ASSERT_FALSE(release->has_value());
    if (is_silent) first_.process->Pause();
    ASSERT_TRUE(world_.RunUntil([&] { return release->has_value(); }, 2 * kRequestTimeout));
    EXPECT_EQ((*release)->at(0).error(), is_silent ? pb::UNAVAILABLE : pb::BUSY);
  }
  first_.process->Resume();
}

// The release waits only for the first file, so it never queries the holder of the second.
TEST_F(RestoreTest, ReleaseIsBusyForAFileThatIsOpenedBetweenTwoPolls) {
  ResumeMovers();
  std::vector<pb::HsmFile> files;
  for (const std::string_view name : {"closing", "opening"}) {
    files.emplace_back().set_fid(CreateFile(second_, name, kContent));
    ASSERT_EQ(RunHsm(second_, pb::HSM_ARCHIVE, files.back().fid()), pb::OK);
  }
  const FileHandle closing_handle = Open(second_, files[0].fid(), kReadAccess);
  bool has_dropped_poll = false;
  filter_ = [&](const sim::Message& message) {
    const bool is_poll = &message.source == first_.process && message.method == methods::kPoll.id;
    has_dropped_poll |= is_poll;
    return !is_poll;
  };
  ASSERT_TRUE(world_.RunUntil([&] { return has_dropped_poll; }, 1min));

  const auto release = world_.Start(*second_.process, second_->RequestHsm(root_, pb::HSM_RELEASE, files));
  world_.RunFor(50ms);
  Open(first_, files[1].fid(), kReadAccess);
  ASSERT_FALSE(release->has_value());
  EXPECT_OK(Run(second_, second_->Close(closing_handle)));

  ASSERT_TRUE(world_.RunUntil([&] { return release->has_value(); }, 500ms));
  EXPECT_EQ((*release)->at(0).error(), pb::OK);
  EXPECT_EQ((*release)->at(1).error(), pb::BUSY);
  filter_ = nullptr;
}

TEST_F(RestoreTest, ManyReadersShareWaitRequests) {
  for (int index = 0; index < 200; ++index) read_ = world_.Start(*first_.process, first_->Read(handle_, 0, 100));
  world_.RunFor(10s);
  EXPECT_LT(first_.request_counts[methods::kWaitActions.id], 50);
  ResumeMovers();
  EXPECT_EQ(*FinishRead(60s), kContent);
}

class RestoreTimeoutTest : public RestoreTest {
  void Configure() override { config_.restore_timeout = 5s; }
};

TEST_F(RestoreTimeoutTest, ReadTimesOutAndTheRestoreGoesOn) {
  StartBlockedRead();
  EXPECT_EQ(FinishRead(4100ms).code(), pb::TIMED_OUT);
  ResumeMovers();
  world_.RunFor(10s);
  EXPECT_EQ(*Run(first_, first_->Read(handle_, 0, 100, RestoreMode::kFail)), kContent);
}

TEST_F(RestoreTest, BlockedReadReturnsBytesThatAreOverwritten) {
  for (auto [host, offset] : {std::pair(&first_, 0), std::pair(&second_, 2)}) {
    read_ = world_.Start(*first_.process, first_->Read(handle_, offset, 2));
    const FileHandle writer = Open(*host, fid_);
    for (int index = 0; index < 2; ++index) {
      world_.RunFor(10s);  // The lease on the layout ends.
      ASSERT_FALSE(read_->has_value());
      EXPECT_OK(Run(*host, (*host)->Write(writer, offset + index, "x", {.is_synchronous = true})));
    }
    EXPECT_EQ(*FinishRead(1s), "xx");
  }
}

}  // namespace
}  // namespace firn
