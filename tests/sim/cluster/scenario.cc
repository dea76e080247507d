#include "sim/cluster/scenario.h"

#include <array>
#include <tuple>

#include "cluster/cluster_map.h"
#include "cluster/config_file.h"
#include "cluster/placement.h"
#include "common/clock_drift.h"

namespace firn::sim {
namespace {

// Two servers' clocks differ by at most 0.1%, which is twice what NTP may slew.
constexpr int64_t kMaxDrift = 500;

ClusterConfig DrawConfig(Random& random) {
  ClusterConfig config = MakeClusterConfig({.meta_count = random.ChooseOneOf({1U, 3U, 3U, 3U, 3U, 3U, 3U, 4U, 5U, 6U}),
                                            .data_count = random.ChooseOneOf({3U, 3U, 4U, 5U, 6U}),
                                            .archive_count = 2,
                                            .mover_count = random.ChooseOneOf({1U, 2U, 2U, 3U}),
                                            .shard_count = random.ChooseOneOf({1U, 2U, 2U, 3U, 3U, 4U})});
  config.wal_segment_size = random.ChooseOneOf({16 * kKiB, 64 * kKiB, 256 * kKiB});
  config.wal_segment_limit = random.ChooseOneOf({4, 16});
  config.raft_retained_bytes = random.ChooseOneOf({4 * kKiB, 32 * kKiB, 16 * kMiB});
  config.lease_duration = random.ChooseOneOf<Duration>({500ms, 1s, 3s, 3s});
  config.session_lease_duration = random.ChooseOneOf<Duration>({150ms, 250ms, 250ms, 1s, 1s, 3s});
  config.purge_delay = random.ChooseOneOf<Duration>({0s, 1s, 5s});
  config.restore_timeout = random.ChooseOneOf<Duration>({0s, 0s, 0s, 2s});
  config.archive_drive_count = random.ChooseOneOf({2, 4, 8});
  config.archive_mount_latency = random.ChooseOneOf<Duration>({1ms, 100ms, 100ms, 2s});
  config.archive_full_seek_time = random.ChooseOneOf<Duration>({1ms, 300ms});
  config.archive_bandwidth = random.ChooseOneOf({kMiB, 400 * kMiB});
  config.archive_volume_size = random.ChooseOneOf({16 * kKiB, kGiB});
  // Most files of a run are small, and the data nodes need their share of them.
  config.max_inline_file_size = random.ChooseOneOf({0, 0, 0, 64, 3000, 8192});
  config.meta_scrub_interval = random.ChooseOneOf<Duration>({3s, 3s, 20s, 10min});
  config.inline_data_capacity = random.ChooseOneOf({16 * kKiB, kGiB});
  config.feature_level = random.Draw(0.3) ? kFirstFeatureLevel : GetHighestFeatureLevel();
  if (CheckMetaReplicaCount(5, config.feature_level, GetNodesWithRole(config, kMetaRole).size()).ok() &&
      random.Draw(0.8))
    config.meta_replica_count = 5;
  return config;
}

// Overlapping long faults only keep the cluster down, so frequent faults are short and long ones are rare.
void DrawFaultTiming(Random& random, Scenario& scenario) {
  using Timing = std::tuple<Duration, Duration, Duration>;
  std::tie(scenario.duration, scenario.mean_fault_interval, scenario.max_fault_duration) = random.ChooseOneOf<Timing>(
      {{8s, 100ms, 300ms}, {12s, 300ms, 1s}, {20s, 500ms, 4s}, {20s, 1s, 8s}, {45s, 2s, 15s}, {100s, 6s, 60s}});
}

std::vector<OperationKind> DrawOperationMix(Random& random) {
  std::vector<OperationKind> mix = {OperationKind::kCreate, OperationKind::kLookup, OperationKind::kList};
  for (size_t kind = 0; kind < kOperationKindCount; ++kind) {
    mix.insert(mix.end(), random.ChooseOneOf({0, 1, 2, 2, 4, 8}), static_cast<OperationKind>(kind));
  }
  using enum OperationKind;
  const auto favored_kinds =
      random.ChooseOneOf<std::vector<OperationKind>>({{},
                                                      {},
                                                      {kArchive, kRelease, kRestore, kRead},
                                                      {kRename, kRename, kMakeDirectory},
                                                      {kAppend, kWrite, kRead},
                                                      {kArchive, kUnlink, kUndelete, kUndelete}});
  for (const OperationKind kind : favored_kinds) mix.insert(mix.end(), 20, kind);
  return mix;
}

// The processes of the added nodes run from the start, and join when the operator adds them.
void DrawMembershipChanges(Random& random, Scenario& scenario) {
  ClusterConfig& config = scenario.config;
  scenario.max_shard_count = config.shard_count;
  if (!random.Draw(0.4)) return;
  scenario.mean_change_interval = scenario.duration / random.ChooseOneOf({6, 15, 40});
  scenario.max_shard_count += random.GetBelow(3);
  config.replacement_delay = random.ChooseOneOf<Duration>({5s, 10min});
  config.leader_balancing_delay = random.ChooseOneOf<Duration>({1s, 30s});
  const bool has_domains = random.Draw(0.3);
  for (uint64_t count = random.GetBetween(1, 5); count > 0; --count) {
    const auto id = static_cast<NodeId>(config.nodes.size() + 1);
    const Role role = random.ChooseOneOf({kMetaRole, kMetaRole, kMetaRole, kDataRole, kDataRole, kArchiveRole});
    config.nodes.push_back({id, fmt::format("added-{}{}", GetRoleName(role), id), role, fmt::format("added:{}", id),
                            has_domains ? fmt::format("rack{}", random.GetBelow(2)) : "", /*is_added=*/true});
  }
}

// The high watermark is a few files, so the policy releases all the time. The capacity is far above it, so that a
// full tier never excuses an error.
void DrawTieringPolicy(Random& random, uint64_t typical_file_size, ClusterConfig& config) {
  config.fast_tier_capacity = 100 * typical_file_size;
  config.high_watermark_percent = 2;
  config.low_watermark_percent = 1;
  config.archive_quiet_time = random.ChooseOneOf<Duration>({100ms, 2s, 30min});
  config.restore_grace_time = random.ChooseOneOf<Duration>({0s, 1s});
  config.min_release_size = random.ChooseOneOf({1, 64});
}

}  // namespace

std::vector<NodeId> ListAllNodes(const ClusterConfig& config, Role role) {
  std::vector<NodeId> nodes;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == role) nodes.push_back(node.id);
  }
  return nodes;
}

