#pragma once

#include <optional>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "common/generation.h"
#include "proto/backup.pb.h"

namespace firn::backup {

// Decides which of the adopted files with the same name has had it last.
class NameOwners {
 public:
  void AddCandidate(const pb::RecoveryFinding& finding, const pb::ListFindingsResponse::Content& content);
  // For the undeletes since the backup, in FID order, before all candidates.
  void AddUndelete(const pb::UndeleteMark& mark);
  // After all candidates. Gives each name whose owner was deleted to the file that an undelete has put there since.
  void ApplyUndeletes();
  bool IsOwner(const pb::RecoveryFinding& finding) const;

 private:
  struct Candidate {
    Fid fid;
    ObjectId object;    // Has another FID for an undeleted file, and for one that this restore has given a new FID.
    int64_t name_time;  // 0 if the header has none, and for an undeleted file.
    int64_t mtime;
    bool is_undeleted;

    // Whether `fid` is from this restore, and so does not tell when the file was created.
    bool IsRevived() const { return object.fid != fid && !is_undeleted; }
  };

  using EntryKey = std::pair<Fid, std::string>;  // A directory and a name.

  struct Undelete {
    EntryKey entry;
    Fid object_fid;
    Fid last_deleted_fid;  // As in pb::UndeleteMark.
  };

  static bool IsNewer(const Candidate& candidate, const Candidate& other);

  absl::flat_hash_map<EntryKey, Candidate> owners_;
  std::vector<Undelete> undeletes_;
  // By the `entry` and the `object_fid` of each of `undeletes_`.
  absl::flat_hash_map<std::pair<EntryKey, Fid>, std::optional<Candidate>> undeleted_files_;
};

}  // namespace firn::backup
