#include <absl/strings/numbers.h>

#include "data/data_methods.h"
#include "unit/client/client_fixture.h"

namespace firn {
namespace {

pb::FileLock MakeLock(uint64_t owner, pb::LockType type) {
  pb::FileLock lock;
  lock.set_owner(owner);
  lock.set_type(type);
  lock.set_end(kLockEndOfFile);
  lock.set_pid(1);
  return lock;
}

Task<Status> AcquireLock(Client& client, FileHandle handle, uint64_t owner) {
  const pb::FileLock lock = MakeLock(owner, pb::LOCK_EXCLUSIVE);
  while (true) {
    const Result<LockResult> result = co_await client.SetLock(handle, lock, /*will_wait=*/true);
    if (!result.ok() || result->is_granted) co_return result.status();
    FIRN_CO_RETURN_IF_ERROR(co_await client.WaitForLock(handle, lock));
  }
}

// The unlock is the only flush.
Task<> IncrementCounter(Client& client, FileHandle handle, uint64_t owner, int count, int& finished_count) {
  for (; count > 0; --count) {
    EXPECT_OK(co_await AcquireLock(client, handle, owner));
    const Result<std::string> text = co_await client.Read(handle, 0, kKiB);
    int value = 0;
    EXPECT_TRUE(absl::SimpleAtoi(*text, &value));
    const std::string next_text = std::to_string(value + 1);
    EXPECT_OK(co_await client.Write(handle, 0, next_text));
    EXPECT_OK(co_await client.SetLock(handle, MakeLock(owner, pb::LOCK_NONE)));
  }
  ++finished_count;
}

class LockTest : public ClientTest {
 protected:
  void StartWorkers(Fid fid, int worker_count, int increment_count) {
    for (int owner = 1; owner <= worker_count; ++owner) {
      Host& host = owner % 2 == 0 ? first_ : second_;
      host.process->Spawn(IncrementCounter(*host.client, Open(host, fid), owner, increment_count, finished_count_));
    }
  }

