#include "meta/lease/change_barrier.h"

#include <algorithm>

#include "common/checksum.h"

namespace firn::meta {
namespace {

// What a change of a name changes in its directory.
constexpr uint32_t kCommutativeBits = pb::LEASE_LIST | pb::LEASE_ATTR;

template <typename Visitor>
void ForEachKey(const pb::Lease& lease, Visitor visitor) {
  for (uint32_t bits = lease.bits(); bits != 0; bits &= bits - 1) {
    const uint32_t bit = bits & -bits;
    visitor(std::pair<Fid, uint64_t>(lease.fid(), bit == pb::LEASE_LOOKUP ? ComputeHash(lease.name()) : bit), bit);
  }
}

template <typename Keys, typename Table>
void RemoveKeys(Keys& keys, Table& table) {
  for (const auto& key : keys) {
    const auto state = table.find(key);
    if (--state->second.pending_count == 0) table.erase(state);
  }
  keys.clear();
}

}  // namespace

// Unlinks a chain of successors iteratively, because a term can end while the chain is too long for the stack.
PendingChange::~PendingChange() {
  while (!successors_.empty()) {
    const std::shared_ptr<PendingChange> successor = std::move(successors_.back());
    successors_.pop_back();
    if (successor.use_count() != 1) continue;
    for (auto& next : std::exchange(successor->successors_, {})) successors_.push_back(std::move(next));
  }
}

Task<> PendingChange::WaitUntilVisible(std::shared_ptr<PendingChange> change) {
  if (!change) co_return;
  change->Expedite();
  while (!change->IsVisible()) co_await change->progress_.Wait();
}

Task<> PendingChange::WaitUntilReplyIsSafe(std::shared_ptr<PendingChange> change) {
  while (change && change->blocker_count_ != 0) co_await change->progress_.Wait();
}

void PendingChange::Expedite() {
  if (expedite_) std::exchange(expedite_, nullptr)();
}

void ChangeBarrier::ChangeSet::Add(std::shared_ptr<PendingChange> change) {
  if (changes_.size() == changes_.capacity()) {
    RemoveVisibleChanges();
    changes_.reserve(2 * changes_.size());
  }
  changes_.push_back(std::move(change));
}

void ChangeBarrier::ChangeSet::RemoveVisibleChanges() {
  const auto visible = std::ranges::remove_if(changes_, &PendingChange::IsVisible);
  changes_.erase(visible.begin(), visible.end());
}

std::shared_ptr<PendingChange> ChangeBarrier::ChangeSet::Join() {
  RemoveVisibleChanges();
  if (changes_.size() > 1) {
    const auto joined = std::make_shared<PendingChange>();
    for (const std::shared_ptr<PendingChange>& change : changes_) AddPredecessor(joined, *change);
    changes_ = {joined};
  }
  return changes_.empty() ? nullptr : changes_.front();
}

ChangeBarrier::ChangedLeases ChangeBarrier::ClassifyChanges(std::span<const pb::Lease> changed) {
  absl::InlinedVector<Fid, 2> directories;
  for (const pb::Lease& lease : changed) {
    if (lease.bits() == pb::LEASE_LOOKUP && std::ranges::count(directories, lease.fid()) == 0) {
      directories.push_back(lease.fid());
    }
  }
  ChangedLeases result;
  for (const pb::Lease& lease : changed) {
    result.push_back({.lease = &lease,
                      .is_commutative = (lease.bits() & ~kCommutativeBits) == 0 &&
                                        std::ranges::count(directories, lease.fid()) != 0});
  }
  return result;
}

void ChangeBarrier::AddPredecessor(const std::shared_ptr<PendingChange>& change, PendingChange& predecessor) {
  if (!predecessor.successors_.empty() && predecessor.successors_.back() == change) return;
  predecessor.successors_.push_back(change);
  predecessor.Expedite();
  ++change->blocker_count_;
}

void ChangeBarrier::AddPredecessors(const std::shared_ptr<PendingChange>& change, const pb::Lease& lease,
                                    ChangeSet KeyState::* blockers) {
  ForEachKey(lease, [&](const PendingChange::Key& key, uint32_t /*bit*/) {
    const auto state = keys_.find(key);
    if (state == keys_.end()) return;
    if (const auto predecessor = (state->second.*blockers).Join()) AddPredecessor(change, *predecessor);
  });
}

void ChangeBarrier::AddDelayedRead(const std::shared_ptr<PendingChange>& reader, std::span<const pb::Lease> leases) {
  for (const pb::Lease& lease : leases) {
    ForEachKey(lease, [&](const PendingChange::Key& key, uint32_t /*bit*/) {
      reader->read_keys_.push_back(key);
      DelayedReads& delayed = delayed_reads_[key];
      ++delayed.pending_count;
      delayed.reads.Add(reader);
    });
  }
}

void ChangeBarrier::OrderAfterDelayedReads(const std::shared_ptr<PendingChange>& change, const pb::Lease& changed) {
  if (delayed_reads_.empty()) return;
  ForEachKey(changed, [&](const PendingChange::Key& key, uint32_t /*bit*/) {
    const auto delayed = delayed_reads_.find(key);
    if (delayed == delayed_reads_.end()) return;
    if (const auto predecessor = delayed->second.reads.Join()) AddPredecessor(change, *predecessor);
  });
}

bool ChangeBarrier::Add(const std::shared_ptr<PendingChange>& change, const ChangedLeases& changed,
                        std::span<const pb::Lease> read) {
  if (!IsEmpty()) {
    const int revocation_count = change->blocker_count_;
    for (const pb::Lease& lease : read) AddPredecessors(change, lease, &KeyState::read_blockers);
    for (const ChangedLease& each : changed) {
      AddPredecessors(change, *each.lease,
                      each.is_commutative ? &KeyState::commutative_blockers : &KeyState::read_blockers);
      OrderAfterDelayedReads(change, *each.lease);
    }
    if (change->blocker_count_ != revocation_count) AddDelayedRead(change, read);
  }
  if (change->IsVisible()) return false;

  for (const ChangedLease& each : changed) {
    ForEachKey(*each.lease, [&](const PendingChange::Key& key, uint32_t bit) {
      change->keys_.push_back(key);
      KeyState& state = keys_[key];
      ++state.pending_count;
      if (!each.is_commutative) {  // The change is a successor of all earlier ones, so it stands for them.
        state.read_blockers.Clear();
        state.commutative_blockers.Clear();
        if ((bit & kCommutativeBits) != 0) state.commutative_blockers.Add(change);
      } else if (each.revocations) {
        state.commutative_blockers.Add(each.revocations);
      }
      state.read_blockers.Add(change);
    });
  }
  return true;
}

void ChangeBarrier::FinishRevocation(const std::shared_ptr<PendingChange>& change, bool is_in_reply) {
  --(is_in_reply ? change->in_reply_count_ : change->blocker_count_);
  // Behind a dead client, a busy file forms a chain of thousands of changes, so this must not recurse.
  absl::InlinedVector<std::shared_ptr<PendingChange>, 4> worklist = {change};
  for (size_t index = 0; index < worklist.size(); ++index) {
    const std::shared_ptr<PendingChange> current = worklist[index];
    if (current->blocker_count_ == 0) current->progress_.NotifyAll();
    if (!current->IsVisible()) continue;
    RemoveKeys(current->keys_, keys_);
    RemoveKeys(current->read_keys_, delayed_reads_);
    for (std::shared_ptr<PendingChange>& successor : std::exchange(current->successors_, {})) {
      if (--successor->blocker_count_ == 0) worklist.push_back(std::move(successor));
    }
  }
}

uint32_t ChangeBarrier::GetPendingBits(const pb::Lease& lease) const {
  if (IsEmpty()) return 0;
  uint32_t pending_bits = 0;
  ForEachKey(lease,
             [&](const PendingChange::Key& key, uint32_t bit) { pending_bits |= keys_.contains(key) ? bit : 0; });
  return pending_bits;
}

std::shared_ptr<PendingChange> ChangeBarrier::AddRead(std::span<const pb::Lease> leases) {
  if (std::ranges::all_of(leases, [this](const pb::Lease& lease) { return GetPendingBits(lease) == 0; }))
    return nullptr;
  auto joined = std::make_shared<PendingChange>();
  for (const pb::Lease& lease : leases) AddPredecessors(joined, lease, &KeyState::read_blockers);
  AddDelayedRead(joined, leases);
  return joined;
}

}  // namespace firn::meta
