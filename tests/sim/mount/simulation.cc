#include "sim/mount/simulation.h"

#include "common/acl.h"
#include "data/data_server.h"
#include "meta/meta_server.h"
#include "sim/cluster/violation.h"
#include "sim/mount/caller.h"
#include "sim/mount/simulated_mount.h"

namespace firn::sim {
namespace {

using enum MountScenario::Faults;

constexpr Duration kSettleTimeout = 2min;
constexpr Duration kMaxFaultInterval = 3s;
constexpr Duration kRecoveryTime = 4s;  // A mount counts as slow until it has answered in time for 3.2 s.

class MountSimulation {
 public:
  MountSimulation(uint64_t seed, MountVariant variant)
      : world_(seed), scenario_(DrawMountScenario(random_, variant)), has_takeovers_(variant.has_takeovers) {}

  MountStatistics Run() {
    spdlog::warn("{}", scenario_.ToString());
    StartProcesses();
    world_.Run(CreateTree());
    if (scenario_.content_caller_count > 0) world_.Run(AddCaller(mounts_.front()).PrepareContent());
    state_.end_time = world_.GetNow() + scenario_.duration;
    StartCallers();
    while (world_.GetNow() < state_.end_time) InjectFault();
    world_.Run(tasks_.WaitUntilAtMost(0));
    if (scenario_.content_caller_count > 0) {
      world_.RunFor(kSettleTimeout);
      for (SimulatedMount& mount : mounts_) world_.Run(AddCaller(mount).CheckFinalContent());
    }
    uint64_t request_count = 0;
    for (SimulatedMount& mount : mounts_) {
      const FuseConnection& connection = mount.GetModel().GetConnection();
      if (!world_.RunUntil([&] { return connection.DescribePendingRequest().empty(); }, kSettleTimeout))
        ReportViolation("{} gets no reply", connection.DescribePendingRequest());
      request_count += connection.GetRequestCount();
    }
    CheckNameHistory(state_.name_calls);
    return {
        .counts = {world_.GetScheduler().GetEventCount(), static_cast<uint64_t>((world_.GetNow() - kStartTime) / 1s),
                   request_count, state_.call_count, state_.failed_call_count, state_.long_call_count, takeover_count_},
        .trace_hash = world_.GetScheduler().GetTraceHash()};
  }

 private:
  void StartProcesses() {
    world_.GetFabric().GetConditions().max_latency = scenario_.max_latency;
    meta_nodes_ = world_.AddNodes(scenario_.config, kMetaRole, StartMetaServer);
    world_.AddNodes(scenario_.config, kDataRole, StartDataServer);
    kernel_.draw_worker_delay = [this] { return DrawDelay(); };
    while (mounts_.size() < scenario_.mount_count) {
      SimulatedMount& mount = mounts_.emplace_back(world_, kernel_, fmt::format("mount{}", mounts_.size()),
                                                   MountOptions{.config = scenario_.config,
                                                                .client = {.connect_eagerly = true},
                                                                .cache_file_names = scenario_.cache_file_names});
      mount.draw_reader_delay = [this] { return DrawDelay(); };
      mount.GetModel().read_ahead_page_count = scenario_.read_ahead_page_count;
      mount.GetModel().keeps_directory_permissions = scenario_.keeps_directory_permissions;
      if (!world_.RunUntil([&] { return mount.IsReady(); }, kSettleTimeout)) ReportViolation("a mount does not start");
    }
  }

  Duration DrawDelay() {
    if (state_.end_time > world_.GetNow() && random_.Draw(scenario_.long_delay_probability))
      return random_.GetDuration(0s, scenario_.max_caller_delay);
    return random_.Draw(0.3) ? random_.GetDuration(1us, 200us) : 0s;
  }

  Task<> CreateNode(std::string path, mode_t mode) {
    fuse_attr status = {};
    KernelThread& thread = kernel_.AddThread(mounts_.front().GetHost());
    const int error_number = co_await mounts_.front().GetModel().MakeNode(thread, path, mode, status);
    if (error_number != 0) ReportViolation("the creation of {} fails with errno {}", path, error_number);
  }

  // It leaves the mode 0711.
  Task<> AddAcl(std::string path) {
    using enum AclEntry::Tag;
    const std::string acl = EncodeParts(/*version*/ uint32_t{2}, AclEntry{kOwner, 7}, AclEntry{kUser, 5, 1000},
                                        AclEntry{kOwningGroup, 1}, AclEntry{kMask, 1}, AclEntry{kOthers, 1});
    KernelThread& thread = kernel_.AddThread(mounts_.front().GetHost());
    const int error_number = co_await mounts_.front().GetModel().SetAccessAcl(thread, path, acl);
    if (error_number != 0) ReportViolation("setting the ACL of {} fails with errno {}", path, error_number);
  }

  Task<> CreateTree() {
    constexpr mode_t kDirectory = S_IFDIR | S_IRWXU | S_IXGRP | S_IXOTH;
    constexpr mode_t kFile = S_IFREG | S_IRWXU;
    for (const auto& [path, mode] : {std::pair("a", kDirectory), {"b", kDirectory}, {"a/f", kFile}, {"b/g", kFile}}) {
      co_await CreateNode(path, mode);
      if (path != std::string_view("b")) state_.files.emplace_back(path, mode);
    }
    co_await AddAcl("a");
    for (const char* path : kQueueDirectories) {
      co_await CreateNode(path, kDirectory);
      if (scenario_.has_lock_chains) co_await CreateNode(fmt::format("{}/shared", path), kFile);
    }
  }

