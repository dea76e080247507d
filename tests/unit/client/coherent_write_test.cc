#include <list>

#include "sim/runtime/slow_process.h"
#include "unit/client/client_fixture.h"

namespace firn {
namespace {

// `first_` has the file open, and no other client has used it.
class CoherentWriteTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    fid_ = CreateFile(first_, "file", "........");
    handle_ = Open(first_, fid_);
  }

  Status Write(Host& host, FileHandle handle, uint64_t offset, std::string_view data) {
    return Run(host, host->Write(handle, offset, data, {.is_coherent = true}));
  }

  void IsolateWriter() {
    filter_ = [this](const sim::Message& message) {
      return &message.source != first_.process && &message.target != first_.process;
    };
  }

  void DropRepliesToWriter() {
    filter_ = [this](const sim::Message& message) { return &message.target != first_.process; };
  }

  void DropCommitReplies() {
    filter_ = [this](const sim::Message& message) {
      return &message.target != first_.process || message.method != methods::kMutate.id;
    };
  }

  ErrorCode HealAndClose() {
    filter_ = nullptr;
    return Run(first_, first_->Close(handle_)).code();
  }

  Fid fid_ = 0;
  FileHandle handle_ = 0;
};

TEST_F(CoherentWriteTest, WriteIsBufferedOnlyWithoutOtherUsers) {
  EXPECT_EQ(CountRequests(first_, first_->Write(handle_, 8, "a", {.is_coherent = true})), 0);
  EXPECT_EQ(Run(second_, second_->GetAttributes(root_, fid_))->attributes.size(), 9);
  EXPECT_OK(Write(first_, handle_, 9, "b"));
  EXPECT_EQ(Run(second_, second_->GetAttributes(root_, fid_))->attributes.size(), 10);

  world_.RunFor(5s);
  Run(first_, first_->WaitForWriteMode(handle_));
  EXPECT_EQ(CountRequests(first_, first_->Write(handle_, 10, "c", {.is_coherent = true})), 0);
  EXPECT_EQ(ReadFile(second_, fid_), "........abc");
}

TEST_F(CoherentWriteTest, ChangeAfterAFailoverFollowsTheBuffer) {
  EXPECT_OK(Write(first_, handle_, 2, "aaaa"));
  GetLeader(GetShard(fid_)).Pause();
  EXPECT_OK(Truncate(second_, fid_, 4));
  EXPECT_EQ(HealAndClose(), pb::OK);
  EXPECT_EQ(ReadFile(second_, fid_), "..aa");
}

Task<> EmptyFile(Client& client, Fid fid) {
  pb::SetAttributes change;
  change.set_fid(fid);
  change.set_size(0);
  EXPECT_OK(co_await client.SetAttributes(Caller(), change));
}

TEST_F(CoherentWriteTest, NothingIsBufferedWhileAnotherClientsChangeIsInTheLog) {
  EXPECT_EQ(ReadFile(second_, fid_), "........");  // Opening its session would wait for the log.
  std::list<sim::SlowProcess> slow_nodes;
  for (const NodeId node : {1, 2, 3})
    slow_nodes.emplace_back(world_, world_.GetNode(node), sim::Slowness{.sync_latency = 100ms});
  EXPECT_OK(Run(first_, first_->Close(handle_)));
  first_.process->Spawn(EmptyFile(*first_.client, fid_));
  world_.RunFor(1ms);
  const FileHandle other = Open(second_, fid_, kWriteAccess);
  EXPECT_OK(Run(second_, second_->Append(other, "a", {.is_coherent = true})));
  EXPECT_OK(Run(second_, second_->Close(other)));
  EXPECT_EQ(ReadFile(first_, fid_), "a");
}

TEST_F(CoherentWriteTest, WriteAfterATruncationWithALostReplyIsStored) {
  DropRepliesToWriter();
  ASSERT_EQ(Truncate(first_, fid_, 2).code(), pb::TIMED_OUT);
  filter_ = nullptr;
  world_.RunFor(1s);
  EXPECT_OK(Write(first_, handle_, 0, "a"));
  EXPECT_EQ(HealAndClose(), pb::OK);
  EXPECT_EQ(ReadFile(second_, fid_), "a.");
}

