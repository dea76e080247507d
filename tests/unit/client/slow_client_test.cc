#include <gmock/gmock.h>

#include "io/future.h"
#include "unit/client/client_fixture.h"

namespace firn {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// first_ is the faulty client.
class SlowClientTest : public ClientTest {
 protected:
  static constexpr Duration kHealthyBound = 50ms;

  void Configure() override { first_options_.name = "host:/mount"; }

  void SetUp() override {
    ClientTest::SetUp();
    StartClient(third_, "third", {});
    directory_ = CreateDirectory(second_, "directory", kFirstShard);
    for (const char* name : {"cached", "unrelated"}) CreateFile(second_, name, {}, directory_);
    world_.RunFor(config_.lease_duration);
  }

  template <typename T>
  Duration MeasureCall(Host& host, Task<T> task) {
    const TimePoint start_time = GetNow();
    EXPECT_OK(Run(host, std::move(task)));
    return GetNow() - start_time;
  }

  void DelayFirstClient(Duration delay, double probability) {
    world_.GetFabric().SetDelayFunction([=, this](const sim::Message& message) {
      return &message.source == first_.process && world_.GetRandom().Draw(probability) ? delay : 0s;
    });
  }

  // first_ keeps looking up a file whose mode second_ keeps changing. Returns the longest of those changes.
  Duration RunChanges(Duration duration) {
    pb::SetAttributes change;
    change.set_fid(Run(second_, second_->Lookup(root_, directory_, "cached"))->attributes.fid());
    Duration longest_call{};
    for (const TimePoint end = GetNow() + duration; GetNow() < end;) {
      EXPECT_OK(Run(first_, first_->Lookup(root_, directory_, "cached")));
      change.set_mode(++change_count_ % 2 == 0 ? 0600 : 0644);
      longest_call = std::max(longest_call, MeasureCall(second_, second_->SetAttributes(root_, change)));
      EXPECT_EQ(Run(first_, first_->Lookup(root_, directory_, "cached"))->attributes.mode() & 0777, change.mode());
    }
    return longest_call;
  }

