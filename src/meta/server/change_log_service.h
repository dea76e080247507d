#pragma once

#include "meta/server/leader_core.h"
#include "proto/change_log_service.pb.h"

namespace firn::meta {

// Serves and trims the shard's change log. On the first shard it also keeps the consumers, and tells all shards what
// those need.
class ChangeLogService {
 public:
  explicit ChangeLogService(LeaderCore& core);

  Task<Result<pb::ChangeConsumers>> ChangeConsumers(const CallContext& context, const pb::ChangeLogCommand& request);
  Task<Result<pb::Empty>> Configure(const CallContext& context, const pb::ChangeLogSettings& request);
  Task<Result<pb::ReadChangesResponse>> ReadChanges(const CallContext& context, const pb::ReadChangesRequest& request);
  Task<Result<pb::FindPastNamesResponse>> FindPastNames(const CallContext& context,
                                                        const pb::FindPastNamesRequest& request);

 private:
  const pb::ChangeLogState& GetLog() const { return core_.GetState().header().change_log(); }
  Task<Status> Execute(pb::ChangeLogCommand command);
  // Waits for the existing intents that have reserved a position. Returns the last position at the start.
  Task<Result<uint64_t>> WaitForReservedChanges();
  void FindPresentName(Fid fid, bool may_use_hint, pb::FindPastNamesResponse::Inode& answer) const;

  Task<> RunMaintenance();
  Task<> Trim();
  Task<Status> ConfigureShards();
  Task<Status> ConfigureShard(ShardId shard, pb::ChangeLogSettings settings);

  LeaderCore& core_;
  std::map<ShardId, uint64_t> confirmed_versions_;
  TaskScope trimming_;
  TaskScope tasks_;
};

}  // namespace firn::meta
