#include "meta/server/stage_share_service.h"

#include <algorithm>

#include "cluster/stage_methods.h"
#include "meta/batch_size.h"
#include "meta/server/stage_registry.h"
#include "meta/state/stage_shares.h"

namespace firn::meta {
namespace {

constexpr Duration kSweepInterval = 1s;
constexpr Duration kMaxSyncDuration = 500ms;  // Below the timeout of a client's attempt.
constexpr int kFilesPerEntry = 128;
// Each has one log entry in flight.
constexpr size_t kMaxPassCount = 16;

// The next files of the share `id` from the key `cursor` on, in the states up to `last_state`. Advances `cursor`.
pb::StageCommand::Files ListFiles(const ShardState& state, uint64_t id, pb::StageFileState last_state,
                                  std::string& cursor, int max_count) {
  pb::StageCommand::Files files;
  files.set_id(id);
  const std::string begin = cursor;
  state.Scan(begin, MakeStageFileKey(id, last_state, ~Fid{0}), [&](std::string_view key, std::string_view /*value*/) {
    files.add_fids(DecodeStageFileFid(key));
    cursor = std::string(key) + '\0';
    return files.fids_size() < max_count;
  });
  return files;
}

}  // namespace

StageShareService::StageShareService(LeaderCore& core, TieringService& tiering) : core_(core), tiering_(tiering) {
  tasks_.Spawn(RunSweeps());
}

Task<Result<pb::AddStageFilesResponse>> StageShareService::AddFiles(const CallContext& /*context*/,
                                                                    pb::AddStageFiles& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("files", request.files_size(), kMaxStageFilesPerCall));
  const auto is_local = [this](const pb::HsmFile& file) { return GetShard(file.fid()) == core_.GetShardId(); };
  if (request.key().id() == 0 || request.key().uid() != request.caller().uid() ||
      !std::ranges::all_of(request.files(), is_local)) {
    co_return Status(pb::INVALID_ARGUMENT, "The key is not the caller's, or a file is on another shard");
  }
  FIRN_CO_RETURN_IF_ERROR(co_await PinFiles(request));
  const pb::StageShare share = GetStageShare(core_.GetState(), request.key().id()).value_or(pb::StageShare());
  pb::AddStageFilesResponse response;
  response.set_added_count(CountPinnedFiles(share) + share.deleted_count() + share.unpinned_count());
  co_return response;
}

Task<Status> StageShareService::PinFiles(pb::AddStageFiles& request) {
  std::optional<PinReservations::Reservation> reservation;
  const Result<pb::PinLimits> limits = co_await tiering_.ReservePins(request.caller(), request.files(), reservation);
  FIRN_CO_RETURN_IF_ERROR(limits);
  *request.mutable_limits() = *limits;
  const auto files = std::exchange(*request.mutable_files(), {});
  for (int begin = 0; begin < files.size(); begin += kFilesPerEntry) {
    pb::StageCommand command;
    *command.mutable_add() = request;
    command.mutable_add()->mutable_files()->Add(files.begin() + begin,
                                                files.begin() + std::min(begin + kFilesPerEntry, files.size()));
    FIRN_CO_RETURN_IF_ERROR(co_await ExecuteStageCommand(core_, std::move(command)));
  }
  co_return Status();
}

Task<Result<pb::StageShareStatusList>> StageShareService::GetShares(const CallContext& /*context*/,
                                                                    const pb::StageKeyList& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("keys", request.keys_size(), kMaxStageKeysPerCall));
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  const ShardState& state = core_.GetState();
  pb::StageShareStatusList response;
  for (const pb::StageKey& key : request.keys()) {
    pb::StageShareStatus& status = *response.add_shares();
    std::optional<pb::StageShare> share = GetStageShare(state, key.id());
    if (!share) continue;
    *status.mutable_share() = *std::move(share);
    if (status.share().file_counts(pb::STAGE_FILE_FAILED) == 0) continue;
    std::string cursor = MakeStageFileKey(key.id(), pb::STAGE_FILE_FAILED, 0);
    const pb::StageCommand::Files failed = ListFiles(state, key.id(), pb::STAGE_FILE_FAILED, cursor, 1);
    for (const Fid fid : failed.fids()) {
      status.set_failed_fid(fid);
      status.set_error(state.GetInode(fid).value_or(pb::Inode()).hsm().restore_failure().error());
    }
  }
  co_return response;
}

Task<Result<pb::SyncStageShareResponse>> StageShareService::SyncShare(const CallContext& /*context*/,
                                                                      const pb::StageKey& key) {
  const TimePoint deadline = GetNow() + kMaxSyncDuration;
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  pb::StageKeyList shares;
  *shares.add_keys() = key;
  const Result<bool> is_done = co_await StartPasses(std::move(shares));
  FIRN_CO_RETURN_IF_ERROR(is_done);
  if (!*is_done) {
    const auto pass = running_passes_.find(key.id());
    co_await (pass != running_passes_.end() ? pass->second.Wait(deadline) : SleepUntil(deadline));
  }
  pb::SyncStageShareResponse response;
  response.set_is_done(*is_done);
  co_return response;
}

Task<> StageShareService::RunSweeps() {
  for (std::string cursor;;) {
    co_await Sleep(kSweepInterval);
    pb::StageKeyList shares;
    cursor = ScanStagePage(core_.GetState(), MakeKey(Table::kStageShare), cursor, [&](std::string_view value) {
      *shares.add_keys() = ParseStored<pb::StageShare>(value).key();
    });
    if (!shares.keys().empty()) std::ignore = co_await StartPasses(std::move(shares));
  }
}

Task<Result<bool>> StageShareService::StartPasses(pb::StageKeyList shares) {
  const Result<pb::StagePhaseList> phases = co_await core_.GetRouter().Call(
      kStageRegistryShard, methods::kGetStagePhases, shares, GetNow() + kRequestTimeout);
  FIRN_CO_RETURN_IF_ERROR(phases);
  bool is_done = true;
  for (int index = 0; index < std::min(shares.keys_size(), phases->phases_size()); ++index) {
    const uint64_t id = shares.keys(index).id();
    const bool has_ended = phases->phases(index) == pb::STAGE_ENDED;
    const std::optional<pb::StageShare> share = GetStageShare(core_.GetState(), id);
    const bool has_work =
        share &&
        (has_ended || (phases->phases(index) == pb::STAGE_COMMITTED && share->file_counts(pb::STAGE_FILE_PENDING) > 0));
    if (has_work && running_passes_.size() < kMaxPassCount && running_passes_.try_emplace(id).second)
      tasks_.Spawn(RunPass(id, has_ended));
    if (has_work || running_passes_.contains(id)) is_done = false;
  }
  co_return is_done;
}

Task<> StageShareService::RunPass(uint64_t id, bool has_ended) {
  std::string cursor = MakeStageFileKey(id, pb::STAGE_FILE_PENDING, 0);
  for (bool is_last_page = false; !is_last_page;) {
    pb::StageCommand command;
    pb::StageCommand::Files& files = has_ended ? *command.mutable_unpin() : *command.mutable_restore();
    files = ListFiles(core_.GetState(), id, has_ended ? pb::StageFileState_MAX : pb::STAGE_FILE_PENDING, cursor,
                      kFilesPerEntry);
    is_last_page = files.fids_size() < kFilesPerEntry;
    if (!(co_await ExecuteStageCommand(core_, std::move(command))).ok()) {
      co_await Sleep(kMaxSyncDuration);
      break;
    }
  }
  if (has_ended) co_await tiering_.ReportPins();
  running_passes_.erase(id);
}

}  // namespace firn::meta
