#include "unit/client/client_fixture.h"

namespace firn {
namespace {

class DirectorySubscriptionsTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    directory_ = Run(first_, first_->CreateDirectory(root_, kRootFid, "own", 0755))->fid();
  }

  ErrorCode LookUp(const std::string& name) { return Run(first_, first_->Lookup(root_, directory_, name)).code(); }
  void AddName(Host& host, const std::string& name) {
    EXPECT_OK(Run(host, host->CreateSymlink(root_, directory_, name, "target")));
  }

  // Both clients create names in turn, each after a lookup, as a kernel does. Returns first_'s lookup requests.
  int CreateInTurns(int round_count) {
    first_.request_counts.clear();
    for (int round = 0; round < round_count; ++round) {
      for (Host* host : {&first_, &second_}) {
        const std::string name = std::to_string(++name_count_);
        EXPECT_EQ(Run(*host, host->client->Lookup(root_, directory_, name)).code(), pb::NOT_FOUND);
        AddName(*host, name);
      }
    }
    return first_.request_counts[methods::kLookup.id];
  }

  Fid directory_ = 0;
  int name_count_ = 0;
};

TEST_F(DirectorySubscriptionsTest, LookupsBeforeCreatesOnlyRenewTheLease) {
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(LookUp(std::to_string(index)), pb::NOT_FOUND);
    AddName(first_, std::to_string(index));
    world_.RunFor(100ms);
  }
  EXPECT_LT(first_.request_counts[methods::kLookup.id], 10);
  EXPECT_EQ(LookUp("0"), pb::OK);
}

TEST_F(DirectorySubscriptionsTest, FindsANameThatAnotherClientAddedFirst) {
  AddName(second_, "other");
  EXPECT_EQ(LookUp("absent"), pb::NOT_FOUND);
  EXPECT_EQ(LookUp("other"), pb::OK);
}

TEST_F(DirectorySubscriptionsTest, FindsANameThatAnotherClientAddedAfterOwnChanges) {
  EXPECT_EQ(LookUp("own"), pb::NOT_FOUND);
  AddName(first_, "own");
  AddName(second_, "other");
  EXPECT_EQ(LookUp("other"), pb::OK);
}

TEST_F(DirectorySubscriptionsTest, FindsANameThatAnotherClientAddedBetweenTwoLeases) {
  EXPECT_EQ(LookUp("absent"), pb::NOT_FOUND);
  world_.RunFor(config_.lease_duration + 100ms);
  AddName(second_, "other");
  EXPECT_EQ(LookUp("absent"), pb::NOT_FOUND);
  EXPECT_EQ(LookUp("other"), pb::OK);
}

// The repeated traversal of a directory would get a longer lease than the subscription that it starts.
TEST_F(DirectorySubscriptionsTest, FindsANameThatAnotherClientAddedAfterALateResponseToATraversal) {
  EXPECT_OK(Run(first_, first_->CreateDirectory(root_, directory_, "child", 0755)));
  world_.GetFabric().SetDelayFunction([this](const sim::Message& message) -> Duration {
    return message.method == methods::kLookup.id && &message.target == first_.process ? 700ms : 0ms;
  });
  EXPECT_OK(Run(first_, first_->LookupForTraversal(root_, directory_, "child")));
  world_.GetFabric().SetDelayFunction([](const sim::Message&) { return Duration::zero(); });
  world_.RunFor(config_.lease_duration - 200ms);
  AddName(second_, "other");
  EXPECT_OK(Run(first_, first_->GetAttributes(root_, directory_)));  // Renews the session lease.
  EXPECT_EQ(LookUp("other"), pb::OK);
}

