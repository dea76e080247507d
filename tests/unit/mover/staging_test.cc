// Staging requests, against a model, while mounts and metadata nodes fail.
#include <map>
#include <set>

#include "admin/fsck.h"
#include "cluster/hsm_methods.h"
#include "cluster/stage_methods.h"
#include "common/versions.h"
#include "control/stage_creator.h"
#include "control/stage_requests.h"
#include "meta/membership/replica_host.h"
#include "meta/state/keys.h"
#include "unit/mover/hsm_cluster.h"

namespace firn::mover {
namespace {

constexpr uint64_t kFileSize = 16 * kKiB;
constexpr size_t kUserFileLimit = 16;
constexpr size_t kTotalFileLimit = 2 * kUserFileLimit;
constexpr Duration kShortLifetime = 10s;
constexpr Duration kMaxMessageDelay = 2s;
// A new leader of the registry restarts the timeout, as when the leadership returns after a fault.
constexpr Duration kMaxAbandonmentTime = 2 * kStageCreationTimeout + 10s;
constexpr uint32_t kAlice = 1001;
constexpr uint32_t kBob = 1002;

using RequestName = std::pair<uint32_t /*uid*/, std::string>;

// The part of a mount that runs `firn stage`.
struct Mount {
  Mount(Network& network, const ClusterConfig& config) : router(network, config) {}

  ShardRouter router;
  TaskScope cleanup_tasks;
  TaskScope commands;
};

Task<Result<pb::StageRecord>> FindRequest(ShardRouter& router, RequestName name) {
  pb::StageFilter filter;
  filter.set_uid(name.first);
  filter.set_name(name.second);
  co_return co_await FindStage(router, filter);
}

Task<> CreateRequest(Mount& mount, RequestName name, std::set<Fid> fids, Duration duration,
                     std::shared_ptr<std::optional<ErrorCode>> outcome) {
  pb::JobProgress progress;
  StageCreator creator(mount.router, mount.cleanup_tasks, progress);
  for (const Fid fid : fids) {
    pb::Attributes file;
    file.set_fid(fid);
    file.set_size(kFileSize);
    EXPECT_TRUE(creator.AddFile(file, /*parent=*/0, ""));
  }
  pb::Credentials caller;
  caller.set_uid(name.first);
  caller.set_gid(name.first);
  pb::StageCreation creation;
  creation.set_name(name.second);
  creation.set_duration_ms(ToMilliseconds(duration));
  const Result<pb::StageRecord> record = co_await creator.CreateRequest(caller, creation);
  if (record.ok()) creator.KeepRequest();
  *outcome = record.code();
}

Task<> ReleaseRequest(Mount& mount, RequestName name, std::shared_ptr<std::optional<ErrorCode>> outcome) {
  const Result<pb::StageRecord> record = co_await FindRequest(mount.router, std::move(name));
  *outcome = record.ok() ? (co_await ReleaseStage(mount.router, *record)).code() : record.code();
}

class StagingTest : public HsmClusterTest {
 protected:
  struct Command {
    sim::Process* process;
    Mount* mount;
    Outcome outcome = std::make_shared<std::optional<ErrorCode>>();
  };

  explicit StagingTest(uint64_t seed = 1) : HsmClusterTest(seed) {
    config.feature_level = kStagingLevel;
    config.fast_tier_capacity = 4 * kUserFileLimit * kFileSize;
  }

  void StartWithReleasedFiles(size_t file_count) {
    StartCluster();
    for (const pb::HsmFile& file : CreateReleasedFiles(file_count, kFileSize)) files[file.fid()] = file;
  }

  std::set<Fid> SelectFiles(size_t begin, size_t count) const {
    std::set<Fid> fids;
    // In the order of their creation, consecutive files are on different shards.
    for (const auto& [fid, file] : files) {
      const size_t index = std::stoul(file.name().substr(std::string_view("file").size()));
      if (index >= begin && index < begin + count) fids.insert(fid);
    }
    return fids;
  }

  Command StartMount() {
    sim::Process& process = world.AddClient(fmt::format("mount{}", mount_count_++));
    return {&process,
            process.Invoke([&] { return &process.Own(std::make_unique<Mount>(process.GetNetwork(), config)); })};
  }

