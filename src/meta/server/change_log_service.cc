#include "meta/server/change_log_service.h"

#include <sys/stat.h>

#include <spdlog/spdlog.h>

#include "cluster/change_log_methods.h"
#include "common/versions.h"
#include "meta/batch_size.h"
#include "meta/state/change_consumers.h"
#include "meta/state/change_log.h"
#include "meta/state/parents.h"
#include "meta/state/partitions.h"

namespace firn::meta {
namespace {

constexpr int kRecordsPerPage = 512;
constexpr int kMaxSearchedRenameCount = 64;
constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kConfigureTimeout = kRequestTimeout / 2;
// What the log may keep while the disk is nearly full.
constexpr uint64_t kMinLimitBytes = 4 * kMiB;

Status CheckFeatureLevel(const pb::ClusterMap& map, ErrorCode code) {
  if (GetFeatureLevel(map) >= kChangeLogLevel) return {};
  return {code, fmt::format("the change log needs feature level {}; see `firn upgrade finalize`", kChangeLogLevel)};
}

}  // namespace

ChangeLogService::ChangeLogService(LeaderCore& core) : core_(core) { tasks_.Spawn(RunMaintenance()); }

Task<Status> ChangeLogService::Execute(pb::ChangeLogCommand command) {
  pb::Command entry;
  *entry.mutable_change_log() = std::move(command);
  const Result<pb::CommandResult> result = co_await core_.Execute(std::move(entry));
  co_return result.ok() ? Status(result->error()) : result.status();
}

Task<Result<pb::ChangeConsumers>> ChangeLogService::ChangeConsumers(const CallContext& /*context*/,
                                                                    const pb::ChangeLogCommand& request) {
  if (core_.GetShardId() != kFirstShard || request.has_settings() || request.has_trim_to_bytes())
    co_return pb::INVALID_ARGUMENT;
  // The command may directly follow a change of the level or of the number of shards.
  if (request.has_add()) co_await core_.GetRouter().GetMapClient().FetchLatestMap();
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  FIRN_CO_RETURN_IF_ERROR(core_.CheckHistory());
  FIRN_CO_RETURN_IF_ERROR(CheckFeatureLevel(core_.GetRouter().GetMap(), pb::NOT_SUPPORTED));
  if (request.kind_case() != pb::ChangeLogCommand::KIND_NOT_SET) FIRN_CO_RETURN_IF_ERROR(co_await Execute(request));
  pb::ChangeConsumers registry = ReadChangeConsumers(core_.GetState());
  if (request.has_add()) FIRN_CO_RETURN_IF_ERROR(co_await ConfigureShards());
  co_return registry;
}

Task<Result<pb::Empty>> ChangeLogService::Configure(const CallContext& /*context*/,
                                                    const pb::ChangeLogSettings& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckFeatureLevel(core_.GetRouter().GetMap(), pb::UNAVAILABLE));
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  FIRN_CO_RETURN_IF_ERROR(core_.CheckHistory());
  if (request.version() <= GetLog().settings().version()) co_return pb::Empty();
  pb::ChangeLogCommand command;
  *command.mutable_settings() = request;
  FIRN_CO_RETURN_IF_ERROR(co_await Execute(std::move(command)));
  co_return pb::Empty();
}

Task<Result<uint64_t>> ChangeLogService::WaitForReservedChanges() {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  FIRN_CO_RETURN_IF_ERROR(core_.CheckHistory());
  const uint64_t last_sequence = GetLog().last_sequence();
  std::vector<uint64_t> indexes;
  for (const auto& [index, intent] : core_.GetIntents().GetIntents()) {
    if (std::ranges::any_of(intent.steps(), &pb::Step::has_change)) indexes.push_back(index);
  }
  const TimePoint deadline = GetNow() + kRequestTimeout;
  for (const uint64_t index : indexes)
    FIRN_CO_RETURN_IF_ERROR(co_await core_.WaitForIntent(index, deadline, /*has_waited=*/false));
  co_return last_sequence;
}

Task<Result<pb::ReadChangesResponse>> ChangeLogService::ReadChanges(const CallContext& /*context*/,
                                                                    const pb::ReadChangesRequest& request) {
  const Result<uint64_t> last_sequence = co_await WaitForReservedChanges();
  FIRN_CO_RETURN_IF_ERROR(last_sequence);
  pb::ReadChangesResponse response;
  response.set_end_sequence(request.has_end_sequence() ? std::min(request.end_sequence(), *last_sequence)
                                                       : *last_sequence);
  *response.mutable_state() = GetLog();
  ScanChanges(core_.GetState(), request.after_sequence(), response.end_sequence(), [&](pb::ChangeRecord& record) {
    *response.add_records() = std::move(record);
    return response.records_size() < kRecordsPerPage;
  });
  co_return response;
}

