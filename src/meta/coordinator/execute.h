#pragma once

#include "meta/leader_context.h"

namespace firn::meta::hsm {

// Proposes `hsm_command` and returns its result once it is applied. An error means that it was not proposed.
inline Task<Result<pb::HsmResult>> ExecuteCommand(LeaderContext& context, pb::HsmCommand hsm_command) {
  pb::Command command;
  *command.mutable_hsm() = std::move(hsm_command);
  Result<pb::CommandResult> result = co_await context.Execute(std::move(command));
  FIRN_CO_RETURN_IF_ERROR(result);
  co_return std::move(*result->mutable_hsm());
}

}  // namespace firn::meta::hsm
