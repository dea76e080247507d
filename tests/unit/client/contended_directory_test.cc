#include "common/lease_terms.h"
#include "unit/client/client_fixture.h"

namespace firn {
namespace {

// Both clients keep removing names in two directories on different shards, and call as a mount's kernel makes them.
class ContendedDirectoryTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    directory_ = CreateDirectory(first_, "directory", kFirstShard);
    other_directory_ = CreateDirectory(first_, "other", kFirstShard + 1);
    for (int round = 0; round < 12; ++round) {
      world_.RunFor(400ms);  // Outlasts the subscriptions of the creator.
      for (const Fid parent : {directory_, other_directory_}) {
        Host& host = round % 2 == 0 ? first_ : second_;
        Create(host, parent, "removed");
        EXPECT_OK(Run(host, host->Unlink(root_, parent, "removed")));
      }
    }
  }

  Fid Create(Host& host, Fid parent, const std::string& name) {
    EXPECT_EQ(Run(host, host->LookupForTraversal(root_, parent, name)).code(), pb::NOT_FOUND);
    const OpenedFile file = *Run(host, host->CreateFile(root_, parent, name, 0644));
    EXPECT_OK(Run(host, host->Close(file.handle)));
    return file.attributes.fid();
  }

  Fid LookUp(Host& host, Fid parent, const std::string& name) {
    return Run(host, host->LookupForTraversal(root_, parent, name))->attributes.fid();
  }

  // Returns the requests that both clients send for `call`, and adds their polls to `poll_count_`.
  int CountAllRequests(FunctionRef<void()> call) {
    first_.request_counts.clear();
    second_.request_counts.clear();
    call();
    world_.RunFor(2 * kBriefLeaseDuration);
    int request_count = 0;
    for (Host* host : {&first_, &second_}) {
      poll_count_ += std::exchange(host->request_counts[methods::kPoll.id], 0);
      for (const MethodId method : {methods::kLookup.id, methods::kGetInode.id, methods::kMutate.id})
        request_count += host->request_counts[method];
    }
    return request_count;
  }

  uint64_t CountRevocations() {
    return GetShardStatus(kFirstShard).revocations_sent() + GetShardStatus(kFirstShard + 1).revocations_sent();
  }

  Fid directory_ = 0;
  Fid other_directory_ = 0;
  int poll_count_ = 0;
};

TEST_F(ContendedDirectoryTest, CallsRevokeAndRecallNothing) {
  const uint64_t revocation_count = CountRevocations();
  const auto stat = [&](Host& host, Fid parent, const std::string& name) {
    EXPECT_OK(Run(host, host->GetAttributes(root_, LookUp(host, parent, name))));
  };
  const auto rename = [&](Host& host, const std::string& source, Fid target_parent, const std::string& target) {
    LookUp(host, directory_, source);
    EXPECT_EQ(Run(host, host->LookupForTraversal(root_, target_parent, target)).code(), pb::NOT_FOUND);
    EXPECT_OK(Run(host, host->Rename(root_, directory_, source, target_parent, target)));
  };
  const auto unlink = [&](Host& host, Fid parent, const std::string& name) {
    LookUp(host, parent, name);
    EXPECT_OK(Run(host, host->Unlink(root_, parent, name)));
  };
  EXPECT_EQ(CountAllRequests([&] { Create(first_, directory_, "a"); }), 2);
  EXPECT_EQ(CountAllRequests([&] { stat(second_, directory_, "a"); }), 1);
  EXPECT_EQ(CountAllRequests([&] { rename(first_, "a", directory_, "b"); }), 3);
  EXPECT_EQ(CountAllRequests([&] { rename(second_, "b", other_directory_, "c"); }), 3);
  // The name and the inode are now on different shards.
  EXPECT_EQ(CountAllRequests([&] { stat(second_, other_directory_, "c"); }), 2);
  EXPECT_EQ(CountAllRequests([&] { unlink(first_, other_directory_, "c"); }), 3);
  EXPECT_EQ(CountRevocations(), revocation_count);
}

TEST_F(ContendedDirectoryTest, StatOfAClosedFileNeedsNoPoll) {
  const auto create_and_stat = [&] {
    for (int index = 0; index < 50; ++index) {
      Create(first_, directory_, std::to_string(index));
      LookUp(second_, directory_, std::to_string(index));
    }
  };
  EXPECT_EQ(CountAllRequests(create_and_stat), 150);
  EXPECT_LE(poll_count_, 4);  // A periodic one for each session.
}

