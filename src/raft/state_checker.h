#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "io/task_scope.h"
#include "raft/replica.h"

namespace firn::raft {

// Scrubs a replica's store, and compares it with those of the other voters. See journal/state-checks.md.
//
// A pass goes through the keys in bounded ranges. For each, the leader appends a pb::StateCheck to the log. Each
// replica hashes that range of a snapshot at that entry on a worker thread, adds its outcome hash, asks the voters for
// their digests, and judges itself:
//
//   A majority has its digest        The range is confirmed. After a whole pass the replica is verified.
//   A majority has another digest    It is diverged. It suspends itself, and its host rebuilds it.
//   No majority, and digests differ  It is disputed, as is one with a corrupt store, until it is verified again.
//
// Regular passes are slow. One that a Verification or an unverified replica waits for is fast.
class StateChecker {
 public:
  using Proposer = Function<Status(const pb::StateCheck&)>;

  StateChecker(const Environment& environment, Network& network, const ReplicaOptions& options, Replica& replica,
               Proposer propose);

  void StartLeading();
  void StopLeading();
  bool IsLeading() const { return passes_.GetTaskCount() > 0; }
  std::shared_ptr<Verification> StartVerification();
  // On the leader, has the next range checked now, so that a replica with another outcome hash gets its verdict.
  void RequestCheck();

  // For a checkpoint that no pass has confirmed. Until one does without `node`, the two replicas together outvote
  // nobody: this one disputes a voter that differs, and withholds its digest from it.
  Task<> RecordUnconfirmedCopy(NodeId node);
  // After the operator has chosen this state, or a checkpoint has replaced it.
  void ForgetUnconfirmedCopies();

  // The store must hold the state at `index`, the entry with `check`.
  void HandleEntry(uint64_t index, const pb::StateCheck& check);

  // Fails with BUSY if the digest is yet to come, and with NOT_FOUND if this replica has none or no longer keeps it.
  Result<pb::StateDigest> HandleRequest(NodeId caller, const pb::StateDigestRequest& request);

  bool IsDiverged() const { return is_diverged_; }
  bool IsDisputed() const { return dispute_.has_value(); }
  bool IsVerified() const { return own_verification_->is_complete; }
  // A copy of a disputed state would give it a false majority, unless the operator has wiped a party to the dispute.
  bool MayCopyTo(NodeId node) const { return !dispute_ || std::ranges::count(dispute_->dissenting_nodes(), node) > 0; }
  // If this replica is disputed because its store is corrupt, the voters that could read the same range. Else empty.
  const std::set<NodeId>& GetIntactVoters() const { return intact_voters_; }
  void FillStatus(pb::ReplicaStatus& status) const;

 private:
  struct Range;
  struct Check {
    uint64_t id = 0;
    std::optional<pb::StateDigest> digest;  // Once it is computed.
    bool has_ended = false;
    bool is_confirmed = false;
    // While the digest is withheld: until when for each caller, and after the end, who gets it.
    bool is_withheld = false;
    std::map<NodeId, TimePoint> release_times;
    std::set<NodeId> agreeing_nodes;
  };
  using Digests = std::map<NodeId, pb::StateDigest>;

  Task<> RunPasses();
  // The unfinished verifications take turns. Returns null if there is none.
  std::shared_ptr<Verification> SelectVerification();
  // Returns whether a majority has confirmed the range.
  Task<bool> RunStep(std::string begin_key);
  Task<> RequestPasses();

  std::shared_ptr<Check> FindCheck(uint64_t id) const;
  Task<> RunCheck(uint64_t index, pb::StateCheck entry, std::shared_ptr<Check> check);
  // Returns once a majority without unconfirmed copies has one digest, or no further voter will answer.
  Task<Digests> CollectDigests(pb::StateDigestRequest request, pb::Membership membership, pb::StateDigest own_digest);
  Task<> FetchDigest(NodeId node, pb::StateDigestRequest request, Digests& digests);
  Digests RemoveCopies(Digests digests) const;
  void RecordConfirmation(uint64_t index, const std::string& begin_key, const Range& range, bool needs_copies);
  void RecordDispute(const pb::StateDigest& own_digest, const Digests& digests);

  const ClusterConfig& config_;
  const NodeId node_;
  const GroupId group_;
  Network& network_;
  KeyValueStore& store_;
  const StateMachine& state_machine_;
  Replica& replica_;
  Proposer propose_;

  std::deque<std::shared_ptr<Check>> checks_;  // The latest, oldest first.
  int scan_count_ = 0;
  std::string cursor_;  // The key after the last confirmed range; empty at the end of a pass.
  const std::shared_ptr<Verification> own_verification_ = std::make_shared<Verification>();
  std::optional<pb::DisputeRecord> dispute_;
  std::set<NodeId> intact_voters_;
  std::set<NodeId> unconfirmed_copies_;
  const std::shared_ptr<Verification> verification_without_copies_ = std::make_shared<Verification>();
  bool is_diverged_ = false;
  uint64_t scrubbed_bytes_ = 0;
  uint64_t pass_count_ = 0;

  // Only on the leader.
  std::deque<std::weak_ptr<Verification>> awaited_verifications_;
  std::map<NodeId, std::shared_ptr<Verification>> verifications_by_node_;  // For unverified replicas.
  size_t step_count_ = 0;
  bool is_check_requested_ = false;

  Notifier work_added_;
  Notifier check_ended_;
  TaskScope check_tasks_;
  TaskScope passes_;
  TaskScope tasks_;
};

}  // namespace firn::raft
