#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/shard_router.h"
#include "proto/backup.pb.h"

// A restore returns the directories to their state in the backup, but gives files newer content. So a copy's header
// records which directories have kept users away from that content, and the restore compares them with its own.
namespace firn::meta {

// Empty if every user can read and search the directory. Headers store the value, so it must not change.
std::optional<uint64_t> ComputeRestrictionHash(const pb::Attributes& directory);

// What stands for unknown restrictions. No path has these.
pb::PathRestrictions MakeUnsatisfiableRestrictions();

// Collects the restrictions of directories' paths from the shards. It reads each directory once.
class PathRestrictionReader {
 public:
  using Fetch = Function<Task<Result<pb::DescribeDirectoriesResponse>>(ShardId, const pb::DescribeDirectoriesRequest&)>;

  explicit PathRestrictionReader(Fetch fetch) : fetch_(std::move(fetch)) {}
  // For a shard's leader.
  PathRestrictionReader(ShardRouter& router, TimePoint deadline);

  // Reads `fids` and their ancestors. Fails if a shard does, after it has read from the others.
  Task<Status> ReadPaths(std::set<Fid> fids);

  // Empty if `directory` or an ancestor does not exist or has not been read.
  std::optional<pb::PathRestrictions> FindRestrictions(Fid directory) const;

 private:
  Task<Status> ReadDirectories(ShardId shard, pb::DescribeDirectoriesRequest request, std::set<Fid>& parents);

  Fetch fetch_;
  std::map<Fid, pb::DescribeDirectoriesResponse::Directory> directories_;
};

}  // namespace firn::meta
