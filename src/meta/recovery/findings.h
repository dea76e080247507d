#pragma once

#include <string_view>

#include "proto/recovery.pb.h"

namespace firn::meta {

// The lost_found_path of a partly lost file until it has its name.
inline constexpr std::string_view kPendingLostFoundPath = "/lost+found";

// Whether a restore moves the file to lost+found, because only some of its data is still stored. Reads of the rest fail
// with EIO. Any other DAMAGED file keeps its names.
inline bool IsPartlyLost(const pb::RecoveryFinding& finding) {
  return finding.kind() == pb::RecoveryFinding::DAMAGED && !finding.lost_found_path().empty();
}

}  // namespace firn::meta
