#pragma once

#include <optional>
#include <string>

#include "meta/state/deletion_queues.h"
#include "proto/undelete.pb.h"

// The records that removed names leave for `firn undelete`. See journal/undelete.md.
namespace firn::meta {

// A directory's records sort by name, and then from the newest to the oldest.
std::string MakeDeletionKey(Fid parent, std::string_view name, uint64_t sequence);
// The lowest key above those of `name`. With an empty `name`, the lowest key of `parent`.
std::string MakeKeyAfterDeletions(Fid parent, std::string_view name);
// Of the DELETION_GAP record of `parent`, which sorts before all names.
inline std::string MakeGapKey(Fid parent) { return MakeDeletionKey(parent, {}, 0); }
// The result has no FID.
pb::DeletionId DecodeDeletionKey(std::string_view key);

// Records that `inode`, whose link count is already updated, has lost the name of `change`. Returns the record's key,
// or an empty string if the step leaves none or only a gap. The caller stores the inode.
std::string RecordDeletion(ShardState& state, const pb::Step& change, pb::Inode& inode);

// For a `step` that removes a name: notes where the log of that name's shard has the transaction of `decision`, and
// what the other partitions of a removed directory have contributed.
void SetNameSequence(const pb::Decision& decision, pb::Step& step);

enum class EntryChange : uint8_t { kDeletion, kRenameFrom, kAddition, kRecovery };

// Notes in `directory` what its undelete needs to know about `change`. Precedes the update of its mtime.
void RecordEntryChange(const ShardState& state, EntryChange change, pb::Inode& directory);
inline WallTime GetMtimeBeforeRemovals(const pb::Inode& directory) {
  return directory.has_mtime_before_removals() ? directory.mtime_before_removals() : directory.attributes().mtime();
}
// Inode.deletion_count, or 0 after a long pause.
uint64_t GetRecentDeletionCount(const pb::Inode& directory, WallTime now);

// Sets Attributes.sharing_time if `inode` is a directory that may admit users whom it did not with `previous`.
void RecordPermissionChange(const ShardState& state, const pb::Attributes& previous, pb::Attributes& inode);

// The content of the unlinked file `orphan` has changed. The write may have been buffered since before the unlink.
void RecordOrphanChange(ShardState& state, const pb::Inode& orphan);

// The present state of the file to which a deleted name referred.
struct DeletedFile {
  // Whether an undelete gives the file's archive object to the new inode.
  bool NeedsObject() const;

  std::string key;  // That of `record`.
  // For a file that had several names, the record of the last. With CONTENT_LINKED it has only the current inode.
  pb::DeletionRecord record;
  pb::DeletedContent content = pb::CONTENT_CURRENT;
  bool is_owner_only = false;  // As in pb::DeletedName.
};

// `record` is stored under `key`. Returns no value if a record that the file needs has expired.
std::optional<DeletedFile> FindDeletedFile(const ShardState& state, std::string key, pb::DeletionRecord record);

}  // namespace firn::meta
