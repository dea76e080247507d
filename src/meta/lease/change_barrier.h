#pragma once

#include <memory>
#include <span>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "common/ids.h"
#include "io/notifier.h"
#include "io/task.h"
#include "proto/meta.pb.h"

namespace firn::meta {

// An applied log entry, a part of one or a set of them, that some client's cache may still contradict. No reply may
// reveal it yet.
class PendingChange {
 public:
  ~PendingChange();

  // Waits until no cache contradicts the change, which may be null.
  static Task<> WaitUntilVisible(std::shared_ptr<PendingChange> change);

  // Waits until only the requester's own cache may. Its reply carries those revocations, which saves a round trip.
  static Task<> WaitUntilReplyIsSafe(std::shared_ptr<PendingChange> change);

  // Runs once, when something first waits for the revocations that were left to the reply.
  void SetExpediteCallback(Function<void()> callback) { expedite_ = std::move(callback); }

  void AddRevocation(bool is_in_reply) { ++(is_in_reply ? in_reply_count_ : blocker_count_); }

 private:
  friend class ChangeBarrier;
  // A FID with one lease bit, or with the hash of a name. A collision only adds a wait.
  using Key = std::pair<Fid, uint64_t>;

  bool IsVisible() const { return blocker_count_ == 0 && in_reply_count_ == 0; }
  void Expedite();

  int blocker_count_ = 0;  // Unacknowledged revocations and pending predecessors.
  int in_reply_count_ = 0;
  absl::InlinedVector<Key, 8> keys_;
  std::vector<Key> read_keys_;
  std::vector<std::shared_ptr<PendingChange>> successors_;
  Function<void()> expedite_;
  Notifier progress_;
};

// Implements "commit first, revoke second, delay only the reply". A change is pending until its revocations have been
// acknowledged or have expired, and so is every later change that read or changed one of its keys. The delays overlap,
// and nothing is locked meanwhile.
//
// The exception is that changes of different names in one directory commute, although each changes the directory's
// listing and times. Such a change waits for the others' revocations of those two keys, and not for the rest of theirs.
//
// A delayed reply has taken its result already. So a later change of anything that it read must not become visible
// before it does, or the reply would show the two changes in the wrong order. See journal/slow-clients.md.
class ChangeBarrier {
 public:
  struct ChangedLease {
    const pb::Lease* lease = nullptr;
    bool is_commutative = false;
    std::shared_ptr<PendingChange> revocations;  // If it is commutative: counts the revocations of this lease alone.
  };
  using ChangedLeases = absl::InlinedVector<ChangedLease, 8>;

  static ChangedLeases ClassifyChanges(std::span<const pb::Lease> changed);

  bool IsEmpty() const { return keys_.empty(); }

  // Registers `change`, whose revocations have been added. Returns whether it is pending.
  bool Add(const std::shared_ptr<PendingChange>& change, const ChangedLeases& changed, std::span<const pb::Lease> read);

  void FinishRevocation(const std::shared_ptr<PendingChange>& change, bool is_in_reply);

  // The bits of `lease` that a pending change covers.
  uint32_t GetPendingBits(const pb::Lease& lease) const;

  // Registers a read of `leases`. The result stands for the pending changes that it reveals, and is null without any.
  std::shared_ptr<PendingChange> AddRead(std::span<const pb::Lease> leases);

 private:
  // Pending changes that can become visible in any order.
  class ChangeSet {
   public:
    void Add(std::shared_ptr<PendingChange> change);
    void Clear() { changes_.clear(); }
    // Replaces the members by one change that stands for all, so that each is visited once. Null if all are visible.
    std::shared_ptr<PendingChange> Join();

   private:
    void RemoveVisibleChanges();

    absl::InlinedVector<std::shared_ptr<PendingChange>, 1> changes_;
  };

  struct KeyState {
    size_t pending_count = 0;
    ChangeSet read_blockers;
    ChangeSet commutative_blockers;  // What a commutative change of the key waits for.
  };

  struct DelayedReads {
    size_t pending_count = 0;
    ChangeSet reads;
  };

  static void AddPredecessor(const std::shared_ptr<PendingChange>& change, PendingChange& predecessor);
  void AddPredecessors(const std::shared_ptr<PendingChange>& change, const pb::Lease& lease,
                       ChangeSet KeyState::* blockers);
  void AddDelayedRead(const std::shared_ptr<PendingChange>& reader, std::span<const pb::Lease> leases);
  void OrderAfterDelayedReads(const std::shared_ptr<PendingChange>& change, const pb::Lease& changed);

  absl::flat_hash_map<PendingChange::Key, KeyState> keys_;
  absl::flat_hash_map<PendingChange::Key, DelayedReads> delayed_reads_;
};

}  // namespace firn::meta