Scenario DrawScenario(Random& random) {
  Scenario scenario;
  scenario.config = DrawConfig(random);
  scenario.meta_reactor_count = random.GetBetween(1, 2);
  scenario.client_options.cache_capacity = random.ChooseOneOf({4, 32768, 32768});
  scenario.client_options.idle_session_timeout = random.ChooseOneOf<Duration>({2s, 60s, 60s});
  scenario.client_options.misses_before_subscription = random.ChooseOneOf({1, 1, 8});
  scenario.has_kernel_cache = random.Draw(0.5);
  scenario.has_clock_skew = random.Draw(0.7);
  scenario.preemption_probability = random.ChooseOneOf({0.0, 0.05, 0.3});
  scenario.client_options.read_ahead_size = random.ChooseOneOf({64 * kKiB, 256 * kMiB});
  scenario.network.max_latency = random.ChooseOneOf<Duration>({200us, 1ms, 5ms});
  scenario.disk.sync_latency = random.ChooseOneOf<Duration>({200us, 2ms, 10ms});

  using enum FaultProfile;
  scenario.fault_profile =
      random.ChooseOneOf({kNone, kFrozenArchive, kSingle, kSingle, kUnlimited, kUnlimited, kUnlimited, kUnlimited});
  scenario.faultiest_role = random.ChooseOneOf({kMetaRole, kMetaRole, kMetaRole, kDataRole, kArchiveRole, kMoverRole});
  DrawFaultTiming(random, scenario);
  if (scenario.fault_profile == kUnlimited && random.Draw(0.3)) {
    scenario.network.loss_probability = random.ChooseOneOf({0.0, 0.002, 0.02});
    scenario.network.duplication_probability = random.ChooseOneOf({0.0, 0.02});
    scenario.network.delay_probability = random.ChooseOneOf({0.02, 0.3});
    scenario.network.max_delay = random.ChooseOneOf<Duration>({5ms, 50ms, 1500ms});
  }
  DrawMembershipChanges(random, scenario);
  scenario.cancellation_probability = random.ChooseOneOf({0.0, 0.0, 0.1});
  scenario.has_quotas = random.Draw(0.35);

  scenario.client_count = random.GetBetween(2, 4);
  scenario.workers_per_client = random.GetBetween(1, 3);
  scenario.watch_probability = random.ChooseOneOf({0.0, 0.0, 0.05, 0.3});
  scenario.name_count = random.GetBetween(2, 6);
  scenario.released_file_count = random.GetBetween(0, 8);
  scenario.max_write_length = random.ChooseOneOf({100, 100, 5000, 5000, 5000, 70000});
  scenario.max_offset = random.Draw(0.003) ? 2 * kMaxChunkSize + kMiB : scenario.max_write_length;
  scenario.has_fragmented_file = scenario.max_write_length < 10000 && random.Draw(0.2);
  scenario.burst_interval = scenario.duration / random.GetBetween(15, 50);
  scenario.operation_mix = DrawOperationMix(random);
  if (scenario.max_offset > kMaxChunkSize) {  // The history keeps every version and every read, so calls must be few.
    scenario.watch_probability = 0;
    scenario.workers_per_client = 1;
    scenario.burst_interval = scenario.duration / 12;
  }
  if (random.Draw(0.35) && scenario.max_offset == scenario.max_write_length) {
    DrawTieringPolicy(random, scenario.max_write_length, scenario.config);
  }
  // At 4 ms the workload overloads a reactor, and a call is then promised only the bound of unlimited faults.
  const Duration max_request_cost = scenario.fault_profile == kUnlimited ? 4ms : 500us;
  scenario.queue.request_cost = random.ChooseOneOf<Duration>({0ms, 0ms, 500us, max_request_cost});
  // Without reports, every attempt of a call would time out in a long queue. A real server always reports.
  scenario.queue.reports_progress = random.Draw(0.5) || scenario.queue.request_cost > 0s;
  scenario.config.repack_delay = random.ChooseOneOf<Duration>({0s, 300ms, 3s, 1min});
  scenario.config.repack_live_percent = random.ChooseOneOf({50, 99});
  if (random.Draw(0.4)) scenario.mean_repack_interval = scenario.duration / random.ChooseOneOf({4, 15, 40});
  return scenario;
}

