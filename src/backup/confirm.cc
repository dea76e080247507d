#include "backup/confirm.h"

namespace firn::backup {

Task<Result<bool>> ConfirmRecovery(Network& network, const ClusterConfig& config) {
  Context context(network, config, [](std::string_view, uint64_t, uint64_t) {});
  FIRN_CO_RETURN_IF_ERROR(co_await context.FetchLatestMap());
  FIRN_CO_RETURN_IF_ERROR(co_await context.CheckNoShardIsHalted());
  const Result<Context::Statuses> statuses = co_await context.FetchStatuses({});
  FIRN_CO_RETURN_IF_ERROR(statuses);
  bool has_recovery = false;
  for (const auto& [shard, status] : *statuses) {
    if (status.generation() == 0) continue;
    has_recovery = true;
    pb::RecoveryCommand command;
    command.set_confirm_generation(status.generation());
    FIRN_CO_RETURN_IF_ERROR(co_await context.CallShard(shard, methods::kRecover, command));
  }
  // A shard that has halted meanwhile has ignored the command.
  FIRN_CO_RETURN_IF_ERROR(co_await context.CheckNoShardIsHalted());
  co_return has_recovery;
}

}  // namespace firn::backup
