#include "meta/server/storage_witness.h"

#include <algorithm>

namespace firn::meta {
namespace {

// The window of the fault model in docs/guarantees.md.
constexpr Duration kPositionInterval = 10ms;

}  // namespace

void StorageWitness::RequestWitness() {
  if (tasks_.GetTaskCount() == 0 && requested_count_ < state_.header().history().position().change_count())
    tasks_.Spawn(SendPositions());
}

Task<> StorageWitness::SendPositions() {
  while (true) {
    const uint64_t change_count = state_.header().history().position().change_count();
    if (witnessed_count_ >= change_count) co_return;
    if (witnessed_count_ < requested_count_) {
      // All nodes have been asked, and HoldPoll answers the next poll of any at once.
      if (witness_ == 0 && requested_count_ == change_count) co_return;
      witness_ = 0;
    }
    requested_count_ = change_count;
    witness_ == 0 ? EndPolls() : witness_requested_.NotifyAll();
    co_await Sleep(kPositionInterval);
  }
}

void StorageWitness::RecordClaim(NodeId node, const pb::HistoryClaim& claim) {
  synced_count_ = std::max(synced_count_, claim.synced_change_count());
  if (claim.position().change_count() <= witnessed_count_) return;
  witnessed_count_ = claim.position().change_count();
  witness_ = node;
}

Task<> StorageWitness::HoldPoll(NodeId node, TimePoint deadline) {
  if (requested_count_ > witnessed_count_ && (witness_ == 0 || witness_ == node)) co_return;
  co_await (node == witness_ ? witness_requested_ : others_requested_).Wait(deadline);
}

void StorageWitness::EndPolls() {
  witness_requested_.NotifyAll();
  others_requested_.NotifyAll();
}

}  // namespace firn::meta