TEST_F(CoherentWriteTest, WriteAfterAnAllocationWithALostReplyIsStored) {
  pb::Allocate allocation;
  allocation.set_length(9);
  DropRepliesToWriter();
  ASSERT_EQ(Run(first_, first_->Allocate(handle_, allocation)).code(), pb::TIMED_OUT);
  filter_ = nullptr;
  world_.RunFor(1s);
  EXPECT_OK(Write(first_, handle_, 8, "a"));
  EXPECT_EQ(HealAndClose(), pb::OK);
  EXPECT_EQ(ReadFile(second_, fid_), "........a");
}

Task<bool> IsSoleWriterAtEnd(Client& client, FileHandle handle, uint64_t offset) {
  co_return client.IsSoleWriterAtEnd(handle, offset);
}

TEST_F(CoherentWriteTest, WriteWithALostReplyLeavesTheEndOfTheFileUnknown) {
  DropRepliesToWriter();
  ASSERT_EQ(Run(first_, first_->Write(handle_, 8, "a", {.is_synchronous = true})).code(), pb::TIMED_OUT);
  filter_ = nullptr;
  EXPECT_FALSE(Run(first_, IsSoleWriterAtEnd(*first_.client, handle_, 8)));
}

TEST_F(CoherentWriteTest, WriteBehindAWritebackWithALostReplyIsStored) {
  DropRepliesToWriter();
  EXPECT_OK(Run(first_, first_->Write(handle_, 0, "a", {.is_writeback = true})));
  EXPECT_OK(Write(first_, handle_, 1, "b"));
  world_.RunFor(25s);  // Beyond the deadline of the writeback, but within the session timeout.
  EXPECT_EQ(HealAndClose(), pb::OK);
  EXPECT_EQ(ReadFile(second_, fid_), "ab......");
}

TEST_F(CoherentWriteTest, LateCommitOmitsTheBytesOfLaterChanges) {
  EXPECT_OK(Write(first_, handle_, 0, "aaaaaaaaaa"));
  IsolateWriter();
  const FileHandle other = Open(second_, fid_, kWriteAccess);
  EXPECT_OK(Write(second_, other, 1, "b"));
  EXPECT_OK(Write(second_, other, 2, "b"));
  EXPECT_OK(Write(second_, other, 4, "b"));
  EXPECT_OK(Truncate(second_, fid_, 7));
  EXPECT_EQ(HealAndClose(), pb::OK);
  EXPECT_EQ(ReadFile(second_, fid_), "abbabaa");
}

TEST_F(CoherentWriteTest, LateCommitFailsIfAChangeMayDependOnAStaleRead) {
  EXPECT_OK(Write(first_, handle_, 0, "aaaa"));
  IsolateWriter();
  const FileHandle other = Open(second_, fid_);
  EXPECT_EQ(*Run(second_, second_->Read(other, 0, 1)), ".");
  EXPECT_OK(Write(second_, other, 0, "b"));
  EXPECT_EQ(HealAndClose(), pb::STALE);
  EXPECT_EQ(ReadFile(second_, fid_), "b.......");
}

TEST_F(CoherentWriteTest, WriteAfterTheModeHasExpiredIsNotTakenForAnEarlierOne) {
  IsolateWriter();
  EXPECT_OK(Write(second_, Open(second_, fid_, kWriteAccess), 0, "b"));
  EXPECT_OK(Write(first_, handle_, 0, "aaaa"));
  EXPECT_EQ(HealAndClose(), pb::STALE);
  EXPECT_EQ(ReadFile(second_, fid_), "b.......");
}

Task<> StoreStatus(Task<Status> task, std::optional<Status>& status) { status = co_await task; }

