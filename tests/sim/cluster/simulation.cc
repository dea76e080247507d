#include "sim/cluster/simulation.h"

#include <sys/stat.h>

#include <algorithm>

#include "admin/fsck.h"
#include "admin/status.h"
#include "archive/archive_server.h"
#include "cluster/placement.h"
#include "common/partitions.h"
#include "data/data_server.h"
#include "meta/meta_server.h"
#include "mover/capacity_reporter.h"
#include "mover/mover.h"
#include "sim/cluster/erasure_checker.h"
#include "sim/cluster/fault_injector.h"
#include "sim/cluster/history_faults.h"
#include "sim/cluster/linearizability.h"
#include "sim/cluster/operator.h"
#include "sim/cluster/promises.h"
#include "sim/cluster/quota_administrator.h"
#include "sim/cluster/upgrade_operator.h"
#include "sim/cluster/violation.h"
#include "sim/cluster/volume_operator.h"

namespace firn::sim {
namespace {

using enum OperationKind;

constexpr Duration kRecoveryTimeout = 30s;
constexpr Duration kBackgroundWorkTimeout = 3min;
constexpr Duration kScrubDuration = 5min;
constexpr Duration kRepairTimeout = 15min;

ServiceStarter GetStarter(World& world, const Scenario& scenario, Role role) {
  if (role == kArchiveRole && scenario.has_backend) {
    return [&world](Environment& environment) {
      return StartArchiveServerWithBackend(environment,
                                           world.GetNode(environment.node).GetObjectStore().Connect(*environment.disk));
    };
  }
  if (role == kMetaRole) return StartMetaServer;
  if (role == kDataRole) return StartDataServer;
  return role == kArchiveRole ? StartArchiveServer : StartMover;
}

Scenario DrawAndStartServers(World& world, SimulationOptions options) {
  Scenario scenario = DrawScenario(world.GetRandom());
  if (options.is_contended) MaximizeContention(world.GetRandom(), scenario);
  if (options.has_backend) AddBackend(world.GetRandom(), scenario);
  if (options.has_data_disks) AddDataDisks(world.GetRandom(), scenario);
  if (options.splits_directories) ForceSplits(world.GetRandom(), scenario);
  spdlog::warn("{}", scenario.ToString());
  world.GetScheduler().SetPreemptionProbability(scenario.preemption_probability);
  world.GetFabric().GetConditions().max_latency = scenario.network.max_latency;
  world.GetFabric().GetQueueConditions() = scenario.queue;
  for (const NodeConfig& node : scenario.config.nodes) {
    const size_t reactor_count = node.role == kMetaRole ? scenario.meta_reactor_count : 1;
    Process& server =
        world.AddProcess({node.name, node.role, node.id, reactor_count, scenario.config,
                          GetStarter(world, scenario, node.role), DrawClock(scenario, world.GetRandom())});
    server.GetDisk().GetConditions() = scenario.disk;
    server.GetObjectStore().GetConditions() = scenario.backend;
  }
  return scenario;
}

class Simulation {
 public:
  Simulation(uint64_t seed, SimulationOptions options)
      : world_(seed), scenario_(DrawAndStartServers(world_, options)) {}

  Statistics Run() {
    if (scenario_.fault_profile == FaultProfile::kUnlimited) InterruptFirstStart();
    WaitForLeaders();
    RunWithTimeout(workload_.PrepareFiles(inspector_), "the preparation");

    const TimePoint fault_start = world_.GetNow();
    HistoryFaults history_faults(context_, workload_);
    workload_.Start();
    injector_.Start();
    operator_.Start();
    upgrade_operator_.Start();
    volume_operator_.Start();
    quota_administrator_.Start();
    world_.RunFor(scenario_.duration);
    workload_.Stop();
    injector_.Stop();
    operator_.Stop();
    upgrade_operator_.Stop();
    volume_operator_.Stop();
    quota_administrator_.Stop();
    if (scenario_.fault_profile == FaultProfile::kUnlimited && world_.GetRandom().Draw(0.3))
      injector_.RestartAllServers();
    WaitForQuiescence();
    CheckStateVerdicts();
    CheckAndRemoveQuotas();
    if (scenario_.fault_profile == FaultProfile::kUnlimited && world_.GetRandom().Draw(0.3)) {
      history_faults.RunOnWrongMetadata();
      WaitForQuiescence();
    }
    const TimePoint fault_end = world_.GetNow();

    WaitForRepairs();
    WaitUntil([this] { return volume_operator_.DescribeUnfinishedRepacks(); }, kRepairTimeout);
    if (world_.GetRandom().Draw(0.2)) WipeOneNodeOfEachRole();
    if (world_.GetRandom().Draw(0.05)) WipeDataNodesOfArchivedFiles();
    RunWithTimeout(ReadAndRemoveTree(kRootFid), "reading and removing all files");
    // The decision of a one-round commit follows its reply, and the history needs it.
    WaitUntil([this] { return DescribeRecords({meta::Table::kIntent}); }, kBackgroundWorkTimeout);
    CheckCallPromises(context_, fault_start, fault_end);
    CheckLinearizability(history_, config_.lease_duration);
    monitor_.GetAttributes().CheckHistory(history_);
    monitor_.GetContents().CheckHistory(history_);
    CheckForLeaks();
    monitor_.CheckRestoreCounters();
    return GetStatistics();
  }

