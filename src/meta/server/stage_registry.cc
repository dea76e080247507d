#include "meta/server/stage_registry.h"

#include <algorithm>

#include "cluster/stage_methods.h"
#include "common/versions.h"
#include "meta/batch_size.h"
#include "meta/hsm/stage_commands.h"
#include "meta/state/policy_index.h"

namespace firn::meta {
namespace {

constexpr Duration kSweepInterval = 1s;

uint64_t GetNowMs() { return ToEpochMilliseconds(GetWallTime()); }

}  // namespace

Task<Status> ExecuteStageCommand(LeaderCore& core, pb::StageCommand command) {
  // A client that sends one knows that the level is active, so this node is about to learn it.
  if (GetFeatureLevel(core.GetRouter().GetMap()) < kStagingLevel)
    co_return Status(pb::UNAVAILABLE,
                     fmt::format("shard {} is below feature level {}", core.GetShardId(), kStagingLevel));
  if (core.IsShortOfSpace() && (command.has_begin() || command.has_add()))
    co_return Status(pb::NO_SPACE, fmt::format("The metadata disks of shard {} are nearly full", core.GetShardId()));
  pb::Command entry;
  *entry.mutable_stage() = std::move(command);
  const Result<pb::CommandResult> result = co_await core.Execute(std::move(entry));
  FIRN_CO_RETURN_IF_ERROR(result);
  co_return result->error() == pb::OK ? Status() : Status(result->error());
}

std::string ScanStagePage(const ShardState& state, const std::string& prefix, const std::string& cursor,
                          FunctionRef<void(std::string_view value)> visitor) {
  std::string next_cursor;
  int count = 0;
  const std::string end = GetPrefixEnd(prefix);
  state.Scan(std::clamp(cursor, prefix, end), end, [&](std::string_view key, std::string_view value) {
    if (++count > kMaxStageKeysPerCall) {
      next_cursor = key;
      return false;
    }
    visitor(value);
    return true;
  });
  return next_cursor;
}

StageRegistry::StageRegistry(LeaderCore& core) : core_(core) {
  if (core.GetShardId() == kStageRegistryShard) tasks_.Spawn(RunSweeps());
}

Task<Result<pb::StageRecord>> StageRegistry::BeginStage(const CallContext& /*context*/,
                                                        const pb::BeginStageRequest& request) {
  const pb::StageKey& key = request.record().key();
  if (core_.GetShardId() != kStageRegistryShard || key.name().empty() || key.name().size() > kMaxNameLength ||
      request.duration_ms() > static_cast<uint64_t>(ToMilliseconds(kMaxPinDuration))) {
    co_return Status(pb::INVALID_ARGUMENT, "The shard, the name or duration_ms of the request is invalid");
  }
  pb::StageCommand command;
  pb::StageRecord& begin = *command.mutable_begin() = request.record();
  begin.set_creation_time_ms(GetNowMs());
  begin.set_end_ms(begin.creation_time_ms() + request.duration_ms());
  const Status status = co_await ExecuteStageCommand(core_, std::move(command));
  if (status.code() == pb::TOO_MANY_LINKS) {
    co_return Status(status.code(), fmt::format("uid {} already has {} staging requests, which is the limit", key.uid(),
                                                hsm::kMaxStagesPerUser));
  }
  FIRN_CO_RETURN_IF_ERROR(status);
  auto record = core_.GetState().GetRecord<pb::StageRecord>(hsm::MakeStageRecordKey(key.uid(), key.name()));
  if (!record || record->token() != request.record().token()) co_return pb::NOT_FOUND;
  co_return *std::move(record);
}

Task<Result<pb::Empty>> StageRegistry::RenewStage(const CallContext& /*context*/, const pb::StageKey& key) {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  if (GetPhase(key) == pb::STAGE_ENDED) co_return pb::NOT_FOUND;
  creation_deadlines_[key.id()] = GetNow() + kStageCreationTimeout;
  co_return pb::Empty();
}

Task<Result<pb::Empty>> StageRegistry::CommitStage(const CallContext& /*context*/, const pb::StageRecord& record) {
  pb::StageCommand command;
  *command.mutable_commit() = record;
  FIRN_CO_RETURN_IF_ERROR(co_await ExecuteStageCommand(core_, std::move(command)));
  creation_deadlines_.erase(record.key().id());
  co_return pb::Empty();
}

Task<Result<pb::Empty>> StageRegistry::EndStage(const CallContext& /*context*/, const pb::StageKey& key) {
  pb::StageCommand command;
  *command.mutable_end() = key;
  FIRN_CO_RETURN_IF_ERROR(co_await ExecuteStageCommand(core_, std::move(command)));
  creation_deadlines_.erase(key.id());
  co_return pb::Empty();
}

Task<Result<pb::ListStagesResponse>> StageRegistry::ListStages(const CallContext& /*context*/,
                                                               const pb::ListStagesRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  const pb::StageFilter& filter = request.filter();
  pb::ListStagesResponse response;
  const auto add_if_matching = [&](std::string_view value) {
    auto record = ParseStored<pb::StageRecord>(value);
    if (record.end_ms() > GetNowMs() && (!filter.has_name() || record.key().name() == filter.name()))
      *response.add_records() = std::move(record);
  };
  const std::string prefix =
      filter.has_uid() ? hsm::MakeStageRecordKey(filter.uid(), filter.name()) : MakeKey(Table::kStage);
  if (!filter.has_uid() || !filter.has_name()) {
    response.set_cursor(ScanStagePage(core_.GetState(), prefix, request.cursor(), add_if_matching));
  } else if (const std::optional<std::string> value = core_.GetState().Get(prefix)) {
    add_if_matching(*value);
  }
  co_return response;
}

Task<Result<pb::StagePhaseList>> StageRegistry::GetStagePhases(const CallContext& /*context*/,
                                                               const pb::StageKeyList& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("keys", request.keys_size(), kMaxStageKeysPerCall));
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  pb::StagePhaseList response;
  for (const pb::StageKey& key : request.keys()) response.add_phases(GetPhase(key));
  co_return response;
}

