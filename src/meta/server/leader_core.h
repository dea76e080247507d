#pragma once

#include <map>
#include <memory>

#include "io/task_scope.h"
#include "meta/leader_context.h"
#include "meta/lease/reader_table.h"
#include "meta/lease/recent_change_table.h"
#include "meta/lease/session_table.h"
#include "meta/recovery/snapshot_table.h"
#include "meta/server/late_proposals.h"
#include "meta/server/read_confirmer.h"
#include "meta/server/recent_accesses.h"
#include "meta/server/storage_witness.h"
#include "meta/state/history.h"
#include "meta/state_machine.h"
#include "raft/replica.h"

namespace firn::meta {

inline TimePoint GetCallerDeadline(const pb::Command& command) {
  return command.has_deadline_ns() ? TimePoint(Duration(command.deadline_ns())) : kNoDeadline;
}

// Another client's conflicting access after this time overtakes `command`; see RecentAccesses.
inline TimePoint GetCallerTime(const pb::Command& command) {
  return command.has_caller_time_ns() ? TimePoint(Duration(command.caller_time_ns())) : kNoDeadline;
}

// The detail of the UNAVAILABLE with which such a command fails.
inline constexpr uint64_t kOvertaken = 1;
inline Status MakeOvertakenStatus() {
  return {pb::UNAVAILABLE, "another client has overtaken the request", kOvertaken};
}

// What a shard provides to its leader for one term.
struct ShardResources {
  const Environment& environment;
  Network& network;
  ShardRouter& router;
  raft::Replica& replica;
  const ShardStateMachine& state_machine;
  const bool& is_short_of_space;  // See HostedReplica.
  const bool& is_reserve_exhausted;
};

// Connects the log to the leader's soft state: proposes commands, revokes leases as they are applied, and decides
// when a reply may be sent.
class LeaderCore final : public LeaderContext {
 public:
  struct Applied {
    uint64_t index = 0;
    pb::CommandResult result;
    std::shared_ptr<PendingChange> change;         // Null if no cache contradicts the result.
    std::shared_ptr<PendingChange> owner_reports;  // See SessionTable::ReportOwnerChange. Can be null.
  };

  LeaderCore(const ShardResources& resources, uint64_t term);

  const ClusterConfig& GetConfig() const override { return resources_.environment.config; }
  Network& GetNetwork() override { return resources_.network; }
  ShardRouter& GetRouter() override { return resources_.router; }
  uint64_t GetTerm() const override { return term_; }
  const ShardState& GetState() const override { return resources_.state_machine.GetState(); }
  Task<Status> ConfirmLeadership() override;
  Task<Status> WaitForLateProposals() override;
  Status CheckHistory() const override;
  bool IsDisputed() const override { return resources_.replica.IsDisputed(); }
  Task<> ConfirmReads(FunctionRef<void()> read) override { return read_confirmer_.ConfirmReads(read); }
  Task<Result<pb::CommandResult>> Execute(pb::Command command) override;
  Task<> WaitForRevocations(pb::Lease lease) override;

  const Environment& GetEnvironment() const { return resources_.environment; }
  bool IsShortOfSpace() const { return resources_.is_short_of_space; }
  bool IsReserveExhausted() const { return resources_.is_reserve_exhausted; }
  ShardId GetShardId() const { return GetState().shard(); }
  const IntentTable& GetIntents() const { return resources_.state_machine.GetIntents(); }
  const LockStore& GetLocks() const { return resources_.state_machine.GetLocks(); }
  const SessionStore& GetStoredSessions() const { return resources_.state_machine.GetSessions(); }
  SessionTable& GetSessions() { return sessions_; }
  SnapshotTable& GetSnapshots() { return snapshots_; }
  std::shared_ptr<raft::Verification> StartVerification() { return resources_.replica.StartVerification(); }
  ReadConfirmer& GetReadConfirmer() { return read_confirmer_; }
  StorageWitness& GetWitness() { return witness_; }
  LateProposals& GetLateProposals() { return late_proposals_; }
  RecentChangeTable& GetRecentChanges() { return recent_changes_; }
  // Comparable with ShardState::entry_index.
  uint64_t GetAppliedIndex() const { return GetIndexOffset(GetState()) + resources_.replica.GetAppliedIndex(); }

