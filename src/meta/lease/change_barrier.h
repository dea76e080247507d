#pragma once

#include <memory>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "common/ids.h"
#include "io/notifier.h"
#include "io/task.h"
#include "proto/meta.pb.h"

namespace firn::meta {

// An applied log entry that some client's cache may still contradict. No reply may reveal it yet.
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
  using Key = std::tuple<Fid, uint32_t, std::string>;  // With a single lease bit.

  bool IsVisible() const { return blocker_count_ == 0 && in_reply_count_ == 0; }
  void Expedite();

  int blocker_count_ = 0;  // Unacknowledged revocations and pending predecessors.
  int in_reply_count_ = 0;
  std::vector<Key> keys_;
  std::vector<std::shared_ptr<PendingChange>> successors_;
  Function<void()> expedite_;
  Notifier progress_;
};

// Implements "commit first, revoke second, delay only the reply". A change is pending until its revocations have been
// acknowledged or have expired, and so is every later change that read or changed one of its keys. The delays overlap,
// and nothing is locked meanwhile.
class ChangeBarrier {
 public:
  bool IsEmpty() const { return latest_changes_.empty(); }

  // Registers `change`, whose revocations have been added. Returns whether it is pending.
  bool Add(const std::shared_ptr<PendingChange>& change, std::span<const pb::Lease> changed,
           std::span<const pb::Lease> read);

  void FinishRevocation(const std::shared_ptr<PendingChange>& change, bool is_in_reply);

  // Appends the pending changes that a read of `lease` reveals, and returns the bits that they cover.
  uint32_t FindChanges(const pb::Lease& lease, std::vector<std::shared_ptr<PendingChange>>& changes) const;

 private:
  // The latest change of a key is a successor of the earlier ones, so it stands for all of them.
  absl::flat_hash_map<PendingChange::Key, std::shared_ptr<PendingChange>> latest_changes_;
};

}  // namespace firn::meta
