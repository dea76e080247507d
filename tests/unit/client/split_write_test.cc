#include "unit/client/client_fixture.h"

namespace firn {
namespace {

constexpr WriteOptions kLastPart = {.is_coherent = true};
constexpr WriteOptions kPart = {.is_incomplete = true, .is_coherent = true};

// Both clients have the file open, so each part of a call is committed before the next.
class SplitWriteTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    fid_ = CreateFile(first_, "file");
    first_handle_ = Open(first_, fid_);
    second_handle_ = Open(second_, fid_);
    world_.RunFor(100ms);
  }

  Fid fid_ = 0;
  FileHandle first_handle_ = 0;
  FileHandle second_handle_ = 0;
};

TEST_F(SplitWriteTest, OtherAppendWaitsForTheLastPart) {
  EXPECT_OK(Run(first_, first_->Append(first_handle_, "a", kPart)));
  const auto other = world_.Start(*second_.process, second_->Append(second_handle_, "b", kLastPart));
  world_.RunFor(3s);
  EXPECT_EQ(ReadFile(first_, fid_), "a");
  EXPECT_OK(Run(first_, first_->Append(first_handle_, "a", kLastPart)));
  world_.RunFor(100ms);
  EXPECT_OK(other->value());
  EXPECT_EQ(ReadFile(second_, fid_), "aab");
}

TEST_F(SplitWriteTest, ReservationSurvivesAFailover) {
  EXPECT_OK(Run(first_, first_->Append(first_handle_, "a", kPart)));
  GetLeader(GetShard(fid_)).Pause();
  const auto other = world_.Start(*second_.process, second_->Append(second_handle_, "b", kLastPart));
  world_.RunFor(4s);
  EXPECT_OK(Run(first_, first_->Append(first_handle_, "a", kPart)));
  first_.process->Invoke([&] { first_->EndAppend(first_handle_); });
  world_.RunFor(500ms);
  EXPECT_OK(other->value());
  EXPECT_EQ(ReadFile(second_, fid_), "aab");
}

TEST_F(SplitWriteTest, PartAfterTheTimeoutOfTheReservationIsRefused) {
  EXPECT_OK(Run(first_, first_->Append(first_handle_, "a", kPart)));
  EXPECT_OK(Run(second_, second_->Append(second_handle_, "b", kLastPart)));
  EXPECT_EQ(Run(first_, first_->Append(first_handle_, "a", kLastPart)).code(), pb::STALE);
  EXPECT_OK(Run(first_, first_->Append(first_handle_, "c", kLastPart)));
  EXPECT_OK(Run(first_, first_->Close(first_handle_)));
  EXPECT_EQ(ReadFile(second_, fid_), "abc");
}

TEST_F(SplitWriteTest, OnlyAnOverlappingWriteWaitsForTheLastPart) {
  EXPECT_OK(Run(first_, first_->Write(first_handle_, 0, "aa", kPart)));
  const TimePoint start_time = world_.GetNow();
  EXPECT_OK(Run(second_, second_->Write(second_handle_, 4, "c", kLastPart)));
  EXPECT_LT(world_.GetNow() - start_time, 1s);
  const auto other = world_.Start(*second_.process, second_->Write(second_handle_, 1, "bb", kLastPart));
  world_.RunFor(1s);
  EXPECT_OK(Run(first_, first_->Write(first_handle_, 2, "aa", kLastPart)));
  world_.RunFor(100ms);
  EXPECT_OK(other->value());
  EXPECT_EQ(ReadFile(second_, fid_), "abbac");
}

TEST_F(SplitWriteTest, ReservedRangeSurvivesAFailover) {
  EXPECT_OK(Run(first_, first_->Write(first_handle_, 1, "a", kPart)));
  EXPECT_OK(Run(first_, first_->Write(first_handle_, 2, "a", kPart)));
  GetLeader(GetShard(fid_)).Pause();
  EXPECT_OK(Run(second_, second_->Write(second_handle_, 0, "c", kLastPart)));
  const auto other = world_.Start(*second_.process, second_->Write(second_handle_, 1, "bbb", kLastPart));
  world_.RunFor(2s);
  EXPECT_OK(Run(first_, first_->Write(first_handle_, 3, "a", kLastPart)));
  world_.RunFor(500ms);
  EXPECT_OK(other->value());
  EXPECT_EQ(ReadFile(second_, fid_), "cbbb");
}

TEST_F(SplitWriteTest, RestIsRefusedAfterAFailoverHasLostTheFirstResponse) {
  filter_ = [this](const sim::Message& message) {
    return &message.target != first_.process || message.method != methods::kMutate.id;
  };
  const auto part = world_.Start(*first_.process, first_->Write(first_handle_, 0, "a", kPart));
  world_.RunFor(100ms);
  ASSERT_EQ(ReadFile(second_, fid_), "a");
  filter_ = [this](const sim::Message& message) {
    return &message.source != first_.process || message.method == methods::kPoll.id;
  };
  GetLeader(GetShard(fid_)).Pause();
  EXPECT_OK(Run(second_, second_->Write(second_handle_, 0, "bb", kLastPart)));
  filter_ = nullptr;
  world_.RunFor(4s);
  EXPECT_OK(part->value());
  EXPECT_EQ(Run(first_, first_->Write(first_handle_, 1, "a", kLastPart)).code(), pb::STALE);
  EXPECT_EQ(ReadFile(second_, fid_), "bb");
}

