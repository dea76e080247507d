#include "meta/server/use_recorder.h"

#include <sys/stat.h>

#include "cluster/class_methods.h"
#include "common/retry_delays.h"
#include "meta/batch_size.h"
#include "meta/state/class_state.h"
#include "meta/state/policy_index.h"

namespace firn::meta {
namespace {

constexpr Duration kMaxTickInterval = 10s;
constexpr size_t kFilesPerEntry = kMaxUsesPerEntry;
constexpr Duration kPageInterval = 200us;

}  // namespace

bool UseRecorder::HasOldRecord(Fid fid) const {
  const std::shared_ptr<const pb::Inode> inode = fid != 0 ? core_.GetState().GetSharedInode(fid) : nullptr;
  return inode && S_ISREG(inode->attributes().mode()) && inode->attributes().link_count() != 0 &&
         GetRecordedUseMs(*inode) + ToMilliseconds(classes_.GetUseResolution()) < ToEpochMilliseconds(GetWallTime());
}

Task<Status> UseRecorder::RecordOpen(Fid fid) {
  pb::ClassCommand command;
  command.mutable_record_uses()->add_fids(fid);
  return ExecuteClassCommand(core_, std::move(command));
}

Task<Result<pb::Empty>> UseRecorder::RecordUses(const CallContext& /*context*/, const pb::FidList& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("fids", request.fids_size(), kMaxUsesPerEntry));
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  pb::ClassCommand command;
  for (const Fid fid : request.fids()) {
    if (IsUseOutdated(fid)) command.mutable_record_uses()->add_fids(fid);
  }
  if (command.has_record_uses()) FIRN_CO_RETURN_IF_ERROR(co_await ExecuteClassCommand(core_, std::move(command)));
  co_return pb::Empty();
}

Duration UseRecorder::GetReportInterval() const {
  const bool has_reports = classes_.HasExpiry() && GetFeatureLevel(core_.GetRouter().GetMap()) >= kFormat5Level;
  return has_reports ? classes_.GetUseResolution() : 0s;
}

Task<> UseRecorder::Run() {
  while (true) {
    while (classes_.GetUseResolution() == 0s) co_await classes_.GetChangeNotifier().Wait();
    co_await Sleep(kLeaderRetryDelay);  // The leader may still be under construction.
    const Duration resolution = classes_.GetUseResolution();
    if (resolution != 0s && !(co_await RunClock(resolution)).ok()) co_await Sleep(kForegroundRetryDelay);
  }
}

Task<Status> UseRecorder::RunClock(Duration resolution) {
  // The first tick adds no time, and records this leader's wall clock.
  pb::ClassCommand tick;
  tick.set_advance_clock_ms(0);
  FIRN_CO_RETURN_IF_ERROR(co_await ExecuteClassCommand(core_, tick));
  co_await core_.GetSessions().WaitUntilHandlesAreKnown(kNoDeadline);
  const Duration interval = std::min(resolution / 2, kMaxTickInterval);
  TimePoint counted_time = GetNow();
  TimePoint next_scan_time = GetNow();
  bool have_shards_served = false;
  while (classes_.GetUseResolution() == resolution) {
    if (GetNow() >= next_scan_time) {
      next_scan_time = GetNow() + resolution;
      FIRN_CO_RETURN_IF_ERROR(co_await RecordOpenFiles());
    }
    // A path can lead through any shard, so the outage of one may keep users from the files of all.
    const bool do_shards_serve = !classes_.HasExpiry() || co_await classes_.ProbeShards();
    if (!std::exchange(have_shards_served, do_shards_serve) || !do_shards_serve) counted_time = GetNow();
    // A leader that was paused or slow has recorded nothing meanwhile.
    counted_time = std::max(counted_time, GetNow() - 2 * interval);
    tick.set_advance_clock_ms(ToMilliseconds(GetNow() - counted_time));
    counted_time += std::chrono::milliseconds(tick.advance_clock_ms());
    FIRN_CO_RETURN_IF_ERROR(co_await ExecuteClassCommand(core_, tick));
    if (classes_.GetUseResolution() == resolution) co_await classes_.GetChangeNotifier().Wait(counted_time + interval);
  }
  co_return Status();
}

Task<Status> UseRecorder::RecordOpenFiles() {
  const std::vector<Fid> fids = core_.GetSessions().GetHandles().ListOpenFiles();
  for (size_t begin = 0; begin < fids.size(); begin += kFilesPerEntry) {
    pb::ClassCommand command;
    for (const Fid fid : std::span(fids).subspan(begin, std::min(kFilesPerEntry, fids.size() - begin))) {
      if (!HasOldRecord(fid)) continue;
      command.mutable_record_uses()->add_fids(fid);
      core_.GetSessions().QueryHandles(fid);  // A lost close would otherwise keep the file forever.
    }
    if (command.has_record_uses()) FIRN_CO_RETURN_IF_ERROR(co_await ExecuteClassCommand(core_, std::move(command)));
    co_await Sleep(kPageInterval);
  }
  co_return Status();
}

}  // namespace firn::meta
