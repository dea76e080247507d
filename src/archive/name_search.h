#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/shard_router.h"

namespace firn {

// Finds names for the headers of copies. A stub lists only its directory, which may be on another shard.
class NameSearch {
 public:
  // Ignores a `directory` of 0.
  void AddFile(Fid directory, Fid fid);

  // Fails if a shard does not answer, after it has searched on the others, or at `deadline`.
  Task<Status> Run(ShardRouter& router, TimePoint deadline);

  // Empty if it was not found.
  std::string GetName(Fid fid) const;
  std::string GetName(Fid directory, Fid fid) const;

 private:
  Task<Status> SearchDirectory(ShardRouter& router, TimePoint deadline, Fid directory, std::set<Fid> fids);

  std::map<Fid, std::set<Fid>> fids_by_directory_;
  std::map<std::pair<Fid, Fid>, std::string> names_;  // By FID and directory.
};

}  // namespace firn
