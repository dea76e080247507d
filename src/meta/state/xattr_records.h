#pragma once

#include "meta/state/shard_state.h"

// An inode's user.* and trusted.* attributes are one record, which exists only if its xattr_version is nonzero.
namespace firn::meta {

inline pb::XattrList ReadXattrs(const ShardState& state, const pb::Attributes& attributes) {
  if (attributes.xattr_version() == 0) return {};
  return state.GetRecord<pb::XattrList>(MakeKey(Table::kXattrs, attributes.fid())).value_or(pb::XattrList());
}

inline void RemoveXattrs(ShardState& state, pb::Attributes& attributes) {
  if (attributes.xattr_version() != 0) state.Delete(MakeKey(Table::kXattrs, attributes.fid()));
  attributes.clear_xattr_version();
}

}  // namespace firn::meta