 private:
  // Polls until `describe_problem` returns an empty string.
  void WaitUntil(FunctionRef<std::string()> describe_problem, Duration timeout) {
    const TimePoint start = world_.GetNow();
    for (std::string problem = describe_problem(); !problem.empty(); problem = describe_problem()) {
      const Duration waited = world_.GetNow() - start;
      if (waited > timeout) ReportViolation("{} ms without faults, and still: {}", ToMilliseconds(waited), problem);
      world_.RunFor(200ms + waited / 4);
    }
  }

  void RunWithTimeout(Task<> task, std::string_view description) {
    const auto result = world_.Start(std::move(task));
    if (!world_.RunUntil([&result] { return result->has_value(); }, kRepairTimeout)) {
      ReportViolation("{} hangs in {}", description, history_.back().ToString());
    }
  }

  void WaitForLeaders() {
    WaitUntil(
        [this] {
          return world_.Run(AreAllReplicasCurrent(world_.GetNetwork(), config_)) ? "" : "a replica is not current";
        },
        kRecoveryTimeout);
  }

  void WaitForRepairs() {
    WaitForLeaders();
    WaitUntil([this] { return DescribeFsckErrors(); }, kRepairTimeout);
  }

  // No fault but FaultInjector::DivergeReplica may make digests differ.
  void CheckStateVerdicts() {
    if (injector_.HasDivergedReplica()) return;
    const std::vector<NodeId> nodes = GetNodesWithRole(config_, kMetaRole);
    for (const pb::NodeReport& node : world_.Run(CollectNodeReports(world_.GetNetwork(), config_, nodes))) {
      for (const pb::ReplicaStatus& replica : node.meta().replicas()) {
        if (replica.is_disputed() || replica.is_diverged() || replica.divergences_found() != 0)
          ReportViolation("{} doubts the intact replica {}", node.name(), replica.ShortDebugString());
      }
    }
  }

  void CheckAndRemoveQuotas() {
    const ShardId shard_count = GetShardCount(*world_.GetNetwork().GetClusterMap());
    WaitUntil([&] { return monitor_.GetUsage().DescribeUnfinishedWork(shard_count); }, kRecoveryTimeout);
    quota_administrator_.RemoveLimits();
    WaitUntil([this] { return DescribeRecords({meta::Table::kQuota}); }, kRecoveryTimeout);
    quota_administrator_.Shutdown();
  }

  void InterruptFirstStart() {
    while (world_.GetRandom().Draw(0.3)) {
      world_.RunFor(world_.GetRandom().GetDuration(0ns, 20 * scenario_.disk.sync_latency));
      injector_.RestartAllServers();
    }
  }

  // Shows that the repairs after the earlier losses were real.
  void WipeOneNodeOfEachRole() {
    // fsck does not read the archive, so only the scrubber finds a flipped bit there.
    if (injector_.HasCorruptedArchive()) world_.RunFor(kScrubDuration);
    for (const Role role : {kMetaRole, kDataRole, kArchiveRole}) {
      const std::vector<NodeId> nodes = GetNodesWithRole(config_, role);
      if (nodes.size() > 1) injector_.WipeServer(world_.GetNode(world_.GetRandom().Choose(nodes)));
    }
    WaitForRepairs();
    world_.RunFor(config_.lease_duration + 1s);
  }

  // A clean archived file survives the loss of all its replicas.
  void WipeDataNodesOfArchivedFiles() {
    RunWithTimeout(ArchiveTree(kRootFid), "archiving all files");
    WaitUntil([this] { return DescribeRecords({meta::Table::kOrphan}); }, kBackgroundWorkTimeout);
    for (const NodeId node : ListAllNodes(config_, kDataRole)) injector_.WipeServer(world_.GetNode(node));
    WaitForRepairs();
  }

