#pragma once

#include <span>
#include <string>

#include "client/session_pool.h"

namespace firn {

// Asks for the leases that a kernel needs to pass through `directory`, and through those of its descendants along
// `names` that are on its shard. Only the fields that LEASE_PERM covers are current in the result.
Task<Result<pb::GetInodeResponse>> FetchPathDirectories(SessionPool& sessions, Fid directory,
                                                        std::span<const std::string> names, TimePoint deadline);

}  // namespace firn
