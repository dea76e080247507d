#pragma once

#include "proto/data.pb.h"
#include "rpc/method.h"

// Methods of a data node, on lane key 0. proto/data.proto gives the contracts.
namespace firn::methods {

inline constexpr Method<pb::WriteChunksRequest, pb::Empty> kWriteChunks{400, "WriteChunks", kClientRole | kMoverRole};
inline constexpr Method<pb::ReadChunkRequest, pb::ReadChunkResponse> kReadChunk{401, "ReadChunk",
                                                                                kClientRole | kMoverRole | kDataRole};
inline constexpr Method<pb::Empty, pb::DataNodeStatus> kGetDataNodeStatus{402, "GetDataNodeStatus",
                                                                          kClientRole | kMoverRole};
inline constexpr Method<pb::ListStoredChunksRequest, pb::ListStoredChunksResponse> kListStoredChunks{
    403, "ListStoredChunks", kClientRole};
inline constexpr Method<pb::FindChunksRequest, pb::FindChunksResponse> kFindChunks{404, "FindChunks", kDataRole};

}  // namespace firn::methods
