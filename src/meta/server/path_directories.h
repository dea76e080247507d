#pragma once

#include <string>
#include <vector>

#include "meta/state/shard_state.h"

namespace firn::meta {

// Follows `names` from `start`, for GetInodeResponse.path_directories. Appends the leases that cover the result. As for
// a cached name, the client checks the search permissions.
void ReadPathDirectories(const ShardState& state, const pb::Attributes& start,
                         const google::protobuf::RepeatedPtrField<std::string>& names,
                         google::protobuf::RepeatedPtrField<pb::Attributes>& directories,
                         std::vector<pb::Lease>& leases);

}  // namespace firn::meta
