// Defects that libraft 0.15.0 has, by the commits that fixed them. The row for failed disk writes is in wal_test.cc,
// and the election from an old disk in incarnation_test.cc.
#include <gtest/gtest.h>

#include "core_cluster.h"

namespace firn::raft {
namespace {

using Packet = CoreCluster::Packet;

constexpr uint64_t kIncarnation = 77;

// Node 1 of three voters, driven by hand-written messages.
class KnownDefectTest : public testing::Test {
 protected:
  KnownDefectTest() {
    AppliedState applied;
    for (NodeId voter : {1, 2, 3}) applied.membership.add_voters(voter);
    core.emplace(CoreOptions{1, 1, kIncarnation}, DurableState(), applied, now);
  }

  static pb::RaftMessage MakeMessage(uint64_t term) {
    pb::RaftMessage message;
    message.set_term(term);
    message.set_incarnation(5);
    message.set_is_current(true);
    return message;
  }

  static pb::RaftMessage MakeAppend(uint64_t term, LogPosition previous, const std::vector<uint64_t>& entry_terms,
                                    uint64_t commit_index = 0) {
    pb::RaftMessage message = MakeMessage(term);
    pb::AppendRequest& request = *message.mutable_append_request();
    request.set_previous_term(previous.term);
    request.set_previous_index(previous.index);
    request.set_commit_index(commit_index);
    for (uint64_t entry_term : entry_terms) request.add_entries()->set_term(entry_term);
    return message;
  }

  static pb::RaftMessage MakeTransferVoteRequest(uint64_t term) {
    pb::RaftMessage message = MakeMessage(term);
    message.mutable_vote_request()->set_is_transfer(true);
    message.mutable_vote_request()->set_last_term(term);
    return message;
  }

  pb::CheckpointHeader MakeCheckpointHeader(uint64_t term, uint64_t index) {
    pb::CheckpointHeader header;
    header.set_leader_term(term);
    header.set_follower_incarnation(kIncarnation);
    header.set_last_term(term);
    header.set_last_index(index);
    *header.mutable_membership() = core->GetMembership();
    return header;
  }

  // Returns the messages that the core sends before its disk has done anything.
  std::vector<OutgoingMessage> Receive(NodeId sender, pb::RaftMessage message) {
    core->Receive(sender, message, now);
    if (core->TakeRecord(now)) ++pending_record_count;
    return core->TakeMessages(now);
  }

  std::vector<OutgoingMessage> CompleteWrites(size_t count = SIZE_MAX) {
    count = std::min(count, pending_record_count);
    pending_record_count -= count;
    core->HandleDurableRecords(count, now);
    return core->TakeMessages(now);
  }

  // Makes the core leader of the next term with the vote of nodes 2 and 3.
  void WinElection() {
    pb::RaftMessage timeout_now = MakeMessage(core->GetTerm());
    timeout_now.mutable_timeout_now();
    uint64_t round = Receive(2, timeout_now).back().message.vote_request().round();
    CompleteWrites();
    for (; !core->IsLeader(); ++round) {
      pb::RaftMessage vote = MakeMessage(core->GetTerm());
      vote.mutable_vote_response()->set_round(round);
      vote.mutable_vote_response()->set_candidate_incarnation(kIncarnation);
      vote.mutable_vote_response()->set_is_granted(true);
      vote.mutable_vote_response()->set_is_durable(true);
      for (NodeId voter : {2, 3}) Receive(voter, vote);
    }
    CompleteWrites();
  }

  void Acknowledge(NodeId sender, uint64_t index) {
    pb::RaftMessage message = MakeMessage(core->GetTerm());
    message.mutable_append_response()->set_send_time(now.time_since_epoch().count());
    message.mutable_append_response()->set_matched_index(index);
    message.mutable_append_response()->set_durable_index(index);
    Receive(sender, message);
  }

