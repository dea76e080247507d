#include "meta/lease/session_table.h"

#include <gtest/gtest.h>

#include "meta/state/lease_keys.h"
#include "sim/runtime/memory_store.h"
#include "sim/runtime/world.h"

namespace firn::meta {
namespace {

constexpr uint64_t kTerm = 7;
constexpr Duration kLeaseDuration = 3s;
constexpr Duration kSessionLeaseDuration = 1s;
constexpr uint64_t kHolder = 1;
constexpr uint64_t kWriter = 2;
constexpr Fid kFile = MakeFid(kFirstShard, 2);

class SessionTableTest : public testing::Test {
 protected:
  SessionTableTest() {
    for (const uint64_t session_id : {kHolder, kWriter}) {
      pb::SessionRecord record;
      record.set_client_id(session_id);
      table.AddSession(session_id, record);
      table.Touch(MakeHeader(session_id));
    }
  }

  static pb::SessionHeader MakeHeader(uint64_t session_id) {
    pb::SessionHeader header;
    header.set_session_id(session_id);
    header.set_term(kTerm);
    header.set_requested_lease_bits(kAllInodeBits | pb::LEASE_LOOKUP);
    return header;
  }

  uint32_t Grant(uint64_t session_id, pb::Lease lease) {
    pb::LeaseGrant grant;
    table.Grant(MakeHeader(session_id), /*wait_time=*/0s, {&lease, 1}, grant);
    return grant.leases().empty() ? 0 : grant.leases(0).bits();
  }

  std::shared_ptr<PendingChange> Change(const std::vector<pb::Lease>& changed,
                                        const std::vector<pb::Lease>& read = {}) {
    SessionTable::Requester requester{.session_id = kWriter};
    requester.origin.set_client_id(kWriter);
    requester.origin.set_request_id(1);
    return table.Revoke(changed, read, requester);
  }

  pb::PollResponse Poll(uint64_t session_id) {
    pb::PollRequest request;
    *request.mutable_session() = MakeHeader(session_id);
    return *world.Run(table.Poll(request));
  }

  Task<> KeepPolling(uint64_t session_id) {
    pb::PollRequest request;
    *request.mutable_session() = MakeHeader(session_id);
    while ((co_await table.Poll(request)).ok()) co_await Sleep(round_trip_time);
  }

  void Acknowledge(uint64_t session_id, uint64_t sequence) {
    pb::SessionHeader header = MakeHeader(session_id);
    header.add_acknowledged_sequences(sequence);
    table.Touch(header);
    world.RunFor(1ms);
  }

  uint64_t GetLeaseCount() const {
    pb::ShardStatus status;
    table.ReportStatus(status);
    return status.leases_granted();
  }