  Host third_;
  Fid directory_ = 0;
  int change_count_ = 0;
};

TEST_F(SlowClientTest, PausedClientDelaysOnlyCallsOnItsNameAndOnlyForItsSessionLease) {
  EXPECT_OK(Run(first_, first_->LookupPath(root_, "directory/cached")));
  world_.RunFor(config_.lease_duration + 1s);  // The first lookup of a directory also leases its times.
  EXPECT_OK(Run(first_, first_->LookupPath(root_, "directory/cached")));
  first_.process->Pause();
  const TimePoint start_time = GetNow();
  const auto unlink = world_.Start(*second_.process, second_->Unlink(root_, directory_, "cached"));
  world_.RunFor(20ms);
  EXPECT_LT(MeasureCall(third_, third_->LookupPath(root_, "directory/unrelated")), kHealthyBound);
  EXPECT_LT(MeasureCall(third_, third_->CreateFile(root_, directory_, "new", 0644)), kHealthyBound);
  EXPECT_FALSE(unlink->has_value());
  EXPECT_EQ(Run(third_, third_->Lookup(root_, directory_, "cached")).code(), pb::NOT_FOUND);
  EXPECT_LT(GetNow() - start_time, config_.session_lease_duration + 150ms);

  // The lease itself is still running, and no other request may make it usable again.
  filter_ = [](const sim::Message& message) { return message.method != methods::kPoll.id; };
  first_.process->Resume();
  EXPECT_OK(Run(first_, first_->Lookup(root_, directory_, "unrelated")));
  EXPECT_EQ(Run(first_, first_->Lookup(root_, directory_, "cached")).code(), pb::NOT_FOUND);
}

class DelayedClientTest : public SlowClientTest, public testing::WithParamInterface<std::pair<Duration, double>> {};

TEST_P(DelayedClientTest, GetsNoLeasesUntilItRecovers) {
  DelayFirstClient(GetParam().first, GetParam().second);
  RunChanges(5s);
  EXPECT_THAT(GetShardStatus(kFirstShard).slow_clients(), ElementsAre("host:/mount"));
  EXPECT_LT(RunChanges(30s), kHealthyBound);

  DelayFirstClient(0s, 0);
  RunChanges(6s);
  EXPECT_THAT(GetShardStatus(kFirstShard).slow_clients(), IsEmpty());
  world_.RunFor(2s);  // A file that keeps changing is leased to no client.
  EXPECT_OK(Run(first_, first_->Lookup(root_, directory_, "cached")));
  EXPECT_EQ(CountRequests(first_, first_->Lookup(root_, directory_, "cached")), 0);
}

// TCP turns a lost packet into a delay of at least 200 ms.
INSTANTIATE_TEST_SUITE_P(, DelayedClientTest, testing::Values(std::pair(500ms, 1.0), std::pair(210ms, 0.3)));

TEST_F(SlowClientTest, DistantClientKeepsItsLeases) {
  DelayFirstClient(60ms, 1.0);
  RunChanges(10s);
  EXPECT_THAT(GetShardStatus(kFirstShard).slow_clients(), IsEmpty());
}

// A mount's acknowledgement can wait for a kernel lock.
class BlockedInvalidationTest : public SlowClientTest, CacheObserver {
 protected:
  void Configure() override { first_options_.observer = this; }
  Task<> InvalidateLease(pb::Lease /*lease*/, uint64_t /*kernel_call_id*/) override { co_await Sleep(700ms); }
  Task<> InvalidateShard(ShardId /*shard*/) override { co_return; }
};

TEST_F(BlockedInvalidationTest, DoesNotMakeTheClientSlow) {
  EXPECT_GE(RunChanges(10s), 700ms);
  EXPECT_THAT(GetShardStatus(kFirstShard).slow_clients(), IsEmpty());
}

TEST_F(SlowClientTest, RenameReplacesATargetThatKeepsBeingReplaced) {
  CreateFile(first_, "source", {}, directory_);
  CreateFile(second_, "target", {}, directory_);
  const std::array parents = {directory_, CreateDirectory(second_, "higher", kFirstShard + 1)};
  DelayFirstClient(100ms, /*probability=*/1);
  const auto rename = world_.Start(*first_.process, first_->Rename(root_, directory_, "source", directory_, "target"));
  while (!rename->has_value()) {
    const Fid parent = parents[GetRandom() % parents.size()];
    CreateFile(second_, "new", {}, parent);
    EXPECT_OK(Run(second_, second_->Rename(root_, parent, "new", directory_, "target")));
    world_.RunFor(5ms);
  }
  EXPECT_OK(**rename);
  EXPECT_EQ(Run(second_, second_->Lookup(root_, directory_, "source")).code(), pb::NOT_FOUND);
}

TEST_F(SlowClientTest, PinKeepsAFileThatWasReplacedAfterItsLookup) {
  for (int round = 0; round < 2; ++round) {
    const Fid fid = CreateFile(second_, "replaced", {}, directory_);
    EXPECT_OK(Run(second_, second_->Unlink(root_, directory_, "replaced")));
    world_.RunFor(500ms);
    EXPECT_EQ(Run(third_, third_->Open(root_, fid, kReadAccess)).code(), pb::STALE);
    // The first pin delays the following collections.
    EXPECT_EQ(Run(first_, first_->Open(root_, fid, /*access_bits=*/0)).code(), round == 0 ? pb::STALE : pb::OK);
    if (round == 0) continue;
    world_.RunFor(5s);
    EXPECT_OK(Run(first_, first_->Open(root_, fid, kReadAccess)));
  }
}

TEST_F(SlowClientTest, ConcurrentRenamesToOneNameNeedFewAttemptsEach) {
  constexpr int kRenameCount = 100;
  std::vector<std::string> names;
  for (int index = 0; index < kRenameCount; ++index)
    CreateFile(first_, names.emplace_back(std::to_string(index)), {}, directory_);
  first_.request_counts.clear();
  std::vector<Task<Status>> renames;
  renames.reserve(names.size());
  for (const std::string& name : names)
    renames.push_back(first_->Rename(root_, directory_, name, directory_, "target"));
  for (const Status& status : Run(first_, WhenAll(std::move(renames)))) EXPECT_OK(status);
  EXPECT_LE(first_.request_counts[methods::kMutate.id], 3 * kRenameCount);
}

}  // namespace
}  // namespace firn
