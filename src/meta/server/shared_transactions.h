#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "meta/server/leader_core.h"

namespace firn::meta {

// The transactions that remove a directory, or read or change all partitions of one, exclude each other. So they queue
// here, where they hold no intent, and each also answers the equal requests that arrived before it began, if they can
// take effect at the same instant. Any number of equal requests then wait for two transactions.
class SharedTransactions {
 public:
  explicit SharedTransactions(LeaderCore& core) : core_(core) {}

  // The directory in whose queue the transaction of `steps` belongs, or 0.
  static Fid GetDirectory(const Steps& steps);

  // Runs `transaction`, which executes `command`, unless that of another request provides the result.
  Task<Result<LeaderCore::Applied>> Run(pb::Command& command, Task<Result<LeaderCore::Applied>> transaction);

 private:
  struct Waiter {
    std::string signature;
    std::optional<LeaderCore::Applied> shared;
  };

  Task<Result<LeaderCore::Applied>> AdoptResult(pb::Command& command, LeaderCore::Applied shared);

  LeaderCore& core_;
  std::map<Fid, Notifier> running_transactions_;
  std::multimap<Fid, std::shared_ptr<Waiter>> waiters_;
};

}  // namespace firn::meta
