#include "raft/reactor_driver.h"

#include <utility>

#include "raft/methods.h"
#include "raft/replica_driver.h"

namespace firn::raft {

ReactorDriver::ReactorDriver(Environment& environment, WriteAheadLog& wal, AppendFastPath& fast_path,
                             const std::vector<std::unique_ptr<ReactorDriver>>& reactors, size_t index)
    : reactor_(environment.reactors[index]),
      wal_(wal),
      fast_path_(fast_path),
      reactors_(reactors),
      index_(index),
      outbox_(*reactor_.network, environment.reactors.size()) {}

void ReactorDriver::AddReplica(GroupId group, ReplicaDriver& replica) {
  FIRN_CHECK(&EventLoop::GetCurrent() == reactor_.loop, "group {} belongs to reactor {}", group, index_);
  replicas_[group] = &replica;
  fast_path_.AddGroup(group);
  StartServing();
}

void ReactorDriver::RemoveReplica(GroupId group) {
  fast_path_.RemoveGroup(group);
  replicas_.erase(group);
}

void ReactorDriver::RequestReclaim(GroupId group) {
  Post([this, group] {
    if (const auto found = replicas_.find(group); found != replicas_.end()) found->second->ReceiveArrivals();
  });
}

void ReactorDriver::StartServing() {
  if (server_) return;
  server_.emplace(GetNetwork());
  server_->RegisterOneWay(methods::kDeliverRaftMessages,
                          [this](const CallContext& context, pb::RaftMessageBatch& batch) {
                            for (pb::RaftMessage& message : *batch.mutable_messages())
                              DeliverMessage(context.node, message);
                          });
  server_->Register(methods::kInstallCheckpointPage,
                    [this](const CallContext&, pb::CheckpointPage& page) { return InstallCheckpointPage(page); });
  server_->Register(methods::kForceElection,
                    [this](const CallContext&, pb::ForceElectionRequest& request) { return ForceElection(request); });
  server_->Register(methods::kGetStateDigest, [this](const CallContext& context, pb::StateDigestRequest& request) {
    return GetStateDigest(context.node, request);
  });
}

void ReactorDriver::Post(Function<void()> callback) {
  reactor_.loop->Post([lifetime = std::weak_ptr(lifetime_), callback = std::move(callback)]() mutable {
    if (!lifetime.expired()) callback();
  });
}

void ReactorDriver::ScheduleFlush(GroupId group) {
  scheduled_groups_.push_back(group);
  if (scheduled_groups_.size() > 1) return;
  reactor_.loop->PostWhenIdle([this, lifetime = std::weak_ptr(lifetime_)] {
    if (!lifetime.expired()) Flush();
  });
}

void ReactorDriver::ScheduleTimer(TimePoint deadline) {
  if (timer_ != 0 && deadline >= timer_deadline_) return;
  CancelTimer();
  timer_deadline_ = deadline;
  timer_ = reactor_.loop->StartTimer(deadline, [this] {
    timer_ = 0;
    for (const auto& [group, replica] : replicas_) replica->HandleTimer();
  });
}

void ReactorDriver::CancelTimer() {
  if (timer_ != 0) reactor_.loop->CancelTimer(std::exchange(timer_, 0));
}

void ReactorDriver::Flush() {
  const std::vector<GroupId> groups = std::exchange(scheduled_groups_, {});
  const auto call_replicas = [&](void (ReplicaDriver::*method)()) {
    for (GroupId group : groups) {
      if (const auto found = replicas_.find(group); found != replicas_.end()) (found->second->*method)();
    }
  };
  call_replicas(&ReplicaDriver::QueueOutput);
  outbox_.SendBatches();
  wal_.StartWriting();
  call_replicas(&ReplicaDriver::ApplyCommittedEntries);
  call_replicas(&ReplicaDriver::QueueOutcomeMessages);
  outbox_.SendBatches();
}

void ReactorDriver::DeliverMessage(NodeId sender, pb::RaftMessage& message) {
  ReactorDriver& owner = *reactors_[message.group() % reactors_.size()];
  if (&owner != this) {
    // The sender has a different number of reactors.
    owner.Post([&owner, sender, message = std::move(message)]() mutable { owner.DeliverMessage(sender, message); });
  } else if (const auto found = replicas_.find(message.group()); found != replicas_.end()) {
    found->second->Receive(sender, message);
  }
}

Result<ReplicaDriver*> ReactorDriver::FindReplica(GroupId group) {
  const auto found = replicas_.find(group);
  if (found == replicas_.end()) return Status(pb::UNAVAILABLE, fmt::format("no replica of shard {} runs here", group));
  return found->second;
}

Task<Result<pb::CheckpointPageResponse>> ReactorDriver::InstallCheckpointPage(pb::CheckpointPage& page) {
  const Result<ReplicaDriver*> replica = FindReplica(page.group());
  FIRN_CO_RETURN_IF_ERROR(replica);
  co_return (*replica)->ReceiveCheckpointPage(page);
}

Task<Result<pb::Empty>> ReactorDriver::ForceElection(const pb::ForceElectionRequest& request) {
  const Result<ReplicaDriver*> replica = FindReplica(request.group());
  FIRN_CO_RETURN_IF_ERROR(replica);
  FIRN_CO_RETURN_IF_ERROR((*replica)->ForceElection(request));
  co_return pb::Empty();
}

Task<Result<pb::StateDigest>> ReactorDriver::GetStateDigest(NodeId caller, const pb::StateDigestRequest& request) {
  const Result<ReplicaDriver*> replica = FindReplica(request.group());
  FIRN_CO_RETURN_IF_ERROR(replica);
  co_return (*replica)->GetChecker().HandleRequest(caller, request);
}

}  // namespace firn::raft
