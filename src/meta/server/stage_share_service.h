#pragma once

#include <map>

#include "meta/server/tiering_service.h"
#include "proto/stage_service.pb.h"

namespace firn::meta {

// Keeps a shard's shares of staging requests in agreement with the registry, which alone decides whether a request
// exists. So no pin and no restore depends on the survival of the mount that has created or released the request.
class StageShareService {
 public:
  StageShareService(LeaderCore& core, TieringService& tiering);

  Task<Result<pb::AddStageFilesResponse>> AddFiles(const CallContext& context, pb::AddStageFiles& request);
  Task<Result<pb::StageShareStatusList>> GetShares(const CallContext& context, const pb::StageKeyList& request);
  Task<Result<pb::SyncStageShareResponse>> SyncShare(const CallContext& context, const pb::StageKey& key);

 private:
  Task<Status> PinFiles(pb::AddStageFiles& request);
  Task<> RunSweeps();
  // Asks the registry, and starts a pass over each share that has work and no pass. Returns whether none has work.
  Task<Result<bool>> StartPasses(pb::StageKeyList shares);
  // Unpins all files of the share, or queues the restores of its pending ones. After a failure a sweep starts it again.
  Task<> RunPass(uint64_t id, bool has_ended);

  LeaderCore& core_;
  TieringService& tiering_;
  std::map<uint64_t /*id*/, Notifier> running_passes_;
  TaskScope tasks_;
};

}  // namespace firn::meta
