#pragma once

#include "meta/state/shard_state.h"

// Every inode is in the project of its directory, unless it is a project's directory itself or its directory has a
// Propagation record. Creates, links and renames keep that true; the leader's ProjectPropagator removes the records.
//
// The rename of a directory can leave the names of a file in several projects. Unless such a file has a record itself,
// it is in one of those, and outside of all projects only if all its names are.
namespace firn::meta {

// The caller stores `inode`. No intent may overlap it, other than the one that is being committed.
void ChangeProject(ShardState& state, pb::Inode& inode, Fid project, bool needs_parent_project = false);

// For a name of `inode` that joins `project`. If that is 0 and the file has other names, it stays in its project until
// a review has read theirs, and the result is true. The caller stores `inode`.
bool DeferProjectExit(ShardState& state, pb::Inode& inode, Fid project);

// For a file one of whose directories has changed its project, or whose names have changed. The same for a hidden
// partition, whose subdirectories may have taken a project from its directory that it has never had itself.
void QueueProjectReview(ShardState& state, const pb::Inode& file);

}  // namespace firn::meta
