#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "sim/cluster/application.h"
#include "sim/cluster/lock_worker.h"

namespace firn::sim {

// The client processes and the random calls that they make. All draw from one short list of recently seen names.
class Workload {
 public:
  explicit Workload(RunContext& context);

  // Creates a few directories, released files, and perhaps a file that the next writes make worth compacting.
  Task<> PrepareFiles(Application& application);

  void Start();
  void Stop() { is_stopping_ = true; }
  // After Stop: true once every call of a live client has returned.
  bool IsIdle() const;

  size_t GetClientCount() const { return clients_.size(); }
  Process& GetProcess(size_t index) { return *clients_[index].process; }
  Application& GetApplication(size_t index) { return *clients_[index].application; }
  // Starts the process if it is down, and a new application in it.
  void StartClient(size_t index);

 private:
  struct ClientSlot {
    Process* process = nullptr;
    Application* application = nullptr;
    size_t task_count = 0;
  };
  struct KnownEntry {
    Fid parent = kRootFid;
    std::string name;
    Fid fid = 0;
    bool is_directory = false;
  };

  void Spawn(ClientSlot& client, Task<> task);
  static Task<> RunCounted(ClientSlot& client, Task<> task);
  Task<Fid> CreateFile(Application& application, size_t append_count);
  Task<> RunWorker(ClientSlot& client);
  Task<> ExecuteWatched(Application& application, Operation change);
  Task<> Watch(Application& application, std::vector<Operation> reads, std::weak_ptr<const Operation> change);
  Task<> ExecuteCancellable(Application& application, Operation operation);
  Task<> Execute(Application& application, Operation operation);

  Operation DrawOperation(OperationKind kind);
  void DrawContentArguments(Operation& operation);
  void LimitFileGrowth(Operation& append);
  KnownEntry DrawEntry(FunctionRef<bool(const KnownEntry&)> is_eligible);
  KnownEntry DrawNewName();
  Fid DrawDirectory();
  void Learn(const Operation& operation);
  void Remember(KnownEntry entry);

  RunContext& context_;
  Random& random_;
  std::vector<ClientSlot> clients_;
  std::vector<KnownEntry> known_entries_;
  std::map<Fid, uint64_t> appended_bytes_;
  HeldLocks held_locks_;
  bool is_stopping_ = false;
};

}  // namespace firn::sim
