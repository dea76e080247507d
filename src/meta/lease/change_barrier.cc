#include "meta/lease/change_barrier.h"

#include <utility>

namespace firn::meta {
namespace {

void ForEachBit(uint32_t bits, FunctionRef<void(uint32_t)> visitor) {
  for (; bits != 0; bits &= bits - 1) visitor(bits & -bits);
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

bool ChangeBarrier::Add(const std::shared_ptr<PendingChange>& change, std::span<const pb::Lease> changed,
                        std::span<const pb::Lease> read) {
  std::vector<std::shared_ptr<PendingChange>> predecessors;
  for (const pb::Lease& lease : changed) FindChanges(lease, predecessors);
  for (const pb::Lease& lease : read) FindChanges(lease, predecessors);
  for (const std::shared_ptr<PendingChange>& predecessor : predecessors) {
    if (!predecessor->successors_.empty() && predecessor->successors_.back() == change) continue;
    predecessor->successors_.push_back(change);
    predecessor->Expedite();
    ++change->blocker_count_;
  }
  if (change->IsVisible()) return false;

  for (const pb::Lease& lease : changed) {
    ForEachBit(lease.bits(), [&](uint32_t bit) {
      latest_changes_.insert_or_assign(change->keys_.emplace_back(lease.fid(), bit, lease.name()), change);
    });
  }
  return true;
}

void ChangeBarrier::FinishRevocation(const std::shared_ptr<PendingChange>& change, bool is_in_reply) {
  --(is_in_reply ? change->in_reply_count_ : change->blocker_count_);
  // Behind a dead client, a busy directory forms a chain of thousands of changes, so this must not recurse.
  std::vector<std::shared_ptr<PendingChange>> worklist = {change};
  for (size_t index = 0; index < worklist.size(); ++index) {
    const std::shared_ptr<PendingChange> current = worklist[index];
    if (current->blocker_count_ == 0) current->progress_.NotifyAll();
    if (!current->IsVisible()) continue;
    for (const PendingChange::Key& key : std::exchange(current->keys_, {})) {
      const auto latest = latest_changes_.find(key);
      if (latest != latest_changes_.end() && latest->second == current) latest_changes_.erase(latest);
    }
    for (std::shared_ptr<PendingChange>& successor : std::exchange(current->successors_, {})) {
      if (--successor->blocker_count_ == 0) worklist.push_back(std::move(successor));
    }
  }
}

uint32_t ChangeBarrier::FindChanges(const pb::Lease& lease,
                                    std::vector<std::shared_ptr<PendingChange>>& changes) const {
  if (IsEmpty()) return 0;
  uint32_t pending_bits = 0;
  ForEachBit(lease.bits(), [&](uint32_t bit) {
    const auto latest = latest_changes_.find(PendingChange::Key(lease.fid(), bit, lease.name()));
    if (latest == latest_changes_.end()) return;
    pending_bits |= bit;
    if (changes.empty() || changes.back() != latest->second) changes.push_back(latest->second);
  });
  return pending_bits;
}

}  // namespace firn::meta
