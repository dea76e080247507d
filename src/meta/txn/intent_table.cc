#include "meta/txn/intent_table.h"

#include <sys/stat.h>

#include <algorithm>

#include "meta/namespace/partition_steps.h"
#include "meta/state/deletions.h"
#include "meta/state/lease_keys.h"

namespace firn::meta {
namespace {

// Such a step changes no attribute of the parent but its times.
bool ChangesFileName(const pb::Step& step) {
  if (step.has_remove_entry()) return !S_ISDIR(step.remove_entry().entry().type());
  return step.has_add_entry() && !S_ISDIR(step.add_entry().entry().type());
}

}  // namespace

void IntentTable::Reload() {
  holders_.clear();
  indexes_.clear();
  intents_.clear();
  state_.ScanPrefix(MakeKey(Table::kIntent), [this](std::string_view key, std::string_view value) {
    Insert(GetKeyInteger(key, 0), ParseStored<pb::PrepareRequest>(value));
    return true;
  });
}

void IntentTable::Add(const pb::PrepareRequest& prepared) {
  state_.Put(MakeKey(Table::kIntent, state_.entry_index()), prepared.SerializeAsString());
  Insert(state_.entry_index(), prepared);
  // Leases are revoked now and not at the commit, or a client could see both names of a rename, or neither.
  for (const pb::Step& step : prepared.steps()) AppendChangedLeases(step, state_.effects().changed_leases);
}

void IntentTable::Finish(uint64_t index, bool commit, const pb::Decision& decision) {
  const auto intent = intents_.find(index);
  if (intent == intents_.end()) return;
  for (pb::Step& step : *intent->second.mutable_steps()) SetNameSequence(decision, step);
  if (commit) ApplySteps(state_, intent->second.steps(), intent->second.check_results());
  for (const pb::Step& step : intent->second.steps()) {
    for (const HolderKey& key : GetHolderKeys(step)) {
      const auto [begin, end] = holders_.equal_range(key);
      holders_.erase(std::find_if(begin, end, [index](const auto& holder) { return holder.second.index == index; }));
    }
  }
  indexes_.erase(GetIdentity(intent->second));
  intents_.erase(intent);
  state_.Delete(MakeKey(Table::kIntent, index));
}

uint64_t IntentTable::FindDuplicate(const pb::PrepareRequest& request) const {
  const auto position = indexes_.find(GetIdentity(request));
  return position == indexes_.end() ? 0 : position->second;
}

uint64_t IntentTable::FindOldestHolder(const HolderKey& key) const {
  const auto holder = holders_.lower_bound(key);
  return holder != holders_.end() && holder->first == key ? holder->second.index : 0;
}

uint64_t IntentTable::FindConflict(const Steps& steps) const {
  for (const pb::Step& step : steps) {
    const std::optional<Lock> lock = GetLock(step);
    if (!lock || step.lock_directory_moves().directory() != 0) continue;
    uint64_t index = FindOldestHolder({lock->fid, std::nullopt});
    if (index != 0 && !lock->name.empty()) {
      index = FindOldestHolder({lock->fid, std::string_view()});
      if (index == 0) index = FindOldestHolder({lock->fid, lock->name});
    }
    if (index != 0) return index;
  }
  return 0;
}

std::map<uint64_t, Fid> IntentTable::ListMoveLocks() const {
  std::map<uint64_t, Fid> locks;
  for (auto [entry, end] = holders_.equal_range({0, std::nullopt}); entry != end; ++entry) {
    const auto [index, step] = entry->second;
    if (step->has_lock_directory_moves()) locks.emplace(index, step->lock_directory_moves().directory());
  }
  return locks;
}

uint64_t IntentTable::FindOverlap(const pb::Lease& lease, uint64_t start_index) const {
  const bool depends_on_all_names = lease.name().empty() && (lease.bits() & (pb::LEASE_LIST | pb::LEASE_ATTR)) != 0;
  const bool reads_only_attributes = (lease.bits() & ~kStatBits) == 0;
  HolderKey key(lease.fid(), lease.name());
  if (depends_on_all_names) key.second.reset();
  for (auto [holder, end] = holders_.equal_range(key); holder != end; ++holder) {
    if (reads_only_attributes && holder->second.index > start_index && ChangesFileName(*holder->second.step)) continue;
    std::vector<pb::Lease> changed_leases;
    AppendChangedLeases(*holder->second.step, changed_leases);
    for (const pb::Lease& changed : changed_leases) {
      if (GetCommonBits(changed, lease) != 0) return holder->second.index;
    }
  }
  return 0;
}

std::vector<Fid> IntentTable::GetLockedFids(const Steps& steps) {
  std::vector<Fid> fids;
  for (const pb::Step& step : steps) {
    if (const std::optional<Lock> lock = GetLock(step)) fids.push_back(lock->fid);
  }
  return fids;
}

std::optional<IntentTable::Lock> IntentTable::GetLock(const pb::Step& step) {
  switch (step.kind_case()) {
    case pb::Step::kRemoveEntry:
      return Lock{step.remove_entry().parent(), step.remove_entry().entry().name()};
    case pb::Step::kAddEntry:
      return Lock{step.add_entry().parent(), step.add_entry().entry().name()};
    case pb::Step::kChangeLinks:
      return Lock{step.change_links().fid(), {}};
    case pb::Step::kCreateInode: {
      // The FID is known once the step has been checked. It can be named from the decision on the parent's shard on.
      const Fid fid = step.create_inode().inode().attributes().fid();
      return fid == 0 ? std::nullopt : std::optional(Lock{fid, {}});
    }
    case pb::Step::kLockDirectoryMoves:
      return Lock{};
    default:
      return Lock{GetPartitionStepFid(step), {}};
  }
}

IntentTable::Identity IntentTable::GetIdentity(const pb::PrepareRequest& prepare) {
  const pb::TransactionId& id = prepare.transaction();
  return {id.shard(), id.term(), id.sequence(), prepare.part()};
}

std::vector<IntentTable::HolderKey> IntentTable::GetHolderKeys(const pb::Step& step) {
  const std::optional<Lock> lock = GetLock(step);
  if (!lock) return {};
  return {{lock->fid, lock->name}, {lock->fid, std::nullopt}};
}

void IntentTable::Insert(uint64_t index, pb::PrepareRequest prepared) {
  const pb::PrepareRequest& intent = intents_[index] = std::move(prepared);
  indexes_.emplace(GetIdentity(intent), index);
  for (const pb::Step& step : intent.steps()) {
    for (const HolderKey& key : GetHolderKeys(step)) holders_.emplace(key, Holder{index, &step});
  }
}

}  // namespace firn::meta
