#pragma once

#include <map>

#include "client/session.h"

namespace firn {

// The sessions of one client, by shard.
class SessionPool {
 public:
  SessionPool(ShardRouter& router, const ClusterConfig& config, const ClientOptions& options);

  // Requests for a FID whose shard does not exist fail with STALE.
  Session& GetSession(Fid fid) { return GetShardSession(GetShard(fid)); }
  ShardRouter& GetRouter() const { return context_.router; }
  const ClientOptions& GetOptions() const { return context_.options; }
  LeaseCache& GetCache(Fid fid) { return GetSession(fid).GetCache(); }

  // Loads the caller's groups unless cached permissions show that it has `access_bits` on `fid` without them.
  void PrepareCredentials(const Caller& caller, Fid fid, uint32_t access_bits);

  // Sends `request` with the caller's credentials. See Session::Read.
  template <typename Request, typename Response>
  Task<Result<Response>> Read(const Caller& caller, Fid fid, Method<Request, Response> method, Request& request,
                              TimePoint deadline) {
    return GetSession(fid).Read(method, request, deadline, &caller);
  }

  Task<Result<pb::MutateResponse>> Mutate(const Caller& caller, pb::Mutation mutation, TimePoint deadline);

  // Unless `session_id` is 0, that session holds locks on `fid`, and in any other a change of it fails with LOCK_LOST.
  void SetLockSession(Fid fid, uint64_t session_id);
  // Fails with LOCK_LOST if that session has ended.
  Status CheckLocksAreHeld(Fid fid);

  // Returns when a request has had to open its session.
  Task<> WaitForDemand() { co_await context_.session_demanded.Wait(); }
  // `callback` gets each file whose handle a shard queries.
  void SetQueryCallback(Function<void(Fid)> callback) { context_.report_query = std::move(callback); }
  // See Client::SetTruncationCallback.
  void SetTruncationCallback(Function<void(Fid)> callback) { context_.report_truncation = std::move(callback); }
  void StartSession(ShardId shard) { GetShardSession(shard).Start(); }
  void StartSessions();
  Task<> CloseSessions();

  // See the methods of Client.
  TimePoint GetRecoveryTime() const { return context_.recovery_time; }
  void FailSilentShards() { context_.fail_fast_window.Open(); }
  bool IsSettled() const;
  void Transfer(StateArchive& archive);
  void ResumeSessions();

 private:
  Session& GetShardSession(ShardId shard) { return sessions_.try_emplace(shard, context_, shard).first->second; }

  void RecordAddedNames(const pb::Mutation& mutation);
  Task<> ReportKnownInodes();

  SessionContext context_;
  std::map<ShardId, Session> sessions_;
  TaskScope tasks_;
};

}  // namespace firn
