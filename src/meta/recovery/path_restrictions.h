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

// Covers the owner, the group, the permission bits and the ACL.
uint64_t ComputePermissionsHash(const pb::Attributes& file);

// What stands for the restrictions of a header that is too old to have any. No path has these.
pb::PathRestrictions MakeUnsatisfiableRestrictions();

// The required restrictions of a path that could not be read. No path has these, and they exclude the owner.
pb::PathRestrictions MakeUnknownRestrictions();

// Adds the required restrictions of a further name of the file. A restored path needs those of only one name. Returns
// false if `alternative` admits no further path, or does not fit into a header.
bool AddAlternative(pb::PathRestrictions& required, const pb::PathRestrictions& alternative);

// Who may have access to a file, from the most users to the fewest.
enum class AllowedUsers { kAll, kOwner, kSuperuser };
AllowedUsers GetAllowedUsers(const pb::PathRestrictions& required, const pb::PathRestrictions& present);

// Collects the restrictions of directories' paths from the shards. It reads each directory once.
class PathRestrictionReader {
 public:
  using Fetch = Function<Task<Result<pb::DescribeDirectoriesResponse>>(ShardId, const pb::DescribeDirectoriesRequest&)>;

  explicit PathRestrictionReader(Fetch fetch) : fetch_(std::move(fetch)) {}
  // For a shard's leader.
  PathRestrictionReader(ShardRouter& router, TimePoint deadline);

  // Reads `fids` and their ancestors. Fails if a shard does, after it has read from the others.
  Task<Status> ReadPaths(std::set<Fid> fids);

  // As ReadPaths. Also searches for the names that AddDirectoryName would give.
  Task<Status> ReadPathsAndNames(std::set<Fid> fids, ShardRouter& router, TimePoint deadline);

  // The directories that have been read, and whose parent someone can search but not list. Their names are secrets.
  std::vector<Fid> ListHiddenDirectories() const;
  void AddDirectoryName(Fid directory, std::string name) { directory_names_[directory] = std::move(name); }

  // For a header or an undelete mark: what protects the entry `name` of `directory`, a file with `uid` and `gid`.
  pb::PathRestrictions FindRequiredRestrictions(Fid directory, std::string_view name, uint32_t uid, uint32_t gid) const;
  // For a restored name. Empty if `directory` or an ancestor does not exist or has not been read.
  pb::PathRestrictions FindPresentRestrictions(Fid directory, std::string_view name) const;

 private:
  using Directory = pb::DescribeDirectoriesResponse::Directory;
  // Visits each directory of the path that has a restriction, with the name of the next component, which is empty if
  // unknown. Returns false if the path is incomplete.
  bool VisitPath(Fid directory, std::string_view name,
                 FunctionRef<void(const Directory&, std::string_view)> visit) const;
  Task<Status> ReadDirectories(ShardId shard, pb::DescribeDirectoriesRequest request, std::set<Fid>& parents);

  Fetch fetch_;
  std::map<Fid, Directory> directories_;
  std::map<Fid, std::string> directory_names_;
};

}  // namespace firn::meta
