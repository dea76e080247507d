#include "meta/state/lock_store.h"

#include <algorithm>
#include <vector>

#include "common/command_rules.h"
#include "common/limits.h"
#include "common/lock_flags.h"
#include "common/lock_ranges.h"

namespace firn::meta {
namespace {

// Locks on the whole file already keep a writer's mapping apart from all others.
bool IsPartialLock(const pb::FileLock& lock) {
  return lock.type() != pb::LOCK_NONE && (lock.begin() != 0 || lock.end() < kLockEndOfFile);
}

pb::LockRecord ReplaceRange(const pb::LockRecord& record, const pb::FileLock& lock) {
  pb::LockRecord result;
  result.set_is_file_mapped(record.is_file_mapped() || (lock.is_file_mapped() && IsPartialLock(lock)));
  result.set_has_outlived_mapping(record.has_outlived_mapping());
  *result.mutable_locks() = ReplaceLockRange(record.locks(), lock);
  return result;
}

}  // namespace

LockStore::OwnerKey LockStore::MakeOwnerKey(uint64_t session_id, const pb::FileLock& lock) {
  return {lock.fid(), session_id, lock.is_flock(), lock.owner()};
}

void LockStore::Reload() {
  records_.clear();
  range_counts_.clear();
  state_.ScanPrefix(MakeKey(Table::kLock), [this](std::string_view key, std::string_view value) {
    const auto record = ParseStored<pb::LockRecord>(value);
    const uint64_t session_id = GetKeyInteger(key, 1);
    range_counts_[session_id] += record.locks_size();
    records_[MakeOwnerKey(session_id, record.locks(0))] = record;
    return true;
  });
}

template <typename Predicate>
std::optional<pb::FileLock> LockStore::FindLock(uint64_t session_id, const pb::FileLock& lock,
                                                Predicate is_conflict) const {
  const OwnerKey own_key = MakeOwnerKey(session_id, lock);
  for (auto entry = records_.lower_bound({lock.fid(), 0, false, 0});
       entry != records_.end() && std::get<0>(entry->first) == lock.fid(); ++entry) {
    if (entry->first == own_key) continue;
    const bool is_remote = std::get<1>(entry->first) != session_id;
    for (const pb::FileLock& held : entry->second.locks()) {
      if (!is_conflict(is_remote, entry->second, held)) continue;
      pb::FileLock conflict = held;
      if (is_remote) conflict.clear_pid();
      return conflict;
    }
  }
  return std::nullopt;
}

std::optional<pb::FileLock> LockStore::FindMappingConflict(uint64_t session_id, const pb::FileLock& lock) const {
  if (!IsPartialLock(lock)) return std::nullopt;
  const auto own = records_.find(MakeOwnerKey(session_id, lock));
  if (own != records_.end() && own->second.has_outlived_mapping()) return own->second.locks(0);
  return FindLock(session_id, lock, [&](bool is_remote, const pb::LockRecord& record, const pb::FileLock& held) {
    // The pages of this mapping could overwrite what the holder of an exclusive lock writes.
    const bool may_be_overwritten = lock.is_file_mapped() && !held.is_flock() && held.type() == pb::LOCK_EXCLUSIVE;
    return record.has_outlived_mapping() || (is_remote && (record.is_file_mapped() || may_be_overwritten));
  });
}

std::optional<pb::FileLock> LockStore::FindConflict(uint64_t session_id, const pb::FileLock& lock) const {
  if (lock.type() == pb::LOCK_NONE) return std::nullopt;
  std::optional<pb::FileLock> conflict =
      FindLock(session_id, lock, [&](bool /*is_remote*/, const pb::LockRecord& /*record*/, const pb::FileLock& held) {
        return AreLocksInConflict(held, lock);
      });
  if (conflict || records_.contains(MakeOwnerKey(session_id, lock))) return conflict;
  return FindMappingConflict(session_id, lock);
}

bool LockStore::HasDescriptionConflict(uint64_t session_id, const pb::FileLock& lock) const {
  const auto is_conflict = [&](bool is_remote, const pb::LockRecord& /*record*/, const pb::FileLock& held) {
    return is_remote && (held.pid() & kDescriptionLockFlag) != 0 && AreLocksInConflict(held, lock);
  };
  return FindLock(session_id, lock, is_conflict).has_value();
}

Result<pb::LockOutcome> LockStore::Set(uint64_t session_id, const pb::FileLock& lock) {
  if (lock.begin() >= lock.end() || !pb::LockType_IsValid(lock.type())) return pb::INVALID_ARGUMENT;
  const OwnerKey key = MakeOwnerKey(session_id, lock);
  pb::LockOutcome outcome;
  outcome.set_session_id(session_id);
  if (std::optional<pb::FileLock> conflict = FindConflict(session_id, lock)) {
    *outcome.mutable_conflict() = std::move(*conflict);
    // As on a local file system, a conversion first drops the flock. Otherwise two upgrades would deadlock.
    if (lock.is_flock()) StoreRecord(key, {});
  } else if (FindMappingConflict(session_id, lock)) {
    return pb::NO_LOCKS;
  } else {
    const auto held = records_.find(key);
    const pb::LockRecord& previous = held == records_.end() ? pb::LockRecord::default_instance() : held->second;
    pb::LockRecord record = ReplaceRange(previous, lock);
    const auto range_count = range_counts_.find(session_id);
    const bool is_at_limit = record.locks_size() > kMaxRangesPerOwner ||
                             (range_count != range_counts_.end() && range_count->second >= kMaxRangesPerSession);
    if (is_at_limit && record.locks_size() > previous.locks_size()) return pb::NO_LOCKS;
    StoreRecord(key, std::move(record));
  }
  outcome.set_is_holder(records_.contains(key));
  return outcome;
}

std::set<uint64_t> LockStore::ListSessions(Fid fid) const {
  std::set<uint64_t> session_ids;
  for (auto entry = records_.lower_bound({fid, 0, false, 0});
       entry != records_.end() && std::get<0>(entry->first) == fid; ++entry) {
    session_ids.insert(std::get<1>(entry->first));
  }
  return session_ids;
}

void LockStore::RemoveSession(uint64_t session_id) {
  if (!range_counts_.contains(session_id)) return;
  std::vector<OwnerKey> keys;
  for (const auto& [key, record] : records_) {
    if (std::get<1>(key) == session_id) keys.push_back(key);
  }
  std::set<Fid> mapped_fids;
  for (const OwnerKey& key : keys) {
    if (records_.at(key).is_file_mapped()) mapped_fids.insert(std::get<0>(key));
    StoreRecord(key, {});
  }
  if (mapped_fids.empty() || !rules::kLocksOutliveMappings.AppliesTo(state_.entry_version())) return;
  std::vector<std::pair<OwnerKey, pb::LockRecord>> survivors;
  std::ranges::copy_if(records_, std::back_inserter(survivors), [&](const auto& entry) {
    return mapped_fids.contains(std::get<0>(entry.first)) && std::ranges::any_of(entry.second.locks(), IsPartialLock);
  });
  for (auto& [key, record] : survivors) {
    record.set_has_outlived_mapping(true);
    StoreRecord(key, std::move(record));
  }
}

void LockStore::StoreRecord(const OwnerKey& key, pb::LockRecord record) {
  const auto& [fid, session_id, is_flock, owner] = key;
  const auto previous = records_.extract(key);
  if (!previous && record.locks().empty()) return;
  size_t& range_count = range_counts_[session_id];
  range_count += record.locks_size() - (previous ? previous.mapped().locks_size() : 0);
  if (range_count == 0) range_counts_.erase(session_id);

  std::string stored_key = MakeKey(Table::kLock, fid, session_id, owner, static_cast<uint8_t>(is_flock));
  if (record.locks().empty()) {
    state_.Delete(std::move(stored_key));
  } else {
    state_.Put(std::move(stored_key), record.SerializeAsString());
    records_[key] = std::move(record);
  }
  state_.effects().changed_locks.push_back(fid);
}

}  // namespace firn::meta