TEST_F(ContendedDirectoryTest, RevocationOfTheDirectorysTimesOverlapsTheCommit) {
  world_.RunFor(2s);
  EXPECT_OK(Run(second_, second_->GetAttributes(root_, directory_)));
  ASSERT_TRUE(second_.process->Invoke([&] { return second_->HasLeasedAttributes(directory_); }));
  const sim::Process& leader = GetLeader(kFirstShard);
  world_.GetFabric().SetDelayFunction([&](const sim::Message& message) -> Duration {
    return &message.source == &leader && std::ranges::count(meta_nodes_, &message.target) != 0 ? 50ms : 0ms;
  });
  const auto create = world_.Start(*first_.process, first_->CreateNode(root_, directory_, "file", 0644));
  world_.RunFor(20ms);
  EXPECT_FALSE(create->has_value());
  EXPECT_FALSE(second_.process->Invoke([&] { return second_->HasLeasedAttributes(directory_); }));
  world_.GetFabric().SetDelayFunction({});
}

TEST_F(ContendedDirectoryTest, BriefLeaseShowsChangesOfAnotherClient) {
  const Fid fid = Create(first_, directory_, "file");
  LookUp(second_, directory_, "file");
  EXPECT_OK(Run(first_, first_->Unlink(root_, directory_, "file")));
  const Result<InodeInfo> inode = Run(second_, second_->GetAttributes(root_, fid));
  EXPECT_TRUE(inode.code() == pb::STALE || inode->attributes.link_count() == 0);
}

TEST_F(ContendedDirectoryTest, LookupBesideOwnRenameLeavesNoOutdatedLease) {
  for (const Fid target_parent : {directory_, other_directory_}) {
    for (Duration delay = 0us; delay < 3ms; delay += 100us) {
      const std::string name = fmt::format("{}-{}", target_parent, delay.count());
      const Fid fid = Create(second_, directory_, name);
      EXPECT_OK(Run(second_, second_->Rename(root_, directory_, name, directory_, "source")));
      LookUp(first_, directory_, "source");
      const auto rename =
          world_.Start(*first_.process, first_->Rename(root_, directory_, "source", target_parent, name));
      world_.RunFor(delay);
      std::ignore = Run(first_, first_->LookupForTraversal(root_, directory_, "source"));
      while (!rename->has_value()) world_.RunFor(100us);
      const WallTime ctime = Run(first_, first_->GetAttributes(root_, fid))->attributes.ctime();
      EXPECT_EQ(ctime, Run(second_, second_->GetAttributes(root_, fid))->attributes.ctime()) << name;
    }
  }
}

TEST_F(ContendedDirectoryTest, NameThatKeepsBeingLookedUpIsLeased) {
  Create(first_, directory_, "file");
  for (int round = 0; round < 4; ++round)
    EXPECT_EQ(CountRequests(second_, second_->LookupForTraversal(root_, directory_, "file")), 1);
  world_.RunFor(2 * kBriefLeaseDuration);
  EXPECT_EQ(CountRequests(second_, second_->LookupForTraversal(root_, directory_, "file")), 0);
}

TEST_F(ContendedDirectoryTest, LeasesReturnAfterTheRemovals) {
  Create(first_, directory_, "file");
  world_.RunFor(6s);
  LookUp(second_, directory_, "file");
  EXPECT_EQ(CountRequests(second_, second_->LookupForTraversal(root_, directory_, "file")), 0);
}

TEST_F(ContendedDirectoryTest, WritesToANewFileAreBufferedAfterOneRequest) {
  const FileHandle handle = Run(first_, first_->CreateFile(root_, directory_, "file", 0644))->handle;
  first_.request_counts.clear();
  for (uint64_t offset = 0; offset < 10; ++offset) {
    Run(first_, first_->WaitForWriteMode(handle));
    EXPECT_OK(Run(first_, first_->Write(handle, offset, "x", {.is_coherent = true})));
  }
  EXPECT_EQ(first_.request_counts[methods::kGetInode.id], 1);
  EXPECT_EQ(first_.request_counts[methods::kMutate.id], 0);
  EXPECT_EQ(Run(second_, second_->Lookup(root_, directory_, "file"))->attributes.size(), 10);
}

TEST_F(ContendedDirectoryTest, PositionIsReportedOnlyToANewLeader) {
  world_.RunFor(3s);
  EXPECT_EQ(first_.request_counts[methods::kReportPosition.id], 0);
  GetLeader(kFirstShard).Crash();
  world_.RunFor(5s);
  EXPECT_GT(first_.request_counts[methods::kReportPosition.id], 0);
}

}  // namespace
}  // namespace firn
