#include <sys/stat.h>

#include <fmt/format.h>

#include "client_fixture.h"
#include "cluster/split_methods.h"
#include "common/partitions.h"
#include "meta/txn/methods.h"

namespace firn {
namespace {

constexpr ShardId kShardCount = 4;
constexpr ShardId kOwnShard = 2;

class SplitDirectoryTest : public ClientTest {
 protected:
  void Configure() override {
    config_.shard_count = kShardCount;
    config_.feature_level = kSplitDirectoriesLevel;
  }

  void SetUp() override {
    ClientTest::SetUp();
    directory_ = CreateDirectory(first_, "directory", kOwnShard);
  }

  Status Split() { return Run(first_, first_->SplitDirectory(root_, directory_)); }
  pb::Attributes GetAttributes(Host& host) { return Run(host, host->GetAttributes(root_, directory_))->attributes; }
  Task<Result<pb::Attributes>> CreateNode(Host& host, std::string_view name) {
    return host->CreateNode(root_, directory_, name, 0644);
  }

  // Returns a new name whose partition is on `shard`.
  std::string FindName(ShardId shard) {
    pb::DirectoryLayout layout;
    *layout.mutable_partitions() = ChoosePartitionRange(directory_, kShardCount);
    while (true) {
      std::string name = fmt::format("name{}", ++name_count_);
      if (GetShard(GetNameOwner(directory_, layout, name)) == shard) return name;
    }
  }

  Task<> RenameUntilStopped(std::array<std::string, 2> names, const bool& is_stopping) {
    while (!is_stopping) {
      EXPECT_OK(co_await first_->Rename(root_, directory_, names[0], directory_, names[1]));
      std::swap(names[0], names[1]);
    }
  }

  Task<> CreateUntil(TimePoint end_time) {
    while (world_.GetNow() < end_time) {
      const std::string name = std::to_string(++name_count_);
      EXPECT_OK(co_await CreateNode(first_, name));
      co_await Sleep(20ms);
    }
  }

