#pragma once

#include <map>
#include <set>

#include "sim/cluster/workload.h"

namespace firn::sim {

// Starts the whole metadata tier on empty or old disks for a while, which the Raft groups cannot notice, and then puts
// the right disks back. The checks that follow in the run show that nothing was destroyed.
class HistoryFaults {
 public:
  // Takes the old images at a random time of the load, which must start now.
  HistoryFaults(RunContext& context, Workload& workload);

  // Requires a quiescent cluster. Clients reach no metadata node meanwhile, since the models know only one history.
  void RunOnWrongMetadata();

 private:
  using Images = std::map<NodeId, DiskImage>;

  Images TakeImages();
  Task<> TakeOldImages();
  // Returns the images that it has replaced.
  Images ReplaceDisks(Images images);
  void UpdateClientLinks(void (Fabric::*update)(const Process&, const Process&));
  std::set<ShardId> ListServingShards();

  RunContext& context_;
  Workload& workload_;
  World& world_;
  Process& observer_;
  Process& operator_;
  Images old_images_;
  TaskScope tasks_;
};

}  // namespace firn::sim
