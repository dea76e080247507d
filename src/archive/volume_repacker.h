#pragma once

#include <map>
#include <set>
#include <vector>

#include "archive/copy_repairer.h"
#include "archive/copy_transfer.h"
#include "rpc/server.h"

namespace firn {

// Selects sparse volumes, and moves the copies of these and of retired ones to other volumes of this node, a volume at
// a time. The queue is in the catalog. It erases nothing: VolumeStore reclaims a volume once it is empty.
// Serves ListVolumes and RepackVolumes. See journal/repacking.md.
class VolumeRepacker {
 public:
  VolumeRepacker(Network& network, const ClusterConfig& config, VolumeStore& store, ShardRouter& router,
                 CopyTransfer& transfer, CopyRepairer& repairer);

  void FillStatus(pb::ArchiveNodeStatus& status) const;

 private:
  struct RequestState {
    bool is_queued = false;
    TimePoint last_poll_time;
  };
  // An error that an immediate retry would not overcome.
  struct Failure {
    Status status;
    TimePoint retry_time;
  };

  Task<Result<pb::ListVolumesResponse>> ListVolumes(const pb::ListVolumesRequest& request);
  pb::VolumeInfo DescribeVolume(const VolumeEntry& volume) const;
  Task<Result<pb::RepackProgress>> HandleRequest(const pb::RepackVolumesRequest& request);
  Task<> QueueVolumes(pb::RepackVolumesRequest request);
  pb::RepackProgress GetProgress(const pb::RepackVolumesRequest& request);

  // Calls `visitor` without suspending between the read of a record and its visit.
  Task<> VisitSparseVolumes(uint32_t max_live_percent, Function<void(const VolumeEntry&)> visitor);
  Task<bool> IsNodeFull();
  Task<> WaitForNextSelection();
  Task<> RunBackgroundSelection();
  Task<> RunImportScans();

  bool HasRetirement() const;
  Task<> RunRepacks();
  std::vector<VolumeId> PlanRound();
  void RecordResult(VolumeId volume, const Status& status);
  Task<Status> MoveVolume(VolumeId volume);
  // Fails with NO_SPACE if a node lacks the space for those of `objects` that it is to copy.
  Task<Status> CheckSpaceForCopies(const std::vector<pb::ArchiveObject>& objects);
  // Those of `copies`, which are imported ones, whose objects would lack their full redundancy after a move. Starts
  // what they wait for.
  Task<Result<std::set<ObjectId>>> FindUnprotectedImports(const std::vector<CatalogEntry>& copies);
  Task<Status> MoveCopies(VolumeId volume, std::vector<CatalogEntry> copies);

  const ClusterConfig& config_;
  VolumeStore& store_;
  Catalog& catalog_;
  ShardRouter& router_;
  CopyTransfer& transfer_;
  CopyRepairer& repairer_;
  std::map<uint64_t, RequestState> requests_;  // By request_id.
  std::map<VolumeId, Failure> failures_;
  std::map<VolumeId, int> corruption_counts_;  // Consecutive attempts that ended with CORRUPTED.
  std::set<VolumeId> scanned_imports_;         // Retired imported volumes, all of whose copies are in the catalog.
  VolumeId current_volume_ = 0;  // It may be erased while the shards are still learning the new locations.
  uint64_t append_offset_ = 0;   // The size of the last target volume, by which the next batch finds it.
  uint64_t repacked_bytes_ = 0;
  bool needs_new_round_ = false;
  Notifier volume_queued_;
  TaskScope tasks_;
  RpcServer server_;
};

}  // namespace firn