  Fid directory_ = 0;
  int name_count_ = 0;
};

TEST_F(SplitDirectoryTest, LayoutIsFetchedOnceAndOnlyForASplitDirectory) {
  EXPECT_EQ(CountRequests(second_, CreateNode(second_, "old")), 1);
  EXPECT_OK(Split());
  EXPECT_EQ(CountRequests(second_, second_->Unlink(root_, directory_, "old")), 1);
  EXPECT_EQ(CountRequests(second_, CreateNode(second_, FindName(1))), 3);
  for (ShardId shard = kFirstShard; shard <= kShardCount; ++shard)
    EXPECT_EQ(CountRequests(second_, CreateNode(second_, FindName(shard))), 1);
}

TEST_F(SplitDirectoryTest, RenameOfATemporaryNameNeedsNoTransaction) {
  EXPECT_OK(Split());
  int prepare_count = 0;
  filter_ = [&](const sim::Message& message) {
    prepare_count += message.method == methods::kPrepare.id ? 1 : 0;
    return true;
  };
  for (ShardId shard = kFirstShard; shard <= kShardCount; ++shard) {
    const std::string name = FindName(shard);
    EXPECT_EQ(GetShard(Run(first_, CreateNode(first_, name + ".tmp"))->fid()), shard);
    EXPECT_OK(Run(first_, first_->Rename(root_, directory_, name + ".tmp", directory_, name)));
  }
  EXPECT_EQ(prepare_count, 0);
}

TEST_F(SplitDirectoryTest, CachedAbsenceEndsWithTheSplit) {
  const std::string name = FindName(1);
  world_.RunFor(2s);
  for (int count = 0; count < 20; ++count)
    EXPECT_EQ(Run(second_, second_->Lookup(root_, directory_, name)).code(), pb::NOT_FOUND);
  EXPECT_OK(Split());
  EXPECT_OK(Run(first_, CreateNode(first_, name)));
  GetAttributes(second_);
  EXPECT_OK(Run(second_, second_->Lookup(root_, directory_, name)));
}

// `second_` knows neither split, and has an outdated hint that the target is the moved directory.
TEST_F(SplitDirectoryTest, RenameThatRemovesNoDirectoryFollowsTheSplitOfItsParent) {
  const std::string target_name = FindName(1);
  EXPECT_OK(Run(second_, CreateNode(second_, "source")));
  const Fid moved = Run(second_, second_->CreateDirectory(root_, directory_, target_name, 0777, kOwnShard))->fid();
  EXPECT_OK(Run(first_, first_->Rename(root_, directory_, target_name, directory_, "moved")));
  EXPECT_OK(Run(first_, first_->SplitDirectory(root_, moved)));
  EXPECT_OK(Split());
  EXPECT_OK(Run(second_, second_->Rename(root_, directory_, "source", directory_, target_name, /*no_replace=*/true)));
}

TEST_F(SplitDirectoryTest, PagesHaveEachNameOnceAndInOrder) {
  std::set<std::string> names;
  for (int index = 0; index < 400; ++index) {
    if (index == 100) EXPECT_OK(Split());
    EXPECT_OK(Run(first_, CreateNode(first_, *names.insert(std::to_string(index)).first)));
  }
  for (const uint32_t limit : {1, 7, 100, 1024}) {
    std::vector<std::string> listed_names = {""};
    for (bool is_last_page = false; !is_last_page;) {
      const DirectoryPage page =
          *Run(second_, second_->ReadDirectory(root_, directory_, listed_names.back(), Client::Listing::kNames, limit));
      EXPECT_LE(page.entries.size(), limit);
      for (const DirectoryPage::Entry& entry : page.entries) listed_names.push_back(entry.name);
      is_last_page = page.is_last_page;
    }
    EXPECT_TRUE(std::ranges::equal(std::span(listed_names).subspan(1), names)) << limit;
  }
}

TEST_F(SplitDirectoryTest, LinkCountIsExactBesideRenamesBetweenPartitions) {
  EXPECT_OK(Split());
  const std::array names = {FindName(1), FindName(kShardCount)};
  EXPECT_OK(Run(first_, first_->CreateDirectory(root_, directory_, names[0], 0777)));
  world_.GetFabric().SetDelayFunction([](const sim::Message& message) {
    return message.method == methods::kGetInode.id && message.reactor_key == kFirstShard ? Duration(37ms) : 0ms;
  });
  bool is_stopping = false;
  first_.process->Spawn(RenameUntilStopped(names, is_stopping));
  for (int count = 0; count < 30; ++count) EXPECT_EQ(GetAttributes(second_).link_count(), 3);
  is_stopping = true;
  world_.RunFor(2s);
}

TEST_F(SplitDirectoryTest, LookupGrantsNoNameThatIsRevokedWhileItReadsThePartitions) {
  EXPECT_OK(Split());
  world_.RunFor(2s);
  world_.GetFabric().SetDelayFunction([](const sim::Message& message) {
    return message.method == methods::kGetInode.id && message.reactor_key == kShardCount ? Duration(300ms) : 0ms;
  });
  const auto lookup = world_.Start(*second_.process, second_->Lookup(root_, kRootFid, "directory"));
  world_.RunFor(100ms);
  EXPECT_OK(Run(first_, first_->Rename(root_, kRootFid, "directory", kRootFid, "moved")));
  ASSERT_FALSE(lookup->has_value());
  ASSERT_TRUE(world_.RunUntil([&] { return lookup->has_value(); }, 5s));
  EXPECT_OK(**lookup);
  EXPECT_LE((**lookup)->name_expiry, world_.GetNow());
}

// The parameter tells whether the subdirectories are also removed.
class BusyDirectoryTest : public SplitDirectoryTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr int kReaderCount = 32;
  static constexpr int kReadCount = 10;

  // These changes need no transaction, because each inode is on the shard of its name.
  Task<> ChangeUntilFinished(ShardId shard) {
    while (finished_count_ < kReaderCount) {
      const std::string name = FindName(shard);
      ++started_link_count_;
      EXPECT_OK(co_await first_->CreateDirectory(root_, directory_, name, 0777, shard));
      if (GetParam()) {
        EXPECT_OK(co_await first_->RemoveDirectory(root_, directory_, name));
        --started_link_count_;
      } else {
        ++confirmed_link_count_;
      }
    }
  }

