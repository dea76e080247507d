#include <sys/stat.h>

#include <random>
#include <set>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "client_fixture.h"
#include "cluster/query_methods.h"
#include "common/access_time.h"
#include "control/file_job.h"
#include "control/framing.h"
#include "control/query_queue.h"
#include "meta/txn/methods.h"

namespace firn {
namespace {

using testing::ElementsAre;

constexpr ShardId kShardCount = 4;

struct QueryOutput {
  std::multiset<std::string> paths;
  std::map<std::string, pb::FileTotals> totals;
  std::vector<ErrorCode> errors;
};

class TreeQueryTest : public ClientTest {
 protected:
  TreeQueryTest() : ClientTest(MakeConfig(kShardCount, kSplitDirectoriesLevel)) {}

  // Queries the root through the second client.
  std::unique_ptr<FileJob> StartQuery(pb::TreeQuery query, JobOutput& output, TaskScope& cleanup_tasks) {
    pb::FileJobOptions options;
    *options.mutable_query() = std::move(query);
    options.set_is_recursive(true);
    options.set_includes_directories(true);
    auto job = std::make_unique<FileJob>(JobContext{*second_.client, root_, options, output, cleanup_tasks});
    pb::TargetBatch batch;
    batch.add_targets();
    job->AddTargets(kRootFid, batch);
    return job;
  }

  // Starts a query whose output nobody reads, and cancels it after `duration`. Returns the size of that output.
  Task<size_t> AbandonQuery(pb::TreeQuery query, Duration duration) {
    JobOutput output;
    TaskScope cleanup_tasks;
    const std::unique_ptr<FileJob> job = StartQuery(std::move(query), output, cleanup_tasks);
    co_await Sleep(duration);
    EXPECT_FALSE(job->IsIdle());
    co_return output.GetSize();
  }

  // Returns the deepest directory.
  Fid CreateChain(int depth) {
    Fid directory = kRootFid;
    for (int index = 0; index < depth; ++index) {
      const ShardId shard = kFirstShard + index % kShardCount;
      directory = Run(first_, first_->CreateDirectory(root_, directory, std::string(255, 'd'), 0755, shard))->fid();
    }
    return directory;
  }

  Task<QueryOutput> RunQuery(pb::TreeQuery query) {
    JobOutput job_output;
    TaskScope cleanup_tasks;
    const std::unique_ptr<FileJob> job = StartQuery(std::move(query), job_output, cleanup_tasks);
    std::string bytes;
    while (!job->IsIdle() || job_output.GetSize() != 0) {
      co_await Sleep(1ms);
      bytes += job_output.TakeBytes(kControlPayloadSize);
    }
    QueryOutput output;
    std::string_view remaining = bytes;
    for (pb::JobEvent event; ConsumeFrame(remaining, event);) {
      const std::string path = event.file().relative_path().empty() ? "" : "/" + event.file().relative_path();
      for (const auto& match : event.file().matches().entries()) output.paths.insert(path + "/" + match.name());
      if (event.file().has_totals()) output.totals[path] = event.file().totals();
      if (event.file().has_error()) output.errors.push_back(event.file().error());
    }
    co_return output;
  }

  static pb::TreeQuery MakeSizeQuery(uint64_t min_size, pb::TreeQuery::Output output = pb::TreeQuery::NAMES) {
    pb::TreeQuery query;
    query.mutable_filter()->set_min_size(min_size);
    query.set_output(output);
    return query;
  }

  // Some directories are split, and some files have their inode on another shard than their name.
  Task<> CreateTree(Fid directory, std::string path, int depth) {
    const uint64_t file_count = GetRandom() % 8 == 0 ? 128 * (1 + GetRandom() % 3) : GetRandom() % 10;
    const uint64_t split_index = GetRandom() % (3 * file_count + 1);
    for (uint64_t index = 0; index < file_count; ++index) {
      if (index == split_index) EXPECT_OK(co_await first_->SplitDirectory(root_, directory));
      const std::string name = fmt::format("file{}", GetRandom());
      const Fid first_parent = GetRandom() % 4 == 0 ? kRootFid : directory;
      pb::SetAttributes change;
      change.set_fid((co_await first_->CreateNode(root_, first_parent, name, S_IFREG | 0644))->fid());
      change.set_size(GetRandom() % 100);
      EXPECT_OK(co_await first_->SetAttributes(root_, change));
      if (first_parent != directory) EXPECT_OK(co_await first_->Rename(root_, first_parent, name, directory, name));
      sizes_[fmt::format("{}/{}", path, name)] = change.size();
    }
    for (int index = 0; depth > 0 && index < 3; ++index) {
      const std::string name = fmt::format("directory{}", index);
      const ShardId shard = kFirstShard + GetRandom() % kShardCount;
      const Fid child = (co_await first_->CreateDirectory(root_, directory, name, 0755, shard))->fid();
      co_await CreateTree(child, fmt::format("{}/{}", path, name), depth - 1);
    }
  }

