#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "io/task_scope.h"
#include "raft/replica.h"

namespace firn::raft {

// Scrubs a replica's store, and compares it with those of the other voters. See journal/state-checks.md.
//
// A pass goes through the keys in bounded ranges. For each, the leader appends a pb::StateCheck to the log. Each
// replica hashes that range of a snapshot at that entry on a worker thread, asks the voters for their digests, and
// judges itself:
//
//   A majority has its digest        It is verified.
//   A majority has another digest    It is diverged. It suspends itself, and its host rebuilds it.
//   No majority, and digests differ  It is disputed, as is one with a corrupt store. The leader repeats the range.
class StateChecker {
 public:
  using Proposer = Function<Status(const pb::StateCheck&)>;

  StateChecker(const Environment& environment, Network& network, const ReplicaOptions& options, Replica& replica,
               Proposer propose);

  void StartLeading();
  void StopLeading() { passes_.CancelAll(); }
  // The store must hold the state at `index`, the entry with `check`.
  void HandleEntry(uint64_t index, const pb::StateCheck& check);

  // Fails with BUSY if the digest is yet to come, and with NOT_FOUND if a later check has replaced it.
  Result<pb::StateDigest> HandleRequest(const pb::StateDigestRequest& request);

  bool IsDiverged() const { return is_diverged_; }
  bool IsDisputed() const { return disputed_key_.has_value(); }
  // A copy of a disputed state would give it a false majority, unless the operator has wiped a party to the dispute.
  bool MayCopyTo(NodeId node) const { return !IsDisputed() || dissenting_nodes_.contains(node); }
  // If this replica is disputed because its store is corrupt, the voters that could read the same range. Else empty.
  const std::set<NodeId>& GetIntactVoters() const { return intact_voters_; }
  void FillStatus(pb::ReplicaStatus& status) const;

 private:
  struct Range;
  using Digests = std::map<NodeId, pb::StateDigest>;

  Task<> RunPasses();
  // Returns true if this replica has verified the last range of a pass.
  Task<bool> RunStep();
  Task<> RequestFirstPass();

  Task<> RunCheck(uint64_t index, pb::StateCheck check);
  Task<> CollectDigest(NodeId node, pb::StateDigestRequest request, size_t majority, Digests& digests);
  void RecordVerification(const pb::StateCheck& check, const Range& range);
  void RecordDispute(const pb::StateCheck& check, const Digests& digests);

  const ClusterConfig& config_;
  const NodeId node_;
  const GroupId group_;
  Network& network_;
  KeyValueStore& store_;
  Replica& replica_;
  Proposer propose_;

  uint64_t check_id_ = 0;                  // Of the latest applied check.
  std::optional<pb::StateDigest> digest_;  // Of that check, once it is computed.
  std::string cursor_;                     // The key after the last verified range; empty at the end of a pass.
  std::optional<std::string> disputed_key_;
  std::set<NodeId> dissenting_nodes_;
  std::set<NodeId> intact_voters_;
  bool is_diverged_ = false;
  uint64_t scrubbed_bytes_ = 0;
  uint64_t pass_count_ = 0;

  bool is_pass_requested_ = false;
  Notifier pass_requested_;
  Notifier check_started_;
  TaskScope check_;
  TaskScope passes_;
  TaskScope first_request_;
};

}  // namespace firn::raft