  int finished_count_ = 0;
};

TEST_F(LockTest, CounterLosesNoUpdateAcrossFailoversAndMessageLoss) {
  const Fid fid = CreateFile(first_, "counter", "0");
  StartWorkers(fid, 6, 100);
  filter_ = [this](const sim::Message& /*message*/) { return !world_.GetRandom().Draw(0.005); };
  int failover_count = 0;
  for (; finished_count_ < 6 && failover_count < 200; ++failover_count) {
    sim::Process& leader = GetLeader(kFirstShard);
    leader.Crash();
    world_.RunFor(4s);
    leader.Start();
    world_.RunFor(6s);
  }
  EXPECT_GT(failover_count, 1);
  ASSERT_EQ(finished_count_, 6);
  EXPECT_EQ(ReadFile(first_, fid), "600");
}

TEST_F(LockTest, ReleaseWakesOneOfManyWaiters) {
  constexpr int kWorkerCount = 100;
  const Fid fid = CreateFile(first_, "counter", "0");
  StartWorkers(fid, kWorkerCount, 1);
  world_.RunFor(30s);
  ASSERT_EQ(finished_count_, kWorkerCount);
  // A refusal, the grant, the commit and the unlock.
  EXPECT_LE(first_.request_counts[methods::kMutate.id] + second_.request_counts[methods::kMutate.id], 5 * kWorkerCount);
}

TEST_F(LockTest, LockOfCrashedClientEndsWithItsSession) {
  const Fid fid = CreateFile(first_, "file");
  EXPECT_OK(Run(first_, AcquireLock(*first_.client, Open(first_, fid), 1)));
  first_.process->Crash();
  const FileHandle handle = Open(second_, fid);
  world_.RunFor(25s);
  EXPECT_FALSE(Run(second_, second_->SetLock(handle, MakeLock(1, pb::LOCK_SHARED)))->is_granted);
  world_.RunFor(7s);
  EXPECT_TRUE(Run(second_, second_->SetLock(handle, MakeLock(1, pb::LOCK_SHARED)))->is_granted);
}

TEST_F(LockTest, WritesUnderLostLockAreDiscarded) {
  const Fid fid = CreateFile(first_, "file", "initial");
  const FileHandle stale = Open(first_, fid);
  EXPECT_OK(Run(first_, AcquireLock(*first_.client, stale, 1)));
  filter_ = [this](const sim::Message& message) { return &message.source != first_.process; };
  EXPECT_OK(Run(first_, first_->Write(stale, 0, "too old")));

  const FileHandle current = Open(second_, fid);
  EXPECT_OK(Run(second_, AcquireLock(*second_.client, current, 1)));
  EXPECT_OK(Run(second_, second_->Write(current, 0, "current")));
  EXPECT_OK(Run(second_, second_->Close(current)));
  filter_ = {};
  EXPECT_EQ(Run(first_, first_->Flush(stale)).code(), pb::LOCK_LOST);
  EXPECT_EQ(Run(first_, first_->Read(stale, 0, 1)).code(), pb::LOCK_LOST);
  EXPECT_OK(Run(first_, first_->Close(stale)));
  EXPECT_EQ(ReadFile(first_, fid), "current");
}

Task<> RecordFlush(Client& client, FileHandle handle) {
  client.RecordFlush(handle);
  co_return;
}

Task<> ReadAndClose(Client& client, FileHandle handle, Duration close_delay) {
  EXPECT_OK(co_await client.Read(handle, 0, kMiB, RestoreMode::kFail));
  co_await Sleep(close_delay);
  EXPECT_OK(co_await client.Close(handle));
}

// The kernel reports munmap(2) only after the reply to the mapping's last read, which a starved mount writes late.
TEST_F(LockTest, RequestWaitsForALateCloseAfterASlowRead) {
  const Fid fid = CreateFile(second_, "file", MakeContent(kMiB));
  const FileHandle holder = Open(first_, fid, kReadAccess);
  const FileHandle contender = Open(first_, fid);
  EXPECT_OK(Run(first_, first_->SetLock(holder, MakeLock(1, pb::LOCK_SHARED))));
  Run(first_, RecordFlush(*first_.client, holder));
  world_.RunFor(1s);

  const TimePoint outage_end = world_.GetNow() + 200ms;
  filter_ = [&](const sim::Message& message) {
    return world_.GetNow() >= outage_end || message.method != methods::kReadChunk.id;
  };
  first_.process->Spawn(ReadAndClose(*first_.client, holder, 500ms));
  world_.RunFor(10ms);
  EXPECT_TRUE(Run(first_, first_->SetLock(contender, MakeLock(2, pb::LOCK_EXCLUSIVE)))->is_granted);
}

TEST_F(LockTest, UnlockByNonHolderSendsNoRequest) {
  const FileHandle handle = Open(first_, CreateFile(first_, "file"));
  EXPECT_EQ(CountRequests(first_, first_->SetLock(handle, MakeLock(1, pb::LOCK_NONE))), 0);
  EXPECT_EQ(CountRequests(first_, first_->Close(handle)), 0);
}

TEST_F(ClientTest, XattrsAreServedFromCache) {
  const Fid fid = CreateFile(first_, "file");
  EXPECT_OK(Run(second_, second_->Lookup(root_, kRootFid, "file")));
  EXPECT_EQ(CountRequests(second_, second_->ListXattrs(root_, fid)), 0);

  pb::SetXattr change;
  change.set_fid(fid);
  change.set_name("user.key");
  change.set_value("value");
  EXPECT_OK(Run(first_, first_->SetXattr(root_, change)));
  EXPECT_EQ(*Run(second_, second_->GetXattr(root_, fid, "user.key")), "value");
  world_.RunFor(5s);
  EXPECT_OK(Run(second_, second_->Lookup(root_, kRootFid, "file")));
  EXPECT_EQ(CountRequests(second_, second_->GetXattr(root_, fid, "user.key")), 0);
}

TEST_F(LockTest, LockOfAClosedFileEndsWithoutDataNodes) {
  const Fid fid = CreateFile(first_, "file");
  const FileHandle holder = Open(first_, fid);
  const FileHandle waiter = Open(second_, fid);
  EXPECT_OK(Run(first_, AcquireLock(*first_.client, holder, 1)));
  for (sim::Process* node : data_nodes_) node->Pause();
  EXPECT_OK(Run(first_, first_->Write(holder, 0, MakeContent(100 * kKiB))));
  const auto lock = world_.Start(*second_.process, AcquireLock(*second_.client, waiter, 1));
  EXPECT_EQ(Run(first_, first_->Close(holder)).code(), pb::TIMED_OUT);
  ASSERT_TRUE(world_.RunUntil([&] { return lock->has_value(); }, 20s));
  EXPECT_OK(**lock);
  for (sim::Process* node : data_nodes_) node->Resume();
  world_.RunFor(20s);
  EXPECT_EQ(ReadFile(second_, fid), "");
}

}  // namespace
}  // namespace firn