TEST_F(CoherentWriteTest, WriteThatWaitsForItsCommitFollowsAnOvertakingChange) {
  // After NO_SPACE, each write of the client waits for its commit.
  for (sim::Process* node : data_nodes_) node->GetDisk().GetConditions().capacity_bytes = 64 * kMiB;
  world_.RunFor(3s);
  const FileHandle filler = Open(first_, CreateFile(first_, "filler"));
  const std::string block = MakeContent(kMiB);
  while (Run(first_, first_->Append(filler, block)).ok()) world_.RunFor(10ms);
  Run(first_, first_->WaitForWriteMode(handle_));
  for (sim::Process* node : data_nodes_) node->GetDisk().GetConditions().capacity_bytes = kGiB;

  IsolateWriter();
  std::optional<Status> status;
  first_.process->Spawn(StoreStatus(first_->Append(handle_, "a", {.is_coherent = true}), status));
  EXPECT_OK(Truncate(second_, fid_, 4));
  ASSERT_FALSE(status.has_value());
  filter_ = nullptr;
  world_.RunFor(5s);
  EXPECT_OK(status.value_or(Status(pb::TIMED_OUT)));
  EXPECT_EQ(HealAndClose(), pb::OK);
  EXPECT_EQ(ReadFile(second_, fid_), "....a");
}

TEST_F(CoherentWriteTest, MergedChangesStillRefuseALateCommit) {
  EXPECT_OK(Write(first_, handle_, 0, "aaaa"));
  IsolateWriter();
  const FileHandle other = Open(second_, fid_, kWriteAccess);
  for (uint64_t offset = 0; offset < 4200; offset += 2) EXPECT_OK(Run(second_, second_->Write(other, offset, "b")));
  EXPECT_OK(Run(second_, second_->Close(other)));
  EXPECT_EQ(HealAndClose(), pb::STALE);
  EXPECT_EQ(ReadFile(second_, fid_).substr(0, 4), "b.b.");
}

TEST_F(CoherentWriteTest, LateCommitBetweenScatteredChangesSucceeds) {
  EXPECT_OK(Write(first_, handle_, 1, "a"));
  IsolateWriter();
  const FileHandle other = Open(second_, fid_);
  for (uint64_t index = 0; index < 200; ++index) EXPECT_OK(Write(second_, other, 2 * (index % 50), "b"));
  EXPECT_EQ(HealAndClose(), pb::OK);
  EXPECT_EQ(ReadFile(second_, fid_).substr(0, 4), "bab.");
}

Task<bool> WaitForPages(const bool& are_written, TimePoint deadline) {
  while (!are_written && GetNow() < deadline) co_await Sleep(100ms);
  co_return are_written;
}

TEST_F(CoherentWriteTest, ChangesWaitForLateWritesOnceTheHistoryIsFull) {
  bool are_written = false;
  first_->SetRecallCallback([&](Fid, TimePoint deadline) { return WaitForPages(are_written, deadline); });
  first_->RecordCurrentPages(fid_);
  const FileHandle other = Open(second_, fid_);
  for (uint64_t index = 0; index < 1024; ++index) EXPECT_OK(Write(second_, other, 2 * index, "b"));
  EXPECT_EQ(Write(second_, other, 4000, "b").code(), pb::TIMED_OUT);
  for (const uint64_t offset : {5, 1, 3}) {
    EXPECT_OK(Run(first_, first_->Write(handle_, offset, "a", {.is_writeback = true, .has_unchanged_bytes = true})));
    EXPECT_OK(Run(first_, first_->FlushWritebacks(handle_, /*error_count=*/0)));
  }
  are_written = true;
  EXPECT_OK(Write(second_, Open(second_, fid_), 4000, "b"));
  EXPECT_EQ(ReadFile(second_, fid_).substr(0, 6), "bababa");
}

Task<> ExpectContent(Client& client, FileHandle handle, std::string expected, bool& is_done) {
  const Result<std::string> content = co_await client.Read(handle, 0, expected.size());
  EXPECT_EQ(content.ok() ? *content : content.status().ToString(), expected);
  is_done = true;
}

TEST_F(CoherentWriteTest, ReadSucceedsAfterARefusedCommit) {
  const FileHandle reader = Open(first_, fid_, kReadAccess);
  EXPECT_OK(Write(first_, handle_, 0, "aaaa"));
  IsolateWriter();
  EXPECT_EQ(ReadFile(second_, fid_), "........");
  EXPECT_OK(Write(second_, Open(second_, fid_), 0, "b"));
  bool is_done = false;
  first_.process->Spawn(ExpectContent(*first_.client, reader, "b...", is_done));
  EXPECT_EQ(HealAndClose(), pb::STALE);
  world_.RunFor(1s);
  EXPECT_TRUE(is_done);
}

