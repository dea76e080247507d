#include "sim/cluster/fault_injector.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "admin/status.h"
#include "cluster/hsm_methods.h"
#include "cluster/map_client.h"
#include "cluster/placement.h"
#include "sim/cluster/violation.h"

// Each fault is a task that undoes the fault when it ends or is cancelled.
namespace firn::sim {
namespace {

constexpr Duration kResignationBound = 10s;
constexpr Duration kRebuildBound = 60s;

}  // namespace

Task<bool> AreAllReplicasCurrent(Network& network, const ClusterConfig& config) {
  MapClient maps(network, config);
  if (!co_await maps.FetchLatestMap()) co_return false;
  const SharedMap map = maps.GetSharedMap();
  for (const pb::NodeReport& node : co_await CollectNodeReports(network, config, GetNodesWithRole(*map, kMetaRole))) {
    if (!node.has_meta()) co_return false;
    for (ShardId group = kMapGroup; group <= GetShardCount(*map); ++group) {
      if (!Contains(GetGroupHosts(*map, group), node.id())) continue;
      const auto replica = std::ranges::find(node.meta().replicas(), group, &pb::ReplicaStatus::shard);
      if (replica == node.meta().replicas().end() || !replica->is_current() || replica->leader() == 0) co_return false;
    }
  }
  co_return true;
}

FaultInjector::FaultInjector(RunContext& context, Workload& workload)
    : context_(context), workload_(workload), world_(context.world), random_(world_.GetRandom()) {
  for (const NodeConfig& node : context.scenario.config.nodes) servers_.push_back(&world_.GetNode(node.id));
  supervisor_.Spawn(SuperviseServers());
  world_.GetFabric().SetDelayFunction([this](const Message& message) { return GetMessageDelay(message); });
  context.monitor.SetMessageListener([this](const Message& message) { ObserveMessage(message); });
}

void FaultInjector::Start() {
  const FaultProfile profile = context_.scenario.fault_profile;
  if (profile == FaultProfile::kNone) return;
  if (profile == FaultProfile::kFrozenArchive) return faults_.Spawn(FreezeArchive());
  world_.GetFabric().GetConditions() = context_.scenario.network;
  using Self = FaultInjector;
  std::vector<Fault> faults = {&Self::CrashServer, &Self::PauseServer,   &Self::IsolateServer,  &Self::ReplaceDisk,
                               &Self::FailClient,  &Self::JumpWallClock, &Self::SlowDownServer, &Self::CutOffFromRoles};
  if (profile == FaultProfile::kUnlimited) {
    faults.insert(faults.end(), {&Self::CrashServer, &Self::CrashManyServers, &Self::PartitionNetwork,
                                 &Self::DegradeNetwork, &Self::DegradeDisk, &Self::CorruptDisk, &Self::StallMethods,
                                 &Self::StallMethods, &Self::StallCompletions});
  }
  if (profile == FaultProfile::kUnlimited && context_.scenario.has_backend) {
    enabled_faults_ = {&Self::DegradeBackends, &Self::DegradeBackends};
    faults.push_back(&Self::DamageBackend);
  }
  if (context_.scenario.has_data_disks) {
    enabled_faults_.insert(enabled_faults_.end(), {&Self::UnmountDataDisk, &Self::DrainDataDisk});
    faults.push_back(&Self::HangDataDisk);
  }
  enabled_faults_.push_back(random_.Choose(faults));
  std::ranges::copy_if(faults, std::back_inserter(enabled_faults_), [this](Fault) { return random_.Draw(0.5); });
  // With membership changes, a group may have fewer voters.
  if (profile == FaultProfile::kSingle && context_.scenario.config.meta_replica_count == 5 &&
      context_.scenario.mean_change_interval == 0s) {
    enabled_faults_.insert(enabled_faults_.end(), enabled_faults_.size(), &Self::FailTwoMetaServers);
  }
  if (profile == FaultProfile::kSingle && context_.scenario.config.meta_scrub_interval <= 3s &&
      GetNodesWithRole(context_.scenario.config, kMetaRole).size() >= 3 &&
      context_.scenario.mean_change_interval == 0s) {
    enabled_faults_.insert(enabled_faults_.end(), 2, &Self::DivergeReplica);
  }
  faults_.Spawn(TakeDiskImages());
  faults_.Spawn(profile == FaultProfile::kSingle ? InjectSequentially() : InjectConcurrently());
}

void FaultInjector::Stop() {
  spdlog::warn("all faults end");
  faults_.CancelAll();
  world_.GetFabric().GetConditions() = {.max_latency = context_.scenario.network.max_latency};
}

void FaultInjector::RestartAllServers() {
  spdlog::warn("power loss of all servers");
  for (Process* server : servers_) server->Restart();
}

void FaultInjector::WipeServer(Process& server) {
  LogFault("wiped disk", server);
  server.Crash();
  for (SimDisk* disk : server.ListDisks()) disk->Wipe();
  server.Start();
}

Task<> FaultInjector::InjectSequentially() {
  while (true) {
    co_await WaitForNextFault();
    co_await (this->*random_.Choose(enabled_faults_))();
    co_await WaitForRecovery();
    co_await Sleep(context_.scenario.config.lease_duration + 1s);
  }
}

Task<> FaultInjector::InjectConcurrently() {
  while (true) {
    co_await WaitForNextFault();
    faults_.Spawn((this->*random_.Choose(enabled_faults_))());
  }
}

Task<> FaultInjector::SuperviseServers() {
  while (true) {
    co_await Sleep(random_.GetDuration(50ms, 500ms));
    for (Process* server : servers_) {
      if (server->IsRunning() || held_down_nodes_.contains(server->GetNodeId())) continue;
      const bool has_exited = !server->GetStartStatus().ok() || server->GetAbortCount() > 0;
      // A metadata server may refuse a corrupted log, and its operator then replaces the disk.
      if (has_exited && corrupted_meta_nodes_.erase(server->GetNodeId()) > 0) server->GetDisk().Wipe();
      spdlog::warn("starting {}", server->GetName());
      server->Start();
    }
  }
}

Task<> FaultInjector::TakeDiskImages() {
  for (Process* server : servers_) images_[server->GetNodeId()] = server->GetDisk().TakeImage();
  while (true) {
    co_await Sleep(random_.GetDuration(0s, 2s));
    Process& server = *random_.Choose(servers_);
    images_[server.GetNodeId()] = server.GetDisk().TakeImage();
  }
}

// Most faults strike during a burst of calls, or in the middle of a protocol.
Task<> FaultInjector::WaitForNextFault() {
  const Scenario& scenario = context_.scenario;
  co_await Sleep(random_.GetDuration(0ns, 2 * scenario.mean_fault_interval));
  if (random_.Draw(0.5)) co_return co_await WaitForMessage();
  if (random_.Draw(0.3)) co_return;
  const Duration burst_duration = 8 * (scenario.disk.sync_latency + scenario.network.max_latency);
  co_await SleepUntil(scenario.GetNextBurst(GetNow()) + random_.GetDuration(1ms, burst_duration));
}

// Each method is equally likely, so rare steps such as a vote, a prepare or a swap get as many faults as heartbeats.
Task<> FaultInjector::WaitForMessage() {
  awaited_method_ = random_.Choose(seen_methods_);
  co_await message_sent_.Wait(GetNow() + 2 * context_.scenario.burst_interval);
  awaited_method_ = 0;
  if (random_.Draw(0.5)) co_await Sleep(random_.GetDuration(0ns, 2 * context_.scenario.disk.sync_latency));
}

void FaultInjector::ObserveMessage(const Message& message) {
  seen_methods_.insert(message.method);
  if (message.method != awaited_method_ || !random_.Draw(0.5)) return;
  const NodeId node = (random_.Draw(0.5) ? message.source : message.target).GetNodeId();
  next_victim_ = node == 0 ? nullptr : &world_.GetNode(node);
  message_sent_.NotifyAll();
}

Task<> FaultInjector::WaitForRecovery() {
  while (!co_await AreAllReplicasCurrent(world_.GetNetwork(), context_.scenario.config)) co_await Sleep(200ms);
}

Task<> FaultInjector::CrashServer() {
  Process& server = ChooseServer();
  const bool loses_power = random_.Draw(0.6);
  LogFault(loses_power ? "power loss" : "kill", server);
  loses_power ? server.Crash() : server.Kill();
  co_await KeepDown(server);
}

Task<> FaultInjector::CrashManyServers() {
  const double probability = random_.ChooseOneOf({0.5, 1.0});
  TaskScope outages;
  for (Process* server : servers_) {
    if (!random_.Draw(probability)) continue;
    LogFault("power loss", *server);
    server->Crash(random_.ChooseOneOf({UnsyncedFate::kDropped, UnsyncedFate::kRandom}));
    if (random_.Draw(0.2)) outages.Spawn(KeepDown(*server));
  }
  co_await outages.WaitUntilAtMost(0);
}

Task<> FaultInjector::FailTwoMetaServers() {
  std::vector<NodeId> nodes = GetNodesWithRole(context_.scenario.config, kMetaRole);
  TaskScope outages;
  for (int count = 0; count < 2; ++count) {
    Process& server = world_.GetNode(random_.Choose(nodes));
    std::erase(nodes, server.GetNodeId());
    if (random_.Draw(0.25)) {
      outages.Spawn(KeepPaused(server, DrawDuration()));
    } else if (random_.Draw(0.25)) {
      LogFault("isolation", server);
      outages.Spawn(KeepBlocked({&server}, ListProcesses(), /*is_one_way=*/false));
    } else {
      const bool keeps_disk = random_.Draw(0.3);
      LogFault(keeps_disk ? "power loss" : "wiped or rolled-back disk", server);
      server.Crash();
      if (!keeps_disk) server.GetDisk().RestoreImage(random_.Draw(0.5) ? DiskImage() : images_[server.GetNodeId()]);
      outages.Spawn(KeepDown(server));
    }
    if (count == 0 && random_.Draw(0.5)) co_await WaitForMessage();
  }
  co_await outages.WaitUntilAtMost(0);
}

Task<> FaultInjector::PauseServer() { co_await KeepPaused(ChooseServer(), DrawDuration()); }

Task<> FaultInjector::IsolateServer() {
  Process& server = ChooseServer();
  LogFault("isolation", server);
  co_await KeepBlocked({&server}, ListProcesses(), /*is_one_way=*/false);
}

Task<> FaultInjector::SlowDownServer() {
  const Scenario& scenario = context_.scenario;
  const bool is_only_fault = scenario.fault_profile == FaultProfile::kSingle;
  std::vector<Slowness> kinds = {{.send_delay = 50ms},
                                 {.send_delay = 200ms},
                                 {.running_share = 0.1},
                                 {.bytes_per_second = 250'000},
                                 {.loss_probability = 0.1}};
  if (is_only_fault) kinds.push_back({.sync_latency = 200ms});  // Otherwise DegradeDisk sets the disk's conditions.
  const Slowness slowness = random_.Choose(kinds);
  Process& server = ChooseServer();
  LogFault(slowness.ToString(), server);
  const auto position = slow_servers_.emplace(slow_servers_.end(), world_, server, slowness);
  const absl::Cleanup undo = [&] { slow_servers_.erase(position); };
  // The other kinds show only under more load than a scenario has.
  const bool is_evident = slowness.send_delay > 0s || slowness.running_share < 1;
  if (is_only_fault && is_evident && server.GetRole() == kMetaRole && scenario.mean_change_interval == 0s) {
    co_await CheckResignation(server);
  }
  co_await Sleep(DrawDuration());
}

Task<> FaultInjector::CheckResignation(const Process& server) {
  co_await Sleep(kResignationBound);
  for (const pb::NodeReport& node :
       co_await CollectNodeReports(world_.GetNetwork(), context_.scenario.config, {server.GetNodeId()})) {
    for (const pb::ReplicaStatus& replica : node.meta().replicas()) {
      if (replica.is_leader()) ReportViolation("the slow {} still leads shard {}", server.GetName(), replica.shard());
    }
  }
}

// The node keeps its links to its peers, and so its leaderships.
Task<> FaultInjector::CutOffFromRoles() {
  Process& server = ChooseServer();
  if (server.GetRole() != kMetaRole) co_return;
  const auto roles = random_.ChooseOneOf<uint32_t>({kClientRole, kMoverRole | kDataRole, ~uint32_t{kMetaRole}});
  std::vector<Process*> callers = ListProcesses();
  std::erase_if(callers, [roles](const Process* process) { return (process->GetRole() & roles) == 0; });
  LogFault(fmt::format("no links to the roles {:#x}", roles), server);
  const Duration min_duration = context_.scenario.fault_profile == FaultProfile::kSingle ? kRequestTimeout : 0s;
  co_await KeepBlocked({&server}, callers, /*is_one_way=*/random_.Draw(0.3), min_duration);
}

Task<> FaultInjector::PartitionNetwork() {
  std::vector<Process*> sides[2];  // NOLINT(modernize-avoid-c-arrays)
  if (random_.Draw(0.5)) {
    sides[0] = {&ChooseServer()};
    sides[1] = random_.Draw(0.5) ? ListProcesses() : std::vector{&ChooseServer()};
    if (random_.Draw(0.5)) std::swap(sides[0], sides[1]);
  } else {
    // A process on neither side reaches both.
    for (Process* process : ListProcesses()) {
      if (random_.Draw(0.85)) sides[random_.GetBelow(2)].push_back(process);
    }
  }
  const bool is_one_way = random_.Draw(0.4);
  for (int side = 0; side < 2; ++side) {
    for (const Process* process : sides[side]) {
      spdlog::warn("fault: {} is on side {} of a {} partition", process->GetName(), side,
                   is_one_way ? "one-way" : "two-way");
    }
  }
  ++fault_count_;
  co_await KeepBlocked(sides[0], sides[1], is_one_way);
}

Task<> FaultInjector::DegradeNetwork() {
  NetworkConditions& conditions = world_.GetFabric().GetConditions();
  const absl::Cleanup undo = [&] { conditions = context_.scenario.network; };
  conditions.loss_probability = random_.ChooseOneOf({0.0, 0.01, 0.1, 0.3});
  conditions.duplication_probability = random_.ChooseOneOf({0.0, 0.02, 0.2});
  conditions.delay_probability = random_.ChooseOneOf({0.0, 0.05, 0.3});
  conditions.max_delay = random_.ChooseOneOf<Duration>({10ms, 300ms, 3s, 20s});
  LogFault(fmt::format("loss {}, duplication {}, delay {} up to {} ms", conditions.loss_probability,
                       conditions.duplication_probability, conditions.delay_probability,
                       ToMilliseconds(conditions.max_delay)),
           world_.GetMainProcess());
  co_await Sleep(DrawDuration());
}

// Stops one step of a protocol while the rest goes on, which a fault of a whole link cannot do.
Task<> FaultInjector::StallMethods() {
  Stall stall;
  const MethodId first_method = random_.Choose(seen_methods_);
  const double probability = random_.ChooseOneOf({0.0, 0.3, 0.7});
  for (const MethodId method : seen_methods_) {
    if (method == first_method || (method / 100 == first_method / 100 && random_.Draw(probability)))
      stall.methods.insert(method);
  }
  if (random_.Draw(0.4)) {
    const std::vector<Process*> processes = ListProcesses();
    stall.process = random_.Choose(processes);
  }
  stall.includes_requests = random_.Draw(0.7);
  stall.includes_responses = !stall.includes_requests || random_.Draw(0.3);
  stall.end = GetNow() + DrawDuration();
  stall.jitter = random_.ChooseOneOf<Duration>({1ms, 100ms, 2s});
  return RunStall(std::move(stall));
}

// Claims expire although their movers finish, so the completions of old attempts arrive while later ones run.
Task<> FaultInjector::StallCompletions() {
  Stall stall;
  stall.methods = {methods::kRenew.id, methods::kComplete.id};
  stall.includes_requests = true;
  stall.includes_responses = false;
  stall.end = GetNow() + random_.GetDuration(kClaimTimeout, 2 * kClaimTimeout);
  stall.jitter = 1s;
  return RunStall(std::move(stall));
}

Task<> FaultInjector::RunStall(Stall stall) {
  LogFault(
      fmt::format("methods {} stall for {} ms", fmt::join(stall.methods, " "), ToMilliseconds(stall.end - GetNow())),
      stall.process == nullptr ? world_.GetMainProcess() : *stall.process);
  const auto position = stalls_.insert(stalls_.end(), stall);
  const absl::Cleanup undo = [&] { stalls_.erase(position); };
  co_await SleepUntil(stall.end);
}

Duration FaultInjector::GetMessageDelay(const Message& message) {
  Duration delay = GetStallDelay(message) + GetSlowClientDelay(message);
  for (SlowProcess& server : slow_servers_) delay += server.GetDelay(message);
  return delay;
}

Duration FaultInjector::GetStallDelay(const Message& message) {
  for (const Stall& stall : stalls_) {
    if (stall.methods.contains(message.method) &&
        (message.response_status == nullptr ? stall.includes_requests : stall.includes_responses) &&
        (stall.process == nullptr || stall.process == &message.source || stall.process == &message.target)) {
      return std::max(stall.end - world_.GetNow(), Duration(0)) + random_.GetDuration(0ns, stall.jitter);
    }
  }
  return 0ns;
}

Task<> FaultInjector::JumpWallClock() {
  Process& process = ChooseServer();
  const Duration limit = random_.ChooseOneOf<Duration>({2s, 1h, 30 * 24h});
  const Duration offset = random_.GetDuration(-limit, limit);
  LogFault(fmt::format("wall clock jump of {} ms", ToMilliseconds(offset)), process);
  process.JumpWallClock(offset);
  const absl::Cleanup undo = [&] { process.JumpWallClock(-offset); };
  co_await Sleep(DrawDuration());
}

Task<> FaultInjector::DegradeDisk() {
  Process& server = ChooseServer();
  SimDisk& disk = ChooseDisk(server);
  DiskConditions& conditions = disk.GetConditions();
  const absl::Cleanup undo = [&] { conditions = context_.scenario.disk; };
  switch (random_.GetBelow(4)) {
    case 0:
      conditions.sync_latency = random_.ChooseOneOf<Duration>({100ms, 500ms, 3s});
      conditions.latency = random_.Draw(0.5) ? conditions.sync_latency / 4 : conditions.latency;
      LogFault("slow disk", server);
      break;
    case 1:
      conditions.capacity_bytes = disk.GetUsedBytes() + random_.GetBelow(4 * kKiB);
      context_.monitor.NoteFullDisk();
      has_shrunk_data_disk_ |= server.GetRole() == kDataRole;
      LogFault("full disk", server);
      break;
    case 2:
      conditions.sync_error_probability = random_.ChooseOneOf({0.05, 0.5, 1.0});
      LogFault("failing syncs", server);
      break;
    default:
      conditions.write_error_probability = random_.ChooseOneOf({0.05, 0.5, 1.0});
      LogFault("failing writes", server);
  }
  co_await Sleep(DrawDuration());
}

Task<> FaultInjector::ReplaceDisk() {
  Process* server = ChooseServerToDamage();
  // Without its index a node would format the empty mount point, and an operator would have to replace that disk.
  if (server == nullptr || unmounting_servers_.contains(server)) co_return;
  const bool is_wiped = random_.Draw(0.4);
  LogFault(is_wiped ? "wiped disk" : "rolled-back disk", *server);
  server->Crash();
  server->GetDisk().RestoreImage(is_wiped ? DiskImage() : images_[server->GetNodeId()]);
  co_await KeepDown(*server);
  if (server->GetRole() != kMetaRole) co_return;
  co_await WaitForRecovery();
  damaged_servers_.erase(kMetaRole);
}

Task<> FaultInjector::CorruptDisk() {
  Process* server = ChooseServerToDamage();
  if (server == nullptr) co_return;
  SimDisk& disk = ChooseDisk(*server);
  if (server->GetRole() == kMetaRole) corrupted_meta_nodes_.insert(server->GetNodeId());
  if (random_.Draw(0.3)) {
    LogFault("failing reads", *server);
    const absl::Cleanup undo = [&disk] { disk.GetConditions().read_error_probability = 0; };
    disk.GetConditions().read_error_probability = random_.ChooseOneOf({0.1, 1.0});
    co_await Sleep(DrawDuration());
    co_return;
  }
  if (server->GetRole() == kArchiveRole) has_corrupted_archive_ = true;
  for (const std::string& path : disk.ListAllFiles()) {
    const uint64_t size = disk.FindFile(path)->GetVisible().GetSize();
    for (uint64_t count = size == 0 ? 0 : random_.GetBelow(3); count > 0; --count) {
      const uint64_t offset = random_.GetBelow(size);
      LogFault(fmt::format("flipped bit at offset {} of {}", offset, path), *server);
      disk.FlipBit(path, offset, random_.GetBelow(8));
    }
  }
}

// The record is in no table, so the replica's answers stay right until it is rebuilt. A checkpoint can spread it.
Task<> FaultInjector::DivergeReplica() {
  const std::string key = "~stray";
  const pb::ClusterMap map = MakeInitialMap(context_.scenario.config);
  const auto group = static_cast<ShardId>(random_.GetBelow(map.groups_size()));
  const std::vector<NodeId> hosts = GetGroupHosts(map, group);
  const std::string path = fmt::format("shard-{}", group);
  Process& server = world_.GetNode(random_.Choose(hosts));
  MemoryStore* store = server.GetDisk().FindStore(path);
  if (store == nullptr) co_return;
  LogFault("stray record in " + path, server);
  has_diverged_replica_ = true;
  WriteBatch batch;
  batch.Put(key, std::to_string(fault_count_));
  store->Write(batch);
  // An image with the record would bring it back during a later fault.
  const absl::Cleanup replace_images = [&] {
    for (const NodeId node : hosts) images_[node] = world_.GetNode(node).GetDisk().TakeImage();
  };
  const auto get_record = [&](NodeId node) {
    const MemoryStore* replica = world_.GetNode(node).GetDisk().FindStore(path);
    return replica == nullptr ? "absent store" : replica->Get(key);
  };
  const auto differs = [&](NodeId node) { return get_record(node) != get_record(hosts.front()); };
  for (const TimePoint deadline = GetNow() + kRebuildBound; std::ranges::any_of(hosts, differs);
       co_await Sleep(100ms)) {
    if (GetNow() > deadline) ReportViolation("{} of {} is not rebuilt", path, server.GetName());
  }
}

Task<> FaultInjector::FailClient() {
  const size_t index = random_.GetBelow(workload_.GetClientCount());
  if (!faulty_clients_.insert(index).second) co_return;
  Process& process = workload_.GetProcess(index);
  workload_.GetApplication(index).SetFaulty(true);
  const absl::Cleanup undo = [&] {
    faulty_clients_.erase(index);
    process.IsRunning() ? workload_.GetApplication(index).SetFaulty(false) : workload_.StartClient(index);
  };
  switch (random_.GetBelow(4)) {
    case 0:
      LogFault("power loss", process);
      process.Crash();
      co_await Sleep(DrawDuration());
      break;
    case 1:
      co_await KeepPaused(process, DrawDuration());
      break;
    case 2:
      co_await KeepClientSlow(process);
      break;
    default:
      LogFault("isolation", process);
      co_await KeepBlocked({&process}, servers_, /*is_one_way=*/false);
  }
}

// As over TCP, a lost packet is a late message.
Task<> FaultInjector::KeepClientSlow(const Process& process) {
  const SlowClient slowness{.delay = random_.ChooseOneOf<Duration>({150ms, 500ms, 2s}),
                            .probability = random_.ChooseOneOf({0.3, 1.0}),
                            .receives_late = random_.Draw(0.5)};
  LogFault(fmt::format("{} of the messages {} ms late", slowness.probability, ToMilliseconds(slowness.delay)), process);
  slow_clients_[&process] = slowness;
  const absl::Cleanup undo = [&] { slow_clients_.erase(&process); };
  co_await Sleep(DrawDuration());
}

Duration FaultInjector::GetSlowClientDelay(const Message& message) {
  for (const Process* process : {&message.source, &message.target}) {
    const auto client = slow_clients_.find(process);
    if (client == slow_clients_.end() || client->second.receives_late != (process == &message.target)) continue;
    if (random_.Draw(client->second.probability)) return client->second.delay;
  }
  return 0ns;
}

Task<> FaultInjector::FreezeArchive() {
  co_await Sleep(random_.GetDuration(0s, context_.scenario.duration / 2));
  const uint32_t roles = random_.ChooseOneOf<uint32_t>({kArchiveRole, kMoverRole, kArchiveRole | kMoverRole});
  TaskScope pauses;
  for (Process* server : servers_) {
    if ((server->GetRole() & roles) != 0) pauses.Spawn(KeepPaused(*server, context_.scenario.duration));
  }
  co_await pauses.WaitUntilAtMost(0);
}

// None of these changes a stored object, so they may strike all nodes at once.
Task<> FaultInjector::DegradeBackends() {
  std::vector<NodeId> nodes = ListAllNodes(context_.scenario.config, kArchiveRole);
  if (random_.Draw(0.5)) nodes = {random_.Choose(nodes)};
  BackendConditions conditions = context_.scenario.backend;
  const std::vector<std::pair<std::string_view, std::function<void()>>> faults = {
      {"outage", [&] { conditions.is_down = true; }},
      {"bare mount point", [&] { conditions.looks_empty = true; }},
      {"bare mount point of the volumes", [&] { conditions.hides_volumes = true; }},
      {"errors", [&] { conditions.error_probability = 0.3; }},
      {"short transfers", [&] { conditions.short_transfer_probability = 0.5; }},
      {"corrupt transfers", [&] { conditions.corrupt_transfer_probability = 0.5; }},
      {"false absences", [&] { conditions.false_absence_probability = 0.3; }},
      {"downloads of zeros", [&] { conditions.returns_zeros = true; }},
      {"slow calls", [&] { conditions.latency = conditions.recall_latency = 3s; }}};
  const auto& [name, apply] = random_.Choose(faults);
  apply();
  for (const NodeId node : nodes) {
    LogFault(fmt::format("back end: {}", name), world_.GetNode(node));
    world_.GetNode(node).GetObjectStore().GetConditions() = conditions;
  }
  const absl::Cleanup undo = [&] {
    for (const NodeId node : nodes) world_.GetNode(node).GetObjectStore().GetConditions() = context_.scenario.backend;
  };
  co_await Sleep(DrawDuration());
}

Task<> FaultInjector::DamageBackend() {
  Process* server = ChooseServerToDamage();
  if (server == nullptr || server->GetObjectStore().GetObjects().empty()) co_return;
  std::map<std::string, std::string>& objects = server->GetObjectStore().GetObjects();
  auto& [name, content] = random_.Choose(objects);
  if (content.empty() || !(IsVolumeObject(name) || name.ends_with(".index"))) co_return;
  has_corrupted_archive_ = true;
  const uint64_t offset = random_.GetBelow(content.size());
  const uint64_t kind = random_.GetBelow(3);
  LogFault(fmt::format("{} at offset {} of {}", std::array{"flipped bit", "truncation", "loss"}[kind], offset, name),
           *server);
  if (kind == 0) content[offset] ^= 1;
  if (kind == 1) content.resize(offset);
  if (kind == 2) objects.erase(std::string(name));
}

// A lone metadata server is a single point of failure.
bool FaultInjector::IsSpared(const Process& server) const {
  return context_.scenario.fault_profile == FaultProfile::kSingle && server.GetRole() == kMetaRole &&
         GetNodesWithRole(context_.scenario.config, kMetaRole).size() == 1;
}

Process& FaultInjector::ChooseServer() {
  const std::vector<NodeId> preferred = ListAllNodes(context_.scenario.config, context_.scenario.faultiest_role);
  Process* server = std::exchange(next_victim_, nullptr);
  while (server == nullptr || IsSpared(*server)) {
    server = random_.Draw(0.6) ? &world_.GetNode(random_.Choose(preferred)) : random_.Choose(servers_);
  }
  return *server;
}

// A data or archive node cannot report that it has repaired a loss that it has not found yet, so under load all
// losses of those roles are on one node.
Process* FaultInjector::ChooseServerToDamage() {
  Process& server = ChooseServer();
  const Role role = server.GetRole();
  if (GetNodesWithRole(context_.scenario.config, role).size() == 1) return nullptr;
  const auto [damaged, is_first_loss] = damaged_servers_.emplace(role, &server);
  if (!is_first_loss && (role == kMetaRole || damaged->second != &server)) return nullptr;
  if (role == kArchiveRole) context_.monitor.NoteDamagedArchive();
  return &server;
}

Duration FaultInjector::DrawDuration() {
  return random_.GetDuration(1ms, context_.scenario.max_fault_duration / random_.ChooseOneOf({1, 1, 4, 50}));
}

Task<> FaultInjector::KeepDown(Process& server) {
  const auto hold = held_down_nodes_.insert(server.GetNodeId());
  const absl::Cleanup undo = [&] {
    held_down_nodes_.erase(hold);
    spdlog::warn("starting {}", server.GetName());
    if (!server.IsRunning()) server.Start();
  };
  co_await Sleep(DrawDuration());
}

Task<> FaultInjector::KeepPaused(Process& process, Duration duration) {
  LogFault(fmt::format("pause for {} ms", ToMilliseconds(duration)), process);
  process.Pause();
  const absl::Cleanup undo = [&process] { process.Resume(); };
  co_await Sleep(duration);
}

Task<> FaultInjector::KeepBlocked(std::vector<Process*> sources, std::vector<Process*> targets, bool is_one_way,
                                  Duration min_duration) {
  const auto update_links = [&](void (Fabric::*update)(const Process&, const Process&)) {
    for (const Process* source : sources) {
      for (const Process* target : targets) {
        (world_.GetFabric().*update)(*source, *target);
        if (!is_one_way) (world_.GetFabric().*update)(*target, *source);
      }
    }
  };
  update_links(&Fabric::Block);
  const absl::Cleanup undo = [&] { update_links(&Fabric::Unblock); };
  co_await Sleep(min_duration + DrawDuration());
  spdlog::warn("a partition heals");
}

std::vector<Process*> FaultInjector::ListProcesses() {
  std::vector<Process*> processes = servers_;
  for (size_t index = 0; index < workload_.GetClientCount(); ++index) processes.push_back(&workload_.GetProcess(index));
  return processes;
}

void FaultInjector::LogFault(std::string_view fault, const Process& process) {
  ++fault_count_;
  spdlog::warn("fault: {}: {}", process.GetName(), fault);
}

}  // namespace firn::sim