  Task<> ReadRepeatedly() {
    for (int count = 0; count < kReadCount; ++count) {
      const uint32_t min_link_count = confirmed_link_count_;
      const Result<InodeInfo> inode = co_await second_->GetAttributes(root_, directory_);
      EXPECT_OK(inode);
      EXPECT_GE(inode->attributes.link_count(), min_link_count);
      EXPECT_LE(inode->attributes.link_count(), GetParam() ? 4 : started_link_count_);
    }
    ++finished_count_;
  }

  int finished_count_ = 0;
  uint32_t started_link_count_ = 2;
  uint32_t confirmed_link_count_ = 2;
};

TEST_P(BusyDirectoryTest, ConcurrentStatsNeedFewTransactions) {
  EXPECT_OK(Split());
  int message_count = 0;  // A request and a response for each transaction.
  filter_ = [&](const sim::Message& message) {
    message_count += message.method == methods::kPrepare.id && message.reactor_key == kFirstShard ? 1 : 0;
    return true;
  };
  world_.GetFabric().SetDelayFunction([](const sim::Message& message) {
    return message.method == methods::kGetInode.id && message.reactor_key == kShardCount ? Duration(37ms) : 0ms;
  });
  for (const ShardId shard : {kOwnShard, kShardCount}) first_.process->Spawn(ChangeUntilFinished(shard));
  world_.RunFor(100ms);
  for (int count = 0; count < kReaderCount; ++count) second_.process->Spawn(ReadRepeatedly());
  EXPECT_TRUE(world_.RunUntil([&] { return finished_count_ == kReaderCount; }, 120s));
  world_.RunFor(2s);
  EXPECT_LE(message_count / 2, GetParam() ? kReaderCount * kReadCount / 4 : 0);
}

INSTANTIATE_TEST_SUITE_P(Removals, BusyDirectoryTest, testing::Bool());

// Many ranks make the same call at once.
class BurstTest : public SplitDirectoryTest {
 protected:
  static constexpr int kRankCount = 200;

  // Returns the results by rank.
  std::vector<ErrorCode> RunRanks(FunctionRef<Task<ErrorCode>(int rank)> make_call) {
    filter_ = [this](const sim::Message& message) {
      transaction_count_ += message.method == methods::kPrepare.id && message.response_status == nullptr &&
                            message.reactor_key == counted_shard_;
      return true;
    };
    std::vector<Task<ErrorCode>> calls;
    calls.reserve(kRankCount);
    for (int rank = 0; rank < kRankCount; ++rank) calls.push_back(make_call(rank));
    return Run(second_, WhenAll(std::move(calls)));
  }

  Task<ErrorCode> RemoveDirectory(uint32_t uid) {
    co_return (co_await second_->RemoveDirectory(Caller(uid, uid), kRootFid, "directory")).code();
  }

  Task<ErrorCode> ChangeMode(uint32_t uid, uint32_t mode) {
    pb::SetAttributes change;
    change.set_fid(directory_);
    change.set_mode(mode);
    const Result<pb::Attributes> result = co_await second_->SetAttributes(Caller(uid, uid), change);
    if (result.ok()) EXPECT_EQ(result->mode(), S_IFDIR | mode);
    co_return result.code();
  }

