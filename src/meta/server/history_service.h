#pragma once

#include <set>

#include "meta/server/leader_core.h"
#include "proto/session_report.pb.h"

namespace firn::meta {

// Begins the term's branch of the history, and halts the shard while a storage node or a client has seen changes that
// it lacks. After a cold start the shard serves only once the storage nodes and its clients have reported. See
// journal/metadata-history.md.
class HistoryService {
 public:
  // `predecessor_term` is that of raft::Replica::GetPredecessorTerm.
  HistoryService(LeaderCore& core, uint64_t predecessor_term);

  Task<Result<pb::FollowHistoryResponse>> Follow(const CallContext& context, const pb::HistoryClaim& claim);
  // A long poll, unless the position is settled.
  Task<Result<pb::ReportPositionResponse>> ReportPosition(const CallContext& context,
                                                          const pb::HistoryPosition& position);
  Task<Result<pb::Empty>> ReportSession(const CallContext& context, const pb::SessionReport& report);
  // A node of GetStorageNodes whose claim this leader has not judged, or 0.
  NodeId FindUnreportedNode() const;
  // Whether only the bounded wait for the clients' reports keeps the shard from serving.
  bool IsWaitingForClients() const;

 private:
  const pb::ShardHistory& GetHistory() const { return core_.GetState().header().history(); }
  Task<Status> Execute(pb::HistoryCommand history_command);
  Task<> RunStart(bool is_cold);
  Task<> WaitForBackends();
  Task<> WaitForReports();
  Task<> WaitForSessions(TimePoint deadline);
  Task<Status> WaitForBranch();
  Task<Status> RecordClientPosition(const pb::HistoryPosition& position);
  Task<Status> RecordClaim(NodeId node, const pb::HistoryClaim& claim);

  LeaderCore& core_;
  const uint64_t branch_ = GetRandom() | 1;
  std::set<NodeId> reported_nodes_;
  Notifier node_reported_;
  std::set<uint64_t> reported_sessions_;
  Notifier session_reported_;
  bool has_node_reports_ = false;
  bool are_claims_incomplete_ = false;  // During WaitForBackends.
  Notifier history_changed_;
  TaskScope tasks_;
};

}  // namespace firn::meta
