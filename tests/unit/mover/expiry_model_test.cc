// Expiry against a model in true time, while calls race with it, metadata nodes fail and their clocks step.
#include <map>
#include <set>

#include "cluster/class_methods.h"
#include "meta/membership/replica_host.h"
#include "meta/state/inode_encoding.h"
#include "meta/state/keys.h"
#include "raft/applied_state.h"
#include "unit/mover/class_cluster.h"

namespace firn::mover {
namespace {

constexpr int kRunCount = 4;
constexpr int kFileCount = 40;
constexpr Duration kLoadDuration = 4min;
constexpr uint64_t kFirstFormat5Seed = 13;

class ExpiryModelTest : public ClassClusterTest, public testing::WithParamInterface<uint64_t> {
 protected:
  // The file was in use, or gained or changed a name, at some time from `start`. The call returned at `end`.
  struct Use {
    TimePoint start;
    TimePoint end;
    TimePoint close_time = start;
  };
  struct Deletion {
    TimePoint time;
    std::vector<Fid> parents;  // Of all names before it.
  };
  struct File {
    std::vector<Fid> stored_parents;
    std::vector<Use> uses;
    std::vector<Deletion> deletions;
  };
  struct Move {
    TimePoint start;
    TimePoint end;
    Fid parent;
  };

  ExpiryModelTest() : ClassClusterTest(GetParam()) {
    if (GetParam() >= kFirstFormat5Seed) config.feature_level = kFormat5Level;
  }

  // Each /scratch/N/inner moves with its parent between /scratch, /scratch/keep and /outside.
  void BuildTree() {
    keep = MakeDirectory(scratch, "keep", 1);
    SetAndApplyClass(MakePolicy("keep"), keep);
    directories = {scratch, keep, outside};
    for (int index = 0; index < kRunCount; ++index) {
      const Fid run = MakeDirectory(scratch, std::to_string(index), random.GetBetween(1, kShardCount));
      const Fid inner = MakeDirectory(run, "inner", random.GetBetween(1, kShardCount));
      if (random.Draw(0.5)) ASSERT_TRUE(world.Run(client->SplitDirectory(caller, inner)).ok());
      moves[inner] = {{world.GetNow(), world.GetNow(), scratch}};
      directories.insert(directories.end(), 2, inner);
      tasks.Spawn(MoveDirectory(inner, std::to_string(index)));
    }
  }

  // Often until an expiry is about to start.
  Task<> SleepBeforeCall(Duration max_duration) {
    co_await Sleep(random.GetDuration(0s, max_duration));
    if (random.Draw(0.7) && co_await expiry_started.Wait(GetNow() + kPeriod))
      co_await Sleep(random.GetDuration(0ms, 8ms));
  }

  Task<> MoveDirectory(Fid inner, std::string name) {
    while (true) {
      co_await SleepBeforeCall(moves[inner].back().parent == scratch ? 4 * kPeriod : 2 * kPeriod);
      if (is_stopping) co_return;
      const Fid source = moves[inner].back().parent;
      Move move{.start = GetNow(), .parent = source != scratch ? scratch : random.ChooseOneOf<Fid>({keep, outside})};
      for (Status status = pb::UNAVAILABLE; !status.ok() && status.code() != pb::NOT_FOUND;)
        status = co_await client->Rename(caller, source, name, move.parent, name);
      move.end = GetNow();
      moves[inner].push_back(move);
    }
  }

  Task<> UseFiles(int worker) {
    for (int sequence = 0; !is_stopping; ++sequence) {
      Fid parent = random.Choose(directories);
      const std::string name = fmt::format("{}-{}", worker, sequence);
      const TimePoint start = GetNow();
      const Result<pb::Attributes> created = co_await client->CreateNode(caller, parent, name, S_IFREG | 0644);
      if (!created.ok()) continue;
      File& file = files[created->fid()];
      file.stored_parents = {parent};
      file.uses.push_back({start, GetNow()});
      for (int count = 0; count < 3 && file.deletions.empty() && !is_stopping; ++count) {
        co_await SleepBeforeCall(kExpiryTime + 10s);
        co_await UseFile(created->fid(), parent, name);
      }
    }
  }

  Task<> UseFile(Fid fid, Fid& parent, const std::string& name) {
    Use use{.start = GetNow()};
    const Fid target = random.Choose(directories);
    const uint64_t kind = target == parent ? 0 : random.GetBelow(5);
    Status status;
    if (kind <= 1) {
      const Result<OpenedFile> opened = co_await client->Open(caller, fid, kReadAccess);
      if (!opened.ok()) co_return;
      use.end = GetNow();
      if (random.Draw(0.3)) co_await Sleep(random.GetDuration(0s, 2 * kExpiryTime));
      use.close_time = GetNow();
      files[fid].uses.push_back(use);
      std::ignore = co_await client->Close(opened->handle);
      co_return;
    }
    if (kind == 2) {
      status = co_await client->Rename(caller, parent, name, target, name, /*no_replace=*/true);
      if (status.ok()) parent = target;
    } else if (kind == 3) {
      status = (co_await client->Link(caller, fid, target, name)).status();
    } else {
      pb::SetAttributes change;
      change.set_fid(fid);
      change.set_atime(1);
      change.set_mtime(1);
      const Result<pb::Attributes> changed = co_await client->SetAttributes(caller, change);
      status = changed.ok() && changed->link_count() == 0 ? pb::STALE : changed.status();
    }
    use.end = GetNow();
    if (status.ok()) files[fid].uses.push_back(use);
  }

