#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "meta/state/shard_state.h"

namespace firn::meta {

// Whether two locks exclude each other, if their owners differ.
bool AreLocksInConflict(const pb::FileLock& first, const pb::FileLock& second);

// The flock and fcntl locks of a shard's files. They are part of the replicated state, so a failover changes nothing,
// and they end with their session. Every replica mirrors them in memory.
class LockStore {
 public:
  static constexpr size_t kMaxRangesPerSession = 65536;
  static constexpr int kMaxRangesPerOwner = 4096;

  explicit LockStore(ShardState& state) : state_(state) {}

  // Builds the mirror from the store.
  void Reload();

  // Another owner's lock that excludes `lock`. Its pid is 0 unless it belongs to the same session.
  std::optional<pb::FileLock> FindConflict(uint64_t session_id, const pb::FileLock& lock) const;

  // Replaces the owner's locks on the range of `lock`, unless another owner's lock is in conflict.
  Result<pb::LockOutcome> Set(uint64_t session_id, const pb::FileLock& lock);

  void RemoveSession(uint64_t session_id);

 private:
  using OwnerKey = std::tuple<Fid, uint64_t, bool, uint64_t>;  // The file, the session, is_flock and the owner.

  static OwnerKey MakeOwnerKey(uint64_t session_id, const pb::FileLock& lock);
  // An empty `record` removes the owner.
  void StoreRecord(const OwnerKey& key, pb::LockRecord record);

  ShardState& state_;
  std::map<OwnerKey, pb::LockRecord> records_;
  std::map<uint64_t, size_t> range_counts_;  // By session.
};

}  // namespace firn::meta
