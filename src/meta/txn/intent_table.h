#pragma once

#include <map>
#include <span>
#include <tuple>
#include <vector>

#include <absl/container/btree_map.h>

#include "meta/namespace/steps.h"

namespace firn::meta {

// The prepared parts of cross-shard transactions: the only locks in a shard. Durable, and mirrored in memory on every
// replica. An intent is identified by the log index of its prepare; 0 means none.
//
// An intent locks the names that it adds or removes, and the inodes and partitions that it changes. Locking an
// inode conflicts with locking any name in it. Directory-move locks do not conflict here; see MoveLockQueue.
class IntentTable {
 public:
  explicit IntentTable(ShardState& state) : state_(state) {}

  // Builds the mirror from the store.
  void Reload();

  // Records `prepared`, whose check results are those after its checks, under the index of the entry.
  void Add(const pb::PrepareRequest& prepared);
  // Applies the intent's steps if `commit` is set, and removes it. Does nothing if it has already ended.
  void Finish(uint64_t index, bool commit, const pb::Decision& decision = pb::Decision::default_instance());

  const std::map<uint64_t, pb::PrepareRequest>& GetIntents() const { return intents_; }

  // The intent that an earlier delivery of `request` made.
  uint64_t FindDuplicate(const pb::PrepareRequest& request) const;

  // An intent that holds a lock that `steps` need.
  uint64_t FindConflict(const Steps& steps) const;

  // The intent that creates `fid` or changes its links.
  uint64_t FindInodeLock(Fid fid) const { return FindOldestHolder({fid, std::string_view()}); }

  // The directory of each directory-move lock, by the index of its intent.
  std::map<uint64_t, Fid> ListMoveLocks() const;

  // An intent that may change something that `lease` covers. Its transaction may already have been acknowledged, so
  // a read must wait for it.
  //
  // Intents after `start_index`, the applied index at the read's start, are concurrent with the read. Their effect on a
  // directory's times is ignored, or overlapping renames would starve its stat. Any other effect counts, because the
  // read could show a later change without it.
  uint64_t FindOverlap(const pb::Lease& lease, uint64_t start_index = UINT64_MAX) const;

  // The inodes and directories that `steps` lock.
  static std::vector<Fid> GetLockedFids(const Steps& steps);

 private:
  struct Lock {
    Fid fid = 0;            // 0 for the directory-move lock.
    std::string_view name;  // Empty for an inode.
  };
  struct Holder {
    uint64_t index;
    const pb::Step* step;  // Points into intents_.
  };

  // Each holder has two keys: one with the name of its lock, and one without, which finds all locks on the FID.
  using HolderKey = std::pair<Fid, std::optional<std::string_view>>;
  using Identity = std::tuple<ShardId, uint64_t, uint64_t, uint32_t>;

  static Identity GetIdentity(const pb::PrepareRequest& prepare);
  static std::optional<Lock> GetLock(const pb::Step& step);
  static std::vector<HolderKey> GetHolderKeys(const pb::Step& step);
  uint64_t FindOldestHolder(const HolderKey& key) const;
  void Insert(uint64_t index, pb::PrepareRequest prepared);

  ShardState& state_;
  std::map<uint64_t, pb::PrepareRequest> intents_;
  absl::btree_map<Identity, uint64_t> indexes_;
  absl::btree_multimap<HolderKey, Holder> holders_;
};

}  // namespace firn::meta
