#include "meta/lease/revocation_queue.h"

#include <algorithm>

namespace firn::meta {
namespace {

constexpr Duration kRedeliveryInterval = 500ms;

}  // namespace

Duration RevocationQueue::RenewSessionLease(TimePoint now) {
  const TimePoint end = (entries_.empty() ? now : entries_.begin()->second.issue_time) + session_lease_duration_;
  if (released_count_ > 0 || end <= now) return 0s;
  session_lease_end_ = std::max(session_lease_end_, now + AddServerMargin(end - now));
  return end - now;
}

uint64_t RevocationQueue::Add(Revocation revocation, TimePoint now) {
  revocation.message.set_sequence(++last_sequence_);
  const TimePoint delivery_time = now + (revocation.is_in_reply ? kRedeliveryInterval : 0ms);
  Entry& entry =
      entries_
          .emplace_hint(entries_.end(), last_sequence_, Entry{std::move(revocation), now, delivery_time, delivery_time})
          ->second;
  for (const std::shared_ptr<PendingChange>& change : entry.changes) change->AddRevocation(entry.is_in_reply);
  if (session_lease_end_ <= now) Release(entry);
  return last_sequence_;
}

pb::Revocation* RevocationQueue::Extend(uint64_t sequence, TimePoint lease_expiry,
                                        const std::shared_ptr<PendingChange>& change) {
  const auto position = entries_.find(sequence);
  if (position == entries_.end()) return nullptr;
  Entry& entry = position->second;
  if (entry.is_delivered || entry.is_in_reply || entry.is_released) return nullptr;
  entry.lease_expiry = std::max(entry.lease_expiry, lease_expiry);
  if (change) entry.changes.emplace_back(change)->AddRevocation(/*is_in_reply=*/false);
  return &entry.message;
}

void RevocationQueue::FinishChanges(Entry& entry) {
  for (const std::shared_ptr<PendingChange>& change : entry.changes)
    barrier_.FinishRevocation(change, entry.is_in_reply);
  entry.changes.clear();
}

void RevocationQueue::Release(Entry& entry) {
  if (entry.changes.empty()) return;
  FinishChanges(entry);
  entry.is_released = true;
  ++released_count_;
}

void RevocationQueue::Finish(Entry& entry) {
  FinishChanges(entry);
  if (entry.is_released) --released_count_;
}

void RevocationQueue::Acknowledge(uint64_t sequence) {
  if (auto entry = entries_.extract(sequence)) Finish(entry.mapped());
}

void RevocationQueue::AcknowledgeAll() {
  while (!entries_.empty()) Acknowledge(entries_.begin()->first);
}

bool RevocationQueue::Expedite(uint64_t first_sequence, uint64_t last_sequence, TimePoint now) {
  const auto begin = entries_.lower_bound(first_sequence);
  const auto end = entries_.upper_bound(last_sequence);
  for (auto& [sequence, entry] : std::ranges::subrange(begin, end)) {
    if (entry.first_delivery_time > now) entry.first_delivery_time = entry.next_delivery_time = now;
  }
  return begin != end;
}

bool RevocationQueue::RepeatDeliveries(TimePoint now) {
  for (auto& [sequence, entry] : entries_) entry.next_delivery_time = now;
  return !entries_.empty();
}

bool RevocationQueue::Expire(TimePoint now) {
  bool is_delivery_due = false;
  for (auto position = entries_.begin(); position != entries_.end();) {
    Entry& entry = position->second;
    if (entry.lease_expiry <= now) {
      Finish(entry);
      position = entries_.erase(position);
      continue;
    }
    if (session_lease_end_ <= now) Release(entry);
    is_delivery_due |= entry.next_delivery_time <= now;
    ++position;
  }
  return is_delivery_due;
}

void RevocationQueue::DeliverDueRevocations(TimePoint now, pb::PollResponse& response) {
  for (auto& [sequence, entry] : entries_) {
    if (entry.next_delivery_time > now) continue;
    entry.next_delivery_time = now + kRedeliveryInterval;
    entry.is_delivered = true;
    *response.add_revocations() = entry.message;
  }
}

void RevocationQueue::DeliverOwnRevocations(uint64_t request_id, pb::MutateResponse& response) const {
  for (const auto& [sequence, entry] : entries_) {
    if (entry.message.own_request_id() == request_id) *response.add_revocations() = entry.message;
  }
}

bool RevocationQueue::HasRevocationDueBefore(TimePoint time) const {
  return std::ranges::any_of(entries_, [time](const auto& item) { return item.second.first_delivery_time < time; });
}

}  // namespace firn::meta
