#pragma once

#include <memory>

#include "data/chunk_client.h"
#include "runtime/runtime.h"

namespace firn {

// A ChunkClient that runs large transfers on threads with connections of their own, because encrypting and copying
// them would occupy the loop of `network`. Small transfers stay on that loop, where they need no handoff. The threads
// start with the first large transfer. See journal/streaming.md.
std::unique_ptr<ChunkClient> CreateThreadedChunkClient(Network& network, const ClusterConfig& config,
                                                       ClientNetworkFactory factory);

}  // namespace firn
