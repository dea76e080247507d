#pragma once

#include <map>
#include <memory>
#include <optional>

#include "meta/server/leader_core.h"

namespace firn::meta {

// A transaction that reads a split directory locks all of its partitions. So only one runs at a time, and it answers
// every request that arrived before it began. A request thus waits for two of them, however many clients ask.
class SharedReadings {
 public:
  // Runs `transaction`, unless that of another request provides the result.
  Task<Result<LeaderCore::Applied>> ReadDirectory(Fid directory, Task<Result<LeaderCore::Applied>> transaction);

 private:
  using SharedResult = std::shared_ptr<std::optional<LeaderCore::Applied>>;

  std::map<Fid, Notifier> running_transactions_;
  std::multimap<Fid, SharedResult> waiting_results_;
};

}  // namespace firn::meta