pb::StagePhase StageRegistry::GetPhase(const pb::StageKey& key) const {
  const std::optional<pb::StageRecord> record = hsm::FindStageRecord(core_.GetState(), key);
  if (!record || record->end_ms() <= GetNowMs()) return pb::STAGE_ENDED;
  return record->is_committed() ? pb::STAGE_COMMITTED : pb::STAGE_UNCOMMITTED;
}

Task<> StageRegistry::RunSweeps() {
  for (std::string cursor;;) {
    co_await Sleep(kSweepInterval);
    std::vector<pb::StageRecord> records;
    cursor = ScanStagePage(core_.GetState(), MakeKey(Table::kStage), cursor,
                           [&](std::string_view value) { records.push_back(ParseStored<pb::StageRecord>(value)); });
    for (pb::StageRecord& record : records) co_await RemoveIfEnded(std::move(record));
  }
}

// After a failure, a later sweep finds the record again.
Task<> StageRegistry::RemoveIfEnded(pb::StageRecord record) {
  const uint64_t id = record.key().id();
  pb::StageCommand command;
  if (record.end_ms() <= GetNowMs()) {
    *command.mutable_end() = record.key();
  } else if (!record.is_committed()) {
    if (GetNow() < creation_deadlines_.try_emplace(id, GetNow() + kStageCreationTimeout).first->second) co_return;
    *command.mutable_abandon() = record.key();
  }
  const bool is_removal = command.kind_case() != pb::StageCommand::KIND_NOT_SET;
  if (!is_removal || (co_await ExecuteStageCommand(core_, std::move(command))).ok()) creation_deadlines_.erase(id);
}

}  // namespace firn::meta