TEST_F(SplitWriteTest, WriteAheadOfTheReservedRangeDoesNotRefuseTheRestAfterAFailover) {
  EXPECT_OK(Run(first_, first_->Write(first_handle_, 0, "a", kPart)));
  GetLeader(GetShard(fid_)).Pause();
  EXPECT_OK(Run(second_, second_->Write(second_handle_, 1, "b", kLastPart)));
  EXPECT_OK(Run(first_, first_->Write(first_handle_, 1, "a", kLastPart)));
  EXPECT_EQ(ReadFile(second_, fid_), "aa");
}

TEST_F(SplitWriteTest, RestDoesNotReplaceAnAppendAfterAFailover) {
  EXPECT_OK(Run(first_, first_->Write(first_handle_, 0, "a", kPart)));
  EXPECT_OK(Run(second_, second_->Append(second_handle_, "b", kLastPart)));
  GetLeader(GetShard(fid_)).Pause();
  EXPECT_EQ(Run(first_, first_->Write(first_handle_, 1, "a", kLastPart)).code(), pb::STALE);
  EXPECT_EQ(ReadFile(second_, fid_), "ab");
}

TEST_F(SplitWriteTest, CommitOfAllFilesIncludesTheAcceptedPartsOfAnAppend) {
  EXPECT_OK(Run(first_, first_->Append(first_handle_, "a", {.is_incomplete = true, .remaining_length = 1})));
  EXPECT_OK(Run(first_, first_->CommitAllFiles()));
  EXPECT_EQ(ReadFile(second_, fid_), "a");
}

TEST_F(SplitWriteTest, RestOfAnOverwrittenWriteIsRefused) {
  EXPECT_OK(Run(first_, first_->Write(first_handle_, 0, "a", kPart)));
  EXPECT_OK(Run(second_, second_->Write(second_handle_, 0, "bb", kLastPart)));
  EXPECT_EQ(Run(first_, first_->Write(first_handle_, 1, "a", kLastPart)).code(), pb::STALE);
  EXPECT_OK(Run(first_, first_->Write(first_handle_, 2, "c", kLastPart)));
  EXPECT_OK(Run(first_, first_->Close(first_handle_)));
  EXPECT_EQ(ReadFile(second_, fid_), "bbc");
}

TEST_F(SplitWriteTest, WriteThatMayBeAnAppendLeavesNoGap) {
  EXPECT_OK(Run(first_, first_->Write(first_handle_, 0, "aa", kLastPart)));
  EXPECT_OK(Truncate(second_, fid_, 1));
  const WriteOptions options = {.is_coherent = true, .must_not_leave_gap = true};
  EXPECT_EQ(Run(first_, first_->Write(first_handle_, 2, "b", options)).code(), pb::STALE);
  EXPECT_EQ(ReadFile(second_, fid_), "a");
}

TEST_F(SplitWriteTest, RestOfAWriteIsRefusedAfterTheOverlappingChangeIsMerged) {
  constexpr WriteOptions kSynchronous = {.is_synchronous = true};
  EXPECT_OK(Run(first_, first_->Write(first_handle_, 0, "a", kPart)));
  first_.process->Pause();
  EXPECT_OK(Run(second_, second_->Write(second_handle_, 0, "bb", kSynchronous)));
  world_.RunFor(40s);
  for (uint64_t offset = 4; offset < 40; offset += 2)
    EXPECT_OK(Run(second_, second_->Write(second_handle_, offset, "c", kSynchronous)));
  first_.process->Resume();
  EXPECT_EQ(Run(first_, first_->Write(first_handle_, 1, "a", kLastPart)).code(), pb::STALE);
  EXPECT_EQ(ReadFile(second_, fid_).substr(0, 2), "bb");
}

// An expected failure, which README.md lists: no other client has changed the bytes, so the rest should be accepted.
// The new leader has only the file's history to show that, which merges ranges after 2,048 changes or 5 s.
TEST_F(SplitWriteTest, RestIsRefusedAfterAFailoverAndManyOtherWrites) {
  EXPECT_OK(Run(first_, first_->Write(first_handle_, 1, "a", kPart)));
  GetLeader(GetShard(fid_)).Pause();
  for (uint64_t offset = 0; offset < uint64_t{3} * 2100; offset += 3)
    EXPECT_OK(Run(second_, second_->Write(second_handle_, offset, "b", kLastPart)));
  EXPECT_EQ(Run(first_, first_->Write(first_handle_, 2, "a", kLastPart)).code(), pb::STALE);
}

TEST_F(SplitWriteTest, WriteSucceedsAfterASessionExpiryAndAFailover) {
  first_.process->Pause();
  world_.RunFor(35s);
  GetLeader(GetShard(fid_)).Pause();
  EXPECT_OK(Run(second_, second_->Append(second_handle_, "b", kLastPart)));
  first_.process->Resume();
  EXPECT_OK(Run(first_, first_->Append(first_handle_, "a", kLastPart)));
  EXPECT_EQ(ReadFile(second_, fid_), "ba");
}

}  // namespace
}  // namespace firn
