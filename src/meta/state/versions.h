#pragma once

#include "common/ids.h"
#include "proto/archive.pb.h"
#include "proto/meta_state.pb.h"

// Keeps the versions of a file rising across a restore or a rollback, although the metadata returns to an earlier
// state.
//
// A stored data_version orders contents: the first change in a generation raises it above the stored versions of all
// earlier generations. A loaded inode that predates the generation also has that generation in the high bits of its
// versions, which therefore exceed all that a mount has seen in the lost history.
namespace firn::meta {

void AddVersionOffset(const pb::ShardHeader& header, pb::Inode& inode);
void RemoveVersionOffset(pb::Inode& inode);
uint64_t GetStoredVersion(uint64_t version);

// The data_version of the next content of a loaded inode.
uint64_t GetNextDataVersion(const pb::ShardHeader& header, const pb::Attributes& attributes);

// Sets that version. With `is_append`, records that the new content has all data of the present one.
void AdvanceDataVersion(const pb::ShardHeader& header, bool is_append, pb::Attributes& attributes);

// Whether the stored form of the copy's data_version can be compared with those of earlier generations. Version 0.2.0
// counted on from the version in the backup.
bool HasOrderedVersion(const pb::CopyDescriptor& descriptor);

// Whether the file `fid` was created after the backup of `recovery`.
bool IsNewerThanBackup(const pb::RecoveryState& recovery, Fid fid);

// The generation that wrote the content of `descriptor`, if it is later than the backup of `recovery` and began from
// other metadata. Such content may lack changes that the backup has. Otherwise returns 0.
uint32_t GetDivergedGeneration(const pb::RecoveryState& recovery, const pb::CopyDescriptor& descriptor);

}  // namespace firn::meta
