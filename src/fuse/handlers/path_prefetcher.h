#pragma once

#include <span>
#include <string>
#include <vector>

#include "client/client.h"
#include "fuse/handlers/request.h"
#include "io/future.h"

namespace firn {

// The kernel looks up one component at a time. When a directory has no lease, this class reads the caller's path. One
// request then fetches all its directories on a shard, and the requests for those that the mount has seen before run
// at once. The path is only a hint. See journal/path-walks.md.
class PathPrefetcher {
 public:
  PathPrefetcher(Client& client, const NodeTable& nodes) : client_(client), nodes_(nodes) {}

  // Whether a lookup, or a permission check, may be the first of several that need a request.
  bool MayMissDirectory(Fid parent, const std::string& name);
  bool MayMissPermissions(Fid directory);

  // Precedes that lookup of `name` in `directory`, or the check if `name` is empty. It waits only for the shards that
  // these need.
  Task<> PrefetchDirectories(Request& request, Fid directory, std::string name);

 private:
  static constexpr size_t kMaxEntryCount = 4096;

  using Names = std::vector<std::string>;

  // The components of the path of `thread` below `directory`. Empty if they are unknown.
  Task<Names> ReadRemainingNames(pid_t thread, Fid directory, const std::string& name);
  // The directory that `name` has last been seen to be, or 0.
  Fid FindKnownDirectory(Fid parent, const std::string& name);
  // Starts the requests for all known directories on the path that lack a lease.
  void StartFetches(Fid directory, std::span<const std::string> names);
  // `directories` are the known ones on one shard, and `names` follow the first.
  Task<> FetchDirectories(std::vector<Fid> directories, Names names);
  Task<> WaitForFetch(Fid directory, TimePoint deadline);

  Client& client_;
  const NodeTable& nodes_;
  // By thread: the components after those that have been looked up.
  ExpiringMap<pid_t, Names> remaining_names_{kMaxEntryCount, 1s};
  // The directories in which a path has recently ended, which the next one is likely to do too.
  ExpiringMap<Fid, bool> final_directories_{kMaxEntryCount, 10s};
  absl::flat_hash_map<Fid, Future<bool>> fetches_;  // By each known directory of a running request.
  // The shards that have recently answered without a lease, or not at all.
  ExpiringMap<ShardId, bool> refusing_shards_{kMaxEntryCount, 3s};
  TaskScope tasks_;
};

}  // namespace firn
