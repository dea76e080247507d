#pragma once

#include "proto/inventory.pb.h"
#include "rpc/method.h"

// Methods of a shard's leader. Both only read.
namespace firn::methods {

inline constexpr Method<pb::ListGroupChunksRequest, pb::ListGroupChunksResponse> kListGroupChunks{
    370, "ListGroupChunks", kDataRole};
inline constexpr Method<pb::ListDigestsRequest, pb::ListDigestsResponse> kListDigests{371, "ListDigests", kArchiveRole};

}  // namespace firn::methods
