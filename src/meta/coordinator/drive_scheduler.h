#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/config.h"
#include "meta/coordinator/route_table.h"
#include "proto/archive.pb.h"
#include "proto/hsm.pb.h"

namespace firn::meta::hsm {

// Decides which mover uses each archive drive, and for what. It sees only totals for each volume, never single
// actions, and its decisions affect speed but not correctness: movers still claim each action from its shard. All its
// state is rebuilt from the reports of shards and movers. Does no I/O. docs/design/restores.md states the policy.
class DriveScheduler {
 public:
  // A shard or a mover that has been silent for this long is ignored.
  static constexpr Duration kSilenceTimeout = 3s;

  // The mount latency divided by this is how long an idle scheduler collects bulk restores.
  static constexpr int kGatherTimeDivisor = 8;

  explicit DriveScheduler(const ClusterConfig& config);

  // Adds or updates an archive node. One that takes no copies is only read, and its running archives are aborted.
  void SetNode(NodeId node, int drive_count, bool takes_copies, std::string domain);

  void HandleReport(pb::DemandReport report, TimePoint now);
  void HandlePoll(NodeId mover, const pb::PollAssignmentsRequest& request, TimePoint now);
  // The status was requested at `request_time`. An unreachable node keeps the restores that began before it.
  void HandleNodeStatus(NodeId node, bool is_reachable, std::set<uint64_t> mounted_volumes,
                        TimePoint request_time = TimePoint());
  void HandleNodeSpace(NodeId node, uint64_t available_bytes) { nodes_[node].available_bytes = available_bytes; }
  // Takes the state of the node's disk, and the volumes that are being appended to, from `status`.
  void HandleNodeActivity(NodeId node, const pb::ArchiveNodeStatus& status);
  // They get no work, and give up what they have.
  void SetInactiveMovers(std::set<NodeId> movers) { inactive_movers_ = std::move(movers); }

  // Until `time`, bulk restores get no drive.
  void DeferBulkRestores(TimePoint time) { bulk_start_time_ = time; }
  TimePoint GetBulkStartTime() const { return bulk_start_time_; }

  // The other bits of an assignment's id start as the leader's term.
  static constexpr int kAssignmentSequenceBits = 36;

  // Starts and preempts assignments. New ones get ids from `next_id` on, and above all that the movers have seen.
  void Schedule(TimePoint now, uint64_t& next_id);

  pb::PollAssignmentsResponse GetAssignments(NodeId mover) const;
  bool HasWork() const { return !reports_.empty() || !assignments_.empty(); }
  // Whether Schedule must run several times a second.
  bool NeedsPeriodicScheduling() const { return HasWork() || routes_.HasDelays(); }
  // False if there is work and too few archive nodes answer for an archive.
  bool CanArchive() const;
  // For a mover or an archive node. It then gets only work that no other can do.
  bool IsNodeSlow(NodeId node) const {
    return routes_.IsNodeSlow(node) || (nodes_.contains(node) && nodes_.at(node).is_stalled);
  }
  size_t GetMoverCount() const { return movers_.size(); }

 private:
  // Work may preempt an assignment of a strictly higher rank. kExtraDrive is a further drive for work that has one.
  enum class Rank : uint8_t { kStarved, kBlockedReader, kRestore, kArchive, kExtraDrive };
  // The unit of fair sharing.
  using Flow = std::pair<uint32_t /*uid*/, bool /*is_archive*/>;
  // What an assignment works on: a volume to read, or a user's archives on a shard.
  using Target = std::tuple<uint64_t /*volume*/, ShardId, uint32_t /*uid*/>;

