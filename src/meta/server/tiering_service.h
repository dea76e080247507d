#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "meta/server/archive_deferrer.h"
#include "meta/server/pin_reservations.h"
#include "meta/server/release_service.h"
#include "meta/server/write_admission.h"
#include "meta/state/policy_index.h"
#include "proto/tiering.pb.h"

namespace firn::meta {

// Runs the tiering policy of one shard for one term. It reads the heads of the queues in meta/state/policy_index.h,
// reports to the SpaceAllocator, and carries out its directives. Its memory does not depend on the number of files.
class TieringService {
 public:
  TieringService(LeaderCore& core, hsm::Coordinator& coordinator, ReleaseService& releases, ClassResolver& classes);

  void HandleEffects(const Effects& effects);

  // Notes an open. Use times reach the log in batches, and those not yet written are lost with the term.
  void RecordUse(const pb::Inode& inode);

  // What an admitted commit holds until it is applied.
  struct WriteReservations {
    std::optional<WriteAdmission::Reservation> space;
    std::optional<PinReservations::Growth> pinned_growth;
  };
  // Returns an error of WriteAdmission::Reserve, or QUOTA_EXCEEDED if the file has its owner's flag and would exceed a
  // limit on pins.
  Task<ErrorCode> AdmitWrite(const pb::MutateCommand& command, WriteReservations& output_reservations);

  // For a request that adds or removes pins, or flags that count as pins. Fails with UNAVAILABLE if it adds some and
  // the limits are unknown.
  Task<Result<LeaderCore::Applied>> ProposePinChange(pb::Command& command);

  // Returns the limits under which entries may pin `files` while `output_reservation` lasts, or UNAVAILABLE.
  Task<Result<pb::PinLimits>> ReservePins(const pb::Credentials& caller, const PinReservations::Files& files,
                                          std::optional<PinReservations::Reservation>& output_reservation);
  // Lets the caller's next request, on any shard, be checked against this shard's current pins.
  Task<> ReportPins();

  // For MutateResponse.write_rate_limit.
  uint64_t GetWriteRateLimit() const;

  void ReportStatus(pb::ShardStatus& status) const;

 private:
  ErrorCode AdmitPinnedGrowth(const pb::CommitWrite& commit, std::optional<PinReservations::Growth>& output_growth);
  Task<> EndExceededPins(pb::PolicyCommand command);

  Task<> Run();
  Task<> WaitForNextRound();
  // Waits until a report that is built after this call has been answered, with a capacity.
  Task<bool> WaitForDirective(Duration timeout);
  pb::SpaceReport BuildReport();
  // Returns the files that it has listed in `report`.
  std::vector<PolicyKey> AddCandidates(pb::SpaceReport& report);
  // Makes the skipped and the refused files candidates again, once their release may succeed.
  void RetryCandidates();
  // True if `key` is that of a file to release, and the file has a copy on one of silent_nodes_.
  bool IsBlocked(const PolicyKey& key) const;
  // Whether the scans pass over the file because the data nodes would keep its chunks.
  bool IsRetained(const PolicyKey& key) const;
  // Up to `max_count` keys of `queue` with times up to `end_ms` that `filter` accepts. Passes a bounded number of
  // blocked files, which later scans skip.
  std::vector<PolicyKey> ScanQueue(uint8_t queue, uint64_t end_ms, size_t max_count,
                                   FunctionRef<bool(const PolicyKey&)> filter);

  Task<> StoreUseTimes();
  Task<> QueueArchives();
  Task<> RemoveExpiredPins();
  Task<> ReleaseFiles(std::vector<PolicyKey> candidates, uint64_t cutoff_ms);
  Task<> AdmitRestores();
  Task<bool> ExecutePolicyCommand(pb::PolicyCommand policy);

  // 0 while it is unknown.
  uint64_t GetCapacity() const { return std::max(directive_.capacity(), config_.fast_tier_capacity); }
  uint64_t GetResidentBytes() const { return core_.GetState().header().counters().resident_bytes(); }
  uint64_t GetUsedBytes() const { return GetResidentBytes() + actions_.GetAdmittedBytes(); }
  bool IsOpen(Fid fid) { return core_.GetSessions().GetHandles().IsOpen(fid); }
  void AddUsedFile(Fid fid, uint64_t stored_time_ms);

  LeaderCore& core_;
  const ClusterConfig& config_;
  hsm::Coordinator& coordinator_;
  hsm::ActionIndex& actions_;
  ReleaseService& releases_;
  const Duration use_time_resolution_;

  PinReservations pin_reservations_;
  pb::SpaceDirective directive_;
  uint64_t report_count_ = 0;
  uint64_t answered_report_ = 0;  // The value of report_count_ for the last directive with a capacity.
  uint64_t awaited_report_ = 0;
  TimePoint awaited_report_deadline_;
  Notifier directive_received_;
  TimePoint reclamation_end_;      // Of the last reclamation, including the time that the data nodes take.
  uint64_t total_used_bytes_ = 0;  // Of all shards, at the last directive.
  TimePoint growth_end_;           // Shortly after that has last risen.
  std::optional<TimePoint> disk_measurement_time_;
  // No key of the queue has a lower time, except those of blocked files. Scans start here, and so do not pass the same
  // deleted keys again and again.
  std::array<uint64_t, kPolicyQueueCount> min_times_ms_{};
  bool skips_retained_files_ = false;
  bool was_degraded_release_allowed_ = false;
  bool is_scan_incomplete_ = false;     // A scan of this round has stopped at its limit of skipped files.
  std::set<NodeId> silent_nodes_;       // Archive nodes.
  std::optional<TimePoint> skip_time_;  // Since when min_times_ms_ skips blocked files.
  std::map<Fid, TimePoint /*retry time*/> refused_fids_;  // Their release has failed with UNAVAILABLE.
  std::set<Fid> used_fids_;
  TimePoint next_use_flush_time_;
  uint64_t reported_used_bytes_ = 0;
  Notifier input_changed_;
  WriteAdmission writes_{config_, directive_, [this] { return GetUsedBytes(); }, input_changed_};
  ArchiveDeferrer deferrer_;
  TaskScope archive_task_;
  TaskScope release_task_;
  TaskScope tasks_;
};

}  // namespace firn::meta
