#include "backup/recovery_run.h"

#include "admin/map_survey.h"
#include "backup/reconcile.h"
#include "meta/recovery/methods.h"

namespace firn::backup {

std::vector<ShardId> RecoveryRun::ListUnfinishedShards() const {
  std::vector<ShardId> shards;
  for (const auto& [shard, state] : states_) {
    if (state.phase() != pb::RecoveryState::FINISHED) shards.push_back(shard);
  }
  return shards;
}

Task<Result<RecoveryRun::Statuses>> RecoveryRun::FetchStatuses(OutdatedGroupPolicy policy,
                                                               const pb::ClusterMap* backup_map) {
  FIRN_CO_RETURN_IF_ERROR(co_await FindNewestMap(context_.GetNetwork(), context_.GetConfig(), backup_map));
  FIRN_CO_RETURN_IF_ERROR(co_await RestartOutdatedGroups(context_.GetNetwork(), context_.GetConfig(), policy));
  FIRN_CO_RETURN_IF_ERROR(co_await context_.FetchLatestMap());
  map_version_ = context_.GetMap()->version();
  FIRN_CO_RETURN_IF_ERROR(co_await WaitUntilStorageNodesHaveMap(context_.GetNetwork(), context_.GetConfig()));
  pb::RecoveryStatusRequest request;
  request.set_map_version(map_version_);
  co_return co_await context_.FetchStatuses(request);
}

Task<Status> RecoveryRun::Begin(ShardId shard, pb::RecoveryCommand::Begin begin) {
  pb::RecoveryCommand command;
  *command.mutable_begin() = std::move(begin);
  co_return (co_await Apply(shard, std::move(command))).status();
}

void RecoveryRun::IncludeFinishedShard(ShardId shard, const pb::RecoveryState& state) {
  states_[shard] = state;
  if (state.has_totals()) totals_ = state.totals();
}

Task<Result<pb::RecoveryResult>> RecoveryRun::Apply(ShardId shard, pb::RecoveryCommand command) {
  command.set_run_id(id_);
  Result<pb::RecoveryResult> result = co_await context_.CallShard(shard, methods::kRecover, command);
  FIRN_CO_RETURN_IF_ERROR(result);
  if (result->state().run_id() != id_) {
    co_return Status(pb::NOT_PERMITTED, fmt::format("another command has changed shard {} meanwhile; if none is "
                                                    "running now, run this one again",
                                                    shard));
  }
  states_[shard] = result->state();
  co_return result;
}

Task<Result<pb::RecoveryResult>> RecoveryRun::Reconcile(ShardId shard, pb::RecoveryCommand::Reconcile reconcile) {
  pb::RecoveryCommand command;
  *command.mutable_reconcile() = std::move(reconcile);
  return Apply(shard, std::move(command));
}

meta::PathRestrictionReader RecoveryRun::MakePathReader() {
  return meta::PathRestrictionReader(std::bind_front(&RecoveryRun::DescribeDirectories, this));
}

Task<Result<pb::DescribeDirectoriesResponse>> RecoveryRun::DescribeDirectories(ShardId shard,
                                                                               pb::DescribeDirectoriesRequest request) {
  request.set_is_for_recovery(true);
  co_return co_await context_.CallShard(shard, methods::kDescribeDirectories, request);
}

Task<Status> RecoveryRun::FinishShard(ShardId shard) {
  pb::RecoveryCommand command;
  *command.mutable_finish_with_totals() = totals_;
  FIRN_CO_RETURN_IF_ERROR(co_await Apply(shard, std::move(command)));
  co_return co_await context_.CheckIsNotHalted(shard);
}

Task<Status> RecoveryRun::Finish() {
  FIRN_CO_RETURN_IF_ERROR(co_await ReportFindings(*this));
  FIRN_CO_RETURN_IF_ERROR(report_.Finish(totals_));
  FIRN_CO_RETURN_IF_ERROR(
      co_await Context::RunForShards(ListUnfinishedShards(), [this](ShardId shard) { return FinishShard(shard); }));
  // While the findings exist, a repeat of the command reaches this step again.
  if (!states_.empty() && states_.begin()->second.is_rollback())
    FIRN_CO_RETURN_IF_ERROR(co_await RepairProjects(context_));
  // The report is complete and the shards serve, so findings that stay cost only their space.
  pb::RecoveryCommand command;
  command.set_drop_findings(true);
  for (const auto& [shard, state] : states_)
    std::ignore = co_await context_.CallShard(shard, methods::kRecover, command);
  co_return Status();
}

}  // namespace firn::backup
