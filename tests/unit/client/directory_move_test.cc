#include "client_fixture.h"
#include "meta/txn/methods.h"

namespace firn {
namespace {

class DirectoryMoveTest : public ClientTest {
 protected:
  // Keeps moving new directories over `target_parent`/contended.
  Task<> ReplaceRepeatedly(Fid source_parent, std::string name, Fid target_parent) {
    while (!is_stopping) {
      EXPECT_OK(co_await second_->CreateDirectory(root_, source_parent, name, 0777));
      EXPECT_OK(co_await second_->Rename(root_, source_parent, name, target_parent, "contended"));
      ++replacement_count;
    }
  }

  bool is_stopping = false;
  int replacement_count = 0;
};

TEST_F(DirectoryMoveTest, MoveOfANameThatOtherMovesKeepReplacingNeedsAtMostThreeAttempts) {
  constexpr int kWorkerCount = 12;
  const Fid left = CreateDirectory(first_, "left", kFirstShard);
  const Fid right = CreateDirectory(first_, "right", kFirstShard + 1);
  for (int worker = 0; worker < kWorkerCount; ++worker) {
    world_.Start(*second_.process, ReplaceRepeatedly(right, std::to_string(worker), left));
  }
  for (int round = 0; round < 20; ++round) {
    const int earlier_count = replacement_count;
    ASSERT_TRUE(world_.RunUntil([&] { return replacement_count > earlier_count + 1; }, 10s));
    first_.request_counts.clear();
    EXPECT_OK(Run(first_, first_->Rename(root_, left, "contended", right, fmt::format("moved{}", round))));
    EXPECT_LE(first_.request_counts[methods::kMutate.id], 3) << "round " << round;
  }
  is_stopping = true;
  world_.RunFor(10s);
}

TEST_F(DirectoryMoveTest, RetryForTheTargetProjectKeepsTheAgeOfTheMove) {
  const Fid left = CreateDirectory(first_, "left", kFirstShard);
  const Fid project = CreateDirectory(first_, "project", kFirstShard + 1);
  EXPECT_OK(Run(first_, first_->CreateDirectory(root_, left, "moved", 0777)));
  EXPECT_OK(Run(second_, second_->SetProject(root_, project, true)));
  std::vector<pb::Rename> attempts;
  filter_ = [&](const sim::Message& message) {
    pb::MutateRequest request;
    if (message.method == methods::kMutate.id && message.response_status == nullptr &&
        request.ParseFromString(std::string(message.request_payload))) {
      attempts.push_back(request.mutation().rename());
    }
    return true;
  };
  EXPECT_OK(Run(first_, first_->Rename(root_, left, "moved", project, "moved")));
  filter_ = nullptr;
  ASSERT_EQ(attempts.size(), 2);
  EXPECT_GT(attempts.back().ticket().age_ms(), 0);
}

TEST_F(DirectoryMoveTest, MoveSucceedsIfTheTargetChangesItsProjectBack) {
  const Fid left = CreateDirectory(first_, "left", kFirstShard);
  const Fid project = CreateDirectory(first_, "project", kFirstShard);
  EXPECT_OK(Run(first_, first_->CreateDirectory(root_, left, "moved", 0777)));
  EXPECT_OK(Run(second_, second_->SetProject(root_, project, true)));
  world_.GetFabric().SetDelayFunction([this](const sim::Message& message) {
    const bool is_own = &message.source == first_.process || &message.target == first_.process;
    return is_own && message.method == methods::kMutate.id ? 200ms : 0ms;
  });
  const auto move = world_.Start(*first_.process, first_->Rename(root_, left, "moved", project, "moved"));
  // The second attempt arrives after 600 ms, and its refusal 200 ms later.
  for (const bool is_project : {false, true}) {
    world_.RunFor(is_project ? 170ms : 500ms);
    EXPECT_OK(Run(second_, second_->SetProject(root_, project, is_project)));
  }
  ASSERT_TRUE(world_.RunUntil([&] { return move->has_value(); }, 10s));
  EXPECT_OK(**move);
}

TEST_F(DirectoryMoveTest, UndecidedMoveStopsOnlyMovesBelowItsDirectory) {
  const Fid outer = CreateDirectory(first_, "outer", kFirstShard);
  const Fid left = Run(first_, first_->CreateDirectory(root_, outer, "left", 0777, kFirstShard))->fid();
  const Fid right = CreateDirectory(first_, "right", kFirstShard + 1);
  const Fid inner = Run(first_, first_->CreateDirectory(root_, left, "inner", 0777, kFirstShard))->fid();
  const Fid other = CreateDirectory(first_, "other", kFirstShard);
  CreateDirectory(first_, "unrelated", kFirstShard);
  world_.RunFor(1s);
  // The move of `left` has passed its loop check, and has no intent that would stop the move of `right`.
  bool is_checked = false;
  filter_ = [&](const sim::Message& message) {
    pb::PrepareRequest request;
    const bool is_dropped = message.method == methods::kPrepare.id &&
                            request.ParseFromString(std::string(message.request_payload)) && request.steps_size() > 0 &&
                            request.steps(0).remove_entry().parent() == outer;
    is_checked |= is_dropped;
    return !is_dropped;
  };
  const auto undecided_move = world_.Start(*first_.process, first_->Rename(root_, outer, "left", right, "left"));
  ASSERT_TRUE(world_.RunUntil([&] { return is_checked; }, 1s));
  const auto unrelated_move = world_.Start(*second_.process, second_->Rename(root_, kRootFid, "unrelated", other, "a"));
  const auto loop_move = world_.Start(*second_.process, second_->Rename(root_, kRootFid, "right", inner, "right"));

  world_.RunFor(2500ms);
  EXPECT_TRUE(unrelated_move->has_value());
  EXPECT_FALSE(loop_move->has_value());

  filter_ = nullptr;
  world_.RunFor(kRequestTimeout);
  EXPECT_OK(unrelated_move->value());
  EXPECT_OK(undecided_move->value());
  EXPECT_EQ(loop_move->value().code(), pb::INVALID_ARGUMENT);
}

}  // namespace
}  // namespace firn