Task<Result<pb::FindPastNamesResponse>> ChangeLogService::FindPastNames(const CallContext& /*context*/,
                                                                        const pb::FindPastNamesRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("fids", request.fids_size()));
  if (request.after_sequences_size() != request.fids_size()) co_return pb::INVALID_ARGUMENT;
  FIRN_CO_RETURN_IF_ERROR(co_await WaitForReservedChanges());
  pb::FindPastNamesResponse response;
  response.set_has_gap(request.sequence() < GetLog().dropped_sequence());
  for (int index = 0; index < request.fids_size(); ++index) {
    const Fid fid = request.fids(index);
    pb::FindPastNamesResponse::Inode& answer = *response.add_inodes();
    bool is_unchanged = request.after_sequences(index) == request.sequence();
    ScanNameChanges(core_.GetState(), fid, request.after_sequences(index), [&](pb::ChangeRecord& record) {
      const bool is_decisive = std::exchange(is_unchanged, false) && record.has_removed();
      *answer.add_records() = std::move(record);
      answer.set_has_more_records(is_decisive || answer.records_size() * request.fids_size() >= kRecordsPerPage);
      return !answer.has_more_records();
    });
    if (!answer.has_more_records()) FindPresentName(fid, /*may_use_hint=*/is_unchanged, answer);
  }
  co_return response;
}

void ChangeLogService::FindPresentName(Fid fid, bool may_use_hint, pb::FindPastNamesResponse::Inode& answer) const {
  const ShardState& state = core_.GetState();
  const std::optional<pb::Inode> inode = state.GetInode(fid);
  if (!inode) {
    // A clock that is ahead can put a change in a directory after the removal of that directory.
    int record_count = 0;
    return ScanNameChanges(state, fid, 0, [&](pb::ChangeRecord& record) {
      if (record.type() == pb::ChangeRecord::RMDIR) answer.set_allocated_name(record.release_removed());
      return record.type() == pb::ChangeRecord::RENAME && ++record_count < kMaxSearchedRenameCount;
    });
  }
  if (inode->attributes().link_count() == 0) return;
  if (S_ISDIR(inode->attributes().mode())) return answer.add_parents(inode->attributes().parent());
  const pb::HsmFile& hint = inode->tiering().name_hint();
  const Fid partition = hint.parent() == 0 ? 0 : FindLocalOwner(state, hint.parent(), hint.name());
  if (partition != 0 && may_use_hint &&
      state.GetEntry(partition, hint.name()).value_or(pb::DirectoryEntry()).fid() == fid) {
    answer.mutable_name()->set_parent(GetDirectoryFid(partition));
    return answer.mutable_name()->set_name(hint.name());
  }
  for (const Fid parent : ListParents(state, *inode)) answer.add_parents(parent);
}

Task<> ChangeLogService::RunMaintenance() {
  while (true) {
    co_await Sleep(kMaintenanceInterval);
    if (GetLog().bytes() != 0 && trimming_.GetTaskCount() == 0) trimming_.Spawn(Trim());
    if (core_.GetShardId() == kFirstShard && core_.CheckHistory().ok()) std::ignore = co_await ConfigureShards();
  }
}

Task<> ChangeLogService::Trim() {
  uint64_t limit = GetLog().settings().limit_bytes();
  if (limit == 0) limit = kDefaultChangeLogLimit;
  if (core_.IsShortOfSpace()) limit = std::min(limit, kMinLimitBytes);
  pb::ChangeLogCommand command;
  command.set_trim_to_bytes(UINT64_MAX);
  while (true) {
    // A quarter goes at once, so that a reader that starts at the gap stays ahead of the next one.
    if (!NeedsTrimming(GetLog(), command.trim_to_bytes())) {
      if (GetLog().bytes() <= limit) co_return;
      spdlog::warn(
          "shard {}: the change log has {} bytes, above its limit of {}; dropping records that are not cleared",
          core_.GetShardId(), GetLog().bytes(), limit);
      command.set_trim_to_bytes(limit - limit / 4);
    }
    if (!(co_await Execute(command)).ok()) co_return;
    if (GetLog().bytes() <= command.trim_to_bytes()) command.set_trim_to_bytes(UINT64_MAX);
  }
}

Task<Status> ChangeLogService::ConfigureShards() {
  const pb::ChangeConsumers registry = ReadChangeConsumers(core_.GetState());
  std::vector<Task<Status>> requests;
  for (ShardId shard = kFirstShard; registry.version() != 0 && core_.GetRouter().HasShard(shard); ++shard) {
    if (confirmed_versions_[shard] < registry.version())
      requests.push_back(ConfigureShard(shard, GetChangeLogSettings(registry, shard)));
  }
  for (const Status& status : co_await WhenAll(std::move(requests))) FIRN_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

Task<Status> ChangeLogService::ConfigureShard(ShardId shard, pb::ChangeLogSettings settings) {
  const Result<pb::Empty> response =
      co_await core_.GetRouter().Call(shard, methods::kConfigureChangeLog, settings, GetNow() + kConfigureTimeout);
  if (!response.ok()) co_return Status(pb::UNAVAILABLE, fmt::format("shard {} does not answer", shard));
  confirmed_versions_[shard] = std::max(confirmed_versions_[shard], settings.version());
  co_return Status();
}

}  // namespace firn::meta
