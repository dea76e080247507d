#pragma once

#include "meta/state/shard_state.h"

// The state transitions of garbage collection: orphans, chunks and chunk events.
namespace firn::meta {

// Deletes the listed orphans with their extents. The leader has established that no session has them open.
void CollectOrphans(ShardState& state, const pb::FidList& orphans);

// A verdict other than VERDICT_PENDING about an unreferenced chunk is final.
pb::Verdict GetChunkVerdict(const ShardState& state, const ChunkId& chunk);

// Makes each pending chunk garbage by rejecting future commits of its epoch, unless a restore attempt owns it.
void FenceChunks(ShardState& state, const pb::ChunkList& chunks);

// Whether FenceChunks would change the verdict on `chunk`.
bool CanFenceChunk(const ShardState& state, const ChunkId& chunk);

// Rejects future commits of chunks that were stored under a placement below `placement_version`.
void FencePlacements(ShardState& state, uint64_t placement_version);

// Deletes the chunk events below `sequence`, and fences the epochs of the chunks that they remove.
void TrimChunkEvents(ShardState& state, uint64_t sequence);

}  // namespace firn::meta
