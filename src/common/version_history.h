#pragma once

#include "common/generation.h"
#include "proto/common.pb.h"

// Which earlier data_versions a file's content descends from. A metadata recovery or a rollback returns the file to an
// earlier version, and its next change skips the versions of the lost history.
namespace firn {

// A stored data_version has the generation that wrote it, of 15 bits, above these bits.
inline constexpr int kChangeCountBits = kEntryIndexBits - 15;

// Follows a change that has advanced `attributes` from `previous_version`.
void RecordGenerationEnd(uint64_t previous_version, pb::Attributes& attributes);

// False if the content lacks the change that made `data_version`, or if that is no longer known.
bool DescendsFromVersion(const pb::Attributes& attributes, uint64_t data_version);

}  // namespace firn
