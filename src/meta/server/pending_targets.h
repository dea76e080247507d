#pragma once

#include <map>
#include <string>
#include <utility>

#include "meta/state/shard_state.h"

namespace firn::meta {

// See pb::Rename.
inline bool AcceptsAnyTarget(const pb::Rename& rename) {
  return rename.target().fid() != 0 && rename.target().type() == 0;
}

// Intents are taken in the order of the shards, and `home_shard` is the last. So this ignores an `entry` on a higher
// one, and the rename fails with ENTRY_CHANGED.
inline void SetRenameTarget(ShardId home_shard, const pb::DirectoryEntry& entry, pb::Rename& rename) {
  if (GetShard(entry.fid()) > home_shard) return;
  rename.mutable_target()->set_fid(entry.fid());
  rename.mutable_target()->set_type(entry.type());
}

// What names will refer to after the renames in the log that accept any target. Concurrent renames to one name would
// otherwise all expect the same inode, and only one in each batch would succeed. The log still checks each target.
class PendingTargets {
  using Key = std::pair<Fid, std::string>;
  struct Target {
    pb::DirectoryEntry entry;
    uint64_t chain_id = 0;  // Of the renames that each expect the previous one. All fail after a failure.
  };

 public:
  // Sets the target of a rename whose directories and source are on this shard, and must outlive its log entry.
  class Claim {
   public:
    Claim(PendingTargets& owner, const ShardState& state, pb::Rename& rename)
        : targets_(owner.targets_), key_(rename.target_parent(), rename.target().name()), fid_(rename.source().fid()) {
      const auto [position, is_new] = targets_.try_emplace(key_);
      Target& target = position->second;
      if (is_new)
        target = {state.GetEntry(key_.first, key_.second).value_or(pb::DirectoryEntry()), ++owner.last_chain_id_};
      chain_id_ = target.chain_id;
      SetRenameTarget(state.shard(), std::exchange(target.entry, rename.source()), rename);
    }
    Claim(const Claim&) = delete;
    ~Claim() {
      const auto position = targets_.find(key_);
      if (position == targets_.end() || position->second.chain_id != chain_id_) return;
      if (!has_succeeded_ || position->second.entry.fid() == fid_) targets_.erase(position);
    }

    void RecordSuccess() { has_succeeded_ = true; }

   private:
    std::map<Key, Target>& targets_;
    const Key key_;
    const Fid fid_;
    uint64_t chain_id_ = 0;
    bool has_succeeded_ = false;
  };

 private:
  std::map<Key, Target> targets_;
  uint64_t last_chain_id_ = 0;
};

}  // namespace firn::meta