  SimulatedCaller& AddCaller(SimulatedMount& mount) {
    KernelThread& thread = kernel_.AddThread(mount.GetHost());
    thread.draw_delay = [this] { return DrawDelay(); };
    return callers_.emplace_back(state_, mount.GetModel(), thread);
  }

  void StartCallers() {
    for (SimulatedMount& mount : mounts_) {
      for (const auto& [caller_count, run] : {std::pair(scenario_.name_caller_count, &SimulatedCaller::RunNameCalls),
                                              {scenario_.file_caller_count, &SimulatedCaller::RunFileCalls},
                                              {scenario_.queue_caller_count, &SimulatedCaller::RunQueueCalls},
                                              {scenario_.content_caller_count, &SimulatedCaller::RunContentCalls}}) {
        for (int index = 0; index < caller_count; ++index) tasks_.Spawn((AddCaller(mount).*run)());
      }
      tasks_.Spawn(FreeDentries(mount.GetModel().GetDentries()));
      if (has_takeovers_) tasks_.Spawn(RepeatTakeovers(mount));
    }
  }

  // A successor that is slow to start is a paused mount.
  Task<> RepeatTakeovers(SimulatedMount& mount) {
    while (GetNow() < state_.end_time) {
      co_await Sleep(random_.GetDuration(0s, std::min<Duration>(scenario_.duration / 4, 3s)));
      const Duration delay = random_.GetDuration(0s, scenario_.faults == kPausedMounts ? 2s : 20ms);
      const Status status = co_await mount.TakeOver(delay, /*is_completed=*/random_.Draw(0.8));
      spdlog::warn("takeover by {}: {}", mount.GetProcess().GetName(), status.ToString());
      takeover_count_ += status.ok() ? 1 : 0;
      if (status.code() == pb::UNAVAILABLE && scenario_.faults == kNone)
        ReportViolation("a takeover fails without a fault: {}", status.message());
    }
  }

  Task<> FreeDentries(DentryCache& dentries) {
    while (GetNow() < state_.end_time) {
      co_await Sleep(random_.GetDuration(0s, scenario_.duration / 4));
      DentryCache::Prune(*dentries.GetRoot(), [this] { return random_.Draw(0.5); });
    }
  }

  void PauseProcesses(const std::vector<Process*>& processes, Duration duration) {
    for (Process* process : processes)
      spdlog::warn("pausing {} for {} ms", process->GetName(), ToMilliseconds(duration));
    for (Process* process : processes) process->Pause();
    world_.RunFor(duration);
    for (Process* process : processes) {
      const auto has_exited = [process](const SimulatedMount& mount) { return mount.IsPredecessor(*process); };
      if (std::ranges::none_of(mounts_, has_exited)) process->Resume();
    }
  }

  void InjectFault() {
    world_.RunFor(random_.GetDuration(100ms, kMaxFaultInterval));
    if (scenario_.faults == kPausedMounts) {
      Process* process = random_.Draw(0.7) ? &random_.Choose(mounts_).GetProcess() : random_.Choose(meta_nodes_);
      PauseProcesses({process}, random_.GetDuration(0s, random_.ChooseOneOf<Duration>({200ms, 1500ms, 4s})));
    } else if (scenario_.faults == kOutages) {
      // A latency alone makes each request slow, and shortens the time between two outages to a few requests.
      NetworkConditions& network = world_.GetFabric().GetConditions();
      network.max_latency = random_.ChooseOneOf<Duration>({scenario_.max_latency, 40ms, 120ms});
      network.min_latency = network.max_latency / 2;
      if (network.max_latency > 100ms) state_.slow_mount_end_time = world_.GetNow() + kMaxFaultInterval + kRecoveryTime;
      if (!random_.Draw(0.5)) return;
      const auto duration = random_.ChooseOneOf<Duration>({3s, 8s, 8s, 14s, 40s});
      state_.slow_mount_end_time = world_.GetNow() + duration + kMaxFaultInterval + kRecoveryTime;
      state_.outage_end_time = world_.GetNow() + duration;
      state_.total_outage_duration += duration;
      PauseProcesses(meta_nodes_, duration);
    }
  }

  World world_;
  Random& random_ = world_.GetRandom();
  const MountScenario scenario_;
  const bool has_takeovers_;
  uint64_t takeover_count_ = 0;
  SimulatedKernel kernel_{world_};
  std::vector<Process*> meta_nodes_;
  std::deque<SimulatedMount> mounts_;
  WorkloadState state_{scenario_, random_};
  std::deque<SimulatedCaller> callers_;
  TaskScope tasks_;
};

}  // namespace

// The fibers of the mounts cannot be unwound, so the simulation lasts until the process ends.
MountStatistics RunMountSimulation(uint64_t seed, MountVariant variant) {
  static auto* const simulation = new MountSimulation(seed, variant);
  return simulation->Run();
}

}  // namespace firn::sim
