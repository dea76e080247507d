#include "backup/name_owners.h"

#include "proto/meta.pb.h"

namespace firn::backup {

void NameOwners::AddCandidate(const pb::RecoveryFinding& finding, const pb::ListFindingsResponse::Content& content) {
  const Candidate candidate{.fid = finding.fid(),
                            .object = ObjectId::FromProto(content.object()),
                            .name_time = finding.name_time(),
                            .mtime = content.mtime(),
                            .is_undeleted = finding.is_undeleted()};
  Candidate& owner = owners_.try_emplace({finding.parent(), finding.name()}, candidate).first->second;
  if (IsNewer(candidate, owner)) owner = candidate;
  const auto undeleted = undeleted_files_.find({{finding.parent(), finding.name()}, candidate.object.fid});
  if (undeleted != undeleted_files_.end()) undeleted->second = candidate;
}

void NameOwners::AddUndelete(const pb::UndeleteMark& mark) {
  pb::Undelete request;
  if (mark.last_deleted_fid() == 0 || !request.ParseFromString(mark.request())) return;
  const EntryKey entry(request.parent(), request.id().name());
  undeletes_.push_back(
      {.entry = entry, .object_fid = mark.object().fid(), .last_deleted_fid = mark.last_deleted_fid()});
  undeleted_files_.try_emplace({entry, mark.object().fid()});
}

void NameOwners::ApplyUndeletes() {
  for (const Undelete& undelete : undeletes_) {
    const std::optional<Candidate>& file = undeleted_files_.at({undelete.entry, undelete.object_fid});
    if (!file) continue;
    Candidate& owner = owners_.at(undelete.entry);
    if (owner.object.fid == undelete.last_deleted_fid) owner = *file;
  }
}

bool NameOwners::IsOwner(const pb::RecoveryFinding& finding) const {
  const auto owner = owners_.find(std::pair(finding.parent(), finding.name()));
  return owner != owners_.end() && owner->second.fid == finding.fid();
}

bool NameOwners::IsNewer(const Candidate& candidate, const Candidate& other) {
  const bool is_same_shard = GetShard(candidate.fid) == GetShard(other.fid);
  // A header has the name at the time of its archive, so the order of the archives counts if both headers tell it.
  const bool has_name_times = candidate.name_time != 0 && other.name_time != 0;
  if (is_same_shard && has_name_times)
    return std::pair(candidate.object.action_id, candidate.object.fid) >
           std::pair(other.object.action_id, other.object.fid);
  if (is_same_shard && !candidate.IsRevived() && !other.IsRevived()) return candidate.fid > other.fid;
  if (GetGeneration(candidate.object) != GetGeneration(other.object))
    return GetGeneration(candidate.object) > GetGeneration(other.object);
  if (is_same_shard) return candidate.object.fid > other.object.fid;
  // Shards have no common counter.
  return has_name_times ? candidate.name_time > other.name_time : candidate.mtime > other.mtime;
}

}  // namespace firn::backup
