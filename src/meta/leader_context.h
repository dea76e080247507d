#pragma once

#include "cluster/config.h"
#include "cluster/shard_router.h"
#include "meta/state/shard_state.h"

namespace firn::meta {

// What the components of a shard's leader share. A leader object lives for one Raft term. When the term ends it is
// destroyed with its components and all their tasks, so a task that resumes is still in its term.
class LeaderContext {
 public:
  virtual ~LeaderContext() = default;

  virtual const ClusterConfig& GetConfig() const = 0;
  virtual Network& GetNetwork() = 0;
  virtual ShardRouter& GetRouter() = 0;
  virtual uint64_t GetTerm() const = 0;
  virtual const ShardState& GetState() const = 0;

  // On success the state is current until the task next suspends. Call it before answering from GetState.
  virtual Task<Status> ConfirmLeadership() = 0;

  // Waits until the mutations whose calls may have ended are applied; see LateProposals.
  virtual Task<Status> WaitForLateProposals() = 0;

  // Fails with UNAVAILABLE unless the term has its branch, and the storage nodes agree with the history. Until then the
  // shard answers no request, and proposes only history commands.
  virtual Status CheckHistory() const = 0;

  // While it is true, no chunk or archive copy may be called garbage or purged. See raft::Replica::IsDisputed.
  virtual bool IsDisputed() const = 0;

  // Calls `read` at once, and waits until a majority has the records that it has read from GetState. If they differ,
  // the term ends. Use it before an answer on which data is destroyed or archived.
  virtual Task<> ConfirmReads(FunctionRef<void()> read) = 0;

  // Proposes `command` at once, and returns its result as soon as it is applied. An error means that it was not
  // proposed. Leases that it invalidates are revoked in the background, and reads of those keys wait for that.
  virtual Task<Result<pb::CommandResult>> Execute(pb::Command command) = 0;

  // Waits until no client can still answer from a lease on `lease` that an applied entry has invalidated.
  virtual Task<> WaitForRevocations(pb::Lease lease) = 0;
};

}  // namespace firn::meta
