#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/service.h"
#include "io/task_scope.h"
#include "sim/runtime/scheduler.h"
#include "sim/runtime/sim_backend.h"
#include "sim/runtime/sim_disk.h"
#include "sim/runtime/sim_network.h"

namespace firn::sim {

class World;

// A ServiceFactory, or a callable with state that returns such a task.
using ServiceStarter = Function<Task<Result<std::unique_ptr<Service>>>(Environment&)>;

struct ProcessOptions {
  std::string name;
  Role role = kClientRole;
  NodeId node = 0;  // Other processes can call it only if this is not 0.
  size_t reactor_count = 1;
  ClusterConfig config;
  ServiceStarter start_service;  // Optional. Runs at every start.
  ProcessClock clock;
};

// One simulated machine with one process on it. Its reactors, network endpoints and disk survive restarts.
class Process {
 public:
  Process(World& world, ProcessOptions options);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  const std::string& GetName() const { return group_.name; }
  Role GetRole() const { return role_; }
  NodeId GetNodeId() const { return environment_.node; }
  size_t GetReactorCount() const { return environment_.reactors.size(); }
  SimLoop& GetLoop(size_t reactor = 0) { return loops_[reactor]; }
  SimNetwork& GetNetwork(size_t reactor = 0) { return networks_[reactor]; }
  SimNetwork& FindNetwork(uint32_t reactor_key) {
    return reactor_key == kLogReactorKey ? networks_.back() : networks_[reactor_key % GetReactorCount()];
  }
  SimDisk& GetDisk() { return disk_; }
  // One of a data node's further disks. It is created at its first use, with the conditions of GetDisk.
  SimDisk& GetDataDisk(const std::string& path);
  // GetDisk, and then those.
  std::vector<SimDisk*> ListDisks();
  // Empty unless the process is an archive node that connects to it.
  SimObjectStore& GetObjectStore() { return object_store_; }
  Environment& GetEnvironment() { return environment_; }

  bool IsRunning() const { return state_ != nullptr; }
  bool IsPaused() const { return group_.is_paused; }

  // Null until the service has started, and while the process is down.
  template <typename T = Service>
  T* GetService() const {
    return state_ == nullptr ? nullptr : static_cast<T*>(state_->service.get());
  }
  // The error of the latest start, after which the process has exited.
  const Status& GetStartStatus() const { return start_status_; }

  // Runs `task` on a reactor, from the world's next event on. A crash cancels it.
  void Spawn(Task<> task, size_t reactor = 0);

  // Keeps `object` until the process ends, and then destroys it after the spawned tasks.
  template <typename T>
  T& Own(std::unique_ptr<T> object) {
    T& reference = *object;
    state_->objects.push_back(std::move(object));
    return reference;
  }

  // Calls `function` now, with a reactor as the current loop: to construct or call this process's objects.
  template <typename Callable>
  decltype(auto) Invoke(Callable function, size_t reactor = 0) {
    const CurrentLoopScope scope(loops_[reactor]);
    return function();
  }

  // Faults. A process cannot apply them to itself.

  // A power loss, also of a machine whose process is down. Peers learn of it by timeouts.
  void Crash(UnsyncedFate fate = UnsyncedFate::kRandom);
  // SIGKILL. Connections are reset. Unsynced file changes stay visible, and a later Crash can still drop them.
  void Kill();
  // The service starts as the world runs.
  void Start();
  void Restart(UnsyncedFate fate = UnsyncedFate::kRandom);
  // SIGSTOP and SIGCONT. Clocks go on, and messages wait.
  void Pause() { group_.is_paused = IsRunning(); }
  void Resume();
  void JumpWallClock(Duration offset) { group_.clock.wall_offset += offset; }

  // Once the disk has injected a fault, an AbortProcess that is not a failed FIRN_CHECK only kills this process.
  // After AllowAborts, every AbortProcess does.
  void AllowAborts() { are_aborts_allowed_ = true; }
  int GetAbortCount() const { return abort_count_; }

 private:
  // What one start of the process owns.
  struct State {
    std::unique_ptr<Service> service;
    std::vector<std::shared_ptr<void>> objects;
    TaskScope tasks;
  };

  Task<> StartService();
  void Stop();
  void HandleAbort();

  World& world_;
  Role role_;
  ServiceStarter start_service_;
  LoopGroup group_;
  std::deque<SimLoop> loops_;  // Of the reactors, and then of a metadata node's log.
  std::deque<SimNetwork> networks_;
  SimDisk disk_;
  std::map<std::string, SimDisk> data_disks_;
  SimObjectStore object_store_{disk_.GetRandomSource()};
  Environment environment_;
  Status start_status_;
  bool are_aborts_allowed_ = false;
  int abort_count_ = 0;
  std::unique_ptr<State> state_;
};

}  // namespace firn::sim