TEST_F(CoherentWriteTest, WriterLearnsOfAReadAfterItsSessionHasExpired) {
  EXPECT_OK(Write(first_, handle_, 0, "a"));
  IsolateWriter();
  world_.RunFor(40s);
  EXPECT_EQ(ReadFile(second_, fid_), "........");
  EXPECT_EQ(HealAndClose(), pb::TIMED_OUT);
  EXPECT_EQ(ReadFile(second_, fid_), "a.......");
}

TEST_F(CoherentWriteTest, BufferReportDoesNotUndoACommittedMtime) {
  EXPECT_OK(Write(first_, handle_, 0, "a"));
  pb::SetAttributes change;
  change.set_fid(fid_);
  change.set_mtime(9);
  DropCommitReplies();
  const auto result = world_.Start(*first_.process, first_->SetAttributes(root_, change));
  world_.RunFor(100ms);
  filter_ = nullptr;
  EXPECT_EQ(Run(second_, second_->GetAttributes(root_, fid_))->attributes.mtime(), 9);
  world_.RunFor(5s);
  EXPECT_OK(result->value());
}

TEST_F(CoherentWriteTest, ExpiryWithoutAReadGivesNoError) {
  EXPECT_OK(Write(first_, handle_, 0, "a"));
  IsolateWriter();
  world_.RunFor(40s);
  EXPECT_EQ(HealAndClose(), pb::OK);
}

TEST_F(CoherentWriteTest, ReadDuringAnExpiredSessionFailsNoLaterWrite) {
  IsolateWriter();
  world_.RunFor(40s);
  EXPECT_EQ(ReadFile(second_, fid_), "........");
  world_.RunFor(10s);
  filter_ = nullptr;
  world_.RunFor(5s);
  Run(first_, first_->WaitForWriteMode(handle_));
  EXPECT_OK(Write(first_, handle_, 0, "a"));
  EXPECT_EQ(HealAndClose(), pb::OK);
}

TEST_F(CoherentWriteTest, LateCommitOfOtherRangesSucceeds) {
  EXPECT_OK(Write(first_, handle_, 0, "aa"));
  IsolateWriter();
  const FileHandle other = Open(second_, fid_);
  EXPECT_OK(Write(second_, other, 2, "b"));
  world_.RunFor(20s);
  EXPECT_OK(Write(second_, other, 3, "b"));
  EXPECT_EQ(HealAndClose(), pb::OK);
  EXPECT_EQ(ReadFile(second_, fid_), "aabb....");
}

TEST_F(CoherentWriteTest, AppendBehindALaterExtensionIsReported) {
  EXPECT_OK(Run(first_, first_->Append(handle_, "a", {.is_coherent = true})));
  IsolateWriter();
  EXPECT_OK(Write(second_, Open(second_, fid_, kWriteAccess), 9, "b"));
  EXPECT_EQ(HealAndClose(), pb::TIMED_OUT);
}

TEST_F(CoherentWriteTest, AppendAfterALaterOverwriteSucceeds) {
  EXPECT_OK(Run(first_, first_->Append(handle_, "a", {.is_coherent = true})));
  IsolateWriter();
  EXPECT_OK(Write(second_, Open(second_, fid_, kWriteAccess), 0, "b"));
  EXPECT_EQ(HealAndClose(), pb::OK);
  EXPECT_EQ(ReadFile(second_, fid_), "b.......a");
}

TEST_F(CoherentWriteTest, ExtensionThatALaterAppendHasMissedIsReported) {
  EXPECT_OK(Write(first_, handle_, 20, "a"));
  IsolateWriter();
  EXPECT_OK(Run(second_, second_->Append(Open(second_, fid_, kWriteAccess), "b", {.is_coherent = true})));
  EXPECT_EQ(HealAndClose(), pb::TIMED_OUT);
}

// `first_` has buffered an append that it cannot store, but it answers the shard.
class UncommittedBufferTest : public CoherentWriteTest {
 protected:
  void SetUp() override {
    CoherentWriteTest::SetUp();
    filter_ = [this](const sim::Message& message) {
      return &message.source != first_.process || std::ranges::count(data_nodes_, &message.target) == 0;
    };
    EXPECT_OK(Run(first_, first_->Append(handle_, "a", {.is_coherent = true})));
  }
};

