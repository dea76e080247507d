#include "meta/membership/replica_host.h"

#include <spdlog/spdlog.h>

#include "cluster/meta_methods.h"
#include "common/retry_delays.h"
#include "meta/membership/failed_replica.h"

namespace firn::meta {
namespace {

constexpr Duration kChangeStepInterval = 20ms;
constexpr Duration kIdleStepInterval = 1s;
// Every client of a shard attaches to its new leader, so one reactor hands over one shard at a time.
constexpr Duration kMinTransferInterval = 900ms;
// Each new leader would wait anew for the leases of a dead client. This is longer than such a session lasts.
constexpr Duration kMaxTransferDelay = 40s;

}  // namespace

ReplicaHost::ReplicaHost(const Environment& environment, size_t reactor_index, raft::Host& host, Starter start_replica)
    : environment_(environment), reactor_index_(reactor_index), host_(host), start_replica_(std::move(start_replica)) {}

Task<Status> ReplicaHost::Start(SharedMap map) {
  map_ = map;
  FIRN_CO_RETURN_IF_ERROR(co_await StartAssignedReplicas(*map));
  tasks_.Spawn(FollowMap());
  tasks_.Spawn(ReconcileGroups());
  tasks_.Spawn(WatchFormerReplicas());
  co_return Status();
}

void ReplicaHost::SetMap(SharedMap map) {
  map_ = std::move(map);
  map_changed_.NotifyAll();
  goal_changed_.NotifyAll();
}

void ReplicaHost::SetHealth(HealthView health) {
  health_ = std::move(health);
  goal_changed_.NotifyAll();
}

HostedReplica* ReplicaHost::Find(ShardId group) const {
  const auto entry = replicas_.find(group);
  return entry == replicas_.end() ? nullptr : entry->second.replica.get();
}

pb::MetaNodeStatus ReplicaHost::GetStatus() const {
  pb::MetaNodeStatus status;
  for (const auto& [group, entry] : replicas_) {
    pb::ReplicaStatus& replica = *status.add_replicas() = entry.replica->GetReplica().GetStatus();
    replica.set_is_halted(!entry.replica->IsHistoryConfirmed());
    if (divergence_counts_.contains(group)) replica.set_divergences_found(divergence_counts_.at(group));
  }
  for (const auto& [group, former] : former_replicas_) {
    if (former.replica) *status.add_former_replicas() = former.replica->GetReplica().GetStatus();
  }
  return status;
}

HostedReplica* ReplicaHost::FindForRequest(const CallContext& context) {
  const auto entry = replicas_.find(context.reactor_key);
  if (entry == replicas_.end()) return nullptr;
  ++entry->second.load.request_count;
  entry->second.load.queue_time += context.queue_time;
  return entry->second.replica.get();
}

std::vector<ShardLoad> ReplicaHost::TakeLoads() {
  std::vector<ShardLoad> loads;
  for (auto& [group, entry] : replicas_) {
    ShardLoad load = std::exchange(entry.load, {});
    if (group == kMapGroup || entry.replica->GetReplica().GetLeaderHint() != environment_.node) continue;
    load.shard = group;
    const pb::GroupPlacement& placement = map_->groups(static_cast<int>(group));
    load.is_inherited = placement.voters(0) != environment_.node;
    // While a replica moves, only the voters that stay can take over.
    const pb::Membership membership = entry.replica->GetReplica().GetMembership();
    std::ranges::copy_if(placement.voters(), std::back_inserter(load.successors),
                         [&membership](NodeId node) { return Contains(membership.voters(), node); });
    loads.push_back(std::move(load));
  }
  return loads;
}

std::vector<ShardId> ReplicaHost::ListGroups(const pb::ClusterMap& map, bool is_assigned) const {
  std::vector<ShardId> groups;
  for (size_t group = reactor_index_; group <= GetShardCount(map); group += environment_.reactors.size()) {
    if (Contains(GetGroupHosts(map, group), environment_.node) == is_assigned) groups.push_back(group);
  }
  return groups;
}

Task<Result<std::unique_ptr<HostedReplica>>> ReplicaHost::StartReplica(const pb::ClusterMap& map, ShardId group) {
  absent_groups_.erase(group);
  const pb::GroupPlacement& placement = map.groups(static_cast<int>(group));
  std::vector<NodeId> voters(placement.voters().begin(), placement.voters().end());
  raft::ReplicaOptions options{
      .group = group,
      .initial_voters = {placement.initial_voters().begin(), placement.initial_voters().end()},
      .is_redundant = voters.size() > 1 && Contains(GetGroupHosts(map, group), environment_.node)};
  const Result<bool> is_discarded = co_await DiscardStoreIfFailedAlone(
      environment_, *environment_.reactors[reactor_index_].network, group, std::move(voters));
  FIRN_CO_RETURN_IF_ERROR(is_discarded);
  if (*is_discarded) ++divergence_counts_[group];
  co_return co_await start_replica_(std::move(options));
}

// A crash in between leaves a replica that looks like one on an old disk, and that its group no longer counts.
Task<Status> ReplicaHost::DeleteReplica(ShardId group) {
  if (former_replicas_.erase(group) > 0) spdlog::info("shard {}: deleting this node's replica", group);
  co_await host_.DeleteLog(group);
  FIRN_CO_RETURN_IF_ERROR(co_await environment_.disk->RemoveStore(GetStorePath(group)));
  absent_groups_.insert(group);
  co_return Status();
}

// The store goes first, because a crash in between must not bring it back.
Task<Status> ReplicaHost::DiscardDivergedReplicas() {
  while (!diverged_groups_.empty()) {
    const ShardId group = *diverged_groups_.begin();
    if (replicas_.erase(group) > 0) ++divergence_counts_[group];
    former_replicas_.erase(group);
    FIRN_CO_RETURN_IF_ERROR(co_await environment_.disk->DiscardStore(GetStorePath(group)));
    co_await host_.DeleteLog(group);
    diverged_groups_.erase(group);
  }
  co_return Status();
}

Task<Status> ReplicaHost::StartAssignedReplicas(const pb::ClusterMap& map) {
  for (ShardId group : ListGroups(map, /*is_assigned=*/true)) {
    const pb::GroupPlacement& placement = map.groups(static_cast<int>(group));
    // The target of a move starts empty, because the group may have begun a new log since. Otherwise the operator
    // has accepted old disks.
    if (former_replicas_.contains(group) && placement.pending_target() == environment_.node)
      FIRN_CO_RETURN_IF_ERROR(co_await DeleteReplica(group));
    if (auto former = former_replicas_.extract(group); former && former.mapped().replica) {
      former.mapped().replica->GetReplica().SetSuspended(false);
      replicas_[group].replica = std::move(former.mapped().replica);
    }
    // The operator has restarted a group whose replicas are all empty; see admin/empty_groups.h.
    if (HostedReplica* hosted = Find(group);
        hosted != nullptr && hosted->GetReplica().GetStatus().term() == 0 &&
        !std::ranges::equal(hosted->GetReplica().GetMembership().voters(), placement.initial_voters())) {
      replicas_.erase(group);
      co_await host_.DeleteLog(group);
    }
    if (!replicas_.contains(group)) {
      Result<std::unique_ptr<HostedReplica>> replica = co_await StartReplica(map, group);
      FIRN_CO_RETURN_IF_ERROR(replica);
      replicas_[group].replica = std::move(*replica);
    }
    Find(group)->GetReplica().SetElectionFloor({placement.committed_term(), placement.committed_index()});
    Find(group)->GetReplica().SetAbsentVoter(placement.absent_voter());
  }
  co_return Status();
}

Task<> ReplicaHost::SuspendReplica(const pb::ClusterMap& map, ShardId group) {
  FormerReplica former;
  if (auto hosted = replicas_.extract(group)) {
    former.replica = std::move(hosted.mapped().replica);
  } else if (Result<std::unique_ptr<HostedReplica>> started = co_await StartReplica(map, group); started.ok()) {
    former.replica = std::move(*started);
  } else {
    spdlog::warn("shard {}: cannot open this node's former replica: {}", group, started.status().ToString());
  }
  if (former.replica) {
    former.replica->GetReplica().SetSuspended(true);
    former.is_superseded = former.replica->GetReplica().GetStatus().term() == 0;
  }
  former_replicas_[group] = std::move(former);
  replica_retired_.NotifyAll();
}

Task<Status> ReplicaHost::RetireUnassignedReplicas(const pb::ClusterMap& map) {
  if (map.version() == 0) co_return Status();  // The stored map may have been lost.
  for (ShardId group : ListGroups(map, /*is_assigned=*/false)) {
    if (absent_groups_.contains(group)) continue;
    if (!former_replicas_.contains(group) && host_.HasLog(group)) co_await SuspendReplica(map, group);
    if (!former_replicas_.contains(group) || former_replicas_.at(group).is_superseded)
      FIRN_CO_RETURN_IF_ERROR(co_await DeleteReplica(group));
  }
  co_return Status();
}

Task<bool> ReplicaHost::IsServedElsewhere(ShardId group) {
  Network& network = *environment_.reactors[reactor_index_].network;
  for (const NodeId node : GetGroupHosts(*map_, group)) {
    const auto status = co_await CallNode(network, {node, 0}, methods::kGetMetaNodeStatus, {}, kIdleStepInterval);
    if (!status.ok()) continue;
    const auto replica = std::ranges::find(status->replicas(), group, &pb::ReplicaStatus::shard);
    if (replica != status->replicas().end() && replica->is_leader() && !replica->is_halted() &&
        replica->is_membership_committed() && !Contains(replica->membership().voters(), environment_.node)) {
      co_return true;
    }
  }
  co_return false;
}

Task<> ReplicaHost::WatchFormerReplicas() {
  while (true) {
    while (former_replicas_.empty()) co_await replica_retired_.Wait();
    for (auto former = former_replicas_.begin(); former != former_replicas_.end();) {
      const ShardId group = former->first;
      if (co_await IsServedElsewhere(group) && former_replicas_.contains(group)) {
        former_replicas_.at(group).is_superseded = true;
        map_changed_.NotifyAll();
      }
      former = former_replicas_.upper_bound(group);
    }
    co_await replica_retired_.Wait(GetNow() + kIdleStepInterval);
  }
}

Task<> ReplicaHost::FollowMap() {
  while (true) {
    const SharedMap map = map_;
    Status status = co_await DiscardDivergedReplicas();
    if (status.ok()) status = co_await RetireUnassignedReplicas(*map);
    if (status.ok()) status = co_await StartAssignedReplicas(*map);
    if (!status.ok()) {
      spdlog::error("cannot apply version {} of the cluster map: {}", map->version(), status.ToString());
      co_await Sleep(kBackgroundRetryDelay);
    } else if (map == map_ && diverged_groups_.empty() &&
               std::ranges::none_of(former_replicas_, [](const auto& former) { return former.second.is_superseded; })) {
      co_await map_changed_.Wait();
    }
  }
}

Task<> ReplicaHost::ReconcileGroups() {
  while (true) {
    bool is_changing = false;
    for (auto& [group, entry] : replicas_) {
      const pb::GroupPlacement& placement = map_->groups(static_cast<int>(group));
      if (entry.replica->GetReplica().IsDiverged() && diverged_groups_.insert(group).second) map_changed_.NotifyAll();
      is_changing |= ReconcileMembership(entry, placement);
      is_changing |= PassToFailoverSuccessor(group, entry);
      ReconcileLeadership(entry, placement);
      entry.replica->GetReplica().SetImpaired(health_.is_impaired);
      const pb::Membership membership = entry.replica->GetReplica().GetMembership();
      entry.replica->is_short_of_space = DoesQuorumDependOn(membership, health_.full_nodes);
      entry.replica->is_reserve_exhausted = std::ranges::any_of(
          membership.voters(), [this](NodeId node) { return health_.exhausted_nodes.contains(node); });
      if (health_.is_impaired) ResignToHealthyVoter(group, entry.replica->GetReplica());
    }
    co_await goal_changed_.Wait(GetNow() + (is_changing ? kChangeStepInterval : kIdleStepInterval));
  }
}

bool ReplicaHost::ReconcileMembership(Entry& entry, const pb::GroupPlacement& placement) {
  raft::Replica& replica = entry.replica->GetReplica();
  const bool is_leading_change = placement.is_changing() && replica.GetLeaderHint() == environment_.node;
  entry.transfer_deadline =
      is_leading_change ? std::min(entry.transfer_deadline, GetNow() + kMaxTransferDelay) : kNoDeadline;
  if (!placement.is_changing()) return false;
  const bool may_transfer = entry.replica->IsTransferCheap() || GetNow() >= entry.transfer_deadline;
  replica.StepTowardMembership({placement.voters().begin(), placement.voters().end()}, placement.epoch(), may_transfer);
  return true;
}

void ReplicaHost::ReconcileLeadership(Entry& entry, const pb::GroupPlacement& placement) {
  raft::Replica& replica = entry.replica->GetReplica();
  const TimePoint now = GetNow();
  const bool is_healthy = replica.AreAllVotersCurrent() && health_.available_peers.contains(placement.voters(0));
  entry.healthy_since = is_healthy ? std::min(entry.healthy_since, now) : kNoDeadline;
  const Duration delay = environment_.config.leader_balancing_delay;
  if (delay == 0s || placement.is_changing() || placement.voters(0) == environment_.node) return;
  if (entry.healthy_since > now - delay || now < next_transfer_time_ || !entry.replica->IsTransferCheap()) return;
  if (!replica.TransferLeadership(placement.voters(0)).ok()) return;
  entry.healthy_since = kNoDeadline;
  next_transfer_time_ = now + kMinTransferInterval;
}

// The follower with the longer log wins an election, and tends to be the same one for all shards of the failed node.
bool ReplicaHost::PassToFailoverSuccessor(ShardId group, Entry& entry) {
  const auto successor = health_.failover_successors.find(group);
  if (successor == health_.failover_successors.end()) {
    entry.has_passed_to_successor = false;
    return false;
  }
  if (entry.has_passed_to_successor || !health_.healthy_peers.contains(successor->second)) return false;
  entry.has_passed_to_successor =
      entry.replica->HasBegunTerm() && entry.replica->GetReplica().TransferLeadership(successor->second).ok();
  return !entry.has_passed_to_successor;
}

// A full disk outside a majority that has space is a failed node, which causes no error.
bool ReplicaHost::DoesQuorumDependOn(const pb::Membership& membership, const std::set<NodeId>& nodes) const {
  const auto is_listed = [&nodes](NodeId node) { return nodes.contains(node); };
  const auto is_lacking = [&](NodeId node) { return is_listed(node) || health_.silent_peers.contains(node); };
  return std::ranges::any_of(membership.voters(), is_listed) &&
         2 * std::ranges::count_if(membership.voters(), is_lacking) >= membership.voters_size();
}

void ReplicaHost::ResignToHealthyVoter(ShardId group, raft::Replica& replica) {
  if (replica.GetLeaderHint() != environment_.node) return;
  const pb::Membership membership = replica.GetMembership();
  std::vector<NodeId> targets;
  std::ranges::copy_if(membership.voters(), std::back_inserter(targets),
                       [this](NodeId node) { return health_.healthy_peers.contains(node); });
  const auto successor = health_.own_successors.find(group);
  if (successor != health_.own_successors.end() && Contains(targets, successor->second) &&
      replica.Resign(successor->second).ok()) {
    return;
  }
  // The groups start at different targets, so that no successor gets them all.
  for (size_t offset = 0; offset < targets.size(); ++offset) {
    if (replica.Resign(targets[(group + offset) % targets.size()]).ok()) return;
  }
}

}  // namespace firn::meta
