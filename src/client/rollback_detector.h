#pragma once

#include <cstdint>

#include "proto/meta.pb.h"

namespace firn {

// Detects that a metadata recovery or an accepted rollback has dropped writes that this client had committed to one
// file. See journal/bugs/writer-misses-restore.md.
class RollbackDetector {
 public:
  // For the response to a commit.
  void RecordCommit(const pb::MutateResponse& response);
  void ObserveAttributes(const pb::Attributes& attributes);

  // Whether the shard has begun `generation` since the last commit, and no attributes have shown the effect.
  bool NeedsAttributes(uint32_t generation) const { return committed_version_ != 0 && generation > generation_; }
  // The file does not exist in the shard's current generation.
  void RecordRollback();

  uint64_t GetRollbackCount() const { return rollback_count_; }

  void Transfer(auto& archive) { archive(committed_version_, generation_, rollback_count_); }

 private:
  uint64_t committed_version_ = 0;  // 0 if no commit remains.
  uint32_t generation_ = 0;         // The latest one that is known to include committed_version_.
  uint64_t rollback_count_ = 0;
};

}  // namespace firn