TEST_F(UncommittedBufferTest, ChangesOfAttributesKeepTheReportedSize) {
  Open(second_, fid_, kReadAccess);
  pb::SetAttributes change;
  change.set_fid(fid_);
  change.set_mtime(9);
  EXPECT_EQ(Run(second_, second_->SetAttributes(root_, change))->size(), 9);
  EXPECT_EQ(Run(second_, second_->Link(root_, fid_, kRootFid, "link"))->size(), 9);
  const pb::Attributes reported = Run(second_, second_->GetAttributes(root_, fid_))->attributes;
  EXPECT_EQ(HealAndClose(), pb::OK);
  for (const pb::Attributes& file : {reported, Run(second_, second_->GetAttributes(root_, fid_))->attributes})
    EXPECT_EQ(std::pair(file.size(), file.mtime()), std::pair(uint64_t{9}, int64_t{9}));
}

TEST_F(UncommittedBufferTest, ReportOmitsAWriteThatHasNotReturned) {
  EXPECT_EQ(Run(second_, second_->GetAttributes(root_, fid_))->attributes.size(), 9);
  const auto append = world_.Start(*first_.process, first_->Append(handle_, "b", {.is_coherent = true}));
  EXPECT_EQ(Run(second_, second_->GetAttributes(root_, fid_))->attributes.size(), 9);
  world_.RunFor(15s);
  EXPECT_EQ(append->value().code(), pb::TIMED_OUT);
}

TEST_F(UncommittedBufferTest, SyncOfAnotherWriterWaitsForTheBuffer) {
  const FileHandle other = Open(second_, fid_, kWriteAccess);
  EXPECT_EQ(Run(second_, second_->Flush(other)).code(), pb::TIMED_OUT);
  EXPECT_EQ(HealAndClose(), pb::OK);
  EXPECT_OK(Run(second_, second_->Flush(other)));
}

TEST_F(CoherentWriteTest, StatWaitsLongerForAWriterOnACongestedLink) {
  EXPECT_OK(Write(first_, handle_, 8, "a"));
  world_.GetFabric().SetDelayFunction(
      [this](const sim::Message& message) { return &message.source == first_.process ? 200ms : 0ms; });
  world_.RunFor(1800ms);
  IsolateWriter();  // As when its polls are lost in the link's queue.
  const auto inode = world_.Start(*second_.process, second_->GetAttributes(root_, fid_));
  world_.RunFor(1500ms);
  filter_ = nullptr;
  world_.RunFor(5s);
  EXPECT_EQ(inode->value()->attributes.size(), 9);
  EXPECT_EQ(HealAndClose(), pb::OK);
}

// `first_` loses one poll while it has no buffer, so it repeats that poll only after 1.4 s.
class LostPollTest : public CoherentWriteTest {
 protected:
  void WaitForNextPoll(bool drops_poll) {
    bool is_sent = false;
    filter_ = [&](const sim::Message& message) {
      const bool is_poll = &message.source == first_.process && message.method == methods::kPoll.id;
      return !is_poll || std::exchange(is_sent, true) || !drops_poll;
    };
    while (!is_sent) world_.RunFor(1ms);
    filter_ = nullptr;
  }

  void ExpectStatToSeeBufferedWrite(Duration stat_delay) {
    EXPECT_EQ(CountRequests(first_, first_->Write(handle_, 8, "a", {.is_coherent = true})), 0);
    world_.RunFor(stat_delay);
    EXPECT_EQ(Run(second_, second_->GetAttributes(root_, fid_))->attributes.size(), 9);
    EXPECT_EQ(HealAndClose(), pb::OK);
  }
};

TEST_F(LostPollTest, StatWaitsForAWriterThatWasSilentBeforeItsWrite) {
  EXPECT_EQ(HealAndClose(), pb::OK);
  world_.RunFor(10s);  // Ends the short polls.
  WaitForNextPoll(/*drops_poll=*/false);
  world_.RunFor(900ms);
  handle_ = Open(first_, fid_);
  WaitForNextPoll(/*drops_poll=*/true);
  world_.RunFor(700ms);
  ExpectStatToSeeBufferedWrite(/*stat_delay=*/350ms);
}

