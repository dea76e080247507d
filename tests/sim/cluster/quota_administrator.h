#pragma once

#include <set>

#include "common/usage.h"
#include "sim/cluster/application.h"

namespace firn::sim {

// Makes and dissolves projects and changes limits at random while the load and the faults run, from a process that no
// fault touches.
class QuotaAdministrator {
 public:
  explicit QuotaAdministrator(RunContext& context);

  void Start();
  void Stop() { tasks_.CancelAll(); }

  // Lets the later phases of the run add files.
  void RemoveLimits();
  // Closes its sessions, whose polls would otherwise reach the wrong disks of HistoryFaults.
  void Shutdown();

 private:
  Task<> RunChanges();
  Task<> RemoveLimit(Account account);
  Fid DrawDirectory();

  RunContext& context_;
  Random& random_;
  Process& process_;
  Client& client_;
  std::set<Account> limited_accounts_;
  TaskScope tasks_;
};

}  // namespace firn::sim
