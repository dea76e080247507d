#pragma once

#include <deque>
#include <map>
#include <vector>

#include <absl/container/btree_map.h>

#include "common/function.h"
#include "common/time.h"
#include "raft/types.h"

namespace firn::raft {

// A replica's StateMachine::GetOutcomeHash after each of its latest entries and, on a leader, those of its followers.
// It does no I/O. A leader applies a command after enough followers have, and publishes its outcome only if they form a
// majority with its own hash. See journal/outcome-comparison.md.
class OutcomeTable {
 public:
  // The index up to which a voter's log is known to be the leader's.
  using MatchedIndexGetter = FunctionRef<uint64_t(NodeId)>;

  explicit OutcomeTable(NodeId node) : node_(node) {}

  // For a store that has just been opened or replaced.
  void Reset(uint64_t applied_index, uint64_t hash);
  // For the next entry.
  void AddHash(uint64_t hash);
  uint64_t GetLastHash() const { return hashes_.back(); }
  bool IsEnabled() const { return GetLastHash() != 0; }
  // The known hashes from `first_index` on, or at least the last.
  pb::OutcomeReport MakeReport(uint64_t first_index) const;

  // The methods below are for a leader.

  void ClearFollowers() { followers_.clear(); }
  // Returns whether the latest hash of `node` that can be compared differs from this replica's.
  bool AddReport(NodeId node, const pb::OutcomeReport& report);
  // Whether a majority, with this replica, has the last hash.
  bool IsAgreed(const pb::Membership& membership) const;
  // Whether the followers' hashes for the next entry suffice for IsAgreed, if this replica gets the same.
  bool CanCompareNextEntry(const pb::Membership& membership) const;
  // Whether enough followers have applied the next entry, but cannot confirm it: they dissent, or have restarted since.
  bool IsNextEntryUnconfirmable(const pb::Membership& membership) const;
  bool IsUnverified(NodeId node) const { return followers_.contains(node) && followers_.at(node).is_unverified; }

  // For a leader that waits for hashes at `needed_index`. Asks as few voters as a majority needs, so that the others'
  // reactors can sleep. Call it again at GetRetryTime, and after any input.
  std::map<NodeId, pb::OutcomeRequest> TakeRequests(const pb::Membership& membership, uint64_t needed_index,
                                                    uint64_t commit_index, MatchedIndexGetter get_matched_index,
                                                    TimePoint now);
  TimePoint GetRetryTime() const { return retry_time_; }

 private:
  struct Follower {
    absl::btree_map<uint64_t, uint64_t> hashes;  // By index, from this replica's last on.
    bool is_dissenting = false;
    bool is_unverified = false;
    bool is_late = false;  // It has sent nothing since it missed a deadline.
    uint64_t requested_index = 0;
    uint64_t awaited_index = 0;  // Its hash at this index is due at `deadline`.
    TimePoint deadline;
  };

  uint64_t GetFirstIndex() const { return last_index_ + 1 - hashes_.size(); }
  // Whether the voters for which `predicate` holds form a majority with this replica.
  bool HasMajority(const pb::Membership& membership, FunctionRef<bool(const Follower&)> predicate) const;
  bool HasMajorityForHash(const pb::Membership& membership, uint64_t index, uint64_t hash) const;

  const NodeId node_;
  uint64_t last_index_ = 0;
  std::deque<uint64_t> hashes_{0};
  std::map<NodeId, Follower> followers_;
  TimePoint retry_time_ = kNoDeadline;
};

}  // namespace firn::raft
