#include <sys/stat.h>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "client_fixture.h"
#include "cluster/change_log_methods.h"
#include "control/change_log_job.h"
#include "control/framing.h"
#include "meta/txn/methods.h"

namespace firn {
namespace {

using testing::ElementsAre;
using testing::StartsWith;
using Change = pb::ChangeLogEvent::Change;

constexpr ShardId kShardCount = 4;

std::string FormatChange(const Change& change) {
  return fmt::format("{} {}{}", pb::ChangeRecord::Type_Name(change.record().type()),
                     change.has_old_path() ? change.old_path() + " -> " : "", change.has_path() ? change.path() : "?");
}

class ChangeLogTest : public ClientTest {
 protected:
  struct Node {
    Fid fid = 0;
    bool is_directory = false;
  };
  using Names = std::map<std::string, Node>;
  // By inode: for each of its changes in order, the descriptions that are right.
  using History = std::map<Fid, std::deque<std::set<std::string>>>;

  ChangeLogTest() : ClientTest(MakeConfig(kShardCount, kChangeLogLevel)) {}

  Task<std::vector<Change>> RunJob(pb::ChangeLogJob job) {
    JobOutput output;
    TaskScope tasks;
    tasks.Spawn(RunChangeLogJob(second_->GetRouter(), std::move(job), output));
    std::string bytes;
    while (tasks.GetTaskCount() != 0 || output.GetSize() != 0) {
      co_await Sleep(1ms);
      bytes += output.TakeBytes(kControlPayloadSize);
    }
    std::vector<Change> changes;
    std::string_view remaining = bytes;
    for (pb::JobEvent event; ConsumeFrame(remaining, event);) {
      EXPECT_FALSE(event.has_file()) << event.ShortDebugString();
      changes.push_back(event.change_log().change());
    }
    co_return changes;
  }

  void Register(const std::string& name, uint64_t limit_bytes = 0) {
    pb::ChangeLogJob job;
    job.mutable_add()->set_name(name);
    job.mutable_add()->set_limit_bytes(limit_bytes);
    Run(second_, RunJob(job));
  }

  Task<std::vector<Change>> Read(std::string name) {
    pb::ChangeLogJob job;
    job.set_read(std::move(name));
    return RunJob(job);
  }

  Task<std::vector<Change>> Clear(std::string name, const Change& last) {
    pb::ChangeLogJob job;
    job.mutable_clear()->set_name(std::move(name));
    *job.mutable_clear()->mutable_cursor() = last.cursor();
    return RunJob(job);
  }

  std::vector<std::string> ReadDescriptions(const std::string& name) {
    std::vector<std::string> descriptions;
    for (const Change& change : Run(second_, Read(name))) descriptions.push_back(FormatChange(change));
    return descriptions;
  }

  uint64_t GetLogBytes() {
    uint64_t bytes = 0;
    for (ShardId shard = kFirstShard; shard <= kShardCount; ++shard) bytes += GetShardStatus(shard).change_log_bytes();
    return bytes;
  }

  // ---- A model of the namespace. It makes one change at a time, so each has exactly one right path.

  static std::string Join(const std::string& directory, const std::string& name) {
    return directory.empty() ? name : directory + "/" + name;
  }
  static std::string GetName(const std::string& path) { return path.substr(path.rfind('/') + 1); }
  Fid GetParent(const std::string& path) {
    return names_.at(path.find('/') == std::string::npos ? "" : path.substr(0, path.rfind('/'))).fid;
  }
  std::string PickPath(bool is_directory) {
    std::vector<std::string> paths;
    for (const auto& [path, node] : names_) {
      if (node.is_directory == is_directory) paths.push_back(path);
    }
    return paths.empty() ? "" : paths[GetRandom() % paths.size()];
  }
  void ExpectChange(Fid fid, std::string description) { history_[fid].push_back({std::move(description)}); }
  void ExpectChangeUnderAnyName(Fid fid, std::string_view type) {
    std::set<std::string>& descriptions = history_[fid].emplace_back();
    for (const auto& [path, node] : names_) {
      if (node.fid == fid) descriptions.insert(fmt::format("{} {}", type, path));
    }
  }

