#pragma once

#include <optional>
#include <set>
#include <vector>

#include "cluster/chunk_placement.h"
#include "cluster/map_client.h"
#include "data/chunk_store.h"
#include "data/data_methods.h"
#include "storage/quarantine.h"

namespace firn {

// Deletes the chunks that the present placement puts on other nodes, once each of those has an intact copy. Their
// repairers fetch them. Both sides must have the same placement, or each could delete its copy because of the other's.
class ChunkMigrator {
 public:
  ChunkMigrator(Network& network, NodeId node, ChunkStore& store, const Quarantine<ChunkId>& quarantine,
                MapClient& maps);

  // Call after each write, which may have been placed by another map, or on this node as a substitute.
  void TrackChunk(const ChunkId& id);

  // Whether this node has no chunk that is misplaced under `placement_version`.
  bool IsSettled(uint64_t placement_version) const { return settled_version_ == placement_version && !needs_pass_; }

  Task<Result<pb::FindChunksResponse>> FindChunks(const pb::FindChunksRequest& request);

 private:
  uint64_t GetVersion() const { return maps_.GetMap().chunk_placement_version(); }
  bool IsMisplaced(const ChunkId& id) const { return !Contains(GetChunkReplicas(maps_.GetMap(), id), node_); }
  Task<> RunPasses();
  // Returns once one of silent_nodes_ answers, or the placement is no longer `version`.
  Task<> WaitForSilentNodes(uint64_t version);
  // These return true if no misplaced chunk remains among those that they cover.
  Task<bool> RunPass();
  Task<bool> DropCopiedChunks(const std::vector<ChunkId>& ids);

  Network& network_;
  const NodeId node_;
  ChunkStore& store_;
  const Quarantine<ChunkId>& quarantine_;
  MapClient& maps_;
  std::optional<uint64_t> settled_version_ = 0;
  bool needs_pass_;
  std::set<NodeId> silent_nodes_;  // In the current pass.
  bool is_copy_pending_ = false;   // In the current pass, a chunk's replicas have all answered, and one lacks it.
  TaskScope tasks_;
};

}  // namespace firn
