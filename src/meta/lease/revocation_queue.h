#pragma once

#include <algorithm>
#include <map>
#include <memory>

#include <absl/container/inlined_vector.h>

#include "meta/lease/change_barrier.h"

namespace firn::meta {

// The revocations that one session has yet to acknowledge, and its session lease, which bounds the wait for them.
//
// A client uses its leases only under its session lease. That never extends more than its duration beyond the oldest
// revocation in the queue. Once it has ended, no change waits for the session, and it is not renewed until the client
// has acknowledged what those changes revoked, or until the revoked leases have expired.
class RevocationQueue {
 public:
  struct Revocation {
    pb::Revocation message;
    TimePoint lease_expiry = kNoDeadline;
    bool is_in_reply = false;                                        // The reply to the session's own request has it.
    absl::InlinedVector<std::shared_ptr<PendingChange>, 2> changes;  // That wait for it.
  };

  // How long a server must assume that a lease of `duration` is in use. The margin covers the granularity of timers.
  static constexpr Duration AddServerMargin(Duration duration) { return duration + 10ms; }

  RevocationQueue(ChangeBarrier& barrier, Duration session_lease_duration)
      : barrier_(barrier), session_lease_duration_(session_lease_duration) {}

  // Returns how long after `now` the client may use its leases, or 0 if the session lease is not renewed.
  Duration RenewSessionLease(TimePoint now);

  // Makes changes wait for this session until at least `time`, also without a session lease.
  void ExtendWait(TimePoint time) { session_lease_end_ = std::max(session_lease_end_, time); }

  // Assigns the next sequence, and returns it.
  uint64_t Add(Revocation revocation, TimePoint now);
  // If the revocation `sequence` has not been delivered yet, makes it stand for a later one too, and returns its
  // message for the caller to update. Otherwise returns null. `change` may be null.
  pb::Revocation* Extend(uint64_t sequence, TimePoint lease_expiry, const std::shared_ptr<PendingChange>& change);
  void Acknowledge(uint64_t sequence);
  void AcknowledgeAll();

  // Makes the revocations in [first_sequence, last_sequence] due for delivery. Returns whether there are any.
  bool Expedite(uint64_t first_sequence, uint64_t last_sequence, TimePoint now);
  // The same for all, also for those that have been delivered.
  bool RepeatDeliveries(TimePoint now);

  // Ends the waits that a lease or the session lease no longer justifies. Returns whether a delivery is due.
  bool Expire(TimePoint now);

  void DeliverDueRevocations(TimePoint now, pb::PollResponse& response);
  void DeliverOwnRevocations(uint64_t request_id, pb::MutateResponse& response) const;

  bool Contains(uint64_t sequence) const { return entries_.contains(sequence); }
  bool HasRevocationDueBefore(TimePoint time) const;
  uint64_t GetLastSequence() const { return last_sequence_; }

 private:
  struct Entry : Revocation {
    TimePoint issue_time;
    TimePoint first_delivery_time;  // In a poll.
    TimePoint next_delivery_time;
    bool is_delivered = false;  // In a poll.
    bool is_released = false;   // Its changes have gone ahead without the acknowledgement.
  };

  void FinishChanges(Entry& entry);
  void Release(Entry& entry);
  void Finish(Entry& entry);

  ChangeBarrier& barrier_;
  const Duration session_lease_duration_;
  TimePoint session_lease_end_;
  uint64_t last_sequence_ = 0;
  size_t released_count_ = 0;
  std::map<uint64_t, Entry> entries_;  // By sequence.
};

}  // namespace firn::meta
