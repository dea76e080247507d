#include "control/stage_requests.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "cluster/stage_methods.h"
#include "common/transient_errors.h"
#include "common/versions.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr Duration kMinPollInterval = 20ms;
constexpr Duration kMaxPollInterval = 1s;

void AddShare(const pb::StageShareStatus& shard, uint64_t added_count, pb::StageStatus& status) {
  const pb::StageShare& share = shard.share();
  const uint64_t pinned_count = std::reduce(share.file_counts().begin(), share.file_counts().end());
  // The shards of a restored backup are from slightly different times, so a share can lack files without a trace.
  const uint64_t unpinned_count =
      std::max(share.unpinned_count(), added_count - std::min(added_count, pinned_count + share.deleted_count()));
  status.set_file_count(status.file_count() + pinned_count + unpinned_count);
  status.set_unpinned_count(status.unpinned_count() + unpinned_count);
  if (!shard.has_share()) return;
  status.set_deleted_count(status.deleted_count() + share.deleted_count());
  status.set_resident_count(status.resident_count() + share.file_counts(pb::STAGE_FILE_RESIDENT));
  status.set_failed_count(status.failed_count() + share.file_counts(pb::STAGE_FILE_FAILED));
  status.set_byte_count(status.byte_count() + std::reduce(share.byte_counts().begin(), share.byte_counts().end()));
  status.set_resident_byte_count(status.resident_byte_count() + share.byte_counts(pb::STAGE_FILE_RESIDENT));
  if (shard.failed_fid() == 0) return;
  status.set_failed_fid(shard.failed_fid());
  status.set_error(shard.error());
}

Task<Status> AddShares(ShardRouter& router, ShardId shard, std::vector<pb::StageStatus*> statuses) {
  pb::StageKeyList request;
  for (const pb::StageStatus* status : statuses) *request.add_keys() = status->record().key();
  const Result<pb::StageShareStatusList> response =
      co_await router.Call(shard, methods::kGetStageShares, request, GetNow() + kRequestTimeout);
  FIRN_CO_RETURN_IF_ERROR(response);
  if (response->shares_size() != request.keys_size()) co_return pb::IO_ERROR;
  for (int index = 0; index < request.keys_size(); ++index)
    AddShare(response->shares(index), statuses[index]->record().added_counts().at(shard), *statuses[index]);
  co_return Status();
}

Task<> SyncShare(ShardRouter& router, ShardId shard, pb::StageKey key) {
  while (true) {
    const Result<pb::SyncStageShareResponse> response =
        co_await router.Call(shard, methods::kSyncStageShare, key, GetNow() + kRequestTimeout);
    if (!response.ok() || response->is_done()) co_return;
  }
}

}  // namespace

Task<Status> CheckStagingLevel(ShardRouter& router) {
  const bool is_known =
      GetFeatureLevel(router.GetMap()) >= kStagingLevel || co_await router.GetMapClient().FetchLatestMap();
  if (GetFeatureLevel(router.GetMap()) >= kStagingLevel) co_return Status();
  if (!is_known) co_return Status(pb::UNAVAILABLE, "The leader of the cluster map does not answer");
  co_return Status(pb::NOT_SUPPORTED,
                   fmt::format("Staging requests need feature level {}; run `firn upgrade finalize`", kStagingLevel));
}

Task<Result<pb::StageRecord>> FindStage(ShardRouter& router, pb::StageFilter filter) {
  pb::ListStagesRequest request;
  *request.mutable_filter() = std::move(filter);
  std::vector<pb::StageRecord> records;
  do {
    const Result<pb::ListStagesResponse> page =
        co_await router.Call(kStageRegistryShard, methods::kListStages, request, GetNow() + kRequestTimeout);
    FIRN_CO_RETURN_IF_ERROR(page);
    records.insert(records.end(), page->records().begin(), page->records().end());
    request.set_cursor(page->cursor());
  } while (!request.cursor().empty());
  if (records.empty()) co_return pb::NOT_FOUND;
  if (records.size() == 1) co_return std::move(records.front());
  co_return Status(pb::INVALID_ARGUMENT,
                   fmt::format("{} users have a staging request of this name; choose one with --user", records.size()));
}

