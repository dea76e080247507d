#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/config.h"
#include "io/task.h"
#include "rpc/network.h"

namespace firn {

// Reads and writes chunks on the data nodes. Clients and movers use it.
class ChunkClient {
 public:
  // For `reactor_key`, see Destination. A read that makes progress may outlast its deadline by `max_read_overtime`.
  static std::unique_ptr<ChunkClient> Create(Network& network, const ClusterConfig& config, uint32_t reactor_key = 0,
                                             Duration max_read_overtime = 0s);

  virtual ~ChunkClient() = default;

  // Stores `data` (1 to kMaxChunkSize bytes) durably on all replicas, or on a majority of them if one is down or
  // slow. If two are down, as many copies go to substitutes. Retries until `deadline`, and after that waits only for
  // requests that make progress. Fails with NO_SPACE, UNAVAILABLE or TIMED_OUT.
  virtual Task<Status> WriteChunk(ChunkId id, std::string data, TimePoint deadline) = 0;

  // As WriteChunk, for a caller that keeps `data`. An implementation with threads makes its copy on one of them.
  virtual Task<Status> WriteSharedChunk(ChunkId id, std::shared_ptr<const std::string> data, TimePoint deadline) {
    return WriteChunk(id, *data, deadline);
  }

  // Returns exactly `length` verified bytes from any replica, and retries until `deadline`. Fails with NOT_FOUND if
  // no replica that answers has the chunk (fetch the layout again), with CORRUPTED if all copies are bad, and
  // otherwise with UNAVAILABLE.
  virtual Task<Result<std::string>> ReadChunk(ChunkId id, uint64_t offset, uint64_t length, TimePoint deadline) = 0;

  // The bytes [offset, offset + length) of a file with the sorted, disjoint `extents`. Gaps read as zeros, so the
  // caller must have ruled out released data. Errors are those of ReadChunk.
  virtual Task<Result<std::string>> ReadExtents(std::vector<pb::Extent> extents, uint64_t offset, uint64_t length,
                                                TimePoint deadline) = 0;

  // Sums over the data nodes that answer, divided by the replica count: what statfs reports.
  struct Capacity {
    uint64_t total_bytes = 0;
    uint64_t available_bytes = 0;
  };
  virtual Task<Result<Capacity>> GetCapacity(TimePoint deadline) = 0;
};

}  // namespace firn