  ShardId counted_shard_ = kShardCount;
  int transaction_count_ = 0;
};

TEST_F(BurstTest, RemovalsOfANonEmptyDirectoryOnAnotherShardShareTransactions) {
  counted_shard_ = kOwnShard;
  EXPECT_OK(Run(first_, CreateNode(first_, "file")));
  EXPECT_EQ(RunRanks([this](int /*rank*/) { return RemoveDirectory(0); }), std::vector(kRankCount, pb::NOT_EMPTY));
  EXPECT_LE(transaction_count_, kRankCount / 10);
}

TEST_F(BurstTest, RemovalsOfANonEmptySplitDirectoryShareTransactionsOnlyWithEqualCallers) {
  EXPECT_OK(Split());
  EXPECT_OK(Run(first_, CreateNode(first_, FindName(3))));
  const std::vector<ErrorCode> results = RunRanks([this](int rank) { return RemoveDirectory(rank % 2 * 1000); });
  for (int rank = 0; rank < kRankCount; ++rank)
    EXPECT_EQ(results[rank], rank % 2 == 0 ? pb::NOT_EMPTY : pb::NOT_PERMITTED);  // The root is sticky.
  EXPECT_LE(transaction_count_, kRankCount / 10);
}

TEST_F(BurstTest, RepeatedRemovalsOfANonEmptyDirectoryTakeNoIntent) {
  EXPECT_OK(Split());
  const std::string name = FindName(3);
  EXPECT_OK(Run(first_, CreateNode(first_, name)));
  EXPECT_EQ(Run(second_, RemoveDirectory(0)), pb::NOT_EMPTY);
  counted_shard_ = kOwnShard;
  EXPECT_EQ(RunRanks([this](int /*rank*/) { return RemoveDirectory(0); }), std::vector(kRankCount, pb::NOT_EMPTY));
  EXPECT_EQ(transaction_count_, 0);
  EXPECT_OK(Run(first_, first_->Unlink(root_, directory_, name)));
  EXPECT_EQ(Run(second_, RemoveDirectory(0)), pb::OK);
}

// The directory has a name in it only while it has another name itself.
TEST_F(BurstTest, RemovalIsNotRefusedForANameThatExistedOnlyDuringARename) {
  EXPECT_OK(Run(first_, CreateNode(first_, "file")));
  EXPECT_EQ(Run(second_, RemoveDirectory(0)), pb::NOT_EMPTY);
  EXPECT_OK(Run(first_, first_->Unlink(root_, directory_, "file")));
  bool has_read = false;
  world_.GetFabric().SetDelayFunction([&](const sim::Message& message) {
    has_read |= message.method == methods::kReadDirectory.id;
    return message.method == methods::kReadDirectory.id ? Duration(300ms) : 0ms;
  });
  const auto result = world_.Start(*second_.process, RemoveDirectory(0));
  ASSERT_TRUE(world_.RunUntil([&] { return has_read; }, 5s));
  EXPECT_OK(Run(first_, first_->Rename(root_, kRootFid, "directory", kRootFid, "other")));
  EXPECT_OK(Run(first_, CreateNode(first_, "file")));
  world_.RunFor(350ms);
  EXPECT_OK(Run(first_, first_->Unlink(root_, directory_, "file")));
  EXPECT_OK(Run(first_, first_->Rename(root_, kRootFid, "other", kRootFid, "directory")));
  ASSERT_FALSE(result->has_value());
  ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }, 5s));
  EXPECT_EQ(**result, pb::OK);
}

TEST_F(BurstTest, RenameOfADirectoryThatWasRefusedAsNotEmptyIsNoRemoval) {
  EXPECT_OK(Run(first_, CreateNode(first_, "file")));
  EXPECT_EQ(Run(second_, RemoveDirectory(0)), pb::NOT_EMPTY);
  EXPECT_EQ(Run(first_, first_->Rename(root_, kRootFid, "directory", directory_, "file", /*no_replace=*/true)).code(),
            pb::ALREADY_EXISTS);
}

TEST_F(BurstTest, OneRankRemovesAnEmptySplitDirectory) {
  EXPECT_OK(Split());
  const std::vector<ErrorCode> results = RunRanks([this](int /*rank*/) { return RemoveDirectory(0); });
  EXPECT_EQ(std::ranges::count(results, pb::OK), 1);
  EXPECT_EQ(std::ranges::count(results, pb::NOT_FOUND), kRankCount - 1);
  EXPECT_LE(transaction_count_, kRankCount / 10);
}

TEST_F(BurstTest, EqualModeChangesShareTransactions) {
  EXPECT_OK(Split());
  const std::vector<ErrorCode> results =
      RunRanks([this](int rank) { return ChangeMode(rank % 4 == 3 ? 1000 : 0, rank % 2 == 0 ? 0750 : 0755); });
  for (int rank = 0; rank < kRankCount; ++rank) EXPECT_EQ(results[rank], rank % 4 == 3 ? pb::NOT_PERMITTED : pb::OK);
  EXPECT_LE(transaction_count_, kRankCount / 10);
  const uint32_t mode = GetAttributes(first_).mode();
  EXPECT_TRUE(mode == (S_IFDIR | 0750) || mode == (S_IFDIR | 0755)) << mode;
}

