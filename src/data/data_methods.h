#pragma once

#include "proto/data.pb.h"
#include "rpc/method.h"

namespace firn {

// A writer has this long to commit a chunk. Then its data nodes fence the epoch, and delete the chunk if it is garbage.
inline constexpr Duration kFenceDelay = 15s;

}  // namespace firn

// Methods of a data node, on reactor key 0. proto/data.proto gives the contracts.
namespace firn::methods {

inline constexpr Method<pb::WriteChunksRequest, pb::Empty> kWriteChunks{400, "WriteChunks", kClientRole | kMoverRole,
                                                                        MethodKind::kTransfer};
inline constexpr Method<pb::ReadChunkRequest, pb::ReadChunkResponse> kReadChunk{
    401, "ReadChunk", kClientRole | kMoverRole | kDataRole, MethodKind::kTransfer};
inline constexpr Method<pb::Empty, pb::DataNodeStatus> kGetDataNodeStatus{402, "GetDataNodeStatus",
                                                                          kClientRole | kMoverRole};
inline constexpr Method<pb::ListStoredChunksRequest, pb::ListStoredChunksResponse> kListStoredChunks{
    403, "ListStoredChunks", kClientRole};
inline constexpr Method<pb::FindChunksRequest, pb::FindChunksResponse> kFindChunks{
    404, "FindChunks", kDataRole | kMetaRole, MethodKind::kTransfer};
inline constexpr Method<pb::ListCopyChunksRequest, pb::ListCopyChunksResponse> kListCopyChunks{410, "ListCopyChunks",
                                                                                               kMetaRole};

}  // namespace firn::methods
