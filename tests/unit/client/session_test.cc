#include "client/lease_cache.h"
#include "unit/client/client_fixture.h"

namespace firn {
namespace {

// A cache above the client whose invalidations take `delay`.
class SlowObserver : public CacheObserver {
 public:
  Task<> InvalidateLease(pb::Lease /*lease*/, uint64_t kernel_call_id) override {
    if (kernel_call_id == 0) co_await Sleep(delay);
  }
  Task<> InvalidateShard(ShardId /*shard*/) override {
    ++shard_invalidation_count;
    co_await Sleep(delay);
  }

  Duration delay{};
  int shard_invalidation_count = 0;
};

class SessionTest : public ClientTest {
 protected:
  void Configure() override { first_options_.observer = &observer_; }

  // Caches the file "name" on first_, and returns how long its removal by `host` takes.
  Duration MeasureUnlink(Host& host, const Caller& caller) {
    CreateFile(second_, "name");
    EXPECT_OK(Run(first_, first_->Lookup(root_, kRootFid, "name")));
    const TimePoint start_time = GetNow();
    EXPECT_OK(Run(host, host->Unlink(caller, kRootFid, "name")));
    return GetNow() - start_time;
  }

  SlowObserver observer_;
};

TEST_F(SessionTest, AcknowledgementWaitsForTheObserver) {
  EXPECT_LT(MeasureUnlink(second_, root_), 50ms);
  observer_.delay = 300ms;
  EXPECT_GE(MeasureUnlink(second_, root_), 300ms);
}

TEST_F(SessionTest, OwnChangeWaitsForTheObserverUnlessTheKernelMadeIt) {
  observer_.delay = 300ms;
  EXPECT_GE(MeasureUnlink(first_, root_), 300ms);
  Caller kernel_caller;
  kernel_caller.kernel_call_id = 1;
  EXPECT_LT(MeasureUnlink(first_, kernel_caller), 50ms);
}

TEST_F(SessionTest, ClientThatIsCutOffStopsUsingItsCache) {
  CreateFile(second_, "name");
  EXPECT_OK(Run(first_, first_->Lookup(root_, kRootFid, "name")));
  world_.GetFabric().Isolate(*first_.process);
  EXPECT_OK(Run(second_, second_->Unlink(root_, kRootFid, "name")));
  EXPECT_EQ(Run(first_, first_->Lookup(root_, kRootFid, "name")).code(), pb::UNAVAILABLE);
}

TEST_F(SessionTest, GrantThatARevocationOvertookIsIgnored) {
  LeaseCache cache(first_options_, 3s);
  pb::Revocation revocation;
  revocation.set_sequence(5);
  revocation.mutable_lease()->set_fid(kRootFid);
  revocation.mutable_lease()->set_bits(pb::LEASE_ATTR);
  cache.Revoke(revocation);
  for (const auto& [granted_sequence, expected_count] : {std::pair(5, 2), std::pair(4, 1)}) {
    pb::LeaseGrant grant;
    grant.set_revocation_sequence(granted_sequence);
    *grant.add_leases() = revocation.lease();
    grant.add_leases()->set_fid(kRootFid + 1);
    cache.RemoveRevokedLeases(grant, GetNow());
    EXPECT_EQ(grant.leases_size(), expected_count);
  }
}

TEST_F(SessionTest, ResponseWithExpiredLeaseDoesNotReplaceLeasedAttributes) {
  LeaseCache cache(first_options_, 3s);
  cache.RenewSessionLease(GetNow() + 1s);
  pb::GetInodeRequest request;
  request.set_fid(kRootFid);
  pb::GetInodeResponse response;
  pb::Lease& lease = *response.mutable_grant()->add_leases();
  lease.set_fid(kRootFid);
  lease.set_bits(pb::LEASE_ATTR | pb::LEASE_PERM);
  response.mutable_attributes()->set_fid(kRootFid);
  response.mutable_attributes()->set_link_count(2);
  cache.Store(request, response, GetNow() + 1s);
  response.mutable_attributes()->set_link_count(1);
  cache.Store(request, response, GetNow() - 1s);
  EXPECT_EQ(cache.FindInode(kRootFid).value_or(InodeInfo()).attributes.link_count(), 2);
}

TEST_F(SessionTest, FailoverDoesNotSurfaceAndKeepsHandles) {
  const FileHandle handle = Open(first_, CreateFile(first_, "open", "content"));
  EXPECT_OK(Run(second_, second_->Unlink(root_, kRootFid, "open")));
  GetLeader(kFirstShard).Crash();
  const TimePoint start_time = GetNow();
  CreateFile(first_, "during");
  EXPECT_LT(GetNow() - start_time, kRequestTimeout / 2);
  EXPECT_GE(observer_.shard_invalidation_count, 1);
  world_.RunFor(60s);
  EXPECT_EQ(*Run(first_, first_->Read(handle, 0, 100)), "content");
  EXPECT_OK(Run(first_, first_->Close(handle)));
  world_.RunFor(3s);
  EXPECT_EQ(GetShardStatus(kFirstShard).counters().orphans(), 0);
}

TEST_F(SessionTest, FileInACrowdedDirectoryIsLeasedBrieflyUntilItIsReused) {
  std::array<Host, 20> others;
  for (Host& other : others) {
    StartClient(other, "other", {});
    EXPECT_EQ(Run(other, other->Lookup(root_, kRootFid, "absent")).code(), pb::NOT_FOUND);
  }
  const Fid fid = CreateFile(second_, "new");
  EXPECT_LT(Run(first_, first_->LookupForTraversal(root_, kRootFid, "new"))->attributes_expiry, GetNow());
  EXPECT_EQ(CountRequests(first_, first_->GetAttributes(root_, fid)), 0);
  world_.RunFor(2 * kBriefLeaseDuration);
  const uint64_t revocation_count = GetShardStatus(kFirstShard).revocations_sent();
  EXPECT_OK(Run(second_, second_->Link(root_, fid, kRootFid, "link")));
  EXPECT_LE(GetShardStatus(kFirstShard).revocations_sent(), revocation_count + 1);  // That of second_ itself.
  for (int round = 0; round < 3; ++round)
    EXPECT_EQ(Run(first_, first_->Lookup(root_, kRootFid, "new"))->attributes.link_count(), 2);
  world_.RunFor(2 * kBriefLeaseDuration);
  EXPECT_EQ(CountRequests(first_, first_->Lookup(root_, kRootFid, "new")), 0);
}

TEST_F(SessionTest, PathThatStaysInUseIsLeasedForLonger) {
  const Fid directory = CreateDirectory(second_, "directory", kFirstShard);
  int request_count = 0;
  for (int round = 0; round < 24; ++round) {
    CreateFile(first_, std::to_string(round));  // Renews the session lease.
    request_count += CountRequests(first_, first_->LookupForTraversal(root_, kRootFid, "directory"));
    world_.RunFor(config_.lease_duration / 6);
  }
  EXPECT_EQ(request_count, 2);
  pb::SetAttributes change;
  change.set_fid(directory);
  change.set_mode(0700);
  EXPECT_OK(Run(second_, second_->SetAttributes(root_, change)));
  EXPECT_EQ(Run(first_, first_->LookupForTraversal(root_, kRootFid, "directory"))->attributes.mode() & 0777, 0700);
}

TEST_F(SessionTest, OneReadRenewsTheSessionLeaseForAllLeases) {
  for (const char* name : {"a", "b"}) CreateFile(second_, name);
  for (const char* name : {"a", "b"}) EXPECT_OK(Run(first_, first_->Lookup(root_, kRootFid, name)));
  world_.RunFor(config_.session_lease_duration);
  EXPECT_EQ(CountRequests(first_, first_->Lookup(root_, kRootFid, "a")), 1);
  EXPECT_EQ(CountRequests(first_, first_->Lookup(root_, kRootFid, "b")), 0);
}

TEST_F(SessionTest, NewLeaderWaitsOnlyForTheSessionLeaseOfASilentClient) {
  const Fid fid = CreateFile(second_, "name");
  sim::Process& leader = GetLeader(kFirstShard);
  const TimePoint start_time = GetNow();
  const InodeInfo cached = *Run(first_, first_->Lookup(root_, kRootFid, "name"));
  world_.GetFabric().Isolate(*first_.process);
  leader.Crash();
  EXPECT_OK(Run(second_, second_->Unlink(root_, kRootFid, "name")));
  EXPECT_LT(GetNow() - start_time, 2s);
  EXPECT_LT(std::max(cached.name_expiry, cached.attributes_expiry), GetNow());

  Caller caller;
  caller.timeout = 10ms;  // Both calls start before the leases themselves expire.
  EXPECT_EQ(Run(first_, first_->Lookup(caller, kRootFid, "name")).code(), pb::UNAVAILABLE);
  EXPECT_EQ(Run(first_, first_->GetAttributes(caller, fid)).code(), pb::UNAVAILABLE);
}

TEST_F(SessionTest, MutationWhoseResponseIsLostIsAppliedOnce) {
  CreateFile(first_, "source");
  int dropped_count = 0;
  filter_ = [&](const sim::Message& message) {
    // A repeat goes through a follower if that answers before the leader has answered the probe.
    pb::ForwardRequest forwarded;
    const bool is_forwarded =
        message.method == methods::kForward.id && forwarded.ParseFromString(std::string(message.request_payload));
    const bool is_response = (is_forwarded ? forwarded.method() : message.method) == methods::kMutate.id &&
                             message.response_status != nullptr;
    return !is_response || !message.response_status->ok() || dropped_count++ >= 2;
  };
  EXPECT_OK(Run(first_, first_->Rename(root_, kRootFid, "source", kRootFid, "target")));
  EXPECT_EQ(dropped_count, 3);
  filter_ = nullptr;
}

Task<> CreateAndStoreResult(Client& client, std::string name, std::optional<Result<OpenedFile>>& result) {
  const Caller caller;
  result = co_await client.CreateFile(caller, kRootFid, name, 0644);
}

TEST_F(SessionTest, FileStaysOpenIfItIsUnlinkedBeforeItsCreateIsReplayed) {
  CreateFile(first_, "earlier");
  filter_ = [this](const sim::Message& message) {
    pb::ForwardRequest forwarded;
    const bool is_forwarded =
        message.method == methods::kForward.id && forwarded.ParseFromString(std::string(message.request_payload));
    return &message.source != first_.process ||
           (is_forwarded ? forwarded.method() : message.method) != methods::kMutate.id;
  };
  auto drop_repeats = std::exchange(filter_, [](const sim::Message& message) {
    return message.method != methods::kMutate.id || message.response_status == nullptr;
  });
  std::optional<Result<OpenedFile>> file;
  first_.process->Spawn(CreateAndStoreResult(*first_.client, "file", file));
  world_.RunFor(200ms);
  filter_ = std::move(drop_repeats);
  GetLeader(kFirstShard).Crash();
  EXPECT_OK(Run(second_, second_->Unlink(root_, kRootFid, "file")));
  world_.RunFor(3s);
  filter_ = nullptr;
  world_.RunFor(5s);

  ASSERT_TRUE(file && file->ok());
  EXPECT_OK(Run(first_, first_->Write((*file)->handle, 0, "content")));
  EXPECT_OK(Run(first_, first_->Close((*file)->handle)));
}

TEST_F(SessionTest, ExpiredSessionIsReopenedWithItsHandles) {
  const Fid fid = CreateFile(first_, "file", "content");
  const FileHandle handle = Open(first_, fid);
  first_.process->Pause();
  world_.RunFor(40s);
  EXPECT_EQ(GetShardStatus(kFirstShard).sessions(), 0);
  first_.process->Resume();
  CreateFile(first_, "later");
  world_.RunFor(2s);
  EXPECT_EQ(GetShardStatus(kFirstShard).open_handles(), 1);
  EXPECT_EQ(*Run(first_, first_->Read(handle, 0, 100)), "content");
}

TEST_F(SessionTest, IdleSessionIsClosedAndSendsNothing) {
  CreateFile(first_, "file");
  world_.RunFor(first_options_.idle_session_timeout + 5s);
  EXPECT_EQ(GetShardStatus(kFirstShard).sessions(), 0);
  first_.request_counts.clear();
  world_.RunFor(60s);
  EXPECT_TRUE(first_.request_counts.empty());
  EXPECT_OK(Run(first_, first_->Lookup(root_, kRootFid, "file")));
  Run(first_, first_->Shutdown());
  EXPECT_EQ(GetShardStatus(kFirstShard).sessions(), 0);
}

TEST_F(SessionTest, CallsBehindOneThatTimedOutFailAtOnce) {
  CreateFile(first_, "file");
  meta_nodes_[0]->Crash();
  meta_nodes_[1]->Crash();
  world_.RunFor(3s);
  const TimePoint start_time = GetNow();
  for (int index = 0; index < 200; ++index) {
    EXPECT_EQ(Run(first_, first_->Lookup(root_, kRootFid, "file")).code(), pb::UNAVAILABLE);
  }
  EXPECT_LT(GetNow() - start_time, kRequestTimeout + 1s);
}

TEST_F(SessionTest, CallBehindOneWithAShortTimeoutOutlastsAShortOutage) {
  CreateFile(first_, "file");
  for (sim::Process* node : meta_nodes_) node->Pause();
  world_.RunFor(3s);
  Caller short_timeout_caller;
  short_timeout_caller.timeout = 2s;
  EXPECT_EQ(Run(first_, first_->Lookup(short_timeout_caller, kRootFid, "file")).code(), pb::UNAVAILABLE);
  const auto result = world_.Start(*first_.process, first_->Lookup(root_, kRootFid, "file"));
  world_.RunFor(1s);
  for (sim::Process* node : meta_nodes_) node->Resume();
  ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }));
  EXPECT_OK(**result);
}

}  // namespace
}  // namespace firn