TEST_F(LostPollTest, StatWaitsForAWriterThatMissedAProbeBeforeItsWrite) {
  EXPECT_EQ(HealAndClose(), pb::OK);
  const Fid other_fid = CreateFile(second_, "other");
  world_.RunFor(10s);
  EXPECT_OK(Run(first_, first_->GetAttributes(root_, other_fid)));
  WaitForNextPoll(/*drops_poll=*/true);
  second_.process->Spawn(EmptyFile(*second_.client, other_fid));  // The late acknowledgement starts the probes.
  world_.RunFor(1320ms);
  handle_ = Open(first_, fid_);
  ExpectStatToSeeBufferedWrite(/*stat_delay=*/0s);
}

TEST_F(LostPollTest, FirstWriteAfterALostRecallGivesNoError) {
  EXPECT_EQ(HealAndClose(), pb::OK);
  for (const Duration write_delay : {700ms, 1100ms}) {
    world_.RunFor(10s);
    WaitForNextPoll(/*drops_poll=*/false);
    handle_ = Open(first_, fid_);
    DropRepliesToWriter();
    const auto inode = world_.Start(*second_.process, second_->GetAttributes(root_, fid_));
    world_.RunFor(20ms);
    filter_ = nullptr;
    world_.RunFor(write_delay);
    Run(first_, first_->WaitForWriteMode(handle_));
    EXPECT_OK(Run(first_, first_->Append(handle_, "a", {.is_coherent = true})));
    world_.RunFor(2s);
    EXPECT_EQ(HealAndClose(), pb::OK) << ToMilliseconds(write_delay);
  }
}

TEST_F(CoherentWriteTest, PausedWriterDelaysOnlyTheFirstStat) {
  const Fid other_fid = CreateFile(first_, "other");
  EXPECT_OK(Write(first_, Open(first_, other_fid), 0, "a"));
  EXPECT_OK(Write(first_, handle_, 8, "a"));
  first_.process->Pause();
  world_.RunFor(500ms);
  const TimePoint start_time = world_.GetNow();
  for (const Fid fid : {fid_, other_fid}) EXPECT_OK(Run(second_, second_->GetAttributes(root_, fid)));
  EXPECT_LE(world_.GetNow() - start_time, 1100ms);
}

// Each message of `first_` takes longer than a sixteenth of the silence timeout, but none waits in a queue.
class DistantWriterTest : public CoherentWriteTest {
 protected:
  void Configure() override {
    world_.GetFabric().SetDelayFunction(
        [this](const sim::Message& message) { return &message.source == first_.process ? 200ms : 0ms; });
  }
};

TEST_F(DistantWriterTest, PauseDelaysAStatByAtMostTheGuaranteedTime) {
  world_.RunFor(5s);
  EXPECT_OK(Write(first_, handle_, 8, "a"));
  first_.process->Pause();
  world_.RunFor(200ms);  // Its last message arrives.
  const TimePoint start_time = world_.GetNow();
  EXPECT_OK(Run(second_, second_->GetAttributes(root_, fid_)));
  EXPECT_LE(world_.GetNow() - start_time, 1100ms + 20ms);
}

class FastClockTest : public CoherentWriteTest {
 protected:
  void Configure() override { first_clock_.wall_offset = 1h; }
};

TEST_F(FastClockTest, CommittedBufferIsNotReportedAgain) {
  for (sim::Process* node : data_nodes_) node->Pause();
  EXPECT_OK(Run(first_, first_->Append(handle_, "a", {.is_coherent = true})));
  EXPECT_EQ(Run(second_, second_->GetAttributes(root_, fid_))->attributes.size(), 9);
  DropCommitReplies();
  for (sim::Process* node : data_nodes_) node->Resume();
  world_.RunFor(2s);
  const auto inode = world_.Start(*second_.process, second_->GetAttributes(root_, fid_));
  world_.RunFor(1s);
  EXPECT_EQ(HealAndClose(), pb::OK);
  world_.RunFor(1s);
  EXPECT_EQ(inode->value()->attributes.mtime(), Run(second_, second_->GetAttributes(root_, fid_))->attributes.mtime());
}

}  // namespace
}  // namespace firn
