#include "backup/name_owners.h"

namespace firn::backup {

void NameOwners::AddCandidate(const pb::RecoveryFinding& finding, const pb::ListFindingsResponse::Content& content) {
  const Candidate candidate{.fid = finding.fid(),
                            .original_fid = content.object().fid(),
                            .generation = GetGeneration(ObjectId::FromProto(content.object())),
                            .mtime = content.mtime(),
                            .is_undeleted = finding.is_undeleted()};
  Candidate& owner = owners_.try_emplace({finding.parent(), finding.name()}, candidate).first->second;
  if (IsNewer(candidate, owner)) owner = candidate;
}

bool NameOwners::IsOwner(const pb::RecoveryFinding& finding) const {
  const auto owner = owners_.find(std::pair(finding.parent(), finding.name()));
  return owner != owners_.end() && owner->second.fid == finding.fid();
}

bool NameOwners::IsNewer(const Candidate& candidate, const Candidate& other) {
  const bool is_same_shard = GetShard(candidate.fid) == GetShard(other.fid);
  if (is_same_shard && !candidate.IsRevived() && !other.IsRevived()) return candidate.fid > other.fid;
  if (candidate.generation != other.generation) return candidate.generation > other.generation;
  // Shards have no common counter.
  return is_same_shard ? candidate.original_fid > other.original_fid : candidate.mtime > other.mtime;
}

}  // namespace firn::backup