  // Nothing but an expiry removes a name here. Each shard is observed on the replica that has applied the most.
  void ObserveStores() {
    for (ShardId shard = kFirstShard; shard <= kShardCount; ++shard) {
      for (sim::Process* node : meta_nodes) {
        const sim::MemoryStore* store = node->GetDisk().FindStore(meta::GetStorePath(shard));
        if (std::exchange(batch_counts[store], store->GetBatchCount()) == store->GetBatchCount()) continue;
        const uint64_t index = raft::LoadAppliedState(*store)->position.index;
        if (index <= applied_indexes[shard]) continue;
        applied_indexes[shard] = index;
        for (auto& [fid, file] : files) {
          if (GetShard(fid) == shard && !file.stored_parents.empty()) ObserveFile(*store, fid, file);
        }
      }
    }
  }

  void ObserveFile(const sim::MemoryStore& store, Fid fid, File& file) {
    const pb::Inode inode = meta::DecodeInode(store.Get(MakeKey(meta::Table::kInode, fid)).value_or(""));
    if (std::cmp_less(inode.parents_size(), file.stored_parents.size()))
      file.deletions.push_back({world.GetNow(), file.stored_parents});
    file.stored_parents.assign(inode.parents().begin(), inode.parents().end());
  }

  void RunObserved(Duration duration) {
    std::ignore = world.RunUntil([this] { return ObserveStores(), false; }, duration);
  }

  void InjectFault() {
    sim::Process& node = *random.Choose(meta_nodes);
    const uint64_t kind = random.GetBelow(has_clock_steps ? 4 : 3);
    const Duration step = random.ChooseOneOf<Duration>({-1000h, -15s, 15s, 1000h});
    if (kind == 0) node.Crash();
    if (kind == 1) world.GetFabric().Isolate(node);
    if (kind == 2) node.Pause();
    if (kind == 3) node.JumpWallClock(step);
    RunObserved(random.GetDuration(0s, 6s));
    if (kind == 0) node.Start();
    if (kind == 1) world.GetFabric().Heal();
    if (kind == 2) node.Resume();
    if (kind == 3 && step < 1h) node.JumpWallClock(-step);
  }

  // Whether `directory` has been in the class for the whole period before `time`.
  bool IsInClass(Fid directory, TimePoint time) const {
    if (!moves.contains(directory)) return directory == scratch;
    const auto& history = moves.at(directory);
    const Move& last =
        *std::find_if(history.rbegin(), history.rend(), [&](const Move& move) { return move.end <= time; });
    return last.parent == scratch && last.start + kPeriod <= time;
  }

  void CheckDeletions(Fid fid, const File& file) const {
    for (const Deletion& deletion : file.deletions) {
      for (const Fid parent : deletion.parents)
        EXPECT_TRUE(IsInClass(parent, deletion.time)) << fid << " in " << parent;
      for (const Use& use : file.uses) {
        // A call that has succeeded precedes the deletion of the last name.
        if (use.end > deletion.time && deletion.parents.size() > 1) continue;
        EXPECT_GE(ToMilliseconds(deletion.time - use.close_time), ToMilliseconds(kPeriod)) << fid;
      }
    }
  }

  sim::Random& random = world.GetRandom();
  const bool has_clock_steps = GetParam() % 3 == 0;
  Fid keep = 0;
  std::vector<Fid> directories;
  std::map<Fid, std::vector<Move>> moves;
  std::map<Fid, File> files;
  std::map<const sim::MemoryStore*, uint64_t> batch_counts;
  std::map<ShardId, uint64_t> applied_indexes;
  Notifier expiry_started;
  bool is_stopping = false;
};

TEST_P(ExpiryModelTest, DeletesExactlyTheUnusedFiles) {
  StartWithDirectories();
  ApplyExpiry();
  BuildTree();
  for (int worker = 0; worker < kFileCount; ++worker) tasks.Spawn(UseFiles(worker));
  world.GetFabric().SetFilter([this](const sim::Message& message) {
    // The probes of the shards' clocks, and their responses, are empty.
    if (message.method == methods::kReadAncestors.id && (message.body == nullptr || message.body->ByteSizeLong() != 0))
      expiry_started.NotifyAll();
    return true;
  });
  world.GetFabric().GetConditions() = {
      .loss_probability = 0.001, .duplication_probability = 0.02, .delay_probability = 0.02, .max_delay = 300ms};
  for (const TimePoint end = world.GetNow() + kLoadDuration; world.GetNow() < end;) {
    RunObserved(random.GetDuration(5s, 30s));
    InjectFault();
  }
  is_stopping = true;
  world.GetFabric().GetConditions() = {};
  ASSERT_TRUE(world.RunUntil([this] { return ObserveStores(), tasks.GetTaskCount() == 0; }));
  RunObserved(2 * kExpiryTime);
  world.GetFabric().SetFilter(nullptr);

  size_t deletion_count = 0;
  for (const auto& [fid, file] : files) {
    CheckDeletions(fid, file);
    deletion_count += file.deletions.size();
    const auto is_in_class = [this](Fid parent) { return IsInClass(parent, world.GetNow()); };
    // A clock that was ahead keeps a file until its time.
    if (!has_clock_steps && !file.stored_parents.empty())
      EXPECT_FALSE(std::ranges::all_of(file.stored_parents, is_in_class)) << fid;
  }
  EXPECT_GE(deletion_count, has_clock_steps ? 1 : 10);
  ExpectCleanFsck();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ExpiryModelTest, testing::Range<uint64_t>(1, kFirstFormat5Seed + 4));

}  // namespace
}  // namespace firn::mover
