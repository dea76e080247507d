#pragma once

#include <algorithm>
#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "client/deleted_name_reader.h"
#include "control/file_operation.h"

namespace firn {

// A directory that has or had a certain path. Deletion records name their directory by its FID, so the deleted entries
// of a path are those of all such directories.
struct PastDirectory {
  Fid GetFid() const { return permissions.fid(); }
  WallTime GetSharingTime() const { return std::max(permissions.sharing_time(), ancestors_sharing_time); }
  // Whether it has this path only in the past, and has been elsewhere since.
  bool HasMoved() const { return !is_deleted && move_time != std::numeric_limits<WallTime>::max(); }

  std::shared_ptr<const PastDirectory> parent;
  pb::Attributes permissions;
  pb::DeletionId id;  // From which an undelete creates the directory again.
  Fid successor = 0;  // The directory that an earlier undelete has created from `id`.
  bool is_deleted = false;
  bool is_first_undelete = false;  // `id` is a removal, from which no undelete has created a directory.
  WallTime deletion_time = 0;
  uint64_t min_entry_count = 0;  // As in pb::DeletedName.
  // The directory has had another path since then, so later deletions do not count.
  WallTime move_time = std::numeric_limits<WallTime>::max();
  // When the removal of its tree began. Unset above the root of that tree.
  std::optional<WallTime> removal_start_time;
  WallTime ancestors_sharing_time = 0;  // The latest pb::Attributes.sharing_time above it.
  // The index in the log of the parent's shard at which it has lost its name.
  uint64_t name_sequence = std::numeric_limits<uint64_t>::max();
  int successor_count = 0;  // For a predecessor: the undeletes between it and the directory that has had the name.
};
using SharedPastDirectory = std::shared_ptr<const PastDirectory>;

// A deleted name that the caller may know of, and the directory that had it.
struct DeletedEntry {
  bool IsDirectory() const;
  bool IsReadableBy(const Caller& caller) const;

  SharedPastDirectory directory;
  pb::DeletedName name;
  bool may_precede_gap = false;  // A later file of this name may have been deleted without a record.
};

// Requires that `entry` is a directory.
PastDirectory MakePastDirectory(const DeletedEntry& entry);
// For the subdirectory `name` that `parent` has now.
PastDirectory MakePastDirectory(SharedPastDirectory parent, const std::string& name, pb::Attributes permissions);

// Adds the deleted directories from which undeletes have created `directories`, because their records have stayed.
Task<Status> AddPredecessors(JobContext& context, std::vector<PastDirectory>& directories);

// The newest of `entries` that `is_eligible` accepts, or null.
const DeletedEntry* FindNewest(const std::vector<DeletedEntry>& entries,
                               FunctionRef<bool(const DeletedEntry&)> is_eligible);

// Fails unless `newest`, a result of FindNewest, is known to be later than all other generations of its path.
Status CheckIsNewest(const DeletedEntry& newest, const std::vector<DeletedEntry>& entries,
                     FunctionRef<bool(const DeletedEntry&)> is_eligible);

// Reads the deleted entries of several PastDirectories of one path, which the caller may search.
class DeletedEntryReader {
 public:
  DeletedEntryReader(JobContext& context, std::vector<SharedPastDirectory> directories,
                     const pb::ListDeletedRequest& filter = {});

  // For each of the next names, its generations. Empty at the end.
  Task<Result<std::vector<std::vector<DeletedEntry>>>> ReadNext();
  // Whether removals from the directories have left no record. Requires a successful ReadNext.
  bool HasGap() const { return !reader_.ListGaps().empty(); }

 private:
  std::vector<DeletedEntry> ListGaps() const;
  bool IsOwned(const pb::Attributes& inode) const;
  Task<Result<bool>> MayFollowMove(pb::Attributes directory);

  JobContext& context_;
  std::vector<SharedPastDirectory> directories_;
  DeletedNameReader reader_;
};

}  // namespace firn