  Task<> Rename(std::string source, std::string target) {
    const Node node = names_.at(source);
    if (target.starts_with(source + "/") || (names_.contains(target) && names_.at(target).fid == node.fid)) co_return;
    if (names_.contains(target)) ExpectChange(names_.at(target).fid, "UNLINK " + target);
    ExpectChange(node.fid, fmt::format("RENAME {} -> {}", source, target));
    EXPECT_OK(co_await first_->Rename(root_, GetParent(source), GetName(source), GetParent(target), GetName(target)));
    for (const auto& [path, moved] : Names(names_)) {
      if (path != source && !path.starts_with(source + "/")) continue;
      names_.erase(path);
      names_[target + path.substr(source.size())] = moved;
    }
  }

  Task<> Remove(std::string path) {
    const auto child = names_.upper_bound(path + "/");
    if (path.empty() || (child != names_.end() && child->first.starts_with(path + "/"))) co_return;
    const Node node = names_.extract(path).mapped();
    ExpectChange(node.fid, (node.is_directory ? "RMDIR " : "UNLINK ") + path);
    const std::string name = GetName(path);
    EXPECT_OK(co_await (node.is_directory ? first_->RemoveDirectory(root_, GetParent(path), name)
                                          : first_->Unlink(root_, GetParent(path), name)));
  }

  Task<> Create(std::string path, bool is_directory) {
    const std::string name = GetName(path);
    const ShardId shard = kFirstShard + GetRandom() % kShardCount;
    const Result<pb::Attributes> created =
        co_await (is_directory ? first_->CreateDirectory(root_, GetParent(path), name, 0755, shard)
                               : first_->CreateNode(root_, GetParent(path), name, S_IFREG | 0644));
    names_[path] = {created->fid(), is_directory};
    ExpectChange(created->fid(), (is_directory ? "MKDIR " : "CREATE ") + path);
    if (is_directory && GetRandom() % 3 == 0) std::ignore = co_await first_->SplitDirectory(root_, created->fid());
  }

  Task<> ChangeInode(Node node) {
    pb::SetAttributes change;
    change.set_fid(node.fid);
    const bool is_write = !node.is_directory && GetRandom() % 2 == 0;
    is_write ? change.set_size(++name_count_) : change.set_mode(0700 | GetRandom() % 0100);
    ExpectChangeUnderAnyName(node.fid, is_write ? "WRITE" : "SETATTR");
    EXPECT_OK(co_await first_->SetAttributes(root_, change));
  }

  Task<> MakeRandomChanges(int count) {
    for (int index = 0; index < count; ++index) {
      const std::string file = PickPath(/*is_directory=*/false);
      const std::string directory = PickPath(/*is_directory=*/true);
      const std::string existing = GetRandom() % 3 == 0 ? directory : file;
      const std::string unused = Join(PickPath(/*is_directory=*/true), fmt::format("n{}", ++name_count_));
      const uint64_t kind = existing.empty() || file.empty() ? 0 : GetRandom() % 12;
      if (kind <= 2) {
        co_await Create(unused, /*is_directory=*/GetRandom() % 3 == 0);
      } else if (kind <= 4) {
        co_await Rename(existing, unused);
      } else if (kind == 5) {
        co_await Rename(file, PickPath(/*is_directory=*/false));
      } else if (kind == 6) {
        ExpectChange((names_[unused] = names_.at(file)).fid, "LINK " + unused);
        EXPECT_OK(co_await first_->Link(root_, names_.at(file).fid, GetParent(unused), GetName(unused)));
      } else {
        co_await (kind <= 8 ? Remove(existing) : ChangeInode(names_.at(existing)));
      }
    }
  }

  // Checks and clears a random part of the log, or all of it.
  Task<> ConsumeChanges(bool consumes_all) {
    std::vector<Change> changes = co_await Read("model");
    if (!consumes_all) changes.resize(GetRandom() % (changes.size() + 1));
    consumed_.insert(consumed_.end(), changes.begin(), changes.end());
    if (!changes.empty()) co_await Clear("model", changes.back());
  }

  Task<> ConsumeUntil(const bool& is_stopping) {
    while (!is_stopping) {
      co_await ConsumeChanges(/*consumes_all=*/false);
      co_await Sleep(GetRandomDuration(1ms, 700ms));
    }
  }