TEST_F(BurstTest, RepeatOfASharedModeChangeDoesNotUndoALaterOne) {
  EXPECT_OK(Split());
  bool drops_replies = true;
  filter_ = [&](const sim::Message& message) {
    const auto* response = static_cast<const pb::MutateResponse*>(message.body);
    const bool is_reply = message.method == methods::kMutate.id && &message.target == second_.process;
    return !(drops_replies && is_reply && message.response_status->ok() && response->has_attributes());
  };
  std::vector<Task<ErrorCode>> calls;
  calls.reserve(10);
  for (int rank = 0; rank < 10; ++rank) calls.push_back(ChangeMode(0, 0750));
  const auto results = world_.Start(*second_.process, WhenAll(std::move(calls)));
  world_.RunFor(500ms);
  ASSERT_EQ(GetAttributes(first_).mode(), S_IFDIR | 0750);
  pb::SetAttributes change;
  change.set_fid(directory_);
  change.set_mode(0700);
  EXPECT_OK(Run(first_, first_->SetAttributes(root_, change)));
  drops_replies = false;
  ASSERT_TRUE(world_.RunUntil([&] { return results->has_value(); }, 30s));
  EXPECT_EQ(**results, std::vector(10, pb::OK));
  EXPECT_EQ(GetAttributes(first_).mode(), S_IFDIR | 0700);
}

TEST_F(SplitDirectoryTest, SplitWhoseLeaderFailsBeforeTheDecisionIsRepeated) {
  sim::Process& leader = GetLeader(kOwnShard);
  bool has_prepared = false;
  filter_ = [&](const sim::Message& message) {
    has_prepared |= message.method == methods::kPrepare.id;
    return true;
  };
  const auto result = world_.Start(*first_.process, first_->SplitDirectory(root_, directory_));
  ASSERT_TRUE(world_.RunUntil([&] { return has_prepared; }, 5s));
  leader.Kill();
  ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }, 30s));
  EXPECT_OK(**result);
  EXPECT_EQ(GetAttributes(second_).partitions().count(), kShardCount);
  for (ShardId shard = kFirstShard; shard <= kShardCount; ++shard)
    EXPECT_OK(Run(second_, CreateNode(second_, FindName(shard))));
}

TEST_F(SplitDirectoryTest, OnlyTheOwnerMaySplit) {
  EXPECT_EQ(Run(first_, first_->SplitDirectory(Caller(1000, 1000), directory_)).code(), pb::NOT_PERMITTED);
  EXPECT_FALSE(GetAttributes(first_).has_partitions());
}

class EarlierLevelTest : public SplitDirectoryTest {
  void Configure() override {
    SplitDirectoryTest::Configure();
    config_.feature_level = kSplitDirectoriesLevel - 1;
    config_.split_name_count = 1;
  }
};

TEST_F(EarlierLevelTest, NoDirectoryIsSplit) {
  EXPECT_OK(Run(first_, CreateNode(first_, "file")));
  EXPECT_EQ(Split().code(), pb::NOT_SUPPORTED);
  world_.RunFor(2s);
  EXPECT_FALSE(GetAttributes(first_).has_partitions());
}

// The parameter tells whether the creates overload the shard.
class HotDirectoryTest : public SplitDirectoryTest, public testing::WithParamInterface<bool> {
  void Configure() override {
    SplitDirectoryTest::Configure();
    config_.split_hot_directories = true;
  }
};

TEST_P(HotDirectoryTest, DirectoryIsSplitOnlyIfRequestsQueue) {
  world_.GetFabric().GetQueueConditions().request_cost = GetParam() ? 200us : 0us;
  const TimePoint end_time = world_.GetNow() + 2500ms;
  for (int count = 0; count < 128; ++count) first_.process->Spawn(CreateUntil(end_time));
  world_.RunFor(5s);
  EXPECT_GT(name_count_, 5000);
  EXPECT_EQ(GetAttributes(second_).has_partitions(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(Overload, HotDirectoryTest, testing::Bool());

}  // namespace
}  // namespace firn
