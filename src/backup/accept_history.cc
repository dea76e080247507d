#include "backup/accept_history.h"

#include "backup/reconcile.h"

namespace firn::backup {

Task<Result<std::vector<ShardId>>> AcceptHistory(Network& network, const ClusterConfig& config,
                                                 bool allows_empty_shards, Report& report) {
  Context context(network, config, [](std::string_view, uint64_t, uint64_t) {});
  RecoveryRun run(context, report);
  const Result<RecoveryRun::Statuses> statuses =
      co_await run.FetchStatuses({.allows_empty_shards = allows_empty_shards, .uses_former_replicas = true});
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
    if (has_begun || status.has_conflict()) {
      halted_shards.push_back(shard);
    } else if (state.is_rollback() && state.has_totals()) {
      run.IncludeFinishedShard(shard, state);
    }
  }
  pb::RecoveryCommand::Begin begin;
  begin.set_is_rollback(true);
  FIRN_CO_RETURN_IF_ERROR(
      co_await Context::RunForShards(halted_shards, [&](ShardId shard) { return run.Begin(shard, begin); }));
  // Only the files whose content is gone take a newer copy.
  FIRN_CO_RETURN_IF_ERROR(co_await VerifyFiles(run, 0));
  FIRN_CO_RETURN_IF_ERROR(co_await AdoptCopies(run));
  FIRN_CO_RETURN_IF_ERROR(co_await ResolveFindings(run));
  FIRN_CO_RETURN_IF_ERROR(co_await run.Finish());
  co_return halted_shards;
}

}  // namespace firn::backup