  Names names_ = {{"", {kRootFid, true}}};
  History history_;
  std::vector<Change> consumed_;
  int name_count_ = 0;
};

TEST_F(ChangeLogTest, HasEachChangeOnceWithItsPathAcrossFailovers) {
  Run(first_, MakeRandomChanges(100));
  history_.clear();
  Register("model");
  bool is_stopping = false;
  TaskScope& consumer = second_.process->Own(std::make_unique<TaskScope>());
  second_.process->Invoke([&] { consumer.Spawn(ConsumeUntil(is_stopping)); });
  for (int round = 0; round < 12; ++round) {
    sim::Process& leader = GetLeader(kFirstShard + round % kShardCount);
    const TimePoint start_time = world_.GetNow() + GetRandomDuration(0ms, 100ms);
    filter_ = [&](const sim::Message& message) {
      const bool is_isolated = world_.GetNow() >= start_time && world_.GetNow() < start_time + 3s;
      return !is_isolated || (&message.source != &leader && &message.target != &leader);
    };
    Run(first_, MakeRandomChanges(150));
    world_.RunFor(6s);
    filter_ = nullptr;
  }
  is_stopping = true;
  Run(second_, consumer.WaitUntilAtMost(0));
  Run(second_, ConsumeChanges(/*consumes_all=*/true));

  EXPECT_GT(consumed_.size(), 1000);
  for (const Change& change : consumed_) {
    auto& expected = history_[change.record().fid()];
    ASSERT_FALSE(expected.empty()) << FormatChange(change);
    ASSERT_THAT(expected.front(), testing::Contains(FormatChange(change)));
    expected.pop_front();
  }
  for (const auto& [fid, missing] : history_) EXPECT_THAT(missing, ElementsAre());
  world_.RunFor(5s);
  EXPECT_EQ(GetLogBytes(), 0);
}

TEST_F(ChangeLogTest, RenameWhoseIntentHasNotEndedPrecedesALaterWrite) {
  const Fid source = CreateDirectory(first_, "source", 2);
  const Fid target = CreateDirectory(first_, "target", 3);
  const FileHandle handle = Open(first_, CreateFile(first_, "file", {}, source));
  Register("consumer");
  const TimePoint end_time = world_.GetNow() + 500ms;
  filter_ = [&](const sim::Message& message) {
    return message.method != methods::kFinishIntent.id || world_.GetNow() >= end_time;
  };
  EXPECT_OK(Run(first_, first_->Rename(root_, source, "file", target, "file")));
  EXPECT_OK(Run(first_, first_->Write(handle, 0, "content")));
  EXPECT_OK(Run(first_, first_->Close(handle)));

  EXPECT_THAT(ReadDescriptions("consumer"), ElementsAre("RENAME source/file -> target/file", "WRITE target/file"));
  filter_ = nullptr;
}

TEST_F(ChangeLogTest, EqualChangesThatShareATransactionHaveARecordEach) {
  constexpr size_t kCallCount = 20;
  pb::SetAttributes change;
  change.set_fid(CreateDirectory(first_, "split", 2));
  change.set_mode(0700);
  EXPECT_OK(Run(first_, first_->SplitDirectory(root_, change.fid())));
  Register("consumer");
  std::vector<Task<Result<pb::Attributes>>> calls;
  calls.reserve(kCallCount);
  while (calls.size() < kCallCount) calls.push_back(first_->SetAttributes(root_, change));

  for (const Result<pb::Attributes>& result : Run(first_, WhenAll(std::move(calls)))) EXPECT_OK(result);

  EXPECT_EQ(ReadDescriptions("consumer"), std::vector<std::string>(kCallCount, "SETATTR split"));
}

TEST_F(ChangeLogTest, NameBeforeManyLinksIsFoundInBoundedPages) {
  const Fid file = CreateFile(first_, "file");
  Register("consumer");
  EXPECT_OK(Truncate(first_, file, 1));
  for (int index = 0; index < 2000; ++index)
    EXPECT_OK(Run(first_, first_->Link(root_, file, kRootFid, fmt::format("{:0200}", index))));
  size_t max_response_size = 0;
  filter_ = [&](const sim::Message& message) {
    if (message.method == methods::kFindPastNames.id && message.body != nullptr)
      max_response_size = std::max(max_response_size, message.body->ByteSizeLong());
    return true;
  };

  EXPECT_EQ(ReadDescriptions("consumer").at(0), "WRITE file");
  EXPECT_OK(Run(first_, first_->Unlink(root_, kRootFid, fmt::format("{:0200}", 0))));
  EXPECT_OK(Run(first_, first_->Unlink(root_, kRootFid, "file")));
  EXPECT_EQ(ReadDescriptions("consumer").at(0), "WRITE file");

  filter_ = nullptr;
  EXPECT_LT(max_response_size, 200 * kKiB);
}

TEST_F(ChangeLogTest, TemporaryLinksCostTheReaderNoRequests) {
  const Fid file = CreateFile(first_, "file");
  Register("consumer");
  for (int index = 1; index <= 100; ++index) {
    EXPECT_OK(Run(first_, first_->Link(root_, file, kRootFid, "lock")));
    EXPECT_OK(Run(first_, first_->Unlink(root_, kRootFid, "lock")));
    EXPECT_OK(Truncate(first_, file, index));
  }

  EXPECT_EQ(std::ranges::count(ReadDescriptions("consumer"), "WRITE file"), 100);
  EXPECT_LE(second_.request_counts[methods::kFindPastNames.id], 4);
}

TEST_F(ChangeLogTest, DeregistrationSucceedsAfterALostReply) {
  Register("consumer");
  bool has_dropped_reply = false;
  filter_ = [&](const sim::Message& message) {
    if (message.method != methods::kChangeConsumers.id || message.response_status == nullptr) return true;
    const bool is_removal = message.response_status->ok() && !message.request_payload.empty();
    return !is_removal || std::exchange(has_dropped_reply, true);
  };
  pb::ChangeLogJob job;
  job.set_remove("consumer");

  EXPECT_THAT(Run(second_, RunJob(job)), ElementsAre());

  filter_ = nullptr;
  EXPECT_TRUE(has_dropped_reply);
}

TEST_F(ChangeLogTest, KeepsNothingWithoutAConsumer) {
  Run(first_, MakeRandomChanges(50));
  EXPECT_EQ(GetLogBytes(), 0);
  Register("consumer");
  Run(first_, MakeRandomChanges(50));
  EXPECT_GT(GetLogBytes(), 0);
  pb::ChangeLogJob job;
  job.set_remove("consumer");
  Run(second_, RunJob(job));
  world_.RunFor(5s);
  Run(first_, MakeRandomChanges(50));

  EXPECT_EQ(GetLogBytes(), 0);
}

TEST_F(ChangeLogTest, StalledConsumerGetsAGapAndTheOtherDoesNot) {
  constexpr uint64_t kLimitBytes = 16 * kKiB;
  const Fid busy = CreateDirectory(first_, "busy", 2);
  const Fid quiet = Run(first_, first_->CreateDirectory(root_, busy, "quiet", 0755, 3))->fid();
  Register("stalled", kLimitBytes);
  Register("current", kLimitBytes);
  CreateFile(first_, "early", {}, quiet);
  EXPECT_OK(Run(first_, first_->Rename(root_, kRootFid, "busy", kRootFid, "renamed")));
  for (int round = 0; round < 10; ++round) {
    for (int index = 0; index < 50; ++index) CreateFile(first_, std::to_string(++name_count_), {}, busy);
    const std::vector<Change> changes = Run(second_, Read("current"));
    ASSERT_EQ(changes.size(), round == 0 ? 52 : 50);
    Run(second_, Clear("current", changes.back()));
    world_.RunFor(2s);
    EXPECT_LE(GetShardStatus(2).change_log_bytes(), kLimitBytes);
  }
  EXPECT_TRUE(GetShardStatus(2).has_change_log_gap());

  const std::vector<Change> changes = Run(second_, Read("stalled"));

  ASSERT_GT(changes.size(), 100);
  EXPECT_EQ(changes[0].record().type(), pb::ChangeRecord::GAP);
  // The path of `early` would depend on the dropped rename.
  for (size_t index = 1; index < changes.size(); ++index)
    EXPECT_EQ(FormatChange(changes[index]), fmt::format("CREATE renamed/{}", 501 + index - changes.size()));
  Run(second_, Clear("stalled", changes[0]));
  EXPECT_THAT(ReadDescriptions("stalled").at(0), StartsWith("CREATE"));
  world_.RunFor(2s);
  EXPECT_FALSE(GetShardStatus(2).has_change_log_gap());
}

}  // namespace
}  // namespace firn
