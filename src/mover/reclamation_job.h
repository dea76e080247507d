#pragma once

#include "cluster/shard_router.h"
#include "data/chunk_client.h"

namespace firn::mover {

// Frees the mostly overwritten chunks that no mount is reclaiming, one file at a time. Never returns.
Task<> RunReclamations(ShardRouter& router, ChunkClient& chunks);

}  // namespace firn::mover