  Command StartCreation(const RequestName& name, const std::set<Fid>& fids, Duration duration = 24h) {
    const Command command = StartMount();
    command.process->Invoke(
        [&] { command.mount->commands.Spawn(CreateRequest(*command.mount, name, fids, duration, command.outcome)); });
    return command;
  }

  Command StartRelease(const RequestName& name) {
    const Command command = StartMount();
    command.process->Invoke(
        [&] { command.mount->commands.Spawn(ReleaseRequest(*command.mount, name, command.outcome)); });
    return command;
  }

  static void Interrupt(const Command& command) {
    command.process->Invoke([&] { command.mount->commands.CancelAll(); });
  }

  ErrorCode Create(const RequestName& name, const std::set<Fid>& fids, Duration duration = 24h) {
    return WaitForOutcome(StartCreation(name, fids, duration).outcome);
  }
  ErrorCode Release(const RequestName& name) { return WaitForOutcome(StartRelease(name).outcome); }

  Result<pb::StageStatus> WaitForRequest(const RequestName& name) {
    const Result<pb::StageRecord> record = world.Run(FindRequest(client->GetRouter(), name));
    FIRN_RETURN_IF_ERROR(record);
    pb::JobProgress progress;
    return world.Run(WaitForStage(client->GetRouter(), *record, progress));
  }

  std::set<uint32_t> ListPinningUsers(Fid fid) {
    pb::GetHsmStatusRequest request;
    request.add_fids(fid);
    const Result<pb::GetHsmStatusResponse> response =
        world.Run(client->GetRouter().Call(GetShard(fid), methods::kGetHsmStatus, request, GetNow() + kRequestTimeout));
    std::set<uint32_t> uids;
    for (const auto& [uid, end_ms] : response->files(0).pin_end_ms_by_uid()) uids.insert(uid);
    return uids;
  }

  ErrorCode RunVerb(pb::HsmVerb verb, Fid fid) {
    return world.Run(client->RequestHsm(caller, verb, {files.at(fid)})).front().error();
  }

  size_t CountPinnedFiles() { return SumCounter(&pb::ShardCounters::pinned_bytes) / kFileSize; }

  std::map<Fid, pb::HsmFile> files;