  Duration round_trip_time = 1ms;
  sim::World world;
  sim::MemoryStore store;
  ShardState state{kFirstShard, store};
  SessionStore stored_sessions{state};
  SessionTable table{kTerm, kLeaseDuration, kSessionLeaseDuration, stored_sessions};
};

TEST_F(SessionTableTest, ChangeRevokesOnlyItsBits) {
  ASSERT_EQ(Grant(kHolder, MakeInodeLease(kFile, kStatBits)), kStatBits);
  EXPECT_EQ(Change({MakeInodeLease(kFile, pb::LEASE_LAYOUT)}), nullptr);
  EXPECT_NE(Change({MakeInodeLease(kFile, pb::LEASE_ATTR)}), nullptr);
  EXPECT_EQ(Poll(kHolder).revocations(0).lease().bits(), pb::LEASE_ATTR);
  EXPECT_EQ(GetLeaseCount(), 1);
}

TEST_F(SessionTableTest, BothNamesOfARenameAndWhatFollowsWaitForTheHolderOfOne) {
  const pb::Lease source = MakeNameLease(kRootFid, "source");
  const pb::Lease target = MakeNameLease(kRootFid, "target");
  const pb::Lease later = MakeNameLease(kRootFid, "later");
  Grant(kHolder, source);
  Change({source, target});
  const auto reply = world.Start(PendingChange::WaitUntilReplyIsSafe(Change({later}, {target})));
  EXPECT_EQ(Grant(kWriter, target), 0);
  EXPECT_EQ(Grant(kWriter, later), 0);
  const uint64_t sequence = Poll(kHolder).revocations(0).sequence();
  world.RunFor(10ms);
  EXPECT_FALSE(reply->has_value());
  Acknowledge(kHolder, sequence);
  EXPECT_TRUE(reply->has_value());
  EXPECT_TRUE(table.GetBarrier().IsEmpty());
}

TEST_F(SessionTableTest, DeadHolderDelaysALongChainOfChangesByOneSessionLease) {
  const pb::Lease layout = MakeInodeLease(kFile, pb::LEASE_LAYOUT);
  Grant(kHolder, layout);
  std::shared_ptr<PendingChange> last_change;
  for (int count = 0; count < 100'000; ++count) last_change = Change({layout});
  const auto reply = world.Start(PendingChange::WaitUntilReplyIsSafe(last_change));
  world.RunFor(kSessionLeaseDuration);
  table.Expire();
  world.RunFor(20ms);
  EXPECT_FALSE(reply->has_value());
  table.Expire();
  world.RunFor(1ms);
  EXPECT_TRUE(reply->has_value());
}

TEST_F(SessionTableTest, RequestsOfAHolderThatDoesNotAcknowledgeDoNotProlongTheWait) {
  const pb::Lease name = MakeNameLease(kRootFid, "name");
  Grant(kHolder, name);
  const auto reply = world.Start(PendingChange::WaitUntilReplyIsSafe(Change({name})));
  world.RunFor(600ms);
  EXPECT_NEAR(table.RenewSessionLease(kHolder), 400 * 0.85, 1);
  world.RunFor(420ms);
  table.Expire();
  world.RunFor(1ms);
  EXPECT_TRUE(reply->has_value());
}

TEST_F(SessionTableTest, LapsedSessionLeaseDelaysNothingAndIsRenewedOnlyAfterTheAcknowledgement) {
  const pb::Lease name = MakeNameLease(kRootFid, "name");
  Grant(kHolder, name);
  world.RunFor(kSessionLeaseDuration + 20ms);
  EXPECT_EQ(Change({name}), nullptr);
  EXPECT_EQ(table.RenewSessionLease(kHolder), 0);
  EXPECT_EQ(Grant(kHolder, name), 0);
  Acknowledge(kHolder, Poll(kHolder).revocations(0).sequence());
  EXPECT_EQ(Grant(kHolder, name), pb::LEASE_LOOKUP);
}

TEST_F(SessionTableTest, ChangeOfAnotherNameWaitsOnlyForTheRevocationsOfTheDirectory) {
  constexpr uint64_t kDirectoryHolder = 3;
  table.AddSession(kDirectoryHolder, {});
  const pb::Lease cached = MakeNameLease(kRootFid, "cached");
  const pb::Lease times = MakeInodeLease(kRootFid, pb::LEASE_ATTR);
  Grant(kHolder, cached);
  Grant(kDirectoryHolder, times);
  Change({cached, times});
  const auto create = world.Start(PendingChange::WaitUntilReplyIsSafe(Change({MakeNameLease(kRootFid, "new"), times})));
  const auto stat = world.Start(PendingChange::WaitUntilVisible(table.GetBarrier().AddRead({&times, 1})));
  world.RunFor(10ms);
  EXPECT_FALSE(create->has_value());
  Acknowledge(kDirectoryHolder, 1);
  EXPECT_TRUE(create->has_value());
  EXPECT_FALSE(stat->has_value());

  const auto set_times = world.Start(PendingChange::WaitUntilReplyIsSafe(Change({times})));
  const auto later =
      world.Start(PendingChange::WaitUntilReplyIsSafe(Change({MakeNameLease(kRootFid, "later"), times})));
  world.RunFor(10ms);
  EXPECT_FALSE(set_times->has_value() || later->has_value());
  Acknowledge(kHolder, 1);
  EXPECT_TRUE(stat->has_value() && set_times->has_value() && later->has_value());
  EXPECT_TRUE(table.GetBarrier().IsEmpty());
}

TEST_F(SessionTableTest, ChangeDoesNotOvertakeADelayedReplyThatReadItsKey) {
  const pb::Lease cached = MakeNameLease(kRootFid, "cached");
  const pb::Lease listing = MakeInodeLease(kRootFid, pb::LEASE_LIST);
  const pb::Lease elsewhere = MakeNameLease(kFile, "elsewhere");
  Grant(kHolder, cached);
  Change({cached, listing});
  EXPECT_EQ(Change({MakeNameLease(kRootFid, "before the listing"), listing}), nullptr);
  EXPECT_NE(table.GetBarrier().AddRead({&listing, 1}), nullptr);
  EXPECT_NE(Change({MakeNameLease(kRootFid, "after the listing"), listing}), nullptr);

  EXPECT_NE(Change({}, {cached, elsewhere}), nullptr);  // A rename that fails.
  const auto reply = world.Start(PendingChange::WaitUntilReplyIsSafe(Change({elsewhere})));
  world.RunFor(10ms);
  EXPECT_FALSE(reply->has_value());
  Acknowledge(kHolder, 1);
  EXPECT_TRUE(reply->has_value());
  EXPECT_EQ(Change({elsewhere}), nullptr);
}

TEST_F(SessionTableTest, ClientsAreSlowOnlyWhileMostOthersPollInTime) {
  constexpr uint64_t kSessionCount = 3000;
  constexpr uint64_t kSilentCount = 200;
  const auto count_slow_clients_after = [&](Duration duration) {
    for (; duration > 0s; duration -= SessionTable::kExpiryInterval) {
      world.RunFor(SessionTable::kExpiryInterval);
      table.Expire();
    }
    pb::ShardStatus status;
    table.ReportStatus(status);
    return status.slow_clients_size();
  };
  const pb::Lease name = MakeNameLease(kRootFid, "name");
  TaskScope polls;
  for (uint64_t session_id = kWriter + 1; session_id <= kSessionCount; ++session_id) {
    table.AddSession(session_id, {});
    table.Touch(MakeHeader(session_id));
    if (session_id <= kSessionCount - kSilentCount) {
      polls.Spawn(KeepPolling(session_id));
    } else {
      Grant(session_id, name);
    }
  }
  Change({name});
  EXPECT_EQ(count_slow_clients_after(2s), kSilentCount);
  round_trip_time = 200ms;
  EXPECT_EQ(count_slow_clients_after(2s), 0);
}

TEST_F(SessionTableTest, RequestersOwnLeaseDelaysOthersButNotItsReply) {
  Grant(kWriter, MakeInodeLease(kFile, kStatBits));
  const std::shared_ptr<PendingChange> change = Change({MakeInodeLease(kFile, kAllInodeBits)});
  world.Run(PendingChange::WaitUntilReplyIsSafe(change));
  pb::MutateResponse response;
  table.AddOwnRevocations(kWriter, 1, response);
  ASSERT_EQ(response.revocations_size(), 1);

  const auto other_reader = world.Start(PendingChange::WaitUntilVisible(change));
  const TimePoint start = GetNow();
  EXPECT_EQ(Poll(kWriter).revocations_size(), 1);
  EXPECT_LT(GetNow() - start, 10ms);
  EXPECT_FALSE(other_reader->has_value());
  Acknowledge(kWriter, response.revocations(0).sequence());
  EXPECT_TRUE(other_reader->has_value());
}

TEST_F(SessionTableTest, KeyThatKeepsChangingGetsNoLease) {
  const pb::Lease attributes = MakeInodeLease(kRootFid, pb::LEASE_ATTR);
  const pb::Lease new_entry = MakeInodeLease(kRootFid, pb::LEASE_ATTR | pb::LEASE_LIST);
  Grant(kHolder, attributes);
  Change({new_entry});
  Acknowledge(kHolder, 1);
  for (int round = 0; round < 5; ++round) {
    world.RunFor(500ms);
    EXPECT_EQ(Grant(kHolder, MakeInodeLease(kRootFid, kStatBits)), pb::LEASE_PERM);
    EXPECT_EQ(Change({new_entry}), nullptr);
  }
  world.RunFor(2s);
  EXPECT_EQ(Grant(kHolder, attributes), pb::LEASE_ATTR);
}

TEST_F(SessionTableTest, RenamedFileIsLeasedAgainAtOnce) {
  const pb::Lease attributes = MakeInodeLease(kRootFid, pb::LEASE_ATTR);
  Grant(kHolder, attributes);
  Change({attributes});
  Acknowledge(kHolder, 1);
  EXPECT_EQ(Grant(kHolder, attributes), pb::LEASE_ATTR);
}

TEST_F(SessionTableTest, RequesterHearsOfTheNextChangeToPermissions) {
  const pb::Lease attributes = MakeInodeLease(kRootFid, kStatBits);
  Grant(kWriter, attributes);
  Change({attributes});
  Acknowledge(kWriter, 1);
  EXPECT_NE(table.Revoke({&attributes, 1}, {}, {.session_id = kHolder}), nullptr);
}

TEST_F(SessionTableTest, ExemptSessionKeepsItsLeaseUntilTheCommit) {
  const pb::Lease attributes = MakeInodeLease(kRootFid, pb::LEASE_ATTR);
  Grant(kWriter, attributes);
  EXPECT_EQ(table.Revoke({&attributes, 1}, {}, {.exempt_session_id = kWriter}), nullptr);
  EXPECT_NE(Change({attributes}), nullptr);
}

TEST_F(SessionTableTest, LeasesAreCappedAndLapseWithoutAMessage) {
  for (uint64_t sequence = 1; sequence <= LeaseTable::kMaxLeaseCountPerSession + 10; ++sequence) {
    Grant(kHolder, MakeInodeLease(MakeFid(kFirstShard, sequence), pb::LEASE_LAYOUT));
  }
  EXPECT_EQ(GetLeaseCount(), LeaseTable::kMaxLeaseCountPerSession);
  world.RunFor(kLeaseDuration + 100ms);
  table.Expire();
  EXPECT_EQ(GetLeaseCount(), 0);
  EXPECT_EQ(Poll(kHolder).revocations_size(), 0);
}

TEST_F(SessionTableTest, LeasesEndWithTheirSession) {
  const pb::Lease lease = MakeInodeLease(kFile, pb::LEASE_PERM);
  for (const uint64_t session_id : {kHolder, kWriter}) Grant(session_id, lease);
  table.RemoveSession(kWriter);
  EXPECT_EQ(GetLeaseCount(), 1);
  EXPECT_NE(Change({lease}), nullptr);
  EXPECT_EQ(GetLeaseCount(), 0);
  EXPECT_EQ(Poll(kHolder).revocations_size(), 1);
}

TEST(LeaseTableTest, RemovedSessionsFreeTheirShareOfTheCapAndTheirEntries) {
  constexpr uint64_t kSessionCount = 20;
  LeaseTable leases;
  const TimePoint now;
  const auto make_lease = [](uint64_t index) { return MakeInodeLease(MakeFid(kFirstShard, index), pb::LEASE_PERM); };
  for (uint64_t session_id = 1; session_id <= kSessionCount; ++session_id) {
    for (uint64_t index = 1; index <= LeaseTable::kMaxLeaseCountPerSession; ++index) {
      ASSERT_NE(leases.Add(session_id, make_lease(index), now, now + 1h), 0);
    }
    if (session_id < kSessionCount) leases.RemoveSession(session_id, now);
  }
  EXPECT_EQ(leases.GetLeaseCount(), LeaseTable::kMaxLeaseCountPerSession);
  size_t holder_count = 0;
  leases.Revoke(make_lease(1), now, [&](uint64_t, uint32_t, TimePoint) {
    ++holder_count;
    return 0U;
  });
  EXPECT_LE(holder_count, 2);
  leases.RemoveExpired(now + 1h);
  EXPECT_EQ(leases.GetLeaseCount(), 0);
}

TEST_F(SessionTableTest, PollsGetLongerWithTheNumberOfSessions) {
  EXPECT_EQ(Poll(kHolder).next_wait_ms(), 1000);
  for (uint64_t session_id = 3; session_id <= 3000; ++session_id) table.AddSession(session_id, {});
  pb::PollRequest request;
  *request.mutable_session() = MakeHeader(kHolder);
  request.set_wait_ms(Poll(kHolder).next_wait_ms());
  const TimePoint start_time = GetNow();
  ASSERT_TRUE(world.Run(table.Poll(request)).ok());
  EXPECT_NEAR(ToMilliseconds(GetNow() - start_time), ToMilliseconds(kMaxSessionPollDuration), 10);
}

TEST_F(SessionTableTest, SessionInALongPollGetsTimeToAnswerWhenItsNameIsTaken) {
  constexpr uint64_t kFirst = 3;
  pb::SessionRecord record;
  record.set_client_name("mount");
  table.AddSession(kFirst, record);
  pb::PollRequest request;
  *request.mutable_session() = MakeHeader(kFirst);
  request.set_wait_ms(ToMilliseconds(kMaxSessionPollDuration));
  TaskScope polls;
  std::optional<Result<pb::PollResponse>> response;
  polls.Spawn(internal::StoreResult(table.Poll(request), response));
  world.RunFor(kMaxSessionPollDuration - 100ms);

  table.AddSession(kFirst + 1, record);
  world.RunFor(1ms);
  EXPECT_TRUE(response && response->ok());
  world.RunFor(kLeaseDuration - 100ms);
  EXPECT_TRUE(table.Expire().empty());
  world.RunFor(1s);
  EXPECT_EQ(table.Expire(), std::vector{kFirst});
}

TEST_F(SessionTableTest, SessionLeaseCoversTheWaitAtTheServerLessTheClockDrift) {
  constexpr Duration kWaitTime = 5s;
  pb::LeaseGrant grant;
  table.Grant(MakeHeader(kHolder), kWaitTime, {}, grant);
  EXPECT_EQ(grant.session_duration_ms(), ToMilliseconds(kWaitTime + kSessionLeaseDuration) * 85 / 100);
}

TEST_F(SessionTableTest, BacklogOfTheGracePeriodResumesGradually) {
  stored_sessions.Open({});
  SessionTable new_table(kTerm + 1, kLeaseDuration, kSessionLeaseDuration, stored_sessions);
  const TimePoint start_time = GetNow();
  TimePoint reported_time = kNoDeadline;
  new_table.SetBacklogCallback([&](TimePoint time) { reported_time = time; });
  TaskScope waiters;
  for (int index = 0; index < 10'000; ++index) waiters.Spawn(new_table.WaitForGracePeriod());
  while (!new_table.IsGracePeriodOver()) world.RunFor(1ms);
  world.RunFor(20ms);
  EXPECT_GT(waiters.GetTaskCount(), 5000);
  EXPECT_LT(waiters.GetTaskCount(), 9000);
  EXPECT_EQ(reported_time, start_time);
  world.RunFor(1s);
  EXPECT_EQ(waiters.GetTaskCount(), 0);
}

class SharedFileTest : public SessionTableTest {
 protected:
  SharedFileTest() {
    table.GetHandles().Open(kHolder, kFile, 1, pb::WRITE_SHARED);
    table.GetHandles().RecordPageHolder(kHolder, kFile);
  }

  std::shared_ptr<PendingChange> Apply(const pb::Mutation& mutation, uint64_t size) {
    file.set_fid(kFile);
    file.set_size(size);
    file.set_data_version(file.data_version() + 1);
    SessionTable::Requester requester{.session_id = kWriter, .attributes = &file, .mutation = &mutation};
    requester.origin.set_client_id(kWriter);
    const pb::Lease layout = MakeInodeLease(kFile, pb::LEASE_LAYOUT);
    return table.Revoke({&layout, 1}, {}, requester);
  }

  std::shared_ptr<PendingChange> WriteByte(uint64_t offset) {
    pb::Mutation mutation;
    pb::Extent& extent = *mutation.mutable_commit_write()->add_extents();
    extent.set_offset(offset);
    extent.set_length(1);
    return Apply(mutation, std::max(file.size(), offset + 1));
  }

  pb::Attributes file;
};

TEST_F(SharedFileTest, CommitsBetweenTwoPollsShareOneRevocationThatCoversThemAll) {
  std::vector<uint64_t> offsets;
  const auto start_write = [&](uint64_t offset) {
    return world.Start(PendingChange::WaitUntilReplyIsSafe(WriteByte(offset)));
  };
  std::vector<decltype(start_write(0))> replies(100);
  for (auto& reply : replies) reply = start_write(offsets.emplace_back(offsets.size() * 37 % 100 * 10));
  const pb::PollResponse response = Poll(kHolder);
  ASSERT_EQ(response.revocations_size(), 1);
  const pb::Revocation& revocation = response.revocations(0);
  EXPECT_EQ(revocation.file_size(), 991);
  EXPECT_EQ(revocation.data_version(), 100);
  for (const uint64_t offset : offsets) {
    EXPECT_TRUE(std::ranges::any_of(revocation.changed_ranges(), [&](const pb::ByteRange& range) {
      return range.offset() <= offset && offset < range.offset() + range.length();
    }));
  }

  const auto later_reply = start_write(2000);
  const auto is_sent = [](const auto& reply) { return reply->has_value(); };
  world.RunFor(1ms);
  EXPECT_TRUE(std::ranges::none_of(replies, is_sent));
  Acknowledge(kHolder, revocation.sequence());
  EXPECT_TRUE(std::ranges::all_of(replies, is_sent));
  EXPECT_FALSE(is_sent(later_reply));
  EXPECT_EQ(Poll(kHolder).revocations(0).file_size(), 2001);
}

TEST_F(SharedFileTest, TruncationAndALaterReadOfTheLayoutEndTheSharing) {
  pb::Mutation truncation;
  truncation.mutable_set_attributes()->set_size(0);
  WriteByte(10);
  Apply(truncation, 0);
  WriteByte(20);
  table.GetHandles().RecordPageHolder(kHolder, kFile);
  WriteByte(30);
  EXPECT_EQ(Poll(kHolder).revocations_size(), 4);
}

TEST_F(SharedFileTest, QueriesBetweenTwoPollsShareOneMessage) {
  const auto first = world.Start(table.QueryPages(kHolder, kFile));
  const auto second = world.Start(table.QueryPages(kHolder, kFile));
  world.RunFor(1ms);
  const pb::PollResponse response = Poll(kHolder);
  ASSERT_EQ(response.revocations_size(), 1);
  EXPECT_FALSE(first->has_value() || second->has_value());
  Acknowledge(kHolder, response.revocations(0).sequence());
  EXPECT_TRUE(first->value() && second->value());
}

TEST_F(SessionTableTest, LateCloseDoesNotUndoALaterOpen) {
  HandleTable& handles = table.GetHandles();
  handles.Open(kHolder, kFile, 5);
  pb::Handle close;
  close.set_fid(kFile);
  close.set_sequence(4);
  handles.Close(kHolder, close);
  EXPECT_TRUE(handles.IsOpen(kFile));
  table.RemoveSession(kHolder);
  EXPECT_FALSE(handles.IsOpen(kFile));
}

}  // namespace
}  // namespace firn::meta
