#include "backup/accept_history.h"

#include "backup/reconcile.h"

namespace firn::backup {
namespace {

// Another shard may have kept what was written below a directory after a lost change had closed it.
Task<Status> CloseRestrictedDirectories(RecoveryRun& run) {
  if (run.GetStates().size() == 1) co_return Status();
  std::map<ShardId, pb::RecoveryCommand::Reconcile> commands;
  for (const auto& [shard, state] : run.GetStates()) {
    for (const uint64_t directory : state.restricted_directories()) commands[shard].add_closed_directories(directory);
    if (state.unknown_restriction_count() != 0) commands[GetShard(kRootFid)].add_closed_directories(kRootFid);
  }
  for (auto& [shard, command] : commands) FIRN_CO_RETURN_IF_ERROR(co_await run.Reconcile(shard, std::move(command)));
  co_return Status();
}

}  // namespace

Task<Result<std::vector<ShardId>>> AcceptHistory(Network& network, const ClusterConfig& config,
                                                 bool allows_empty_shards, Report& report) {
  Context context(network, config, [](std::string_view, uint64_t, uint64_t) {});
  RecoveryRun run(context, report);
  const Result<RecoveryRun::Statuses> statuses = co_await run.FetchStatuses(
      {.allows_empty_shards = allows_empty_shards, .uses_former_replicas = true}, /*backup_map=*/nullptr);
  FIRN_CO_RETURN_IF_ERROR(statuses);
  std::vector<ShardId> halted_shards;
  for (const auto& [shard, status] : *statuses) {
    const pb::RecoveryState& state = status.state();
    const bool has_begun =
        state.phase() == pb::RecoveryState::LOADING || state.phase() == pb::RecoveryState::RECONCILING;
    if (has_begun && !state.is_rollback()) {
      co_return Status(pb::NOT_PERMITTED,
                       fmt::format("shard {} is being restored; run `firn backup restore` again", shard));
    }
    if (has_begun || status.has_conflict()) halted_shards.push_back(shard);
  }
  if (halted_shards.empty()) {
    for (const auto& [shard, status] : *statuses) {
      if (status.state().is_rollback() && status.state().has_totals()) run.IncludeFinishedShard(shard, status.state());
    }
    FIRN_CO_RETURN_IF_ERROR(co_await run.Finish());
    co_return halted_shards;
  }
  // The names of any shard can refer to the inodes of a halted one, and the reverse.
  pb::RecoveryCommand::Begin begin;
  begin.set_is_rollback(true);
  begin.set_joins_rollback(true);
  FIRN_CO_RETURN_IF_ERROR(co_await context.RunForEachShard([&](ShardId shard) { return run.Begin(shard, begin); }));
  FIRN_CO_RETURN_IF_ERROR(co_await FinishTransactions(run));
  // Only the files whose content is gone take a newer copy.
  FIRN_CO_RETURN_IF_ERROR(co_await VerifyFiles(run, 0));
  FIRN_CO_RETURN_IF_ERROR(co_await AdoptCopies(run));
  FIRN_CO_RETURN_IF_ERROR(co_await CloseRestrictedDirectories(run));
  FIRN_CO_RETURN_IF_ERROR(co_await RepairPartitions(run));
  FIRN_CO_RETURN_IF_ERROR(co_await RepairNames(run));
  FIRN_CO_RETURN_IF_ERROR(co_await ResolveFindings(run));
  FIRN_CO_RETURN_IF_ERROR(co_await run.Finish());
  co_return halted_shards;
}

}  // namespace firn::backup