void MaximizeContention(Random& random, Scenario& scenario) {
  if (scenario.max_offset > kMaxChunkSize) return;
  while (scenario.mean_change_interval == 0s) DrawMembershipChanges(random, scenario);
  scenario.fault_profile = FaultProfile::kNone;
  scenario.network = {.max_latency = 5ms};
  scenario.disk.sync_latency = 10ms;
  scenario.client_count = 4;
  scenario.workers_per_client = 3;
  scenario.operation_mix.insert(scenario.operation_mix.end(), 40, OperationKind::kRename);
  scenario.operation_mix.insert(scenario.operation_mix.end(), 20, OperationKind::kMakeDirectory);
}

void AddBackend(Random& random, Scenario& scenario) {
  scenario.has_backend = true;
  scenario.backend.latency = random.ChooseOneOf<Duration>({1ms, 20ms});
  scenario.backend.recall_latency = random.ChooseOneOf<Duration>({1ms, 300ms, 3s});
  if (random.Draw(0.5)) scenario.faultiest_role = kArchiveRole;
  const ArchiveBackendConfig backend{.kind = ArchiveBackendConfig::Kind::kCommand,
                                     .seal_delay = random.ChooseOneOf<Duration>({0s, 0s, 1s, 5s}),
                                     .recall_latency = random.ChooseOneOf<Duration>({1s, 10s}),
                                     .cache_duration = random.ChooseOneOf<Duration>({0s, 0s, 1min}),
                                     .scrub_interval = 1min,
                                     .command = "/simulated"};
  for (NodeConfig& node : scenario.config.nodes) {
    if (node.role == kArchiveRole) node.archive = backend;
  }
}

void AddDataDisks(Random& random, Scenario& scenario) {
  ClusterConfig& config = scenario.config;
  scenario.has_data_disks = true;
  config.feature_level = GetHighestFeatureLevel();
  config.max_inline_file_size = 0;
  if (random.Draw(0.8)) scenario.faultiest_role = kDataRole;
  if (random.Draw(0.5)) {
    const auto id = static_cast<NodeId>(config.nodes.size() + 1);
    config.nodes.push_back({id, fmt::format("data-{}", id), kDataRole, fmt::format("data:{}", id), "",
                            /*is_added=*/config.nodes.back().is_added});
  }
  for (NodeConfig& node : config.nodes) {
    if (node.role != kDataRole) continue;
    for (uint64_t count = random.GetBetween(2, 4); count > 0; --count) node.disks.push_back(fmt::format("/d{}", count));
  }
}

void ForceSplits(Random& random, Scenario& scenario) {
  scenario.config.split_name_count = random.ChooseOneOf({1, 2, 4});
  scenario.config.shard_count = std::max(scenario.config.shard_count, 2U);
  scenario.max_shard_count = std::max(scenario.max_shard_count, scenario.config.shard_count);
  scenario.name_count += scenario.config.split_name_count;
}

ProcessClock DrawClock(const Scenario& scenario, Random& random) {
  if (!scenario.has_clock_skew) return {};
  return {.monotonic_offset = random.GetDuration(-59min, 100h),
          .drift = static_cast<int64_t>(random.GetBetween(0, 2 * kMaxDrift)) - kMaxDrift,
          .wall_offset = random.GetDuration(-1s, 1s)};
}

// A slow clock is the danger for a lease's holder.
ProcessClock DrawClientClock(const Scenario& scenario, Random& random) {
  ProcessClock clock = DrawClock(scenario, random);
  if (scenario.has_clock_skew && random.Draw(0.3)) {
    clock.drift = -(int64_t{1} << ProcessClock::kDriftBits) * (kMaxClockDriftPercent - 1) / 100;
  }
  return clock;
}

std::string Scenario::ToString() const {
  constexpr std::array kProfileNames = {"none", "frozen archive", "single", "unlimited"};
  return fmt::format(
      "faults: {}; level {}, {} voters, {} nodes, {} shards, {} reactors, {} clients with {} workers, lease {} ms, {} "
      "ms of load",
      kProfileNames[static_cast<size_t>(fault_profile)], config.feature_level, config.meta_replica_count,
      config.nodes.size(), config.shard_count, meta_reactor_count, client_count, workers_per_client,
      ToMilliseconds(config.lease_duration), ToMilliseconds(duration));
}

}  // namespace firn::sim
