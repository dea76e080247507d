#include "meta/namespace/clean_layout.h"

#include "meta/hsm/transitions.h"
#include "meta/state/extent_store.h"
#include "meta/state/layout.h"

namespace firn::meta {

void CleanLayout(ShardState& state, Fid fid) {
  const std::string key = MakeKey(Table::kLayoutCleanup, fid);
  std::optional<pb::Inode> orphan = state.GetRecord<pb::Inode>(key);
  if (!orphan || !state.TakeExtentBudget()) return;
  state.Delete(key);
  std::optional<pb::Inode> inode = state.GetInode(fid);
  if (!inode) {
    CleanExtents(state, *orphan);
    if (orphan->has_layout_cleanup()) state.Put(key, orphan->SerializeAsString());
    return;
  }
  CleanExtents(state, *inode);
  if (inode->has_layout_cleanup()) QueueLayoutCleanup(state, fid);
  if (inode->released_length() != 0) {
    ShortenReleasedRange(state, *inode);
    if (inode->released_length() == 0) hsm::HandleContentChange(state, *inode);
  }
  state.PutInode(*inode);
}

}  // namespace firn::meta
