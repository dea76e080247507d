#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/service.h"
#include "proto/meta_admin.pb.h"
#include "raft/types.h"

namespace firn::raft {

// Gets all records of a checkpoint in key order, on any thread, and then tells whether some are missing.
class CheckpointVerifier {
 public:
  virtual ~CheckpointVerifier() = default;

  virtual void AddRecord(std::string_view /*key*/, std::string_view /*value*/) {}
  virtual Status Verify() const { return {}; }
};

// How far a majority has confirmed a replica's store, by the state checks after start_index.
struct Verification {
  uint64_t start_index = 0;
  std::string cursor;
  uint64_t confirmed_bytes = 0;
  bool is_complete = false;
  // Set by whoever copies the store meanwhile. The checks follow that copy, so they have its pace and its cached
  // blocks.
  uint64_t copied_bytes = 0;
  bool has_copy_ended = true;
};

// What a replica drives. All calls come from the replica's event loop, and never from inside a call to the replica.
// Keys that start with a zero byte belong to the replica; a checkpoint is the store's whole content.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies a committed command, in log order. `batch` holds the replica's record of the applied index: add the
  // command's changes and write it to the store before returning. After a crash, entries are applied again from the
  // index that the store holds.
  virtual void Apply(uint64_t index, std::string_view command, WriteBatch& batch) = 0;

  // A hash of the writes and results of all commands so far, which is part of the store. While it is 0, the replicas
  // do not compare their outcomes.
  virtual uint64_t GetOutcomeHash() const { return 0; }

  // While leading, follows Apply at once if a majority has the same outcome hash. Otherwise StopLeading does. So no
  // effect of a command may leave the state machine before this call.
  virtual void PublishOutcome() {}

  // The store's content has been replaced by a checkpoint. Never called while leading.
  virtual void Reload() = 0;

  // For a checkpoint of the store as it is now.
  virtual std::shared_ptr<CheckpointVerifier> CreateVerifier() const { return std::make_shared<CheckpointVerifier>(); }

  // This replica leads in `term` and has applied every entry of earlier terms.
  virtual void StartLeading(uint64_t term) = 0;

  // Comes before any entry of a later term is applied. Proposals that are not yet applied have an unknown outcome.
  virtual void StopLeading() = 0;
};

// One member of a Raft group, on one event loop.
class Replica {
 public:
  virtual ~Replica() = default;

  // Appends `command` and returns its log index. Unless StopLeading comes first, Apply at that index is this command.
  // Fails without effect: NOT_LEADER (also during a leadership transfer), or UNAVAILABLE if too much is uncommitted.
  virtual Result<uint64_t> Propose(std::string command) = 0;

  // True while no other replica can have been elected, judged by the clock at this call. The store then reflects every
  // entry that any leader has applied, so a read is linearizable.
  virtual bool HasReadLease() = 0;

  // Waits until HasReadLease. Fails with NOT_LEADER, or with UNAVAILABLE at `deadline`.
  virtual Task<Status> WaitForReadLease(TimePoint deadline) = 0;

  // Starts to hand leadership to `target`, a current voter. StopLeading follows, unless `target` fails to catch up
  // within a second. Fails with NOT_LEADER, INVALID_ARGUMENT, or UNAVAILABLE if `target` is not current.
  virtual Status TransferLeadership(NodeId target) = 0;

  // As TransferLeadership, but StopLeading follows within a second even if `target` has not caught up.
  virtual Status Resign(NodeId target) = 0;

  // An impaired replica stands for election only after the others have had time to win.
  virtual void SetImpaired(bool is_impaired) = 0;

  // A suspended replica keeps its log and its store, but does not lead, campaign or answer.
  virtual void SetSuspended(bool is_suspended) = 0;

