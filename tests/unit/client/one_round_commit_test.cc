#include <algorithm>

#include "client_fixture.h"
#include "meta/txn/methods.h"
#include "proto/raft.pb.h"
#include "raft/methods.h"

namespace firn {
namespace {

constexpr ShardId kParticipant = kFirstShard;
constexpr ShardId kCoordinator = kFirstShard + 1;

// A rename from a directory on kParticipant to one on kCoordinator, whose leader never replicates its decision.
class OneRoundCommitTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    source_directory = CreateDirectory(first_, "source", kParticipant);
    target_directory = CreateDirectory(first_, "target", kCoordinator);
    file = CreateFile(first_, "file", {}, source_directory);
    world_.RunFor(1s);
    filter_ = [this](const sim::Message& message) {
      if (drops_prepares && message.method == methods::kPrepare.id) return false;
      if (drops_intent_queries && message.method == methods::kFindIntent.id) return false;
      if (!HasDecision(message)) return true;
      coordinator = &message.source;
      return false;
    };
  }

  static bool HasDecision(const sim::Message& message) {
    if (message.method != methods::kDeliverRaftMessages.id) return false;
    for (const pb::RaftMessage& raft_message : static_cast<const pb::RaftMessageBatch*>(message.body)->messages()) {
      for (const pb::LogEntry& entry : raft_message.append_request().entries()) {
        pb::Command command;
        if (raft_message.group() == kCoordinator && command.ParseFromString(entry.command()) &&
            command.has_finish_intent()) {
          return true;
        }
      }
    }
    return false;
  }

  Task<Status> Rename() { return first_->Rename(root_, source_directory, "file", target_directory, "file"); }

  Task<Status> RenameNumberedFiles(int count) {
    for (int index = 0; index < count; ++index) {
      const std::string name = std::to_string(index);
      FIRN_CO_RETURN_IF_ERROR(co_await first_->Rename(root_, source_directory, name, target_directory, name));
      co_await Sleep(50ms);
    }
    co_return Status();
  }

  // The client dies too, so that no retry completes the rename.
  void CrashCoordinatorAndClient() {
    ASSERT_TRUE(world_.RunUntil([this] { return coordinator != nullptr; }, 10s));
    first_.process->Crash();
    (*std::ranges::find(meta_nodes_, coordinator))->Crash();
    world_.RunFor(100ms);
    filter_ = nullptr;
  }

  Fid FindFile(Fid directory) {
    const Result<InodeInfo> inode = Run(second_, second_->Lookup(root_, directory, "file"));
    EXPECT_TRUE(inode.ok() || inode.code() == pb::NOT_FOUND) << inode.status().ToString();
    return inode.ok() ? inode->attributes.fid() : 0;
  }

  Fid source_directory = 0;
  Fid target_directory = 0;
  Fid file = 0;
  bool drops_prepares = false;
  bool drops_intent_queries = false;
  const sim::Process* coordinator = nullptr;
};

TEST_F(OneRoundCommitTest, AcknowledgedRenameSurvivesTheLossOfItsDecision) {
  EXPECT_OK(Run(first_, Rename()));
  CrashCoordinatorAndClient();
  EXPECT_EQ(FindFile(source_directory), 0);
  EXPECT_EQ(FindFile(target_directory), file);
}

TEST_F(OneRoundCommitTest, StagedRenameWithoutTheOtherIntentIsAborted) {
  drops_prepares = true;
  const auto result = world_.Start(*first_.process, Rename());
  CrashCoordinatorAndClient();
  EXPECT_FALSE(result->has_value());
  EXPECT_EQ(FindFile(source_directory), file);
  EXPECT_EQ(FindFile(target_directory), 0);
}

TEST_F(OneRoundCommitTest, LatePrepareDoesNotCommitARenameThatACheckHasShownUnapplied) {
  static constexpr Duration kPrepareDelay = 15s;
  drops_intent_queries = true;
  // After this rename, the coordinator knows the participant's clock.
  auto drop_decisions = std::exchange(filter_, nullptr);
  CreateFile(first_, "0", {}, source_directory);
  EXPECT_OK(Run(first_, RenameNumberedFiles(1)));
  world_.RunFor(1s);
  filter_ = std::move(drop_decisions);
  world_.GetFabric().SetDelayFunction([](const sim::Message& message) {
    return message.method == methods::kPrepare.id ? kPrepareDelay : Duration::zero();
  });
  const TimePoint start_time = GetNow();
  const auto result = world_.Start(*first_.process, Rename());
  CrashCoordinatorAndClient();
  filter_ = [](const sim::Message& message) { return message.method != methods::kFindIntent.id; };
  world_.RunFor(start_time + kRequestTimeout + 1s - GetNow());
  ASSERT_EQ(FindFile(source_directory), file);

  world_.RunFor(kPrepareDelay);
  filter_ = nullptr;
  world_.RunFor(kRequestTimeout);
  EXPECT_EQ(FindFile(source_directory), file);
  EXPECT_EQ(FindFile(target_directory), 0);
}

TEST_F(OneRoundCommitTest, OverlappingRenamesDoNotStarveTheStatOfTheirDirectory) {
  static constexpr Duration kIntentDuration = 400ms;
  constexpr int kRenameCount = 300;
  filter_ = nullptr;
  for (int index = 0; index < kRenameCount; ++index) CreateFile(first_, std::to_string(index), {}, source_directory);
  world_.GetFabric().SetDelayFunction([](const sim::Message& message) {
    return message.method == methods::kFinishIntent.id ? kIntentDuration : Duration::zero();
  });
  const auto renames = world_.Start(*first_.process, RenameNumberedFiles(kRenameCount));
  world_.RunFor(1s);
  const TimePoint start_time = GetNow();
  EXPECT_OK(Run(second_, second_->GetAttributes(root_, source_directory)));
  EXPECT_LT(GetNow() - start_time, 2 * kIntentDuration);
  ASSERT_TRUE(world_.RunUntil([&] { return renames->has_value(); }, 60s));
  EXPECT_OK(renames->value_or(pb::TIMED_OUT));
}

}  // namespace
}  // namespace firn
