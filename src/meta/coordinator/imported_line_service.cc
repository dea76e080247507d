#include "meta/coordinator/imported_line_service.h"

#include "cluster/cluster_map.h"
#include "meta/batch_size.h"
#include "meta/coordinator/execute.h"
#include "meta/state/imported_lines.h"

namespace firn::meta::hsm {

Task<Result<pb::ImportedLines>> FindImportedLines(LeaderContext& context, const pb::ImportedLines& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("line_hashes", request.line_hashes_size()));
  FIRN_CO_RETURN_IF_ERROR(co_await context.ConfirmLeadership());
  pb::ImportedLines response;
  response.set_directory_hash(request.directory_hash());
  for (const uint64_t line_hash : request.line_hashes()) {
    if (HasImportedLine(context.GetState(), request.directory_hash(), line_hash)) response.add_line_hashes(line_hash);
  }
  if (auto owner = context.GetState().GetRecord<pb::Import::File>(MakeImportedOwnerKey(request.directory_hash())))
    *response.mutable_owner() = *std::move(owner);
  co_return response;
}

Task<Result<pb::Empty>> RecordImportedLines(LeaderContext& context, const pb::ImportedLines& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("line_hashes", request.line_hashes_size()));
  if (GetFeatureLevel(context.GetRouter().GetMap()) < kFormat5Level)
    co_return Status(pb::UNAVAILABLE, fmt::format("the shard's leader is below feature level {}", kFormat5Level));
  pb::HsmCommand command;
  *command.mutable_record_imported_lines() = request;
  FIRN_CO_RETURN_IF_ERROR(co_await ExecuteCommand(context, std::move(command)));
  co_return pb::Empty();
}

}  // namespace firn::meta::hsm