  // Proposes to give `node` the role `role`, and returns the entry's index: the change is final once GetAppliedIndex
  // reaches it in the same term. A new node starts its replica with the group's original `initial_voters`, joins as a
  // learner, and can become a voter once it is current. The leader cannot change its own role. Fails with NOT_LEADER,
  // INVALID_ARGUMENT, or UNAVAILABLE while another change is uncommitted or a new voter is not current.
  virtual Result<uint64_t> ChangeMembership(NodeId node, MemberRole role) = 0;
  virtual pb::Membership GetMembership() const = 0;

  // On the leader, starts the next change, if one is possible now, on the way to having exactly `voters`: new members
  // join before any leaves, and a leader that must leave hands over. Call it repeatedly, on whichever replica leads.
  // Each goal has a higher `epoch` than the last. Once the log has that epoch, no leader acts on an earlier goal.
  // Without `may_transfer`, it stops short of the handover.
  virtual void StepTowardMembership(const std::vector<NodeId>& voters, uint64_t epoch, bool may_transfer) = 0;

  // `position` is known to be committed, so no replica with a less complete log, this one included, gets this one's
  // vote. Otherwise an empty replica could help former members to elect a leader under their old membership.
  virtual void SetElectionFloor(LogPosition position) = 0;

  // While this replica's log is empty, its election does not wait for `node`. All replicas must get the same node, and
  // the group must store nothing that matters until each of its other voters has been current.
  virtual void SetAbsentVoter(NodeId node) = 0;

  // True on a leader whose voters all answer and have caught up and, if it IsVerified, are so too.
  virtual bool AreAllVotersCurrent() = 0;

  // On the leader, the term of the log entry before its own first one. It is 0 if all who elected it had restarted, in
  // which case nothing proves that their disks are the right ones.
  virtual uint64_t GetPredecessorTerm() const = 0;

  // True while this replica's store is corrupt or differs from another, and no majority decides which is right. Nothing
  // may then be deleted on its word. See raft/state_checker.h.
  virtual bool IsDisputed() const = 0;
  // True once a majority has another state. The replica is then suspended for good, and its host must replace it.
  virtual bool IsDiverged() const = 0;
  // True once a majority has confirmed the whole store since this replica's start and its last dispute. Without
  // regular state checks, the start counts as that.
  virtual bool IsVerified() const = 0;
  // On the leader, has the voters compare their whole stores for a copy, for as long as the result is referenced.
  virtual std::shared_ptr<Verification> StartVerification() = 0;

  virtual uint64_t GetAppliedIndex() const = 0;
  virtual NodeId GetLeaderHint() const = 0;
  virtual pb::ReplicaStatus GetStatus() const = 0;
};

struct ReplicaOptions {
  GroupId group = 0;                   // Also the reactor key of the group's messages.
  std::vector<NodeId> initial_voters;  // The first one is preferred at the first election.
  KeyValueStore* store = nullptr;      // Opened without its own log. Outlives the replica.
  StateMachine* state_machine = nullptr;
  bool is_redundant = false;  // The group has this replica and others, from which it can catch up.
};

// A process's write-ahead log and Raft endpoints, shared by its replicas. Outlives them.
class Host {
 public:
  // Recovers the write-ahead log in the directory "wal". Runs on the first reactor.
  static Task<Result<std::unique_ptr<Host>>> Open(Environment& environment);

  virtual ~Host() = default;

  // Runs on reactor `options.group % reactor_count`, to which the replica then belongs. The state machine gets no call
  // before this task has returned.
  virtual Task<Result<std::unique_ptr<Replica>>> StartReplica(ReplicaOptions options) = 0;

  // Runs on the group's reactor, while it has no replica. Drops its log records, after which it can be started again.
  virtual Task<> DeleteLog(GroupId group) = 0;

  // Whether the log has records of the group, or a replica of it has been started since its last deletion.
  virtual bool HasLog(GroupId group) = 0;

  // Runs on any reactor. How long the log's last write took, or the one in progress has taken if that is longer. Unset
  // if there has been no write since the previous call.
  virtual std::optional<Duration> TakeWriteDelay() = 0;

  // Runs on any reactor. True while the disk has no space for another segment of the log.
  virtual bool IsLogOutOfSpace() const = 0;
};

}  // namespace firn::raft
