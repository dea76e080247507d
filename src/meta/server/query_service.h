#pragma once

#include "meta/coordinator/coordinator.h"
#include "meta/server/leader_core.h"
#include "meta/server/read_service.h"
#include "proto/query.pb.h"

namespace firn::meta {

// Evaluates `firn find` and `firn du` in short slices between the shard's other requests.
class QueryService {
 public:
  QueryService(LeaderCore& core, const ReadService& reads, hsm::Coordinator& coordinator)
      : core_(core), reads_(reads), coordinator_(coordinator) {}

  Task<Result<pb::RunQueryResponse>> RunQuery(const CallContext& context, pb::RunQueryRequest& request);

 private:
  using Entries = std::vector<pb::QueryEntry>;
  // The intents that existed when a request arrived, by the FIDs that they lock. Their changes may be acknowledged.
  using EarlierIntents = absl::btree_multimap<Fid, uint64_t>;

  // Does a bounded part of `task`, and advances its after_name.
  Task<Status> RunStep(const pb::RunQueryRequest& request, const EarlierIntents& intents, pb::QueryTask& task,
                       pb::QueryResult& result);
  Task<Status> WaitForIntents(const EarlierIntents& intents, Fid fid);
  Status CheckDirectory(const pb::Credentials& caller, const pb::QueryTask& task, pb::QueryResult& result) const;
  Entries ListEntries(pb::QueryTask& task, pb::QueryResult& result) const;
  void EvaluateInodes(const pb::RunQueryRequest& request, Entries entries, pb::QueryResult& result);
  void EvaluateInode(const pb::RunQueryRequest& request, pb::QueryEntry entry, pb::Inode inode,
                     pb::QueryResult& result);
  bool IsUnsettled(const pb::Attributes& attributes);

  // Starts a pause if the queries of all callers have used up the slice.
  void ChargeTime(TimePoint start_time);

  LeaderCore& core_;
  const ReadService& reads_;
  hsm::Coordinator& coordinator_;
  Duration slice_time_{0};
  TimePoint pause_end_ = TimePoint::min();
  uint64_t last_applied_index_ = 0;
  TimePoint busy_end_ = TimePoint::min();
};

}  // namespace firn::meta