  void WaitForQuiescence() {
    const TimePoint last_delayed_arrival = world_.GetFabric().GetLatestArrival();
    WaitForLeaders();
    WaitUntil([this] { return operator_.DescribeUnfinishedChanges(); }, kRepairTimeout);
    // The delayed request of a dead client can still be applied.
    world_.RunFor(std::max(last_delayed_arrival - world_.GetNow(), Duration(0)));
    WaitUntil([this] { return workload_.IsIdle() ? "" : DescribePendingCall(); }, kBackgroundWorkTimeout);
    using meta::Table;
    WaitUntil([this] { return DescribeRecords({Table::kAction, Table::kTemporaryFile, Table::kIntent}); },
              kBackgroundWorkTimeout);
    world_.RunFor(config_.lease_duration + 1s);  // The leases of dead clients end.
    // Without a configured capacity, the shards refuse restores by the disk size that a mover has last reported.
    if (config_.fast_tier_capacity == 0 && injector_.HasShrunkDataDisk()) {
      world_.RunFor(2 * mover::kCapacityReportInterval);
    }
  }

  std::string DescribePendingCall() const {
    const auto call = std::ranges::find_if_not(history_.rbegin(), history_.rend(), &Operation::HasEnded);
    return "a call is pending: " + (call == history_.rend() ? "" : call->ToString());
  }

  std::string DescribeRecords(std::initializer_list<meta::Table> tables) const {
    const pb::Attributes root = monitor_.GetMirror(kFirstShard).FindInode(kRootFid).value_or(pb::Inode()).attributes();
    for (ShardId shard = kFirstShard; shard <= scenario_.max_shard_count; ++shard) {
      for (const meta::Table table : tables) {
        const bool has_root = root.has_partitions() ? shard <= GetLastShard(root.partitions()) : shard == kFirstShard;
        const bool is_root_table =
            table == meta::Table::kInode || (table == meta::Table::kDirectoryLayout && root.has_partitions());
        const size_t expected_count = has_root && is_root_table ? 1 : 0;
        const size_t count = monitor_.GetMirror(shard).CountRecords(table);
        if (count != expected_count)
          return fmt::format("shard {} has {} records in table '{}'", shard, count, static_cast<char>(table));
      }
    }
    return {};
  }

  std::string DescribeFsckErrors() {
    const pb::FsckReport report = world_.Run(RunFsck(world_.GetNetwork(), config_, {.verify_content = true}));
    return IsClean(report) ? "" : "fsck reports " + report.ShortDebugString();
  }

  std::string DescribeLeftovers() {
    const pb::StatusReport status = world_.Run(CollectStatus(world_.GetNetwork(), config_));
    for (const pb::NodeReport& node : status.nodes()) {
      if (node.has_error() || node.data().chunk_count() != 0 || node.archive().copy_count() != 0)
        return node.ShortDebugString();
      // Only the identity stays, and the test objects of starts that a crash has interrupted.
      for (const auto& [name, content] : world_.GetNode(node.id()).GetObjectStore().GetObjects()) {
        if (IsVolumeObject(name) || name.ends_with(".index"))
          return fmt::format("the back end of {} has {}", node.name(), name);
      }
    }
    for (const pb::ShardReport& shard : status.shards()) {
      pb::ShardCounters counters = shard.status().counters();
      const int64_t root_count = shard.shard() == kFirstShard ? 1 : 0;
      if (!shard.has_status() || shard.status().leases_granted() != 0 || shard.status().open_handles() != 0 ||
          counters.directories() != root_count || counters.files() != 0 || counters.orphans() != 0 ||
          counters.actions_queued() != 0 || counters.actions_running() != 0 || counters.temporary_files() != 0 ||
          counters.resident_bytes() != 0 || counters.pending_purges() != 0 || counters.archive_objects() != 0) {
        return shard.ShortDebugString();
      }
    }
    return {};
  }

  Task<> ArchiveTree(Fid directory) {
    const Operation* listing = co_await inspector_.Execute({.kind = kList, .parent = directory, .limit = 1024});
    for (const DirectoryPage::Entry& entry : listing->page.entries) {
      if (S_ISDIR(entry.type)) {
        co_await ArchiveTree(entry.fid);
      } else {
        co_await inspector_.Execute({.kind = kArchive, .fid = entry.fid, .limit = 1});
      }
    }
  }

