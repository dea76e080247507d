#include "meta/server/storage_witness.h"

#include <algorithm>

namespace firn::meta {
namespace {

constexpr Duration kHedgeDelay = 3ms;
constexpr Duration kWitnessTimeout = 200ms;
// Keeps nodes that are all slow from costing much more than dead ones.
constexpr Duration kSuspensionDuration = 5s;

}  // namespace

Task<> StorageWitness::WaitForWitness() {
  const uint64_t change_count = state_.header().history().position().change_count();
  if (witnessed_count_ >= change_count) co_return;
  requested_count_ = change_count;
  witness_ == 0 ? EndPolls() : witness_requested_.NotifyAll();
  if (resume_time_ || co_await WaitForCount(change_count, kHedgeDelay)) co_return;
  witness_ = 0;
  EndPolls();
  if (!co_await WaitForCount(change_count, kWitnessTimeout)) resume_time_ = GetNow() + kSuspensionDuration;
}

Task<bool> StorageWitness::WaitForCount(uint64_t change_count, Duration timeout) {
  const TimePoint deadline = GetNow() + timeout;
  while (witnessed_count_ < change_count && GetNow() < deadline) co_await count_witnessed_.Wait(deadline);
  co_return witnessed_count_ >= change_count;
}

void StorageWitness::RecordClaim(NodeId node, const pb::HistoryClaim& claim) {
  synced_count_ = std::max(synced_count_, claim.synced_change_count());
  if (claim.position().change_count() <= witnessed_count_) return;
  witnessed_count_ = claim.position().change_count();
  witness_ = node;
  if (resume_time_ && GetNow() >= *resume_time_) resume_time_.reset();
  count_witnessed_.NotifyAll();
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