 private:
  int mount_count_ = 0;
};

TEST_F(StagingTest, ReleaseCancelsOnlyTheRestoresThatNobodyElseNeeds) {
  StartWithReleasedFiles(3);
  for (sim::Process* mover : movers) mover->Kill();
  const Fid shared = *SelectFiles(0, 1).begin();
  const Fid requested = *SelectFiles(1, 1).begin();
  const Fid exclusive = *SelectFiles(2, 1).begin();
  ASSERT_EQ(Create({kAlice, "first"}, {shared, requested, exclusive}), pb::OK);
  ASSERT_EQ(Create({kAlice, "second"}, {shared}), pb::OK);
  ASSERT_EQ(RunVerb(pb::HSM_RESTORE, requested), pb::OK);
  ASSERT_EQ(Release({kAlice, "first"}), pb::OK);
  EXPECT_EQ(GetAttributes(shared).action(), pb::ACTION_RESTORE);
  EXPECT_EQ(GetAttributes(requested).action(), pb::ACTION_RESTORE);
  EXPECT_EQ(GetAttributes(exclusive).action(), pb::ACTION_NONE);

  // The cancellation precedes this request, and so is no failure of it.
  ASSERT_EQ(Create({kBob, "first"}, {exclusive}), pb::OK);
  for (sim::Process* mover : movers) mover->Start();
  EXPECT_EQ(WaitForRequest({kAlice, "second"})->state(), pb::StageStatus::READY);
  EXPECT_EQ(WaitForRequest({kBob, "first"})->state(), pb::StageStatus::READY);
}

TEST_F(StagingTest, FileThatLosesAllItsChunksIsRestoredAgain) {
  StartWithReleasedFiles(1);
  const Fid fid = files.begin()->first;
  ASSERT_EQ(Create({kAlice, "job"}, {fid}), pb::OK);
  ASSERT_EQ(WaitForRequest({kAlice, "job"})->state(), pb::StageStatus::READY);
  for (sim::Process* node : data_nodes) {
    node->Crash();
    node->GetDisk().Wipe();
    node->Start();
  }
  for (int second = 0; second < 600 && SumCounter(&pb::ShardCounters::restores_completed) < 2; ++second)
    world.RunFor(1s);
  EXPECT_EQ(SumCounter(&pb::ShardCounters::restores_completed), 2);
  ExpectOriginalContent({files.at(fid)}, kFileSize);
}

TEST_F(StagingTest, PinsThatArriveAfterTheReleaseAreRemoved) {
  StartWithReleasedFiles(6);
  world.GetFabric().SetDelayFunction([](const sim::Message& message) {
    return message.method == methods::kAddStageFiles.id && message.response_status == nullptr ? 3s : 0s;
  });
  const Command command = StartCreation({kAlice, "job"}, SelectFiles(0, 6));
  world.RunFor(1s);
  Interrupt(command);
  world.RunFor(1s);
  EXPECT_EQ(WaitForRequest({kAlice, "job"}).code(), pb::NOT_FOUND);
  size_t max_pinned_count = 0;
  for (int step = 0; step < 100; ++step) {
    world.RunFor(50ms);
    max_pinned_count = std::max(max_pinned_count, CountPinnedFiles());
  }
  EXPECT_GT(max_pinned_count, 0);
  EXPECT_EQ(CountPinnedFiles(), 0);
  EXPECT_EQ(SumCounter(&pb::ShardCounters::restores_completed), 0);
}

TEST_F(StagingTest, CreationOutlastsItsTimeoutWhileItIsRenewed) {
  StartWithReleasedFiles(3);
  const TimePoint end_time = world.GetNow() + kStageCreationTimeout + 5s;
  world.GetFabric().SetFilter([this, end_time](const sim::Message& message) {
    return message.method != methods::kAddStageFiles.id || world.GetNow() >= end_time;
  });
  EXPECT_EQ(Create({kAlice, "job"}, SelectFiles(0, 3)), pb::OK);
  EXPECT_EQ(CountPinnedFiles(), 3);
}

TEST_F(StagingTest, LimitsOfOneUserDoNotAffectAnother) {
  constexpr int kFileRequestLimit = 1024;
  constexpr int kUserRequestLimit = 4096;
  StartWithReleasedFiles(1);
  const std::set<Fid> fids = SelectFiles(0, 1);
  const Command command = StartMount();
  const auto create_requests = [&](int begin, int end, const std::set<Fid>& staged_fids) {
    std::vector<Outcome> outcomes;
    for (int index = begin; index < end; ++index) {
      outcomes.push_back(std::make_shared<std::optional<ErrorCode>>());
      command.process->Spawn(
          CreateRequest(*command.mount, {kAlice, std::to_string(index)}, staged_fids, 24h, outcomes.back()));
    }
    return std::ranges::count(outcomes, pb::OK, [this](const Outcome& outcome) { return WaitForOutcome(outcome); });
  };
  EXPECT_EQ(create_requests(0, kFileRequestLimit, fids), kFileRequestLimit);
  EXPECT_EQ(Create({kAlice, "extra"}, fids), pb::TOO_MANY_LINKS);
  EXPECT_EQ(create_requests(kFileRequestLimit, kUserRequestLimit + 1, {}), kUserRequestLimit - kFileRequestLimit);
  EXPECT_EQ(Create({kBob, "last"}, fids), pb::OK);

  pb::StageFilter filter;
  filter.set_name("last");
  EXPECT_EQ(world.Run(FindStage(client->GetRouter(), filter))->key().uid(), kBob);
  EXPECT_EQ(WaitForRequest({kBob, "last"})->state(), pb::StageStatus::READY);
}

class SeededStagingTest : public StagingTest, public testing::WithParamInterface<uint64_t> {
 protected:
  struct ModelRequest {
    std::set<Fid> fids;
    bool expires = false;  // Before the end of its round.
  };
  struct Step {
    RequestName name;
    std::optional<ModelRequest> created;  // Otherwise a release.
    Command command;
    bool is_killed = false;
  };

  SeededStagingTest() : StagingTest(GetParam()) {}

  std::vector<Step> StartSteps() {
    sim::Random& random = world.GetRandom();
    std::vector<Step> steps;
    for (const uint32_t uid : {kAlice, kBob, kBob + 1}) {
      for (const char* text : {"a", "ab", "\xff"}) {
        const RequestName name(uid, text);
        if (random.Draw(0.4)) continue;
        if (model.contains(name)) {
          steps.push_back({name, std::nullopt, StartRelease(name)});
          continue;
        }
        ModelRequest request{.expires = random.Draw(0.15)};
        for (uint64_t count = random.GetBelow(kUserFileLimit); count > 0; --count)
          request.fids.insert(random.Choose(files).first);
        steps.push_back({name, request, StartCreation(name, request.fids, request.expires ? kShortLifetime : 24h)});
      }
    }
    return steps;
  }

