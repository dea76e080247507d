#pragma once

#include <algorithm>

#include "common/ids.h"
#include "proto/change_log.pb.h"

namespace firn {

inline uint64_t GetSequence(const pb::ChangeCursor& cursor, ShardId shard) {
  const int index = static_cast<int>(shard - kFirstShard);
  return index < cursor.sequences_size() ? cursor.sequences(index) : 0;
}

// Never moves it back.
inline void AdvanceCursor(pb::ChangeCursor& cursor, ShardId shard, uint64_t sequence) {
  const int index = static_cast<int>(shard - kFirstShard);
  if (index >= cursor.sequences_size()) cursor.mutable_sequences()->Resize(index + 1, 0);
  cursor.set_sequences(index, std::max(cursor.sequences(index), sequence));
}

inline bool IsSameName(const pb::ParentAndName& first, const pb::ParentAndName& second) {
  return first.parent() == second.parent() && first.name() == second.name();
}

}  // namespace firn
