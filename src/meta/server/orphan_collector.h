#pragma once

#include <absl/container/btree_set.h>

#include "meta/server/leader_core.h"

namespace firn::meta {

// Deletes unlinked files once no session has them open. Those that stay open count as usage again.
class OrphanCollector {
 public:
  explicit OrphanCollector(LeaderCore& core);

  void HandleEffects(const Effects& effects);

 private:
  Task<> Run();
  Task<> CollectClosedOrphans();
  // Charges those of `candidates` that still exist.
  Task<> ChargeOrphans(std::vector<Fid> candidates);

  LeaderCore& core_;
  absl::btree_set<Fid> orphans_;
  Notifier orphan_added_;
  TaskScope tasks_;
};

}  // namespace firn::meta
