#pragma once

#include <map>

#include "meta/server/leader_core.h"

namespace firn::meta {

// Lets movers free the mostly overwritten chunks that a mount has left behind. See ChunkReclaimer.
class ReclamationService {
 public:
  explicit ReclamationService(LeaderCore& core) : core_(core) {}

  Task<Result<pb::ClaimReclamationsResponse>> ClaimFiles(const CallContext& context, const pb::Empty& request);
  Task<Result<pb::Empty>> RelocateExtents(const CallContext& context, pb::CommitWrite& request);

 private:
  struct Candidate {
    uint64_t layout_generation = 0;
    TimePoint due_time;
  };

  LeaderCore& core_;
  Fid next_fid_ = 0;  // Of the scan, which passes the table in rounds.
  std::map<Fid, Candidate> candidates_;
};

}  // namespace firn::meta
