#pragma once

#include <vector>

#include "meta/server/class_resolver.h"
#include "meta/state/policy_index.h"
#include "proto/tiering.pb.h"

namespace firn::meta {

// Moves the files whose classes postpone or forbid their archive from the head of the archive queue to kDeferredQueue.
// It keeps reading that queue, and returns the files that have left their class or whose class has changed.
class ArchiveDeferrer {
 public:
  // `directive` is the shard's latest, and outlives this object.
  ArchiveDeferrer(LeaderCore& core, ClassResolver& classes, const pb::SpaceDirective& directive);

  bool IsActive() const { return classes_.HasArchiveRules(); }
  // `keys` are due by the cluster's policy.
  Task<Status> DeferArchives(const std::vector<PolicyKey>& keys);

 private:
  // Returns those of `keys` for which the classes of all names defer the archive, or cannot be read.
  Task<std::set<Fid>> SelectDeferredFiles(const std::vector<PolicyKey>& keys);
  bool DefersArchive(const Ancestry& ancestry, Fid directory, uint64_t change_time_ms) const;
  Task<> Run();
  Task<Status> ReviewQueue();

  LeaderCore& core_;
  ClassResolver& classes_;
  const pb::SpaceDirective& directive_;
  bool may_have_files_ = true;
  TaskScope tasks_;
};

}  // namespace firn::meta