TEST_F(DirectorySubscriptionsTest, ManyMissesInAnExistingDirectoryNeedFewRequests) {
  directory_ = CreateDirectory(second_, "existing", kFirstShard);
  AddName(second_, "present");
  for (int index = 0; index < 1000; ++index) EXPECT_EQ(LookUp(std::to_string(index)), pb::NOT_FOUND);
  EXPECT_LT(first_.request_counts[methods::kLookup.id], 12);
  EXPECT_EQ(LookUp("present"), pb::OK);
}

TEST_F(DirectorySubscriptionsTest, LargeDirectoryIsRefused) {
  directory_ = CreateDirectory(second_, "large", kFirstShard);
  for (int index = 0; index < 2100; ++index) AddName(second_, std::to_string(index));
  for (int index = 0; index < 100; ++index) EXPECT_EQ(LookUp("absent" + std::to_string(index)), pb::NOT_FOUND);
  EXPECT_EQ(first_.request_counts[methods::kLookup.id], 100);
  EXPECT_EQ(LookUp("999"), pb::OK);
}

TEST_F(DirectorySubscriptionsTest, SubscriptionEndsIfOthersAddNamesToo) {
  CreateInTurns(20);
  EXPECT_EQ(CreateInTurns(50), 50);
  EXPECT_LT(first_.request_counts[methods::kPoll.id], 5);
}

TEST_F(DirectorySubscriptionsTest, StartIncludesNamesInTheLogAndInIntents) {
  const Fid source =
      CreateDirectory(second_, "source", GetShard(directory_) == kFirstShard ? kFirstShard + 1 : kFirstShard);
  for (Duration delay = 0us; delay < 10ms; delay += 100us) {
    const std::string name = std::to_string(delay.count());
    directory_ = CreateDirectory(first_, name, GetShard(directory_));
    CreateFile(second_, "moved", {}, source);
    const auto rename = world_.Start(*second_.process, second_->Rename(root_, source, "moved", directory_, "moved"));
    const auto create = world_.Start(*second_.process, second_->CreateSymlink(root_, directory_, "created", "target"));
    world_.RunFor(delay);
    EXPECT_EQ(LookUp("absent"), pb::NOT_FOUND);
    world_.RunFor(100ms);
    ASSERT_TRUE(rename->has_value() && create->has_value());
    EXPECT_EQ(LookUp("moved"), pb::OK) << name;
    EXPECT_EQ(LookUp("created"), pb::OK) << name;
  }
}

TEST_F(DirectorySubscriptionsTest, RenewalDoesNotOutlastALostAnnouncement) {
  EXPECT_EQ(LookUp("absent"), pb::NOT_FOUND);
  world_.RunFor(config_.lease_duration * 2 / 3);
  EXPECT_OK(Run(first_, first_->GetAttributes(root_, directory_)));
  filter_ = [this](const sim::Message& message) {
    return message.method != methods::kPoll.id || &message.target != first_.process;
  };
  const auto create = world_.Start(*second_.process, second_->CreateSymlink(root_, directory_, "other", "target"));
  for (int round = 0; round < 60; ++round) {
    world_.RunFor(100ms);
    EXPECT_EQ(LookUp("absent" + std::to_string(round)), pb::NOT_FOUND);
    if (create->has_value()) EXPECT_EQ(LookUp("other"), pb::OK);
  }
  EXPECT_TRUE(create->has_value());
}

TEST_F(DirectorySubscriptionsTest, FindsNamesThatItMovedThereFromAnyShard) {
  for (ShardId shard = kFirstShard; shard < kFirstShard + config_.shard_count; ++shard) {
    const std::string name = std::to_string(shard);
    directory_ = Run(first_, first_->CreateDirectory(root_, kRootFid, "target" + name, 0755, shard))->fid();
    EXPECT_EQ(LookUp(name), pb::NOT_FOUND);
    CreateFile(first_, name);
    EXPECT_OK(Run(first_, first_->Rename(root_, kRootFid, name, directory_, name)));
    EXPECT_EQ(LookUp(name), pb::OK);
  }
}

}  // namespace
}  // namespace firn
