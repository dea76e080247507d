#pragma once

#include "common/time.h"
#include "proto/meta_state.pb.h"
#include "proto/query.pb.h"

namespace firn::meta {

// The conditions that a directory entry decides. `type` has the S_IFMT bits.
bool MatchesEntry(const pb::FileFilter& filter, const std::string& name, uint32_t type);

// Whether `filter` has other conditions than those.
bool HasInodeConditions(const pb::FileFilter& filter);

// Those other conditions.
bool MatchesInode(const pb::FileFilter& filter, const pb::Inode& inode, WallTime now);

}  // namespace firn::meta
