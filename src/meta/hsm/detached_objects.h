#pragma once

#include <optional>
#include <string>

#include "meta/state/shard_state.h"
#include "proto/undelete.pb.h"

// An object's id has the FID of the file that was archived. Once that file is deleted, a pb::DetachedObject finds the
// object: first with its locations, and after an undelete with the FID of the file that names it.
namespace firn::meta::hsm {

std::string MakeDetachedObjectKey(const pb::ObjectId& object);

// Whether DetachObject has stored `object`, recoverable or not.
bool HasDeletedObject(const ShardState& state, const pb::ObjectId& object);

// The file `inode` has lost its last name, and still names its object.
void DetachObject(ShardState& state, const pb::Inode& inode, const std::string& deletion_key);

// The key of the deletion record of an imported object's file. Empty if there is none, or if 0.2.0 has deleted the
// file.
std::string GetDeletionKey(const ShardState& state, const pb::ObjectId& object);

// The object with its current locations, if no file names it and it has not expired.
std::optional<pb::ArchiveObject> FindDeletedObject(const ShardState& state, const pb::ObjectId& object);

// Gives a deleted object to the new file `inode`, which has its id, and cancels the purge. The caller stores the inode.
void AttachObject(ShardState& state, pb::Inode& inode);

// For an `inode` whose object has another FID in its id.
void RecordObjectOwner(ShardState& state, const pb::Inode& inode);

// The highest generation among the detached objects with `fid` in their ids, or 0.
uint32_t GetLastDetachedGeneration(const ShardState& state, Fid fid);

// The inode that names `object`, under the FID of the id or after an undelete.
std::optional<pb::Inode> FindObjectOwner(const ShardState& state, const pb::ObjectId& object);

// Lets `change` modify `object` if it is a deleted one.
void ChangeDeletedObject(ShardState& state, const pb::ObjectId& object, FunctionRef<void(pb::ArchiveObject&)> change);

// Merges into `page`, which lists the objects of the FIDs above `after_fid`, those of deleted and undeleted files.
// Shortens the page if there are more than `max_count` of them.
void MergeDetachedObjects(const ShardState& state, Fid after_fid, int max_count, pb::ListObjectsResponse& page);

}  // namespace firn::meta::hsm
