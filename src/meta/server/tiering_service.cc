#include "meta/server/tiering_service.h"

#include <algorithm>
#include <bit>

#include <spdlog/spdlog.h>

#include "cluster/hsm_methods.h"
#include "common/generation.h"
#include "meta/coordinator/execute.h"
#include "meta/coordinator/space_allocator.h"
#include "meta/hsm/degraded_release.h"
#include "meta/state/layout.h"
#include "meta/state/pins.h"

namespace firn::meta {
namespace {

constexpr Duration kBusyRoundInterval = 50ms;
constexpr Duration kIdleRoundInterval = 1s;
constexpr Duration kReportTimeout = 1s;
constexpr Duration kReleaseRetryDelay = 1s;
constexpr Duration kRefusedFileDelay = 5s;
constexpr Duration kBlockedFileDelay = 1min;  // Meanwhile its copy may have moved to another node.
constexpr Duration kPinReportTimeout = 300ms;
constexpr Duration kChunkRemovalTime = 10s;
constexpr Duration kUsageSettlingTime = 2s;
constexpr Duration kPageInterval = 100us;

constexpr size_t kFilesPerEntry = 128;
constexpr size_t kMaxBlockedFilesPerScan = 1024;
constexpr size_t kAdmissionsPerPage = 512;
// The rest of the unarchived files wait in the store, where they cost no memory.
constexpr size_t kMaxQueuedArchiveCount = 8192;
// Admitted restores while the capacity is unknown: for a few seconds after the first shard has changed its leader.
constexpr uint64_t kProvisionalRestoreBytes = 4 * kGiB;
constexpr size_t kMaxExpiredPinsPerRound = 8192;
constexpr size_t kMaxUsedFileCount = 16384;
constexpr int kUseTimeStepsPerQuietTime = 30;

uint64_t GetNowMs() { return ToEpochMilliseconds(GetWallTime()); }

uint64_t SumExtentLengths(const pb::CommitWrite& commit) {
  uint64_t byte_count = 0;
  for (const pb::Extent& extent : commit.extents()) byte_count += extent.length();
  return byte_count;
}

// Exact for a file without holes.
uint64_t GetMaxPinnedGrowth(const pb::Inode& inode, const pb::CommitWrite& commit) {
  const uint64_t base_offset = commit.is_append() ? inode.attributes().size() : 0;
  uint64_t new_size = inode.attributes().size();
  for (const pb::Extent& extent : commit.extents())
    new_size = std::max(new_size, base_offset + extent.offset() + extent.length());
  return std::min(SumExtentLengths(commit), new_size - GetPinnedSize(inode));
}

}  // namespace

TieringService::TieringService(LeaderCore& core, hsm::Coordinator& coordinator, ReleaseService& releases,
                               ClassResolver& classes)
    : core_(core),
      config_(core.GetConfig()),
      coordinator_(coordinator),
      actions_(coordinator.GetActionIndex()),
      releases_(releases),
      use_time_resolution_(std::min<Duration>(config_.archive_quiet_time / kUseTimeStepsPerQuietTime, 1min)),
      pin_reservations_(config_, core.GetState()),
      deferrer_(core, classes, directive_) {
  actions_.SetRestoreAllowance(0);
  tasks_.Spawn(Run());
}

void TieringService::HandleEffects(const Effects& effects) {
  for (const auto& [queue, time_ms] : effects.new_policy_times) {
    min_times_ms_[queue] = std::min(min_times_ms_[queue], time_ms);
  }
  for (const auto& [fid, kind, error] : effects.failed_actions) {
    spdlog::warn("the {} of FID {:#x} has failed: {}", kind == pb::ACTION_ARCHIVE ? "archive" : "restore", fid,
                 Status(error).ToString());
  }
  if (effects.new_policy_times.empty() && effects.changed_actions.empty()) return;
  input_changed_.NotifyAll();
}

void TieringService::RecordUse(const pb::Inode& inode) {
  if (inode.resident_bytes() == 0 || inode.attributes().size() < config_.min_release_size) return;
  AddUsedFile(inode.attributes().fid(), inode.tiering().use_time_ms());
}

void TieringService::AddUsedFile(Fid fid, uint64_t stored_time_ms) {
  const bool is_outdated = stored_time_ms + ToMilliseconds(use_time_resolution_) < GetNowMs();
  if (is_outdated && used_fids_.size() < kMaxUsedFileCount) used_fids_.insert(fid);
}

Task<ErrorCode> TieringService::AdmitWrite(const pb::MutateCommand& command, WriteReservations& output_reservations) {
  const pb::CommitWrite& commit = command.mutation().commit_write();
  if (commit.has_compacted_layout_generation()) co_return pb::OK;
  if (core_.GetStoredSessions().FindEarlierResult(command.session_id(), command.request_id())) {
    // The entry only replays that result, and the error keeps it from ever being executed without its checks.
    co_return pb::SESSION_EXPIRED;
  }
  const ErrorCode error =
      co_await writes_.Reserve(command.session_id(), SumExtentLengths(commit), output_reservations.space);
  co_return error != pb::OK ? error : AdmitPinnedGrowth(commit, output_reservations.pinned_growth);
}

// Any reader can pin a file, so a pin must not fail its writer. It ends instead.
ErrorCode TieringService::AdmitPinnedGrowth(const pb::CommitWrite& commit,
                                            std::optional<PinReservations::Growth>& output_growth) {
  const std::shared_ptr<const pb::Inode> inode = core_.GetState().GetSharedInode(commit.fid());
  if (!inode || GetCapacity() == 0) return pb::OK;
  std::vector<uint32_t> uids = ListPinningUids(*inode);
  const uint64_t byte_count = uids.empty() ? 0 : GetMaxPinnedGrowth(*inode, commit);
  if (byte_count == 0) return pb::OK;
  pb::PolicyCommand command;
  for (const uint32_t uid : uids) {
    if (uid == 0 || pin_reservations_.CanGrow(uid, byte_count, GetCapacity(), directive_.other_pinned())) continue;
    if (IsPinnedByFlag(*inode) && uid == inode->attributes().uid()) return pb::QUOTA_EXCEEDED;
    pb::PolicyCommand::FilePin& pin = *command.add_exceeded_pins();
    pin.set_fid(commit.fid());
    pin.set_uid(uid);
  }
  if (!command.exceeded_pins().empty()) tasks_.Spawn(EndExceededPins(std::move(command)));
  output_growth.emplace(pin_reservations_, std::move(uids), byte_count);
  return pb::OK;
}

Task<> TieringService::EndExceededPins(pb::PolicyCommand command) {
  for (const pb::PolicyCommand::FilePin& pin : command.exceeded_pins())
    spdlog::warn("FID {:#x} has grown beyond a limit on pins, so the pin of uid {} ends", pin.fid(), pin.uid());
  co_await ExecutePolicyCommand(std::move(command));
}

Task<Result<LeaderCore::Applied>> TieringService::ProposePinChange(pb::Command& command) {
  std::optional<PinReservations::Reservation> reservation;
  if (command.mutate().mutation().hsm().verb() != pb::HSM_UNPIN) {
    const Result<pb::PinLimits> limits =
        co_await ReservePins(command.mutate().caller(), command.mutate().mutation().hsm().files(), reservation);
    FIRN_CO_RETURN_IF_ERROR(limits);
    *command.mutable_mutate()->mutable_pin_limits() = *limits;
  }
  Result<LeaderCore::Applied> applied = co_await core_.Propose(command, GetNow() + kRequestTimeout);
  reservation.reset();
  co_await ReportPins();
  co_return applied;
}

Task<Result<pb::PinLimits>> TieringService::ReservePins(
    const pb::Credentials& caller, const PinReservations::Files& files,
    std::optional<PinReservations::Reservation>& output_reservation) {
  output_reservation.emplace(pin_reservations_, caller, files);
  if (!co_await WaitForDirective(kRequestTimeout / 2)) {
    co_return Status(pb::UNAVAILABLE, "the capacity of the fast tier and the pins of other shards are not known");
  }
  co_return output_reservation->ComputeLimits(directive_);
}

Task<> TieringService::ReportPins() { co_await WaitForDirective(kPinReportTimeout); }

Task<bool> TieringService::WaitForDirective(Duration timeout) {
  const uint64_t report = awaited_report_ = report_count_ + 1;
  const TimePoint deadline = GetNow() + timeout;
  awaited_report_deadline_ = std::max(awaited_report_deadline_, deadline);
  input_changed_.NotifyAll();
  while (answered_report_ < report) {
    if (!co_await directive_received_.Wait(deadline)) co_return false;
  }
  co_return true;
}

uint64_t TieringService::GetWriteRateLimit() const {
  return hsm::GetWriteRateLimit(config_, GetCapacity(), directive_.other_used_bytes() + GetUsedBytes(),
                                directive_.writer_count());
}

void TieringService::ReportStatus(pb::ShardStatus& status) const {
  status.set_fast_tier_capacity(GetCapacity());
  status.set_other_resident_bytes(directive_.other_resident_bytes());
  *status.mutable_pinned_bytes_by_uid() = ReadPinTotals(core_.GetState()).by_uid();
  status.set_pin_limit_bytes(pin_reservations_.GetLimit(/*is_superuser=*/true, GetCapacity()));
  status.set_user_pin_limit_bytes(pin_reservations_.GetLimit(/*is_superuser=*/false, GetCapacity()));
  // Chunks that are not committed yet can fill the disks before the usage has reached the high watermark.
  const bool is_nearly_full =
      directive_.other_used_bytes() + GetUsedBytes() > GetCapacity() / 100 * config_.low_watermark_percent;
  // While the usage rises, more of them may be about to be committed and reported.
  const bool may_reclaim = is_nearly_full || GetNow() < std::max(reclamation_end_, growth_end_);
  status.set_is_freeing_space(GetCapacity() != 0 && writes_.CanFreeSpace() && may_reclaim);
  if (writes_.CanFreeSpace()) {
    status.set_disk_measurement_age_ms(disk_measurement_time_ ? ToMilliseconds(GetNow() - *disk_measurement_time_)
                                                              : UINT32_MAX);
  }
}

Task<> TieringService::Run() {
  co_await Sleep(kPageInterval);  // The leader is still being constructed.
  while (true) {
    co_await StoreUseTimes();
    if (archive_task_.GetTaskCount() == 0) {
      // A file's class is read from other shards, which must not delay the report.
      if (deferrer_.IsActive()) {
        archive_task_.Spawn(QueueArchives());
      } else {
        co_await QueueArchives();
      }
    }
    co_await RemoveExpiredPins();
    co_await coordinator_.UpdateSuspendedRestores(directive_.is_above_high_watermark());
    pb::SpaceReport report = BuildReport();
    std::vector<PolicyKey> candidates = directive_.is_reclaiming() ? AddCandidates(report) : std::vector<PolicyKey>();
    const TimePoint report_time = GetNow();
    Result<pb::SpaceDirective> directive =
        co_await core_.GetRouter().Call(kSchedulerShard, methods::kReportSpace, report, GetNow() + kReportTimeout);
    if (directive.ok()) directive_ = *directive;
    writes_.HandleResponse(directive.ok());
    if (directive.ok()) {
      if (directive_.capacity() != 0) answered_report_ = report_count_;
      if (directive_.has_disk_measurement_age_ms())
        disk_measurement_time_ = report_time - std::chrono::milliseconds(directive_.disk_measurement_age_ms());
      if (directive_.is_reclaiming()) reclamation_end_ = GetNow() + kChunkRemovalTime;
      const uint64_t total_used_bytes = directive_.other_used_bytes() + report.used_bytes();
      if (std::exchange(total_used_bytes_, total_used_bytes) < total_used_bytes)
        growth_end_ = GetNow() + kUsageSettlingTime;
      directive_received_.NotifyAll();
      if (release_task_.GetTaskCount() == 0) {
        release_task_.Spawn(ReleaseFiles(std::move(candidates), directive_.release_cutoff_ms()));
      }
      co_await AdmitRestores();
    }
    co_await WaitForNextRound();
  }
}

Task<> TieringService::WaitForNextRound() {
  const TimePoint deadline = GetNow() + kIdleRoundInterval;
  co_await Sleep(kBusyRoundInterval);
  // A change below a thousandth of the capacity can wait.
  const auto is_busy = [this] {
    const uint64_t used_bytes = GetUsedBytes();
    const uint64_t change = std::max(used_bytes, reported_used_bytes_) - std::min(used_bytes, reported_used_bytes_);
    if (directive_.is_reclaiming() && !directive_.is_exhausted()) return true;
    if (answered_report_ < awaited_report_ && GetNow() < awaited_report_deadline_) return true;
    return writes_.NeedsReport() || actions_.HasBacklog() ||
           (directive_.capacity() != 0 && change > directive_.capacity() / 1000);
  };
  while (!is_busy() && co_await input_changed_.Wait(deadline)) {
  }
}

pb::SpaceReport TieringService::BuildReport() {
  pb::SpaceReport report;
  report.set_shard(core_.GetShardId());
  report.set_used_bytes(reported_used_bytes_ = GetUsedBytes());
  report.set_resident_bytes(GetResidentBytes());
  *report.mutable_backlog() = actions_.GetBacklog(GetNow());
  writes_.FillReport(report);
  pin_reservations_.FillReport(report, GetCapacity());
  ++report_count_;
  return report;
}

std::vector<PolicyKey> TieringService::AddCandidates(pb::SpaceReport& report) {
  RetryCandidates();
  const uint64_t now_ms = GetNowMs();
  const auto is_unused = [this](const PolicyKey& key) {
    if (IsOpen(key.fid)) AddUsedFile(key.fid, key.time_ms);
    return !IsOpen(key.fid) && !refused_fids_.contains(key.fid);
  };
  // Keys in the near future are those of files that have just been restored.
  uint64_t end_ms = now_ms + ToMilliseconds(config_.restore_grace_time);
  std::vector<PolicyKey> keys;
  const uint64_t min_size = directive_.releases_small_files() ? 1 : config_.min_release_size;
  for (uint8_t queue = std::bit_width(min_size); queue < kPinQueue; ++queue) {
    std::ranges::copy(ScanQueue(queue, end_ms, kFilesPerEntry, is_unused), std::back_inserter(keys));
    std::ranges::sort(keys, {}, [](const PolicyKey& key) { return std::pair(key.time_ms, key.fid); });
    if (keys.size() < kFilesPerEntry) continue;
    keys.resize(kFilesPerEntry);
    end_ms = keys.back().time_ms;
  }
  report.set_is_reclaiming(true);
  report.set_has_blocked_candidates(skip_time_ || !refused_fids_.empty());
  const bool may_free_more =
      report.has_blocked_candidates() || is_scan_incomplete_ || !core_.GetSessions().AreHandlesKnown();
  report.set_can_free_space(!keys.empty() || actions_.GetArchiveCount() > 0 || actions_.GetAdmittedBytes() > 0 ||
                            may_free_more);
  uint64_t freeable_bytes = actions_.GetPendingFileBytes();
  for (const PolicyKey& key : keys) {
    const uint64_t byte_count = core_.GetState().GetInode(key.fid).value_or(pb::Inode()).resident_bytes();
    freeable_bytes += byte_count;
    if (key.time_ms > now_ms) continue;
    pb::SpaceReport::Candidate& candidate = *report.add_candidates();
    candidate.set_use_time_ms(key.time_ms);
    candidate.set_byte_count(byte_count);
  }
  report.set_expected_freeable_bytes(freeable_bytes);
  if (!may_free_more && keys.size() < kFilesPerEntry && actions_.GetArchiveCount() < kMaxQueuedArchiveCount) {
    report.set_max_freeable_bytes(freeable_bytes);
  }
  keys.resize(report.candidates_size());
  report.set_has_more_candidates(keys.size() == kFilesPerEntry);
  return keys;
}

void TieringService::RetryCandidates() {
  is_scan_incomplete_ = false;
  if (skips_retained_files_ && !directive_.skips_retained_files()) min_times_ms_.fill(0);
  skips_retained_files_ = directive_.skips_retained_files();
  std::erase_if(refused_fids_, [](const auto& item) { return item.second <= GetNow(); });
  const std::set<NodeId>& silent_nodes = coordinator_.GetSilentArchiveNodes();
  const bool is_degraded_release_allowed = core_.GetRouter().GetMap().maintenance().allows_degraded_release();
  const bool is_unblocked =
      std::exchange(was_degraded_release_allowed_, is_degraded_release_allowed) != is_degraded_release_allowed ||
      !std::ranges::includes(silent_nodes, silent_nodes_);
  silent_nodes_ = silent_nodes;
  if (!skip_time_ || (!is_unblocked && GetNow() < *skip_time_ + kBlockedFileDelay)) return;
  min_times_ms_.fill(0);
  skip_time_.reset();
}

bool TieringService::IsBlocked(const PolicyKey& key) const {
  if (silent_nodes_.empty() || key.queue == kArchiveQueue || key.queue == kPinQueue) return false;
  const pb::Inode inode = core_.GetState().GetInode(key.fid).value_or(pb::Inode());
  if (hsm::FindDegradedReleaseNode(core_.GetRouter().GetMap(), inode.hsm().object(), silent_nodes_) != 0) return false;
  return std::ranges::any_of(inode.hsm().object().locations(), [this](const pb::ArchiveLocation& location) {
    return silent_nodes_.contains(location.node());
  });
}

bool TieringService::IsRetained(const PolicyKey& key) const {
  if (!skips_retained_files_ || key.queue == kArchiveQueue || key.queue == kPinQueue) return false;
  const ShardState& state = core_.GetState();
  const std::optional<pb::Inode> inode = state.GetInode(key.fid);
  if (!inode) return false;
  // The middle of the file stands for most of it, also if it has been appended to.
  const Result<pb::Layout> layout = ReadLayout(state, *inode, inode->attributes().size() / 2, 1);
  return layout.ok() && !layout->extents().empty() &&
         GetEntryGeneration(layout->extents(0).chunk().epoch()) < state.header().history().position().generation();
}

std::vector<PolicyKey> TieringService::ScanQueue(uint8_t queue, uint64_t end_ms, size_t max_count,
                                                 FunctionRef<bool(const PolicyKey&)> filter) {
  std::vector<PolicyKey> keys;
  uint64_t& min_time_ms = min_times_ms_[queue];
  if (min_time_ms > end_ms) return keys;
  const PolicyKey begin{.queue = queue, .time_ms = std::exchange(min_time_ms, end_ms + 1)};
  size_t blocked_count = 0;
  size_t retained_count = 0;
  core_.GetState().Scan(begin.Encode(), PolicyKey{.queue = queue, .time_ms = end_ms + 1}.Encode(),
                        [&](std::string_view encoded_key, std::string_view /*value*/) {
                          const PolicyKey key = PolicyKey::Decode(encoded_key);
                          // The next scan starts at a time, so this one must get past its first.
                          const bool is_over =
                              blocked_count + retained_count >= kMaxBlockedFilesPerScan && key.time_ms > begin.time_ms;
                          is_scan_incomplete_ |= is_over;
                          if (!is_over && IsRetained(key)) {
                            ++retained_count;
                            return true;
                          }
                          if (!is_over && IsBlocked(key)) {
                            ++blocked_count;
                            return true;
                          }
                          min_time_ms = std::min(min_time_ms, key.time_ms);
                          if (is_over) return false;
                          if (filter(key)) keys.push_back(key);
                          return keys.size() < max_count;
                        });
  if (blocked_count > 0 && !skip_time_) skip_time_ = GetNow();
  return keys;
}

Task<> TieringService::StoreUseTimes() {
  const bool is_urgent = directive_.is_reclaiming() || used_fids_.size() >= kMaxUsedFileCount / 4;
  if (!is_urgent && GetNow() < next_use_flush_time_) co_return;
  next_use_flush_time_ = GetNow() + use_time_resolution_;
  std::set<Fid> fids = std::exchange(used_fids_, {});
  while (!fids.empty()) {
    pb::PolicyCommand command;
    for (size_t count = 0; count < kFilesPerEntry && !fids.empty(); ++count) {
      command.add_used_fids(fids.extract(fids.begin()).value());
    }
    if (!co_await ExecutePolicyCommand(std::move(command))) co_return;
  }
}

Task<> TieringService::QueueArchives() {
  // Bounded, because the round's report is due.
  for (size_t count = 0; count < kMaxQueuedArchiveCount; count += kFilesPerEntry) {
    if (actions_.GetArchiveCount() >= kMaxQueuedArchiveCount) break;
    const uint64_t now_ms = GetNowMs();
    const uint64_t quiet_ms = now_ms - std::min<uint64_t>(now_ms, ToMilliseconds(config_.archive_quiet_time));
    pb::PolicyCommand command;
    command.set_cutoff_ms(directive_.is_above_high_watermark() ? now_ms : quiet_ms);
    // The next write to an open file would end its archive.
    const auto is_due = [&](const PolicyKey& key) { return key.time_ms <= quiet_ms || !IsOpen(key.fid); };
    const std::vector<PolicyKey> keys = ScanQueue(kArchiveQueue, command.cutoff_ms(), kFilesPerEntry, is_due);
    for (const PolicyKey& key : keys) command.add_archive_fids(key.fid);
    // The command then skips the files that have left the queue.
    if (deferrer_.IsActive() && !(co_await deferrer_.DeferArchives(keys)).ok()) break;
    if (keys.empty() || !co_await ExecutePolicyCommand(std::move(command)) || keys.size() < kFilesPerEntry) break;
  }
}

Task<> TieringService::RemoveExpiredPins() {
  // Bounded, because the round's report is due.
  for (size_t count = 0; count < kMaxExpiredPinsPerRound; count += kFilesPerEntry) {
    pb::PolicyCommand command;
    const std::vector<PolicyKey> keys =
        ScanQueue(kPinQueue, GetNowMs(), kFilesPerEntry, [](const PolicyKey&) { return true; });
    for (const PolicyKey& key : keys) command.add_expired_pin_fids(key.fid);
    if (keys.empty() || !co_await ExecutePolicyCommand(std::move(command)) || keys.size() < kFilesPerEntry) break;
  }
}

Task<> TieringService::ReleaseFiles(std::vector<PolicyKey> candidates, uint64_t cutoff_ms) {
  pb::Command command;
  pb::PolicyCommand& policy = *command.mutable_hsm()->mutable_policy();
  policy.set_cutoff_ms(cutoff_ms);
  policy.set_retry_delay_ms(ToMilliseconds(config_.restore_grace_time + kPolicyRetryDelay));
  for (const PolicyKey& key : candidates) {
    if (key.time_ms <= cutoff_ms && !used_fids_.contains(key.fid))
      policy.mutable_release()->add_files()->set_fid(key.fid);
  }
  if (!policy.has_release()) co_return;
  std::ignore = co_await releases_.CheckAndPropose(policy.release(), *policy.mutable_release_checks(), command);
  // They would otherwise stay the first candidates, and count as the space that is about to be freed.
  int refused_count = 0;
  for (int index = 0; index < policy.release_checks_size(); ++index) {
    if (policy.release_checks(index).error() != pb::UNAVAILABLE) continue;
    refused_fids_[policy.release().files(index).fid()] = GetNow() + kRefusedFileDelay;
    ++refused_count;
  }
  // The scans skip the files of a silent node. Any other cause may concern the whole shard.
  if (refused_count == policy.release_checks_size() && coordinator_.GetSilentArchiveNodes().empty())
    co_await Sleep(kReleaseRetryDelay);
}

Task<> TieringService::AdmitRestores() {
  const uint64_t limit =
      directive_.capacity() == 0 ? GetResidentBytes() + kProvisionalRestoreBytes : directive_.used_bytes_limit();
  actions_.SetRestoreAllowance(limit - std::min(limit, GetUsedBytes() + writes_.GetReservedBytes()));
  while (coordinator_.AdmitRestores(kAdmissionsPerPage, directive_.overtaking()) == kAdmissionsPerPage)
    co_await Sleep(kPageInterval);
  if (directive_.capacity() == 0) co_return;
  pb::PolicyCommand command;
  actions_.ListOversizedRestores(directive_.max_restore_size(), kFilesPerEntry, *command.mutable_refused_restores());
  if (!command.refused_restores().empty()) co_await ExecutePolicyCommand(std::move(command));
}

Task<bool> TieringService::ExecutePolicyCommand(pb::PolicyCommand policy) {
  pb::HsmCommand command;
  *command.mutable_policy() = std::move(policy);
  co_return (co_await hsm::ExecuteCommand(core_, std::move(command))).ok();
}

}  // namespace firn::meta