  // Its files are empty, so they match no query of these tests.
  Task<> ChangeOtherNames(Fid source, Fid target) {
    for (int index = 0;; ++index) {
      const std::string name = fmt::format("file{}", GetRandom());
      std::ignore = co_await first_->CreateNode(root_, source, name, S_IFREG | 0644);
      std::ignore = co_await first_->Rename(root_, source, name, target, name);
      if (index % 2 == 0) std::ignore = co_await first_->Unlink(root_, target, name);
      co_await Sleep(2ms);
    }
  }

  std::map<std::string, uint64_t> sizes_;  // By path.
};

TEST_F(TreeQueryTest, AgreesWithTheModelAcrossFailoversAndLostMessages) {
  Run(first_, CreateTree(kRootFid, "", /*depth=*/3));
  const Fid source = Run(first_, first_->LookupPath(root_, "directory0"))->attributes.fid();
  TaskScope& changes = first_.process->Own(std::make_unique<TaskScope>());
  first_.process->Invoke([&] { changes.Spawn(ChangeOtherNames(source, kRootFid)); });
  for (uint64_t round = 0; round < 12; ++round) {
    const uint64_t min_size = 1 + GetRandom() % 99;
    std::multiset<std::string> expected_paths;
    uint64_t expected_bytes = 0;
    for (const auto& [path, size] : sizes_) {
      if (size < min_size) continue;
      expected_paths.insert(path);
      expected_bytes += size;
    }
    sim::Process& leader = GetLeader(kFirstShard + round % kShardCount);
    int remaining_count = static_cast<int>(round);
    filter_ = [&](const sim::Message& message) {
      const bool is_query = message.method == methods::kRunQuery.id;
      if (is_query) --remaining_count;
      const bool involves_leader = &message.source == &leader || &message.target == &leader;
      return !(remaining_count < 0 && involves_leader) && !(is_query && GetRandom() % 16 == 0);
    };

    const bool is_sum = round % 2 == 1;
    QueryOutput output =
        Run(second_, RunQuery(MakeSizeQuery(min_size, is_sum ? pb::TreeQuery::TOTALS : pb::TreeQuery::NAMES)));

    filter_ = nullptr;
    EXPECT_LT(remaining_count, 0);
    EXPECT_THAT(output.errors, ElementsAre());
    if (is_sum) {
      EXPECT_EQ(output.totals[""].file_count(), expected_paths.size());
      EXPECT_EQ(output.totals[""].bytes(), expected_bytes);
    } else {
      EXPECT_EQ(output.paths, expected_paths);
    }
    world_.RunFor(5s);
  }
}

TEST_F(TreeQueryTest, IncludesAnAcknowledgedRenameWhoseIntentHasNotEnded) {
  const Fid source = CreateDirectory(first_, "source", 2);
  const Fid target = CreateDirectory(first_, "target", 3);
  CreateFile(first_, "file", "content", source);
  const TimePoint end_time = world_.GetNow() + 500ms;
  filter_ = [&](const sim::Message& message) {
    return message.method != methods::kFinishIntent.id || world_.GetNow() >= end_time;
  };
  EXPECT_OK(Run(first_, first_->Rename(root_, source, "file", target, "file")));
  ASSERT_LT(world_.GetNow(), end_time);

  EXPECT_THAT(Run(second_, RunQuery(MakeSizeQuery(1))).paths, ElementsAre("/target/file"));
  filter_ = nullptr;
}

TEST_F(TreeQueryTest, IncludesBufferedWritesOfEitherClient) {
  for (Host* host : {&first_, &second_}) {
    const OpenedFile file = *Run(*host, (*host)->CreateFile(root_, kRootFid, host == &first_ ? "a" : "b", 0644));
    EXPECT_OK(Run(*host, (*host)->Write(file.handle, 0, "content")));
  }

  EXPECT_THAT(Run(second_, RunQuery(MakeSizeQuery(7))).paths, ElementsAre("/a", "/b"));
}

TEST_F(TreeQueryTest, CancelledQueryLeavesNoWork) {
  CreateChain(/*depth=*/20);
  world_.GetFabric().SetDelayFunction(
      [](const sim::Message& message) { return message.method == methods::kRunQuery.id ? Duration(10ms) : 0ms; });
  Run(second_, AbandonQuery({}, 100ms));
  const int request_count = second_.request_counts[methods::kRunQuery.id];
  int later_message_count = 0;
  filter_ = [&](const sim::Message& message) {
    later_message_count += message.method == methods::kRunQuery.id;
    return true;
  };

  world_.RunFor(30s);

  filter_ = nullptr;
  EXPECT_GT(request_count, 1);
  EXPECT_LE(later_message_count, 2);  // The request in flight, and its response.
}

TEST_F(TreeQueryTest, UnreadOutputIsBoundedInADeepTree) {
  const Fid deepest = CreateChain(/*depth=*/100);
  for (int index = 0; index < 100; ++index)
    CreateFile(first_, "file", {},
               Run(first_, first_->CreateDirectory(root_, deepest, std::to_string(index), 0755, 2))->fid());
  pb::TreeQuery query;
  query.mutable_filter()->set_type(S_IFREG);

  EXPECT_THAT(Run(second_, AbandonQuery(query, 10s)), testing::AllOf(testing::Gt(0), testing::Lt(512 * kKiB)));
}

TEST_F(TreeQueryTest, ShardRefusesAPatternWithAnUnclosedBracket) {
  pb::TreeQuery query;
  query.mutable_filter()->set_name_pattern("*[[[");

  EXPECT_THAT(Run(second_, RunQuery(query)).errors, ElementsAre(pb::INVALID_ARGUMENT));
}

TEST_F(TreeQueryTest, ReportsNoTotalsWhileAShardDoesNotAnswer) {
  CreateFile(first_, "file", "content", CreateDirectory(first_, "directory", 2));
  filter_ = [&](const sim::Message& message) {
    return &message.source != second_.process || second_.request_counts[methods::kRunQuery.id] <= 1;
  };

  const QueryOutput output = Run(second_, RunQuery(MakeSizeQuery(0, pb::TreeQuery::TOTALS)));

  EXPECT_THAT(output.errors, ElementsAre(testing::AnyOf(pb::UNAVAILABLE, pb::TIMED_OUT)));
  EXPECT_TRUE(output.totals.empty());
}

TEST(QueryQueueTest, StaysBoundedWhileOneShardListsDirectoriesForAStalledOne) {
  constexpr int kPageSize = 2000;
  QueryQueue queue;
  queue.Add(1, {});
  while (!queue.TakeBatch(1).empty()) {
    for (int index = 0; index < kPageSize; ++index) queue.Add(2, {.depth = 1});
    queue.Add(1, {});
    ASSERT_LE(queue.GetSize(), QueryQueue::kMaxSize + kPageSize);
  }

  while (queue.GetSize() >= QueryQueue::kMaxSize) ASSERT_FALSE(queue.TakeBatch(2).empty());
  EXPECT_EQ(queue.TakeBatch(1).size(), 1);
}

TEST(LatestPossibleUseTest, NeverPrecedesAReadOrWrite) {
  constexpr WallTime kHour = kMaxAccessTimeAge / 24;
  std::mt19937_64 random(1);
  pb::Attributes file;
  WallTime last_use = 0;
  for (WallTime now = kHour; now < 100'000 * kHour; now += static_cast<WallTime>(1 + random() % 40) * kHour) {
    ASSERT_GE(GetLatestPossibleUse(file, now), last_use);
    ASSERT_LE(GetLatestPossibleUse(file, now), last_use + kMaxAccessTimeAge);
    const uint64_t kind = random() % 8;
    if (kind <= 1) file.set_ctime(now);
    if (kind == 1) file.set_mtime(now);
    if (kind > 1 && IsAccessTimeOutdated(file, now)) file.set_atime(now);
    if (kind != 0) last_use = now;
  }
}

}  // namespace
}  // namespace firn