  void InjectFaults(std::vector<Step>& steps) {
    sim::Random& random = world.GetRandom();
    world.GetFabric().GetConditions() = {.loss_probability = 0.01,
                                         .duplication_probability = 0.05,
                                         .delay_probability = 0.02,
                                         .max_delay = kMaxMessageDelay};
    sim::Process& meta = *random.Choose(meta_nodes);
    for (int index = 0; index < 6; ++index) {
      world.RunFor(random.GetDuration(0ms, random.ChooseOneOf<Duration>({5ms, 100ms, 700ms})));
      if (index == 1) random.Draw(0.5) ? meta.Crash() : world.GetFabric().Isolate(meta);
      if (steps.empty() || random.Draw(0.5)) continue;
      Step& step = random.Choose(steps);
      if (!std::exchange(step.is_killed, true))
        random.Draw(0.5) ? step.command.process->Crash() : Interrupt(step.command);
    }
    world.RunFor(random.GetDuration(0s, 5s));
    world.GetFabric().GetConditions() = {};
    world.GetFabric().Heal();
    if (!meta.IsRunning()) meta.Start();
  }

  void ChangeRandomFile() {
    const pb::HsmFile file = world.GetRandom().Choose(files).second;
    if (world.GetRandom().Draw(0.5)) return WriteFile(file.fid(), 0, "changed");
    ASSERT_TRUE(world.Run(client->Unlink(caller, file.parent(), file.name())).ok());
    files.erase(file.fid());
  }

  // Until the requests of dead mounts and those with kShortLifetime have ended, and the shards have noticed that.
  void WaitUntilSettled() {
    const TimePoint deadline = world.GetNow() + kMaxAbandonmentTime;
    world.RunFor(2 * kMaxMessageDelay);
    while (true) {
      const Result<pb::ListStagesResponse> page = world.Run(
          client->GetRouter().Call(kStageRegistryShard, methods::kListStages, {}, GetNow() + kRequestTimeout));
      if (std::ranges::all_of(page->records(), &pb::StageRecord::is_committed)) break;
      ASSERT_LT(world.GetNow(), deadline);
      world.RunFor(1s);
    }
    world.RunFor(kShortLifetime);
  }

  // All replicas store the same bytes, and no record of a request that has ended.
  void CheckReplicas() {
    const auto read_records = [](sim::Process* node, ShardId shard, meta::Table table) {
      const sim::MemoryStore::Entries& entries = node->GetDisk().FindStore(meta::GetStorePath(shard))->GetEntries();
      const std::string prefix = meta::MakeKey(table);
      return sim::MemoryStore::Entries(entries.lower_bound(prefix), entries.lower_bound(meta::GetPrefixEnd(prefix)));
    };
    EXPECT_EQ(read_records(meta_nodes[0], kStageRegistryShard, meta::Table::kStage).size(), model.size());
    for (ShardId shard = kFirstShard; shard < kFirstShard + kShardCount; ++shard) {
      EXPECT_LE(read_records(meta_nodes[0], shard, meta::Table::kStageShare).size(), model.size());
      for (const meta::Table table : {meta::Table::kStage, meta::Table::kStageShare, meta::Table::kStageFile}) {
        for (sim::Process* node : meta_nodes)
          EXPECT_EQ(read_records(node, shard, table), read_records(meta_nodes[0], shard, table));
      }
    }
  }

  // A command without a definite result has taken effect wholly or not at all.
  void UpdateModel(const Step& step) {
    const bool exists = world.Run(FindRequest(client->GetRouter(), step.name)).ok();
    const ErrorCode outcome = step.command.outcome->value_or(pb::TIMED_OUT);
    if (!step.created) {
      EXPECT_FALSE(exists && outcome == pb::OK);
      if (!exists) model.erase(step.name);
      return;
    }
    const bool is_definite = outcome != pb::TIMED_OUT && outcome != pb::UNAVAILABLE;
    if (is_definite || step.created->expires) EXPECT_EQ(exists, outcome == pb::OK && !step.created->expires);
    if (is_definite && !step.created->expires)
      EXPECT_TRUE(outcome == pb::OK || outcome == pb::PIN_LIMIT_EXCEEDED) << pb::ErrorCode_Name(outcome);
    if (exists) model[step.name] = *step.created;
    created_count += int{exists};
  }

