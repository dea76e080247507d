#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "raft/append_fast_path.h"
#include "raft/core.h"
#include "raft/outbox.h"
#include "raft/wal.h"
#include "rpc/server.h"

namespace firn::raft {

class ReplicaDriver;

// The replicas of one reactor. When the loop is idle it flushes them together: one write, and one message per peer.
class ReactorDriver {
 public:
  // `reactors` are all drivers of the process. May be constructed on any reactor; everything else runs on reactor
  // `index`.
  ReactorDriver(Environment& environment, WriteAheadLog& wal, AppendFastPath& fast_path,
                const std::vector<std::unique_ptr<ReactorDriver>>& reactors, size_t index);
  ~ReactorDriver() { CancelTimer(); }

  void AddReplica(GroupId group, ReplicaDriver& replica);
  void RemoveReplica(GroupId group);

  // Registers the methods. Messages for a group that has not started are dropped.
  void StartServing();

  void ScheduleFlush(GroupId group);
  // Calls HandleTimer of every replica at `deadline` or earlier.
  void ScheduleTimer(TimePoint deadline);
  void QueueMessage(OutgoingMessage outgoing) { outbox_.AddMessage(std::move(outgoing)); }
  Network& GetNetwork() { return *reactor_.network; }
  AppendFastPath& GetFastPath() { return fast_path_; }
  // Has the replica of `group` take its arrivals from the fast path. Any reactor may call.
  void RequestReclaim(GroupId group);

  // Runs `callback` on this reactor, unless the driver has been destroyed. Any reactor may call.
  void Post(Function<void()> callback);

 private:
  void CancelTimer();
  void Flush();
  void DeliverMessage(NodeId sender, pb::RaftMessage& message);
  Result<ReplicaDriver*> FindReplica(GroupId group);
  Task<Result<pb::CheckpointPageResponse>> InstallCheckpointPage(pb::CheckpointPage& page);
  Task<Result<pb::Empty>> ForceElection(const pb::ForceElectionRequest& request);
  Task<Result<pb::StateDigest>> GetStateDigest(NodeId caller, const pb::StateDigestRequest& request);

  const Reactor reactor_;
  WriteAheadLog& wal_;
  AppendFastPath& fast_path_;
  const std::vector<std::unique_ptr<ReactorDriver>>& reactors_;
  const size_t index_;
  std::map<GroupId, ReplicaDriver*> replicas_;
  std::vector<GroupId> scheduled_groups_;
  Outbox outbox_;
  EventLoop::TimerId timer_ = 0;
  TimePoint timer_deadline_;
  std::shared_ptr<int> lifetime_ = std::make_shared<int>();
  std::optional<RpcServer> server_;
};

}  // namespace firn::raft