  // The calls go into the history, so the models judge the final state too.
  Task<> ReadAndRemoveTree(Fid directory) {
    const Operation* listing = co_await inspector_.Execute({.kind = kList, .parent = directory, .limit = 1024});
    for (const DirectoryPage::Entry& entry : listing->page.entries) {
      co_await inspector_.Execute({.kind = kLookup, .parent = directory, .name = entry.name});
      if (S_ISDIR(entry.type)) {
        co_await ReadAndRemoveTree(entry.fid);
      } else {
        while ((co_await inspector_.Execute({.kind = kRead, .fid = entry.fid, .limit = 64 * kMiB}))->code ==
               pb::TIMED_OUT) {
        }
      }
      co_await inspector_.Execute(
          {.kind = S_ISDIR(entry.type) ? kRemoveDirectory : kUnlink, .parent = directory, .name = entry.name});
    }
  }

  void CheckForLeaks() {
    using enum meta::Table;
    WaitUntil(
        [this] {
          return DescribeRecords({kInode,           kEntry,          kExtent,        kChunk,         kOrphan,
                                  kIntent,          kDecision,       kAction,        kTemporaryFile, kPurge,
                                  kPurgeByObject,   kLock,           kPolicy,        kDeletion,      kDeletionQueue,
                                  kLastLink,        kDetachedObject, kLayoutCleanup, kReclamation,   kOverflowParent,
                                  kDirectoryLayout, kGroupChunk,     kDigest,        kUserQueue});
        },
        kBackgroundWorkTimeout);
    WaitUntil([this] { return DescribeLeftovers(); }, kBackgroundWorkTimeout);
  }

  Statistics GetStatistics() {
    const auto sum_calls = [this](auto get_value) {
      uint64_t sum = 0;
      for (const Operation& call : history_) sum += get_value(call);
      return sum;
    };
    const auto sum_shards = [this](auto get_counter) {
      uint64_t sum = 0;
      for (ShardId shard = kFirstShard; shard <= scenario_.max_shard_count; ++shard) {
        sum += std::invoke(get_counter, monitor_.GetMirror(shard).GetCounters());
      }
      return sum;
    };
    uint64_t download_count = 0;
    for (const NodeId node : ListAllNodes(config_, kArchiveRole))
      download_count += world_.GetNode(node).GetObjectStore().GetVolumeDownloadCount();
    const auto is_undelete = [](const Operation& call) { return call.kind == kUndelete && call.applied_at; };
    return {.counts = {world_.GetScheduler().GetEventCount(),
                       static_cast<uint64_t>((world_.GetNow() - kStartTime) / 1s), injector_.GetFaultCount(),
                       history_.size(), sum_calls([](const Operation& call) { return call.applied_at.has_value(); }),
                       sum_calls([](const Operation& call) { return IsFaultError(call.code); }),
                       sum_calls([](const Operation& call) { return call.applied_at && call.code != pb::OK; }),
                       sum_calls([](const Operation& call) { return call.kind == kRead ? call.data.size() : 0; }),
                       sum_shards(&pb::ShardCounters::archives_completed),
                       sum_shards(&pb::ShardCounters::restores_completed),
                       sum_shards(&pb::ShardCounters::restores_cancelled), monitor_.GetCompactionCount(),
                       operator_.GetMapVersion(), sum_shards(&pb::ShardCounters::policy_releases),
                       erasure_checker_.GetRepackedVolumeCount(), sum_calls(is_undelete),
                       sum_calls(
                           [&](const Operation& call) { return is_undelete(call) && monitor_.WasReleased(call.fid); }),
                       download_count, monitor_.GetSplitCount()},
            .trace_hash = world_.GetScheduler().GetTraceHash()};
  }

  World world_;
  const Scenario scenario_;
  const ClusterConfig& config_ = scenario_.config;
  History history_;
  Monitor monitor_{world_, config_, scenario_.max_shard_count, history_};
  ErasureChecker erasure_checker_{world_, config_, [this](const ObjectId& id) { return monitor_.IsLive(id); },
                                  [this] { return monitor_.IsArchiveDamaged(); }};
  RunContext context_{world_, scenario_, history_, monitor_};
  Application inspector_{context_, world_.GetMainProcess()};
  Workload workload_{context_};
  FaultInjector injector_{context_, workload_};
  Operator operator_{world_, scenario_};
  UpgradeOperator upgrade_operator_{world_, scenario_};
  VolumeOperator volume_operator_{world_, scenario_};
  QuotaAdministrator quota_administrator_{context_};
};

}  // namespace

Statistics RunSimulation(uint64_t seed, SimulationOptions options) { return Simulation(seed, options).Run(); }

}  // namespace firn::sim
