#pragma once

#include <map>

#include "admin/empty_groups.h"
#include "backup/report.h"
#include "meta/recovery/path_restrictions.h"
#include "proto/backup.pb.h"

namespace firn::backup {

// One run of `firn backup restore` or `firn accept-history`: the steps and the state that both have.
class RecoveryRun {
 public:
  using Statuses = Context::Statuses;

  RecoveryRun(Context& context, Report& report) : context_(context), report_(report) {}

  Context& GetContext() { return context_; }
  Report& GetReport() { return report_; }
  pb::RecoveryTotals& GetTotals() { return totals_; }
  uint64_t GetId() const { return id_; }
  // Of the map that FetchStatuses has found to be the newest.
  uint64_t GetMapVersion() const { return map_version_; }
  // The last known states of the shards that this run has begun or included.
  const std::map<ShardId, pb::RecoveryState>& GetStates() const { return states_; }
  // Those of them that have not finished.
  std::vector<ShardId> ListUnfinishedShards() const;

  // Finds the newest cluster map, and restarts the groups that cannot elect a leader under it. Returns the status of
  // each shard once every storage node of that map has reported to it. `backup_map` is as for FindNewestMap.
  Task<Result<Statuses>> FetchStatuses(OutdatedGroupPolicy policy, const pb::ClusterMap* backup_map);

  // Begins the recovery of `shard`, or takes it over, after which the commands of an earlier run have no effect.
  Task<Status> Begin(ShardId shard, pb::RecoveryCommand::Begin begin);
  // For a shard that an earlier run has finished, and whose findings it may not have reported.
  void IncludeFinishedShard(ShardId shard, const pb::RecoveryState& state);

  // Both fail if another run has taken the shard over.
  Task<Result<pb::RecoveryResult>> Apply(ShardId shard, pb::RecoveryCommand command);
  Task<Result<pb::RecoveryResult>> Reconcile(ShardId shard, pb::RecoveryCommand::Reconcile reconcile);

  // Reports the findings and the totals, and returns once the shards serve.
  Task<Status> Finish();

  // Reads the directories although the shards are halted.
  meta::PathRestrictionReader MakePathReader();

 private:
  Task<Result<pb::DescribeDirectoriesResponse>> DescribeDirectories(ShardId shard,
                                                                    pb::DescribeDirectoriesRequest request);
  Task<Status> FinishShard(ShardId shard);

  Context& context_;
  Report& report_;
  const uint64_t id_ = GetRandom() | 1;
  uint64_t map_version_ = 0;
  std::map<ShardId, pb::RecoveryState> states_;
  pb::RecoveryTotals totals_;
};

}  // namespace firn::backup