  // For each inode of this shard whose attributes a response has.
  void RecordReader(Fid fid, uint64_t session_id) {
    readers_.RecordReader(fid, session_id);
    sessions_.RecordReader(session_id, fid);
  }

  // For a read of `leases` by a client's session, which may also have opened `handle`.
  void RecordRead(uint64_t session_id, std::span<const pb::Lease> leases, const pb::Handle& handle);
  // See RecentAccesses::FindLatestConflict.
  TimePoint FindLatestConflict(const pb::Command& command, TimePoint start_time) const;
  bool IsOvertaken(const pb::Command& command) const {
    return command.has_caller_time_ns() && FindLatestConflict(command, GetCallerTime(command)) != TimePoint::min();
  }

  pb::LeaderTime GetLeaderTime() const;
  // Also true for a time of another term.
  bool HasPassed(const pb::LeaderTime& time) const;

  void SetHasBranch(bool has_branch) { has_branch_ = has_branch; }

  // Whether a read may be answered now. Unlike ConfirmLeadership, it also requires the end of the grace period.
  bool CanServeReads();
  Task<Status> WaitUntilReadsCanBeServed();

  // Proposes `command` and waits until it is applied. If it meets an intent, waits for that intent to end and
  // proposes it again, until `deadline`. It proposes nothing after the command's own deadline_ns, or once it
  // IsOvertaken. After an error the command has had no effect and will have none.
  Task<Result<Applied>> Propose(pb::Command& command, TimePoint deadline);

  // Waits until the intent `index` has ended. For a waiter that has already waited for another intent, new
  // transactions on the same inodes are held back meanwhile, so that a stream of them cannot starve it.
  Task<Status> WaitForIntent(uint64_t index, TimePoint deadline, bool has_waited);
  Task<> YieldToIntentWaiters(const Steps& steps);
  bool IsIntentAwaited(uint64_t index) const { return intent_ends_.contains(index); }
  Task<> WaitUntilAnyIntentExists();

  // A file is usually looked up, and so leased, just before it is renamed or removed, and kernels cache the times of
  // its directory. Revoking those leases while the entry replicates hides that round trip. The entry then waits for
  // this revocation like for any earlier change.
  void RevokeEarly(const Steps& steps, SessionTable::Requester requester);

  // Visits the names that log entries in flight and intents may add to `directory`.
  void ForEachIncomingName(Fid directory, FunctionRef<void(std::string_view)> visitor) const;

  SessionTable::Requester GetRequester(const pb::Command& command) const;
  void HandleApplied(uint64_t index, const pb::Command& command, ShardStateMachine::Outcome& outcome);

 private:
  struct Proposal {
    Future<Applied> applied;
    std::vector<pb::Lease> added_names;
  };

  // From this time on, a client that is silent may keep its leases beyond the caller's deadline.
  TimePoint GetLateTime(const pb::Command& command) const;
  // Waits until no cache has what `command` changes.
  Task<> RevokeAhead(const pb::Command& command);
  // Returns nothing once the entry of `command` is late; see LateProposals.
  Task<std::optional<Applied>> WaitWhileTimely(const pb::Command& command, Future<Applied> applied);
  Task<> LogGracePeriod();
  Task<> ExpireSessions();
  Task<> UpdateSessions(pb::SessionUpdates updates);
  Task<> CloseSession(uint64_t session_id);

  const ShardResources resources_;
  const uint64_t term_;
  bool has_branch_ = false;
  SessionTable sessions_;
  ReaderTable readers_;
  SnapshotTable snapshots_{GetState()};
  StorageWitness witness_{GetState()};
  LateProposals late_proposals_;
  RecentChangeTable recent_changes_;
  RecentAccesses accesses_;
  std::map<uint64_t, Proposal> proposals_;    // By log index.
  std::map<uint64_t, Notifier> intent_ends_;  // By intent.
  absl::btree_multiset<Fid> awaited_fids_;
  Notifier intent_waiter_left_;
  Notifier intent_added_;
  ReadConfirmer read_confirmer_{*this, GetState(), resources_.replica};
  TaskScope tasks_;
};

}  // namespace firn::meta