  void CheckAgainstModel() {
    std::map<Fid, std::set<uint32_t>> users_by_fid;
    std::map<uint32_t, size_t> counts_by_user;
    for (const auto& [name, request] : model) {
      size_t file_count = 0;
      for (const Fid fid : request.fids) {
        if (!files.contains(fid)) continue;
        ++file_count;
        counts_by_user[name.first] += size_t{users_by_fid[fid].insert(name.first).second};
      }
      const Result<pb::StageStatus> status = WaitForRequest(name);
      ASSERT_TRUE(status.ok()) << status.status().ToString();
      EXPECT_EQ(status->state(), pb::StageStatus::READY);
      EXPECT_EQ(status->file_count(), file_count);
      EXPECT_EQ(status->resident_byte_count(), file_count * kFileSize);
    }
    EXPECT_EQ(CountPinnedFiles(), users_by_fid.size());
    EXPECT_LE(users_by_fid.size(), kTotalFileLimit);
    for (const auto& [uid, count] : counts_by_user) EXPECT_LE(count, kUserFileLimit);
    for (const auto& [fid, file] : files) {
      const bool is_staged = users_by_fid.contains(fid);
      EXPECT_EQ(ListPinningUsers(fid), users_by_fid[fid]) << file.name();
      EXPECT_EQ(RunVerb(pb::HSM_UNPIN, fid), pb::OK);
      if (is_staged) EXPECT_FALSE(GetAttributes(fid).is_released()) << file.name();
      EXPECT_EQ(RunVerb(pb::HSM_RELEASE, fid) == pb::STAGED, is_staged) << file.name();
    }
  }

  std::map<RequestName, ModelRequest> model;
  int created_count = 0;
};

TEST_P(SeededStagingTest, RequestsAgreeWithTheModel) {
  StartWithReleasedFiles(48);
  for (int round = 0; round < 5 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    std::vector<Step> steps = StartSteps();
    InjectFaults(steps);
    ChangeRandomFile();
    ASSERT_TRUE(world.RunUntil([&] {
      return std::ranges::all_of(steps,
                                 [](const Step& step) { return step.is_killed || step.command.outcome->has_value(); });
    }));
    WaitUntilSettled();
    for (const Step& step : steps) {
      UpdateModel(step);
      if (step.command.process->IsRunning()) step.command.process->Kill();
    }
    CheckReplicas();
    CheckAgainstModel();
  }
  EXPECT_GT(created_count, 0);
  EXPECT_EQ(world.Run(RunFsck(world.GetNetwork(), config, {})).errors_size(), 0);
  for (const auto& [name, request] : model) EXPECT_EQ(Release(name), pb::OK);
  EXPECT_EQ(CountPinnedFiles(), 0);
}

TEST_P(SeededStagingTest, ExactlyOneOfRacingRequestsGetsTheSpace) {
  constexpr size_t kRequestCount = 3;
  constexpr size_t kFileCount = kUserFileLimit - 4;
  StartWithReleasedFiles(kRequestCount * kFileCount);
  // Each shard gets the requests' pins in another order, after all have passed their check.
  world.GetFabric().SetDelayFunction([this](const sim::Message& message) {
    const bool is_pin_call = message.method == methods::kAddStageFiles.id && message.response_status == nullptr;
    return is_pin_call ? world.GetRandom().GetDuration(100ms, 400ms) : 0ms;
  });
  std::vector<Command> commands;
  for (size_t index = 0; index < kRequestCount; ++index) {
    commands.push_back(StartCreation({kAlice, std::to_string(index)}, SelectFiles(index * kFileCount, kFileCount)));
    world.RunFor(world.GetRandom().GetDuration(0ms, 20ms));
  }
  std::multiset<ErrorCode> outcomes;
  for (const Command& command : commands) outcomes.insert(WaitForOutcome(command.outcome));
  EXPECT_EQ(outcomes, (std::multiset{pb::OK, pb::PIN_LIMIT_EXCEEDED, pb::PIN_LIMIT_EXCEEDED}));
  EXPECT_EQ(CountPinnedFiles(), kFileCount);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededStagingTest, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace firn::mover