Task<Result<std::vector<pb::StageStatus>>> GetStageStatuses(ShardRouter& router, std::vector<pb::StageRecord> records) {
  std::erase_if(records, [](const pb::StageRecord& record) { return !record.is_committed(); });
  std::vector<pb::StageStatus> statuses(records.size());
  std::map<ShardId, std::vector<pb::StageStatus*>> statuses_by_shard;
  pb::StageKeyList keys;
  for (size_t index = 0; index < records.size(); ++index) {
    *statuses[index].mutable_record() = records[index];
    *keys.add_keys() = records[index].key();
    for (const auto& [shard, count] : records[index].added_counts())
      statuses_by_shard[shard].push_back(&statuses[index]);
  }
  std::vector<Task<Status>> calls;
  calls.reserve(statuses_by_shard.size());
  for (auto& [shard, shard_statuses] : statuses_by_shard)
    calls.push_back(AddShares(router, shard, std::move(shard_statuses)));
  for (const Status& status : co_await WhenAll(std::move(calls))) FIRN_CO_RETURN_IF_ERROR(status);

  // The shares of a request that has ended meanwhile would look like those of a failed one.
  const Result<pb::StagePhaseList> phases =
      co_await router.Call(kStageRegistryShard, methods::kGetStagePhases, keys, GetNow() + kRequestTimeout);
  FIRN_CO_RETURN_IF_ERROR(phases);
  if (phases->phases_size() != keys.keys_size()) co_return pb::IO_ERROR;
  std::vector<pb::StageStatus> current_statuses;
  for (int index = 0; pb::StageStatus & status : statuses) {
    if (phases->phases(index++) != pb::STAGE_COMMITTED) continue;
    if (status.resident_count() == status.file_count()) status.set_state(pb::StageStatus::READY);
    if (status.failed_count() + status.unpinned_count() > 0) status.set_state(pb::StageStatus::FAILED);
    current_statuses.push_back(std::move(status));
  }
  co_return current_statuses;
}

Task<Result<pb::StageStatus>> WaitForStage(ShardRouter& router, pb::StageRecord record, pb::JobProgress& progress) {
  const std::vector<pb::StageRecord> records = {std::move(record)};
  for (Duration interval = kMinPollInterval;; interval = std::min(interval * 3 / 2, kMaxPollInterval)) {
    const Result<std::vector<pb::StageStatus>> statuses = co_await GetStageStatuses(router, records);
    if (!statuses.ok() && !IsTransient(statuses.code())) co_return statuses.status();
    if (statuses.ok()) {
      if (statuses->empty()) co_return pb::NOT_FOUND;
      if (statuses->front().state() != pb::StageStatus::STAGING) co_return statuses->front();
      progress.set_done_count(statuses->front().resident_count());
      progress.set_total_count(statuses->front().file_count());
    }
    co_await Sleep(interval);
  }
}

Task<> SyncStageShares(ShardRouter& router, pb::StageRecord record) {
  // The order of a protobuf map differs between runs, and the simulator must be deterministic.
  const std::map<ShardId, uint64_t> counts(record.added_counts().begin(), record.added_counts().end());
  TaskScope calls;
  for (const auto& [shard, count] : counts) calls.Spawn(SyncShare(router, shard, record.key()));
  co_await calls.WaitUntilAtMost(0);
}

Task<Status> ReleaseStage(ShardRouter& router, pb::StageRecord record) {
  FIRN_CO_RETURN_IF_ERROR(
      co_await router.Call(kStageRegistryShard, methods::kEndStage, record.key(), GetNow() + kRequestTimeout));
  co_await SyncStageShares(router, std::move(record));
  co_return Status();
}

}  // namespace firn
