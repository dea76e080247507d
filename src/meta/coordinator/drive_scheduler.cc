#include "meta/coordinator/drive_scheduler.h"

#include <algorithm>
#include <cstdint>
#include <tuple>

#include <spdlog/spdlog.h>

#include "cluster/placement.h"
#include "meta/coordinator/copy_placement.h"

namespace firn::meta::hsm {
namespace {

// Policy times are multiples of the mount latency, which is the cost of each change of plan, plus a constant.
constexpr Duration kMinPolicyTime = 500ms;
constexpr int kRestoreStarvationFactor = 4;
constexpr int kArchiveStarvationFactor = 12;
constexpr int kProtectionFactor = 3;
constexpr int kDrainTimeFactor = 2;
// An assignment for blocked readers may cost its own mount and a later one for the work that it has preempted. Counting
// it toward the readers' share for that long, plus a seek, bounds the drive time that is lost to them.
constexpr int kReaderShareFactor = 2;
constexpr int kCriticalMarginFactor = 2;
constexpr int kMountedVolumeBonusFactor = 10;

constexpr Duration kMaxTransferTime = 1000h;  // Keeps sums of durations from overflowing.

// Costs of taking a drive. A free drive costs minus the number of free drives of its node.
constexpr int kMountedVolumeCost = -1'000'000;
constexpr int kEndingDriveCost = 1;
constexpr int kPreemptionCost = 2;

template <typename Map>
int GetCount(const Map& counts, const typename Map::key_type& key) {
  const auto iterator = counts.find(key);
  return iterator == counts.end() ? 0 : iterator->second;
}

// The drives of a node with a back end only read and write its disk.
bool HasSimulatedDrives(const ClusterConfig& config) {
  return std::ranges::any_of(config.nodes, [](const NodeConfig& node) {
    return node.role == kArchiveRole && node.archive.kind == ArchiveBackendConfig::Kind::kSimulated;
  });
}

}  // namespace

DriveScheduler::DriveScheduler(const ClusterConfig& config)
    : mount_latency_(HasSimulatedDrives(config) ? config.archive_mount_latency : 0s),
      full_seek_time_(HasSimulatedDrives(config) ? config.archive_full_seek_time : 0s),
      bandwidth_(config.archive_bandwidth),
      reader_drive_percent_(config.reader_drive_percent) {
  for (NodeId node : GetNodesWithRole(config, kArchiveRole)) {
    nodes_[node].drive_count = static_cast<int>(GetDriveCount(config, node));
  }
}

void DriveScheduler::SetNode(NodeId node, int drive_count, bool takes_copies, std::string domain) {
  nodes_[node].domain = std::move(domain);
  nodes_[node].drive_count = drive_count;
  nodes_[node].takes_copies = takes_copies;
}

bool DriveScheduler::CanArchive() const {
  size_t node_count = 0;
  size_t reachable_count = 0;
  for (const auto& [id, node] : nodes_) {
    node_count += node.takes_copies ? 1 : 0;
    reachable_count += node.takes_copies && node.is_reachable ? 1 : 0;
  }
  return !HasWork() || reachable_count >= std::min(kArchiveCopyCount, node_count);
}

void DriveScheduler::AbortArchivesToLeavingNodes() {
  const auto is_leaving = [this](NodeId node) { return nodes_.contains(node) && !nodes_.at(node).takes_copies; };
  // An assignment from before the second node was added would go on writing single copies.
  const size_t copy_count = std::min<size_t>(
      kArchiveCopyCount, std::ranges::count_if(nodes_, [](const auto& entry) { return entry.second.takes_copies; }));
  for (auto& [id, assignment] : assignments_) {
    pb::Assignment& message = assignment.message;
    if (message.has_archive_shard() &&
        (std::ranges::any_of(message.nodes(), is_leaving) || std::cmp_less(message.nodes_size(), copy_count))) {
      message.set_state(pb::ASSIGNMENT_ABORTED);
    }
  }
}

void DriveScheduler::AbortAssignmentsOnSlowRoutes(TimePoint now) {
  for (const RouteTable::Route route : routes_.UpdateVerdicts(now)) {
    spdlog::warn("the route between mover {} and archive node {} is slow", route.mover, route.archive_node);
    for (auto& [id, assignment] : assignments_) {
      if (assignment.mover != route.mover || std::ranges::count(assignment.message.nodes(), route.archive_node) == 0)
        continue;
      assignment.message.set_state(pb::ASSIGNMENT_ABORTED);
    }
  }
}

// The least busy of those with the fewest slow routes.
NodeId DriveScheduler::ChooseMover(const pb::Assignment& assignment) const {
  std::map<NodeId, std::pair<int64_t /*slow routes*/, int /*assignments*/>> costs;
  for (const auto& [mover, state] : movers_) {
    costs[mover].first =
        std::ranges::count_if(assignment.nodes(), [&](NodeId node) { return routes_.IsSlow({mover, node}); });
  }
  for (const auto& [id, other] : assignments_) ++costs[other.mover].second;
  for (const NodeId mover : inactive_movers_) costs.erase(mover);
  return std::ranges::min_element(costs, {}, [](const auto& item) { return item.second; })->first;
}

void DriveScheduler::HandleReport(pb::DemandReport report, TimePoint now) {
  const ShardId shard = report.shard();
  if (report.demands().empty()) {
    reports_.erase(shard);
  } else {
    reports_[shard] = {std::move(report), now};
  }
}

void DriveScheduler::HandlePoll(NodeId mover, const pb::PollAssignmentsRequest& request, TimePoint now) {
  Mover& state = movers_[mover];
  if (state.incarnation == request.incarnation() && state.sequence >= request.sequence()) return;
  state = {request.incarnation(), request.sequence(), now, request.highest_assignment_id()};
  routes_.SetDelays(mover, request);
  std::erase_if(assignments_, [&](const auto& item) {
    return item.second.mover == mover && item.first <= request.highest_assignment_id() &&
           std::ranges::count(request.assignments(), item.first, &pb::Assignment::id) == 0;
  });
  for (const pb::Assignment& assignment : request.assignments()) {
    const Rank rank = assignment.has_archive_shard() ? Rank::kArchive : Rank::kRestore;
    assignments_.try_emplace(assignment.id(), Assignment{assignment, mover, rank});
  }
}

void DriveScheduler::HandleNodeStatus(NodeId node, bool is_reachable, std::set<uint64_t> mounted_volumes,
                                      TimePoint request_time) {
  const bool was_reachable = std::exchange(nodes_[node].is_reachable, is_reachable);
  nodes_[node].mounted_volumes = std::move(mounted_volumes);
  // A restore can fill a narrow link, and so delay this answer. Its mover gives up a drive that makes no progress.
  if (!is_reachable) return AbortAssignments(node, request_time);
  // This node may be able to do what had to be given to a stalled one.
  for (const auto& [id, other] : nodes_) {
    if (other.is_stalled && !was_reachable) AbortAssignments(id);
  }
}

void DriveScheduler::HandleNodeActivity(NodeId node, const pb::ArchiveNodeStatus& status) {
  Node& state = nodes_[node];
  state.is_failing_writes = status.is_failing_writes();
  state.unreadable_volumes = {status.unreadable_volumes().begin(), status.unreadable_volumes().end()};
  if (!std::exchange(state.is_stalled, status.is_stalled() || status.is_volume_directory_unavailable()) &&
      state.is_stalled) {
    spdlog::warn("the disk of archive node {} does not answer", node);
    AbortAssignments(node);
  }
  state.appended_volumes.clear();
  for (const pb::DriveStatus& drive : status.drives()) {
    if (drive.state() == pb::DriveStatus::APPENDING) state.appended_volumes[drive.volume()] = drive.holder();
  }
}

void DriveScheduler::AbortAssignments(NodeId node, TimePoint min_restore_start_time) {
  for (auto& [id, assignment] : assignments_) {
    if (assignment.message.has_restore_volume() && assignment.start_time < min_restore_start_time) continue;
    if (std::ranges::count(assignment.message.nodes(), node) > 0) assignment.message.set_state(pb::ASSIGNMENT_ABORTED);
  }
}

// Those of inactive movers, and the archives that hold a volume which a restore waits for. A node tells only the mover
// that holds a drive, so all its archives to that node give way.
void DriveScheduler::DrainAssignments(TimePoint now) {
  std::set<std::pair<NodeId /*mover*/, NodeId /*archive node*/>> blocking_routes;
  for (const auto& [id, assignment] : assignments_) {
    const pb::Assignment& message = assignment.message;
    if (!message.has_restore_volume() || !nodes_.contains(message.nodes(0))) continue;
    const std::map<uint64_t, NodeId>& holders = nodes_.at(message.nodes(0)).appended_volumes;
    if (const auto holder = holders.find(message.restore_volume()); holder != holders.end()) {
      blocking_routes.emplace(holder->second, message.nodes(0));
    }
  }
  for (auto& [id, assignment] : assignments_) {
    pb::Assignment& message = assignment.message;
    const auto is_blocking = [&](NodeId node) { return blocking_routes.contains({assignment.mover, node}); };
    const bool must_yield = GetRank(assignment, now) != Rank::kStarved && message.has_archive_shard() &&
                            std::ranges::any_of(message.nodes(), is_blocking);
    if (must_yield || inactive_movers_.contains(assignment.mover)) {
      message.set_state(std::max(message.state(), pb::ASSIGNMENT_DRAINING));
    }
    if (message.state() != pb::ASSIGNMENT_RUNNING && !assignment.ending_time) assignment.ending_time = now;
  }
}

void DriveScheduler::Schedule(TimePoint now, uint64_t& next_id) {
  DropSilentPeers(now);
  AbortArchivesToLeavingNodes();
  AbortAssignmentsOnSlowRoutes(now);
  DrainAssignments(now);
  Usage usage = MeasureUsage(now);
  std::vector<Candidate> candidates = MergeDemands(now);
  MarkCriticalCandidates(candidates, usage);
  UpdateWaitingFlows(candidates, usage, now);
  if (std::ranges::all_of(movers_, [this](const auto& item) { return inactive_movers_.contains(item.first); })) return;
  // A mover ignores ids below its highest, which may be from a later term of another history of the metadata.
  for (const auto& [id, mover] : movers_) {
    if (mover.highest_assignment_id < next_id) continue;
    next_id = ((mover.highest_assignment_id >> kAssignmentSequenceBits) + 1) << kAssignmentSequenceBits;
  }

  // Each choice changes the ranks and shares of the others, so each round searches again.
  while (true) {
    std::optional<std::pair<Order, pb::Assignment>> best;
    for (const Candidate& candidate : candidates) {
      const std::optional<Rank> rank = GetRank(candidate, usage, now);
      if (!rank) continue;
      const Order order = GetOrder(candidate, *rank, usage);
      if (best && best->first <= order) continue;
      if (auto assignment = ChooseDrives(candidate, *rank, usage, now)) best.emplace(order, std::move(*assignment));
    }
    if (!best) return;
    const Rank rank = std::get<0>(best->first);
    if (!AcquireDrives(best->second, rank, usage, now)) continue;
    best->second.set_id(next_id++);
    Start(std::move(best->second), rank, usage, now);
  }
}

pb::PollAssignmentsResponse DriveScheduler::GetAssignments(NodeId mover) const {
  pb::PollAssignmentsResponse response;
  response.set_is_slow(routes_.IsNodeSlow(mover));
  for (const auto& [id, assignment] : assignments_) {
    if (assignment.mover == mover) *response.add_assignments() = assignment.message;
  }
  return response;
}

DriveScheduler::Target DriveScheduler::GetTarget(const pb::Assignment& assignment) {
  return {assignment.restore_volume(), assignment.archive_shard(),
          assignment.has_archive_shard() ? assignment.uid() : 0};
}

DriveScheduler::Flow DriveScheduler::GetFlow(const Candidate& candidate) {
  return {candidate.demand->uid(), candidate.archive_shard != 0};
}

// The assignments that already serve `candidate`.
int DriveScheduler::CountDrives(const Candidate& candidate, const Usage& usage) {
  int count = GetCount(usage.target_drives, {0, candidate.archive_shard, candidate.demand->uid()});
  for (const pb::Volume& volume : candidate.demand->volumes())
    count += GetCount(usage.target_drives, {volume.id(), 0, 0});
  return count;
}

DriveScheduler::Rank DriveScheduler::GetRank(const Assignment& assignment, TimePoint now) {
  return now < assignment.protection_end ? Rank::kStarved : assignment.rank;
}

void DriveScheduler::Commit(const pb::Assignment& assignment, int delta, Usage& usage) {
  for (NodeId node : assignment.nodes()) usage.committed_drives[node] += delta;
  usage.target_drives[GetTarget(assignment)] += delta;
  usage.flow_drives[{assignment.uid(), assignment.has_archive_shard()}] += delta;
}

void DriveScheduler::DropSilentPeers(TimePoint now) {
  std::erase_if(reports_, [now](const auto& item) { return now - item.second.time > kSilenceTimeout; });
  std::erase_if(movers_, [this, now](const auto& item) {
    const bool is_silent = now - item.second.poll_time > kSilenceTimeout;
    if (is_silent) routes_.RemoveMover(item.first);
    return is_silent;
  });
  std::erase_if(assignments_, [this](const auto& item) { return !movers_.contains(item.second.mover); });
}

DriveScheduler::Usage DriveScheduler::MeasureUsage(TimePoint now) const {
  Usage usage;
  for (const auto& [id, assignment] : assignments_) {
    for (NodeId node : assignment.message.nodes()) ++usage.held_drives[node];
    if (assignment.message.state() == pb::ASSIGNMENT_RUNNING) {
      Commit(assignment.message, +1, usage);
    } else {
      usage.ending_targets.insert(GetTarget(assignment.message));
      // It has kept a claim that cannot be preempted, so work that waits for this drive needs another.
      if (now > *assignment.ending_time + kDrainTimeFactor * (mount_latency_ + kMinPolicyTime)) {
        for (NodeId node : assignment.message.nodes()) ++usage.committed_drives[node];
      }
    }
    if (now < assignment.reader_share_end) usage.reader_uids.insert(assignment.message.uid());
    usage.has_protected_assignment |= GetRank(assignment, now) == Rank::kStarved;
  }
  for (const auto& [shard, report] : reports_) {
    for (const pb::Demand& demand : report.message.demands()) {
      for (const pb::Volume& volume : demand.volumes()) {
        if (demand.has_blocked_reader()) {
          usage.reader_bytes[volume.id()] += demand.byte_count();
          continue;
        }
        uint64_t& size = usage.max_bulk_sizes[volume.id()];
        size = std::max(size, std::min(demand.max_action_size(), demand.byte_count()));
      }
    }
  }
  return usage;
}

std::vector<DriveScheduler::Candidate> DriveScheduler::MergeDemands(TimePoint now) const {
  std::vector<Candidate> candidates;
  std::map<std::tuple<uint32_t, bool, ShardId, uint64_t, uint64_t>, size_t> indexes;
  for (const auto& [shard, report] : reports_) {
    for (const pb::Demand& demand : report.message.demands()) {
      const auto& volumes = demand.volumes();
      const ShardId archive_shard = volumes.empty() ? shard : 0;
      const auto [iterator, is_new] = indexes.try_emplace(
          {demand.uid(), demand.has_blocked_reader(), archive_shard, volumes.empty() ? 0 : volumes.begin()->id(),
           volumes.empty() ? 0 : volumes.rbegin()->id()},
          candidates.size());
      if (is_new) candidates.push_back({&demand, archive_shard});
      Candidate& candidate = candidates[iterator->second];
      candidate.byte_count += demand.byte_count();
      candidate.max_action_size = std::max(candidate.max_action_size, demand.max_action_size());
      candidate.age = std::max(candidate.age, std::chrono::milliseconds(demand.age_ms()) + (now - report.time));
    }
  }
  return candidates;
}

Duration DriveScheduler::GetTransferTime(uint64_t byte_count) const {
  const std::chrono::duration<double> time(static_cast<double>(byte_count) / static_cast<double>(bandwidth_));
  return std::chrono::duration_cast<Duration>(std::min<std::chrono::duration<double>>(time, kMaxTransferTime));
}

void DriveScheduler::MarkCriticalCandidates(std::vector<Candidate>& candidates, const Usage& usage) const {
  std::map<Flow, Duration> drive_times;
  for (const Candidate& candidate : candidates) {
    drive_times[GetFlow(candidate)] +=
        GetTransferTime(candidate.byte_count) + (CountDrives(candidate, usage) == 0 ? mount_latency_ : 0s);
  }
  const int drive_count = static_cast<int>(std::max<size_t>(1, CountReachableDrives()));
  for (Candidate& candidate : candidates) {
    if (candidate.archive_shard != 0 || candidate.demand->has_blocked_reader()) continue;
    candidate.is_critical =
        GetTransferTime(candidate.byte_count) >
        drive_times[GetFlow(candidate)] / drive_count + kCriticalMarginFactor * (mount_latency_ + kMinPolicyTime);
  }
}

void DriveScheduler::UpdateWaitingFlows(const std::vector<Candidate>& candidates, const Usage& usage, TimePoint now) {
  std::map<Flow, TimePoint> waiting_flows;
  for (const Candidate& candidate : candidates) {
    const auto previous = waiting_flows_.find(GetFlow(candidate));
    waiting_flows.emplace(GetFlow(candidate), previous == waiting_flows_.end() ? now : previous->second);
  }
  for (const Candidate& candidate : candidates) {
    if (CountDrives(candidate, usage) > 0) waiting_flows[GetFlow(candidate)] = now;
  }
  waiting_flows_ = std::move(waiting_flows);

  std::map<uint32_t, TimePoint> waiting_readers;
  for (const Candidate& candidate : candidates) {
    if (!candidate.demand->has_blocked_reader()) continue;
    const auto previous = waiting_readers_.find(candidate.demand->uid());
    waiting_readers.emplace(candidate.demand->uid(), previous == waiting_readers_.end() ? now : previous->second);
  }
  waiting_readers_ = std::move(waiting_readers);
}

// No value if `candidate` needs no further drive.
std::optional<DriveScheduler::Rank> DriveScheduler::GetRank(const Candidate& candidate, const Usage& usage,
                                                            TimePoint now) const {
  const Duration policy_time = mount_latency_ + kMinPolicyTime;
  const bool is_archive = candidate.archive_shard != 0;
  if (now < bulk_start_time_ && !is_archive && !candidate.demand->has_blocked_reader()) return std::nullopt;
  if (const int drive_count = CountDrives(candidate, usage); drive_count > 0) {
    const Duration remaining_time = GetTransferTime(candidate.byte_count) / drive_count;
    const auto& volumes = candidate.demand->volumes();
    const bool needs_no_mount =
        !volumes.empty() && std::ranges::all_of(volumes, [this](auto& volume) { return IsMounted(volume); });
    // The rest of a new request may still arrive and need this drive, and a mount cannot be interrupted.
    const bool is_worth_a_drive = needs_no_mount ? remaining_time > kMinPolicyTime
                                                 : remaining_time > policy_time && candidate.age >= kMinPolicyTime;
    // In a request that is only beginning to arrive, any volume would look critical.
    const bool is_gathered = candidate.age >= mount_latency_ / kGatherTimeDivisor / 2;
    if (candidate.is_critical && is_gathered && remaining_time > kCriticalMarginFactor * policy_time)
      return Rank::kRestore;
    return is_worth_a_drive ? std::optional(Rank::kExtraDrive) : std::nullopt;
  }
  if (candidate.demand->has_blocked_reader()) return IsReaderShareFull(usage) ? Rank::kRestore : Rank::kBlockedReader;
  const Duration starvation_time = policy_time * (is_archive ? kArchiveStarvationFactor : kRestoreStarvationFactor);
  if (!usage.has_protected_assignment && now - waiting_flows_.at(GetFlow(candidate)) > starvation_time) {
    return Rank::kStarved;
  }
  return is_archive ? Rank::kArchive : Rank::kRestore;
}

size_t DriveScheduler::CountReachableDrives() const {
  size_t drive_count = 0;
  for (const auto& [id, node] : nodes_) drive_count += node.is_reachable ? node.drive_count : 0;
  return drive_count;
}

bool DriveScheduler::IsReaderShareFull(const Usage& usage) const {
  const size_t drive_count = CountReachableDrives();
  // A share of at least two drives keeps a single reader from waiting for the end of its own previous assignment's
  // share.
  const size_t share = std::max((drive_count * reader_drive_percent_ + 99) / 100, std::min<size_t>(2, drive_count / 2));
  return reader_drive_percent_ < 100 && usage.reader_uids.size() >= share;
}

DriveScheduler::Order DriveScheduler::GetOrder(const Candidate& candidate, Rank rank, const Usage& usage) const {
  // A user's bulk restores must not hold back the same user's readers.
  if (rank == Rank::kBlockedReader) {
    const uint32_t uid = candidate.demand->uid();
    return {rank, usage.reader_uids.count(uid), waiting_readers_.at(uid), false, -candidate.age.count()};
  }
  const bool is_mounted =
      std::ranges::any_of(candidate.demand->volumes(), [this](auto& volume) { return IsMounted(volume); });
  const Duration age = candidate.age + (is_mounted ? kMountedVolumeBonusFactor * mount_latency_ : 0s);
  // The longest sweeps start first, so that the drives finish together.
  const Duration transfer_time = candidate.archive_shard != 0 ? 0s : GetTransferTime(candidate.byte_count);
  const int64_t urgency =
      rank == Rank::kExtraDrive ? static_cast<int64_t>(candidate.byte_count) : (age + transfer_time).count();
  const bool serves_both =
      candidate.demand->has_blocked_reader() && std::ranges::any_of(candidate.demand->volumes(), [&](auto& volume) {
        return usage.max_bulk_sizes.contains(volume.id());
      });
  const bool can_wait = !serves_both && !candidate.is_critical;
  // Otherwise the users with the longest sweeps would pass the turn among themselves.
  if (rank == Rank::kStarved) return {rank, 0, waiting_flows_.at(GetFlow(candidate)), can_wait, -urgency};
  return {rank, GetCount(usage.flow_drives, GetFlow(candidate)), TimePoint(), can_wait, -urgency};
}

std::optional<pb::Assignment> DriveScheduler::ChooseDrives(const Candidate& candidate, Rank rank, const Usage& usage,
                                                           TimePoint now) const {
  pb::Assignment assignment;
  assignment.set_uid(candidate.demand->uid());
  if (candidate.archive_shard != 0) {
    std::vector<CopyTarget> targets;
    for (const auto& [id, node] : nodes_) {
      if (!node.takes_copies) continue;
      targets.push_back({id, node.domain, node.is_reachable, node.available_bytes, GetDriveCost(id, rank, usage, now),
                         IsNodeSlow(id), node.is_failing_writes || node.is_stalled});
    }
    for (NodeId node : ChooseCopyNodes(targets, candidate.max_action_size)) assignment.add_nodes(node);
    assignment.set_archive_shard(candidate.archive_shard);
  } else if (const std::optional<pb::Volume> volume = ChooseVolume(candidate, rank, usage, now)) {
    assignment.add_nodes(volume->node());
    assignment.set_restore_volume(volume->id());
  }
  return assignment.nodes().empty() ? std::nullopt : std::optional(std::move(assignment));
}

std::optional<pb::Volume> DriveScheduler::ChooseVolume(const Candidate& candidate, Rank rank, const Usage& usage,
                                                       TimePoint now) const {
  std::optional<pb::Volume> best;
  std::pair<int /*cost*/, TimePoint /*preemption_time of the victim*/> best_key;
  const bool has_fast_copy = std::ranges::any_of(candidate.demand->volumes(), [this](const pb::Volume& volume) {
    return nodes_.contains(volume.node()) && nodes_.at(volume.node()).is_reachable && !IsImpaired(volume);
  });
  for (const pb::Volume& volume : candidate.demand->volumes()) {
    if (has_fast_copy && IsImpaired(volume)) continue;
    const Target target{volume.id(), 0, 0};
    if (GetCount(usage.target_drives, target) > 0 || usage.ending_targets.contains(target)) continue;
    std::optional<int> cost = GetDriveCost(volume.node(), rank, usage, now);
    if (!cost) continue;
    if (*cost < 0 && IsMounted(volume)) *cost += kMountedVolumeCost;
    const auto victim = *cost == kPreemptionCost ? FindPreemptionVictim(volume.node(), rank, now) : std::nullopt;
    const std::pair key(*cost, victim ? assignments_.at(*victim).preemption_time : TimePoint());
    if (best && best_key <= key) continue;
    best = volume;
    best_key = key;
  }
  return best;
}

// No value if work of `rank` can get no drive of `node`.
std::optional<int> DriveScheduler::GetDriveCost(NodeId node, Rank rank, const Usage& usage, TimePoint now) const {
  const auto state = nodes_.find(node);
  if (state == nodes_.end() || !state->second.is_reachable) return std::nullopt;
  const int drive_count = state->second.drive_count;
  if (GetCount(usage.committed_drives, node) >= drive_count) {
    return FindPreemptionVictim(node, rank, now) ? std::optional(kPreemptionCost) : std::nullopt;
  }
  const int held_count = GetCount(usage.held_drives, node);
  return held_count < drive_count ? held_count - drive_count : kEndingDriveCost;
}

// Among those of the highest rank, the one whose mount has paid off most and that has least to lose.
std::optional<uint64_t> DriveScheduler::FindPreemptionVictim(NodeId node, Rank rank, TimePoint now) const {
  std::optional<uint64_t> victim;
  for (const auto& [id, assignment] : assignments_) {
    const pb::Assignment& message = assignment.message;
    if (message.state() != pb::ASSIGNMENT_RUNNING || std::ranges::count(message.nodes(), node) == 0) continue;
    const Rank own_rank = GetRank(assignment, now);
    const bool is_earlier = victim && assignment.preemption_time < assignments_.at(*victim).preemption_time;
    if (own_rank < rank || (own_rank == rank && !is_earlier)) continue;
    victim = id;
    rank = own_rank;
  }
  return victim;
}

bool DriveScheduler::IsMounted(const pb::Volume& volume) const {
  const auto state = nodes_.find(volume.node());
  return state != nodes_.end() && state->second.mounted_volumes.contains(volume.id());
}

bool DriveScheduler::IsImpaired(const pb::Volume& volume) const {
  const auto state = nodes_.find(volume.node());
  return IsNodeSlow(volume.node()) || (state != nodes_.end() && state->second.unreadable_volumes.contains(volume.id()));
}

// Commits drives to `assignment`, by preemption if necessary. Returns false if it must wait until they are free.
bool DriveScheduler::AcquireDrives(const pb::Assignment& assignment, Rank rank, Usage& usage, TimePoint now) {
  bool can_start = true;
  for (NodeId node : assignment.nodes()) {
    const int drive_count = nodes_.at(node).drive_count;
    const bool needs_preemption = usage.committed_drives[node] >= drive_count;
    if (const auto victim = needs_preemption ? FindPreemptionVictim(node, rank, now) : std::nullopt) {
      pb::Assignment& message = assignments_.at(*victim).message;
      message.set_state(pb::ASSIGNMENT_DRAINING);
      Commit(message, -1, usage);
      usage.ending_targets.insert(GetTarget(message));
    }
    can_start &= usage.held_drives[node]++ < drive_count;
  }
  Commit(assignment, +1, usage);
  if (rank == Rank::kBlockedReader) usage.reader_uids.insert(assignment.uid());
  usage.has_protected_assignment |= rank == Rank::kStarved;
  return can_start;
}

void DriveScheduler::Start(pb::Assignment message, Rank rank, const Usage& usage, TimePoint now) {
  spdlog::debug("assigning {{{}}} at rank {}", message.ShortDebugString(), static_cast<int>(rank));
  const NodeId mover = ChooseMover(message);

  // The first claim takes the blocked readers' restores, and what follows on that volume is bulk work.
  const Rank regular_rank = message.has_archive_shard() ? Rank::kArchive : Rank::kRestore;
  Assignment& assignment = assignments_[message.id()];
  assignment = {std::move(message), mover, std::max(rank, regular_rank)};
  assignment.start_time = now;
  const auto max_size = usage.max_bulk_sizes.find(assignment.message.restore_volume());
  assignment.preemption_time = now + (max_size == usage.max_bulk_sizes.end() ? 0s : GetTransferTime(max_size->second));
  // A preemption would not end the restores of blocked readers.
  if (const auto bytes = usage.reader_bytes.find(assignment.message.restore_volume());
      bytes != usage.reader_bytes.end()) {
    assignment.preemption_time = std::max(assignment.preemption_time, now + GetTransferTime(bytes->second));
  }
  if (rank == Rank::kBlockedReader) {
    waiting_readers_[assignment.message.uid()] = now + 1ns;  // Behind the users who have appeared in this round.
    assignment.reader_share_end = now + kReaderShareFactor * (mount_latency_ + kMinPolicyTime) + full_seek_time_;
  }
  if (rank == Rank::kStarved) assignment.protection_end = now + kProtectionFactor * (mount_latency_ + kMinPolicyTime);
}

}  // namespace firn::meta::hsm
