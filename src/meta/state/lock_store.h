#pragma once

#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "meta/state/shard_state.h"

namespace firn::meta {

// The flock and fcntl locks of a shard's files. They are part of the replicated state, so a failover changes nothing,
// and they end with their session. Every replica mirrors them in memory.
class LockStore {
 public:
  static constexpr size_t kMaxRangesPerSession = 65536;
  static constexpr int kMaxRangesPerOwner = 4096;

  explicit LockStore(ShardState& state) : state_(state) {}

  // Builds the mirror from the store.
  void Reload();

  // Another owner's lock that excludes `lock`. Its pid is 0 unless it belongs to the same session. Because of a mapping
  // (see pb::LockRecord), that can be a lock on another range, provided that the owner of `lock` holds none.
  std::optional<pb::FileLock> FindConflict(uint64_t session_id, const pb::FileLock& lock) const;

  // Whether another session's locks exclude `lock` on any range, because of a mapping.
  bool HasMappingConflict(uint64_t session_id, const pb::FileLock& lock) const {
    return FindMappingConflict(session_id, lock).has_value();
  }

  // Whether another session's lock with kDescriptionLockFlag excludes `lock`.
  bool HasDescriptionConflict(uint64_t session_id, const pb::FileLock& lock) const;

  // Replaces the owner's locks on the range of `lock`, unless another owner's lock is in conflict. An owner that
  // holds a lock gets NO_LOCKS for a conflict of mappings: waiting could deadlock where a local disk would not.
  Result<pb::LockOutcome> Set(uint64_t session_id, const pb::FileLock& lock);

  // Those that have a lock on `fid`.
  std::set<uint64_t> ListSessions(Fid fid) const;

  void RemoveSession(uint64_t session_id);

 private:
  using OwnerKey = std::tuple<Fid, uint64_t, bool, uint64_t>;  // The file, the session, is_flock and the owner.

  static OwnerKey MakeOwnerKey(uint64_t session_id, const pb::FileLock& lock);
  // The first lock of another owner on the file for which `is_conflict(is_remote, record, lock)` holds.
  template <typename Predicate>
  std::optional<pb::FileLock> FindLock(uint64_t session_id, const pb::FileLock& lock, Predicate is_conflict) const;
  std::optional<pb::FileLock> FindMappingConflict(uint64_t session_id, const pb::FileLock& lock) const;
  // An empty `record` removes the owner.
  void StoreRecord(const OwnerKey& key, pb::LockRecord record);

  ShardState& state_;
  std::map<OwnerKey, pb::LockRecord> records_;
  std::map<uint64_t, size_t> range_counts_;  // By session.
};

}  // namespace firn::meta
