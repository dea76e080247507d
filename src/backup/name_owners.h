#pragma once

#include <string>

#include <absl/container/flat_hash_map.h>

#include "common/generation.h"
#include "proto/backup.pb.h"

namespace firn::backup {

// Decides which of the adopted files with the same name has had it last.
class NameOwners {
 public:
  void AddCandidate(const pb::RecoveryFinding& finding, const pb::ListFindingsResponse::Content& content);
  bool IsOwner(const pb::RecoveryFinding& finding) const;

 private:
  struct Candidate {
    Fid fid;
    Fid original_fid;     // Differs for an undeleted file, and for one that the backup has as deleted.
    uint32_t generation;  // Of the archive object.
    int64_t mtime;
    bool is_undeleted;

    // Whether `fid` is from this restore, and so does not tell when the file was created.
    bool IsRevived() const { return original_fid != fid && !is_undeleted; }
  };

  static bool IsNewer(const Candidate& candidate, const Candidate& other);

  absl::flat_hash_map<std::pair<Fid, std::string>, Candidate> owners_;  // By directory and name.
};

}  // namespace firn::backup
