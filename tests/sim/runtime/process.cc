#include "sim/runtime/process.h"

#include <tuple>

#include <spdlog/spdlog.h>

#include "sim/runtime/world.h"

namespace firn::sim {

Process::Process(World& world, ProcessOptions options)
    : world_(world),
      role_(options.role),
      start_service_(std::move(options.start_service)),
      group_{.name = std::move(options.name), .clock = options.clock},
      disk_(world.GetRandom()),
      environment_{.config = std::move(options.config), .node = options.node, .disk = &disk_} {
  group_.is_abort_expected = [this](std::string_view message) {
    return are_aborts_allowed_ || (disk_.HasInjectedFault() && !message.starts_with("check failed"));
  };
  environment_.get_data_disk = [this](const std::string& path) -> Disk& { return GetDataDisk(path); };
  group_.handle_abort = [this] { HandleAbort(); };
  for (size_t reactor = 0; reactor < options.reactor_count; ++reactor) {
    SimLoop& loop = loops_.emplace_back(world.GetScheduler(), group_);
    environment_.reactors.push_back({&loop, &networks_.emplace_back(world.GetFabric(), *this, loop)});
  }
  if (role_ != kMetaRole) return;
  SimLoop& loop = loops_.emplace_back(world.GetScheduler(), group_);
  environment_.log_reactor = {&loop, &networks_.emplace_back(world.GetFabric(), *this, loop)};
}

SimDisk& Process::GetDataDisk(const std::string& path) {
  const auto [entry, is_new] = data_disks_.try_emplace(path, disk_.GetRandomSource());
  if (is_new) entry->second.GetConditions() = disk_.GetConditions();
  return entry->second;
}

std::vector<SimDisk*> Process::ListDisks() {
  std::vector<SimDisk*> disks = {&disk_};
  for (auto& [path, disk] : data_disks_) disks.push_back(&disk);
  return disks;
}

void Process::Spawn(Task<> task, size_t reactor) {
  FIRN_CHECK(IsRunning(), "{} is down", GetName());
  loops_[reactor].Post([this, task = std::move(task)]() mutable { state_->tasks.Spawn(std::move(task)); });
}

void Process::Crash(UnsyncedFate fate) {
  Stop();
  for (SimDisk* disk : ListDisks()) disk->LosePower(fate);
}

void Process::Kill() {
  if (!IsRunning()) return;
  Stop();
  disk_.DropUnsyncedBatches(UnsyncedFate::kRandom);
  world_.BreakConnections(GetNodeId());
}

void Process::Start() {
  FIRN_CHECK(!IsRunning(), "{} is already running", GetName());
  for (SimLoop& loop : loops_) loop.DropCallbacks();
  state_ = std::make_unique<State>();
  start_status_ = {};
  if (start_service_) Spawn(StartService());
}

void Process::Restart(UnsyncedFate fate) {
  Crash(fate);
  Start();
}

void Process::Resume() {
  group_.is_paused = false;
  for (SimLoop& loop : loops_) loop.RequeueDeferredEvents();
}

Task<> Process::StartService() {
  Result<std::unique_ptr<Service>> service = co_await start_service_(environment_);
  if (service.ok()) {
    state_->service = std::move(*service);
    co_return;
  }
  spdlog::error("failed to start: {}", service.status().ToString());
  start_status_ = service.status();
  // Nothing of this process runs before the exit, which has to come from outside its callbacks.
  Pause();
  world_.GetMainProcess().GetLoop().Schedule(0ns, [this] {
    if (!start_status_.ok()) Kill();
  });
}

void Process::Stop() {
  FIRN_CHECK(SimLoop::GetRunningGroup() != &group_, "{} cannot stop itself", GetName());
  const CurrentLoopScope scope(loops_.front());
  if (const std::unique_ptr<State> state = std::move(state_)) {
    state->tasks.CancelAll();
    for (; !state->objects.empty(); state->objects.pop_back()) state->objects.back().reset();
  }
  for (size_t reactor = 0; reactor < loops_.size(); ++reactor) {
    EventLoop::SetCurrent(&loops_[reactor]);
    networks_[reactor].Reset();
  }
  for (SimLoop& loop : loops_) {
    EventLoop::SetCurrent(&loop);
    loop.DropCallbacks();
  }
  group_.is_paused = false;
}

void Process::HandleAbort() {
  ++abort_count_;
  // The interrupted coroutines are between suspension points, so they cannot be destroyed.
  std::ignore = state_.release();
  state_ = std::make_unique<State>();
  Kill();
}

}  // namespace firn::sim