  TimePoint now{1000s};
  std::optional<Core> core;
  size_t pending_record_count = 0;
};

// 524f735, 29bb302, and the first reproduced scenario (Raft, figure 8).
TEST_F(KnownDefectTest, EntryOfEarlierTermIsNotCommittedByCounting) {
  Receive(2, MakeAppend(1, {}, {1, 1}));
  WinElection();
  ASSERT_EQ(core->GetLog().GetLast(), (LogPosition{2, 3}));
  Acknowledge(2, 2);
  Acknowledge(3, 2);
  EXPECT_EQ(core->GetApplicableIndex(), 0);
  EXPECT_FALSE(core->HasReadLease(now));
  Acknowledge(2, 3);
  EXPECT_EQ(core->GetApplicableIndex(), 3);
}

// ad19f79a
TEST_F(KnownDefectTest, TransferDoesNotAllowSecondVoteInTerm) {
  EXPECT_TRUE(Receive(2, MakeTransferVoteRequest(4)).at(0).message.vote_response().is_granted());
  EXPECT_TRUE(Receive(3, MakeTransferVoteRequest(4)).empty());
  pb::RaftMessage restarted_candidate = MakeTransferVoteRequest(4);
  restarted_candidate.set_incarnation(6);
  EXPECT_TRUE(Receive(2, restarted_candidate).empty());
}

// 000eacf2
TEST_F(KnownDefectTest, FollowerCommitIsCappedAtMatchedEntry) {
  Receive(2, MakeAppend(1, {}, {1, 1, 1}));
  Receive(3, MakeAppend(2, {1, 1}, {}, /*commit_index=*/3));
  EXPECT_EQ(core->GetApplicableIndex(), 1);
}

// a54636b, 634cb11, f65b6e7
TEST_F(KnownDefectTest, VoteAndAcknowledgementWaitForDisk) {
  EXPECT_TRUE(Receive(2, MakeAppend(1, {}, {1, 1})).empty());
  EXPECT_EQ(Receive(2, MakeAppend(1, {1, 2}, {})).at(0).message.append_response().durable_index(), 0);
  EXPECT_FALSE(Receive(3, MakeTransferVoteRequest(2)).at(0).message.vote_response().is_durable());
  EXPECT_TRUE(CompleteWrites(1).empty());
  EXPECT_TRUE(CompleteWrites().at(0).message.vote_response().is_durable());
}

TEST_F(KnownDefectTest, LeaderCountsOnlyItsDurableEntries) {
  WinElection();
  ASSERT_EQ(*core->Propose("entry"), 2);
  Acknowledge(2, 2);
  EXPECT_EQ(core->GetApplicableIndex(), 1);
  CompleteWrites();
  EXPECT_EQ(core->GetApplicableIndex(), 2);
}

// 35479fc
TEST_F(KnownDefectTest, WriteOfEarlierTermIsNotAcknowledgedToNewLeader) {
  Receive(2, MakeAppend(1, {}, {1, 1, 1}));
  Receive(3, MakeAppend(2, {1, 1}, {2, 2}));
  EXPECT_EQ(CompleteWrites(1).at(0).message.append_response().durable_index(), 1);
  EXPECT_EQ(CompleteWrites().at(0).message.append_response().durable_index(), 3);
  EXPECT_FALSE(Receive(3, MakeAppend(1, {1, 1}, {})).at(0).message.has_append_response());
}

// d144504
TEST_F(KnownDefectTest, CommitIndexOfFormerLeaderDoesNotDecrease) {
  WinElection();
  Acknowledge(2, 1);
  Receive(2, MakeAppend(2, {1, 1}, {2}, /*commit_index=*/0));
  EXPECT_FALSE(core->IsLeader());
  EXPECT_EQ(core->GetApplicableIndex(), 1);
}

// 4fbd3c0
TEST_F(KnownDefectTest, NoCandidacyDuringCheckpointInstallation) {
  Receive(2, MakeAppend(1, {}, {}));
  ASSERT_EQ(core->ReceiveCheckpoint(MakeCheckpointHeader(1, 50)), Core::CheckpointAction::kBegin);
  pb::RaftMessage timeout_now = MakeMessage(1);
  timeout_now.mutable_timeout_now();
  EXPECT_TRUE(Receive(2, timeout_now).empty());
  for (int step = 0; step < 10; ++step) core->HandleTimer(now += 1s);
  EXPECT_TRUE(core->TakeMessages(now).empty());
}

// 2a38d3d
TEST_F(KnownDefectTest, NewTermDuringCheckpointInstallation) {
  Receive(2, MakeAppend(1, {}, {}));
  const pb::CheckpointHeader header = MakeCheckpointHeader(1, 50);
  ASSERT_EQ(core->ReceiveCheckpoint(header), Core::CheckpointAction::kBegin);
  EXPECT_TRUE(Receive(3, MakeAppend(2, {}, {1})).at(0).message.append_response().needs_checkpoint());
  EXPECT_EQ(core->ReceiveCheckpoint(header), Core::CheckpointAction::kIgnore);

  core->CompleteInstallation(header);
  EXPECT_EQ(core->GetTerm(), 2);
  EXPECT_TRUE(core->TakeMessages(now).empty());
  EXPECT_EQ(Receive(3, MakeAppend(2, {1, 50}, {})).at(0).message.append_response().durable_index(), 50);
}

// baa8f52
TEST_F(KnownDefectTest, MembershipRollsBackAfterCompaction) {
  pb::RaftMessage message = MakeAppend(1, {}, {1, 1, 1}, /*commit_index=*/2);
  pb::AppendRequest& request = *message.mutable_append_request();
  request.set_replicated_index(2);
  for (int index : {0, 2}) {
    pb::Membership& membership = *request.mutable_entries(index)->mutable_membership() = core->GetMembership();
    membership.add_learners(4 + index);
  }
  Receive(2, message);
  CompleteWrites();
  core->DiscardEntries(2, now);
  ASSERT_EQ(core->GetLog().GetBase().index, 2);
  ASSERT_EQ(core->GetMembership().learners(0), 6);
  Receive(3, MakeAppend(2, {1, 2}, {2}));
  EXPECT_EQ(core->GetMembership().learners(0), 4);
}

// 8be539d, 8664f007
TEST_F(KnownDefectTest, TruncatedEntryCanBeReceivedAgain) {
  Receive(2, MakeAppend(1, {}, {1, 1}));
  Receive(3, MakeAppend(2, {1, 1}, {2}));
  Receive(2, MakeAppend(3, {1, 1}, {1, 3}));
  Receive(2, MakeAppend(3, {}, {1, 1}));
  EXPECT_EQ(core->GetLog().GetLast(), (LogPosition{3, 3}));
  EXPECT_EQ(CompleteWrites(2).at(0).message.append_response().durable_index(), 1);
  EXPECT_EQ(CompleteWrites().at(0).message.append_response().durable_index(), 3);
}

// c6cfe58: there, the transfer's message could outlive the transfer.
TEST(KnownDefectClusterTest, DelayedTimeoutNowIsHarmless) {
  CoreCluster cluster(3);
  cluster.HoldPackets([](const Packet& packet) { return packet.message.has_timeout_now(); });
  ASSERT_TRUE(cluster.GetCore(1).TransferLeadership(2, cluster.GetNow()).ok());
  cluster.ExchangeMessages();
  EXPECT_FALSE(cluster.GetCore(1).HasReadLease(cluster.GetNow()));
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.FindLeader() != 0; }, 1s));

  const uint64_t term = cluster.GetCore(2).GetTerm();
  cluster.Deliver(cluster.GetHeldPackets().at(0));
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.GetCore(2).GetTerm(), term);
}

// 1996d32
TEST_F(KnownDefectTest, CommitAdvancesUnderContinuousProposals) {
  WinElection();
  for (uint64_t index = 1; index < 100; ++index) {
    ASSERT_TRUE(core->Propose("entry").ok());
    Acknowledge(2, index);
    EXPECT_EQ(core->GetApplicableIndex(), index);
    CompleteWrites();
  }
}

}  // namespace
}  // namespace firn::raft
