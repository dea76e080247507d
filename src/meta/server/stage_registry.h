#pragma once

#include <map>

#include "meta/server/leader_core.h"
#include "proto/stage_service.pb.h"

namespace firn::meta {

// Answers for the records of staging requests on kStageRegistryShard, and removes those that have expired or whose
// creator has gone silent.
class StageRegistry {
 public:
  explicit StageRegistry(LeaderCore& core);

  Task<Result<pb::StageRecord>> BeginStage(const CallContext& context, const pb::BeginStageRequest& request);
  Task<Result<pb::Empty>> RenewStage(const CallContext& context, const pb::StageKey& key);
  Task<Result<pb::Empty>> CommitStage(const CallContext& context, const pb::StageRecord& record);
  Task<Result<pb::Empty>> EndStage(const CallContext& context, const pb::StageKey& key);
  Task<Result<pb::ListStagesResponse>> ListStages(const CallContext& context, const pb::ListStagesRequest& request);
  Task<Result<pb::StagePhaseList>> GetStagePhases(const CallContext& context, const pb::StageKeyList& request);

 private:
  pb::StagePhase GetPhase(const pb::StageKey& key) const;
  Task<> RunSweeps();
  Task<> RemoveIfEnded(pb::StageRecord record);

  LeaderCore& core_;
  std::map<uint64_t /*id*/, TimePoint> creation_deadlines_;  // Of uncommitted requests. A new term restarts them.
  TaskScope tasks_;
};

// Proposes `command` and returns the error of its entry. Needs kStagingLevel.
Task<Status> ExecuteStageCommand(LeaderCore& core, pb::StageCommand command);

// Visits up to kMaxStageKeysPerCall records of `prefix` from `cursor` on. Returns the next cursor, which is empty at
// the end.
std::string ScanStagePage(const ShardState& state, const std::string& prefix, const std::string& cursor,
                          FunctionRef<void(std::string_view value)> visitor);

}  // namespace firn::meta
