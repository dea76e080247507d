#pragma once

#include <set>

#include "client/client.h"
#include "sim/cluster/kernel_cache.h"
#include "sim/cluster/monitor.h"
#include "sim/cluster/scenario.h"

namespace firn::sim {

// What the parts of one run share.
struct RunContext {
  World& world;
  const Scenario& scenario;
  History& history;
  Monitor& monitor;
  int last_client_id = 0;
};

// Runs `task` for a random short time, and cancels it if it has not finished by then.
Task<> RunBriefly(Task<> task);

// One start of a client process. It makes calls through a production Client and records them in the history.
class Application {
 public:
  // Runs in `process`, which then owns the application.
  Application(RunContext& context, Process& process);

  // The result stays valid as long as the history.
  Task<const Operation*> Execute(Operation operation);

  // The promises of time and availability do not cover a call during which its own client was paused or cut off.
  // While the client reconnects, a call may fail, but must still end within 30 s.
  void SetFaulty(bool is_faulty);

  Client& GetClient() { return client_; }

 private:
  Task<Status> Call(const Caller& caller, Operation& operation);
  Task<Status> CallNamespace(const Caller& caller, Operation& operation);
  Task<Status> ReadInode(const Caller& caller, Operation& operation);
  Task<Result<InodeInfo>> LookUpAsKernel(const Caller& caller, Operation& operation);
  Task<Status> CreateFile(const Caller& caller, Operation& operation);
  Task<Status> Undelete(const Caller& caller, Operation& operation);
  Task<Status> Unlink(const Caller& caller, Operation& operation);
  Task<Status> AccessContent(const Caller& caller, Operation& operation);
  Task<> SetModificationTime(const Caller& caller, Operation& operation);
  Task<Status> WriteData(FileHandle handle, Operation& operation);
  Task<Status> TransferData(FileHandle handle, Operation& operation);
  Task<> ReadAndDiscard(FileHandle handle, const Operation& operation);
  Task<Status> RequestHsm(const Caller& caller, Operation& operation);
  Task<> KeepFileOpen(Operation& operation);

  RunContext& context_;
  Process& process_;
  int id_;
  KernelCache kernel_cache_;
  Client client_;
  std::set<Fid> changing_files_;
  TimePoint faulty_until_;
};

}  // namespace firn::sim
