#pragma once

#include "cluster/import_methods.h"
#include "meta/leader_context.h"

// The handlers of cluster/import_methods.h.
namespace firn::meta::hsm {

Task<Result<pb::ImportedLines>> FindImportedLines(LeaderContext& context, const pb::ImportedLines& request);
Task<Result<pb::Empty>> RecordImportedLines(LeaderContext& context, const pb::ImportedLines& request);

}  // namespace firn::meta::hsm
