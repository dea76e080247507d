#include "sim/runtime/world.h"

#include <gtest/gtest.h>

#include "rpc/server.h"

namespace firn::sim {
namespace {

constexpr Method<pb::Credentials, pb::Credentials> kEcho{1, "Echo", kClientRole};

class EchoService : public Service {
 public:
  explicit EchoService(Network& network) : server_(network) {
    server_.Register(kEcho, [this](const CallContext&, pb::Credentials& request) { return Echo(request); });
  }

  int call_count = 0;

 private:
  Task<Result<pb::Credentials>> Echo(pb::Credentials request) {
    ++call_count;
    co_await Sleep(10ms);
    if (request.uid() == 13) AbortProcess("requested abort");
    co_return request;
  }

  RpcServer server_;
};

Task<Result<std::unique_ptr<Service>>> StartEchoService(Environment& environment) {
  co_return std::unique_ptr<Service>(std::make_unique<EchoService>(*environment.reactors[0].network));
}

class WorldTest : public testing::Test {
 protected:
  Task<ErrorCode> CallEcho(uint32_t uid = 1) {
    pb::Credentials request;
    request.set_uid(uid);
    co_return (co_await CallNode(world.GetNetwork(), {.node = 1}, kEcho, request, 1s)).code();
  }
  int GetCallCount() const { return server.GetService<EchoService>()->call_count; }

  World world;
  Process& server = world.AddNode(MakeClusterConfig(), 1, StartEchoService);
};

TEST_F(WorldTest, CrashedNodeIsUnreachableUntilItStarts) {
  EXPECT_EQ(world.Run(CallEcho()), pb::OK);
  server.Crash();
  EXPECT_EQ(world.Run(CallEcho()), pb::UNREACHABLE);
  server.Start();
  EXPECT_EQ(world.Run(CallEcho()), pb::OK);
  EXPECT_EQ(GetCallCount(), 1);
}

TEST_F(WorldTest, CrashDuringCallTimesOut) {
  const auto result = world.Start(CallEcho());
  world.RunFor(5ms);
  server.Restart();
  world.RunFor(1s);
  EXPECT_EQ(*result, pb::TIMED_OUT);
}

TEST_F(WorldTest, OneWayPartitionLosesOnlyTheResponse) {
  world.GetFabric().Block(server, world.GetMainProcess());
  EXPECT_EQ(world.Run(CallEcho()), pb::TIMED_OUT);
  EXPECT_EQ(GetCallCount(), 1);
}

TEST_F(WorldTest, PausedNodeHandlesRequestsAfterResume) {
  world.RunFor(1ms);
  server.Pause();
  EXPECT_EQ(world.Run(CallEcho()), pb::TIMED_OUT);
  EXPECT_EQ(GetCallCount(), 0);
  server.Resume();
  world.RunFor(1ms);
  EXPECT_EQ(GetCallCount(), 1);
}

TEST_F(WorldTest, AllowedAbortKillsOnlyThatProcess) {
  server.AllowAborts();
  EXPECT_EQ(world.Run(CallEcho(13)), pb::TIMED_OUT);
  EXPECT_FALSE(server.IsRunning());
  server.Start();
  EXPECT_EQ(world.Run(CallEcho()), pb::OK);
}

TEST_F(WorldTest, TimerOfDriftingClockNeverFiresEarly) {
  for (const int64_t drift : {-500, 500}) {
    SimLoop& loop = world.AddProcess({.name = "drifting", .clock = {.monotonic_offset = 7h, .drift = drift}}).GetLoop();
    const TimePoint deadline = loop.GetNow() + 10s;
    std::optional<TimePoint> fired_at;
    loop.StartTimer(deadline, [&] { fired_at = GetNow(); });
    ASSERT_TRUE(world.RunUntil([&] { return fired_at.has_value(); }));
    EXPECT_GE(*fired_at, deadline);
    EXPECT_LE(*fired_at, deadline + 2ns);
  }
}

TEST(SimDiskTest, PowerLossKeepsOnlySyncedDataAndNames) {
  World world;
  SimDisk& disk = world.GetDisk();
  const auto file = *world.Run(disk.OpenFile("synced", Disk::OpenMode::kCreate));
  ASSERT_TRUE(world.Run(disk.SyncDirectory(".")).ok());
  ASSERT_TRUE(world.Run(file->WriteAndSync(4090, "durable")).ok());
  ASSERT_TRUE(world.Run(file->Write(4090, "volatile")).ok());
  ASSERT_TRUE(world.Run(disk.OpenFile("unsynced", Disk::OpenMode::kCreate)).ok());
  disk.LosePower(UnsyncedFate::kDropped);
  EXPECT_EQ(disk.ListAllFiles(), std::vector<std::string>{"synced"});
  EXPECT_EQ(disk.FindFile("synced")->GetVisible().Read(4090, 100), "durable");
}

TEST(SimDiskTest, LaterSyncDoesNotSaveWritesOfFailedSync) {
  World world;
  SimDisk& disk = world.GetDisk();
  const auto file = *world.Run(disk.OpenFile("file", Disk::OpenMode::kCreate));
  disk.GetConditions().sync_error_probability = 1;
  EXPECT_EQ(world.Run(file->WriteAndSync(0, "lost")).code(), pb::IO_ERROR);
  disk.GetConditions() = {};
  ASSERT_TRUE(world.Run(file->Sync()).ok());
  EXPECT_EQ(disk.FindFile("file")->GetDurable().GetSize(), 0);
}

TEST(MemoryStoreTest, CrashKeepsPrefixOfBatches) {
  MemoryStore store;
  WriteBatch first;
  first.Put("a", "1");
  first.Put("b", "2");
  WriteBatch second;
  second.DeleteRange("a", "b");
  second.Put("b", "3");
  store.Write(first);
  store.Write(second);
  EXPECT_EQ(store.GetEntries(), (MemoryStore::Entries{{"b", "3"}}));
  store.DropUnsyncedBatches(1);
  EXPECT_EQ(store.GetEntries(), (MemoryStore::Entries{{"a", "1"}, {"b", "2"}}));
}

}  // namespace
}  // namespace firn::sim
