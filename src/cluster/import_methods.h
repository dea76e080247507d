#pragma once

#include "proto/hsm.pb.h"
#include "rpc/method.h"

// Of a shard's leader, from kFormat5Level.
namespace firn::methods {

// Returns those of the lines that the shard has recorded.
inline constexpr Method<pb::ImportedLines, pb::ImportedLines> kFindImportedLines{360, "FindImportedLines", kClientRole};
// Idempotent.
inline constexpr Method<pb::ImportedLines, pb::Empty> kRecordImportedLines{361, "RecordImportedLines", kClientRole};

}  // namespace firn::methods