  struct Assignment {
    pb::Assignment message;
    NodeId mover = 0;
    Rank rank = Rank::kRestore;
    TimePoint protection_end;  // Until then it has the rank kStarved.
    // Its start plus the transfer time of its largest file, which a preemption may make it read again. The earliest
    // is preempted first.
    TimePoint preemption_time;
    TimePoint reader_share_end;            // Until then it counts toward the readers' share of the drives.
    std::optional<TimePoint> ending_time;  // Since when it has not been running.
    TimePoint start_time;
  };
  struct Report {
    pb::DemandReport message;
    TimePoint time;
  };
  struct Mover {
    uint64_t incarnation = 0;
    uint64_t sequence = 0;
    TimePoint poll_time;
    uint64_t highest_assignment_id = 0;
  };
  struct Node {
    int drive_count = 0;
    bool takes_copies = true;
    bool is_reachable = true;
    bool is_failing_writes = false;
    std::string domain;
    uint64_t available_bytes = ~uint64_t{0};
    bool is_stalled = false;
    std::set<uint64_t> mounted_volumes;
    std::set<uint64_t> unreadable_volumes;
    std::map<uint64_t /*volume*/, NodeId /*holder*/> appended_volumes;
  };
  // The demands of all shards for the same user, priority and volumes.
  struct Candidate {
    const pb::Demand* demand = nullptr;
    ShardId archive_shard = 0;
    uint64_t byte_count = 0;
    uint64_t max_action_size = 0;
    Duration age = 0s;
    bool is_critical = false;  // With one drive, it would end after all other bulk restores of its user.
  };
  // The lowest goes first.
  using Order = std::tuple<Rank, int /*drives of the user*/, TimePoint /*start of the wait for a turn*/,
                           bool /*can wait*/, int64_t /*negated urgency*/>;
  // The assignments, and the work that waits for a draining one, during one call of Schedule.
  struct Usage {
    std::map<NodeId, int> held_drives;       // By any assignment.
    std::map<NodeId, int> committed_drives;  // By assignments that are not about to end, and by waiting work.
    std::map<Target, int> target_drives;
    std::set<Target> ending_targets;
    std::map<Flow, int> flow_drives;
    std::map<uint64_t, uint64_t> max_bulk_sizes;  // For each volume with queued bulk restores, the largest of them.
    std::map<uint64_t, uint64_t> reader_bytes;    // For each volume with queued restores for blocked readers.
    std::multiset<uint32_t> reader_uids;          // One for each drive of the readers' share.
    bool has_protected_assignment = false;
  };

  static Target GetTarget(const pb::Assignment& assignment);
  static Flow GetFlow(const Candidate& candidate);
  static int CountDrives(const Candidate& candidate, const Usage& usage);
  static Rank GetRank(const Assignment& assignment, TimePoint now);
  static void Commit(const pb::Assignment& assignment, int delta, Usage& usage);

  void DropSilentPeers(TimePoint now);
  // Spares the restores that began before `min_restore_start_time`.
  void AbortAssignments(NodeId node, TimePoint min_restore_start_time = TimePoint());
  void DrainAssignments(TimePoint now);
  void AbortArchivesToLeavingNodes();
  void AbortAssignmentsOnSlowRoutes(TimePoint now);
  NodeId ChooseMover(const pb::Assignment& assignment) const;
  Usage MeasureUsage(TimePoint now) const;
  std::vector<Candidate> MergeDemands(TimePoint now) const;
  void MarkCriticalCandidates(std::vector<Candidate>& candidates, const Usage& usage) const;
  Duration GetTransferTime(uint64_t byte_count) const;
  void UpdateWaitingFlows(const std::vector<Candidate>& candidates, const Usage& usage, TimePoint now);
  std::optional<Rank> GetRank(const Candidate& candidate, const Usage& usage, TimePoint now) const;
  size_t CountReachableDrives() const;
  bool IsReaderShareFull(const Usage& usage) const;
  Order GetOrder(const Candidate& candidate, Rank rank, const Usage& usage) const;
  std::optional<pb::Assignment> ChooseDrives(const Candidate& candidate, Rank rank, const Usage& usage,
                                             TimePoint now) const;
  std::optional<pb::Volume> ChooseVolume(const Candidate& candidate, Rank rank, const Usage& usage,
                                         TimePoint now) const;
  std::optional<int> GetDriveCost(NodeId node, Rank rank, const Usage& usage, TimePoint now) const;
  std::optional<uint64_t> FindPreemptionVictim(NodeId node, Rank rank, TimePoint now) const;
  bool IsMounted(const pb::Volume& volume) const;
  bool IsImpaired(const pb::Volume& volume) const;
  bool AcquireDrives(const pb::Assignment& assignment, Rank rank, Usage& usage, TimePoint now);
  void Start(pb::Assignment message, Rank rank, const Usage& usage, TimePoint now);

  const Duration mount_latency_;
  const Duration full_seek_time_;
  const uint64_t bandwidth_;
  const uint32_t reader_drive_percent_;
  TimePoint bulk_start_time_;
  std::map<NodeId, Node> nodes_;
  std::map<ShardId, Report> reports_;
  std::map<NodeId, Mover> movers_;
  std::set<NodeId> inactive_movers_;
  RouteTable routes_;
  std::map<uint64_t, Assignment> assignments_;
  std::map<Flow, TimePoint> waiting_flows_;  // Since when each has had queued work and no drive.
  // Since when each user has had blocked readers, and no new drive of the readers' share.
  std::map<uint32_t /*uid*/, TimePoint> waiting_readers_;
};

}  // namespace firn::meta::hsm
