#pragma once

#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "client/attempt_stamper.h"
#include "client/caller.h"
#include "client/layout_watch.h"
#include "client/lease_cache.h"
#include "client/position_reporter.h"
#include "client/session_handles.h"
#include "client/types.h"
#include "cluster/leader_clock.h"
#include "cluster/meta_methods.h"
#include "cluster/shard_router.h"
#include "common/fid_filter.h"
#include "io/task_scope.h"

namespace firn {

// Calls that queue on a kernel lock reach the client one at a time. After one has used up its timeout, those that
// follow back to back fail at once if their shard is out of reach, instead of each waiting in turn.
class FailFastWindow {
 public:
  void Open();
  // Returns false if the window has closed.
  bool ExtendIfOpen();

 private:
  TimePoint end_;
  TimePoint latest_end_;
};

// What the sessions of one client share.
struct SessionContext {
  ShardRouter& router;
  const ClusterConfig& config;
  const ClientOptions& options;
  uint64_t client_id = GetRandom();
  uint64_t last_request_id = 0;
  absl::flat_hash_map<uint64_t, uint64_t> kernel_call_ids;  // By the request id of each running mutation.
  absl::flat_hash_map<Fid, uint64_t> lock_session_ids;      // By locked file: the session that took its locks.
  FailFastWindow fail_fast_window;
  TimePoint recovery_time;                // See Client::GetRecoveryTime.
  Notifier session_demanded;              // A request has had to open its session.
  Function<void(Fid)> report_query;       // Called for each handle that a shard queries.
  Function<void(Fid)> report_truncation;  // For PollResponse.truncated_files.
};

// The client's session with one shard: its long poll, leases, handles and request ids. It is opened on first use,
// reopened after it has expired and closed when idle.
class Session {
 public:
  Session(SessionContext& context, ShardId shard);

  // Sends a Lookup, GetInode or ReadDirectory request and caches what is granted. The request's header must hold the
  // requested lease bits. Sets its credentials to those of `caller`, unless that is null. Never fails with TIMED_OUT or
  // SESSION_EXPIRED.
  template <typename Request, typename Response>
  Task<Result<Response>> Read(Method<Request, Response> method, Request& request, TimePoint deadline,
                              const Caller* caller = nullptr) {
    return Call(method, request, deadline, caller);
  }

  // Sets the request's id. Returns once the leases that it revoked have left every cache of this client. After
  // TIMED_OUT the mutation is in the shard's log already, or never will be.
  Task<Result<pb::MutateResponse>> Mutate(pb::MutateRequest& request, uint64_t kernel_call_id, TimePoint deadline);

  // Opens the session unless it is open, and restarts its idle timeout.
  void Start();

  // Ends the session at the shard, if it is open. A later request opens another.
  Task<> Shutdown();

  // Adds to `request` what starts or renews a subscription to its directory, if one is due.
  void PrepareSubscription(pb::LookupRequest& request) {
    cache_.GetSubscriptions().PrepareLookup(request, context_.last_request_id);
  }

  void ReleaseHandle(Fid fid);
  void EndReservation(Fid fid, uint64_t reservation);
  // Keeps the polls short for some seconds. A new leader waits only briefly for the sessions that buffer writes.
  void RecordBufferedWrite();
  // Keeps them short until the handle of `fid` is released, because it may buffer writes at any time.
  void RecordWritableFile(Fid fid);
  // Whether the latest poll may have been lost with a recall, which the shard may since have given up.
  bool IsPollOverdue() const { return GetNow() >= poll_send_time_ + kLongPollDuration; }
  // For the next poll.
  void ReportBuffer(pb::BufferReport report) { buffer_reports_[report.fid()] = std::move(report); }

  // For the next poll. `filter` has just been built; see pb::InodeFilter.
  void ReportKnownInodes(const FidFilter& filter);

  // Lists `fid` in PollRequest.pending_unlocks until the task is cancelled.
  Task<> ReportPendingUnlock(Fid fid);

  void AddPosition(const pb::HistoryPosition& position) { positions_.AddPosition(position); }
  LeaseCache& GetCache() { return cache_; }
  SessionHandles& GetHandles() { return handles_; }
  LayoutWatch::Registry& GetLayoutWatches() { return layout_watches_; }

  // Whether `fid` has locks that ended with an earlier session.
  bool HasLostLocks(Fid fid) const;

  // 0 while there is no session.
  uint64_t GetId() const { return id_; }

  // Whether a handle that the shard registered in `term` is still registered.
  bool IsCurrentTerm(uint64_t term) const { return term >= announced_term_; }

  // The newest epoch that the shard has sent, or 0.
  uint64_t GetWriteEpoch() const { return write_epoch_; }

  // The latest generation of the shard's history that a poll has shown.
  uint32_t GetGeneration() const { return generation_; }

  // As of the last mutation; 0 before the first.
  uint64_t GetMaxInlineFileSize() const { return max_inline_file_size_; }

  // See the methods of Client.
  bool IsSettled() const;
  void Transfer(StateArchive& archive);
  void Resume() {
    if (is_successor_) Start();
  }

 private:
  // Keeps the session from being idle.
  class Usage {
   public:
    explicit Usage(Session& session) : session_(session) { ++session_.call_count_; }
    Usage(const Usage&) = delete;
    ~Usage() { --session_.call_count_; }

   private:
    Session& session_;
  };

  // When the first and the latest attempt of a request were sent.
  struct SendTimes {
    TimePoint first = GetNow();
    TimePoint latest;
  };

  // Repeats `request` across sessions, and applies the response to this one.
  template <typename Request, typename Response>
  Task<Result<Response>> Call(Method<Request, Response> method, Request& request, TimePoint deadline,
                              const Caller* caller = nullptr);
  // Whether an attempt needs WaitUntilReady.
  bool MustWait(bool is_mutation, TimePoint deadline) const;
  Task<Status> WaitUntilReady(bool is_mutation, TimePoint deadline);
  void BeginAttempt(pb::SessionHeader& header);
  bool MayHaveExpired() const;
  // The shard has answered a request of the current session that was sent at `send_time`.
  void RecordContact(TimePoint send_time);
  void EndSilence();
  // Returns true if the request is to be sent again in a new session.
  bool HandleFailure(uint64_t session_id, Status& error, bool is_mutation, Duration wait_time);
  // For a response from the leader of `term`. Returns false if the cache belongs to another session or term.
  bool RenewSessionLease(uint64_t session_id, uint64_t term, TimePoint send_time, uint64_t duration_ms);
  // Renews the session lease, removes the leases that may not be used, and returns the expiry of the others.
  TimePoint AcceptGrant(uint64_t session_id, pb::LeaseGrant& grant, SendTimes send_times);
  void FillHeader(pb::SessionHeader& header);
  void ObserveTerm(uint64_t term);
  void MarkExpired(uint64_t session_id);

  Task<> Run();
  bool IsIdle() const;
  Duration GetPollDuration() const;
  Duration GetPollMargin() const;
  bool IsPollTooLong() const;
  Task<> Open();
  Task<> Close();
  Task<> Attach();
  Task<> DropLeases();
  pb::PollRequest MakePollRequest();
  Task<> Poll(pb::PollRequest request);
  Task<> Revoke(pb::Revocation revocation, Duration acknowledgement_delay);
  void SchedulePoll(Duration delay);

  SessionContext& context_;
  const ShardId shard_;
  LeaseCache cache_;
  SessionHandles handles_;
  LayoutWatch::Registry layout_watches_;
  LeaderClock leader_clock_;
  AttemptStamper stamper_{context_.router, leader_clock_};
  PositionReporter positions_{context_.router, shard_};

  uint64_t id_ = 0;              // 0 while there is no session.
  uint64_t term_ = 0;            // The term of the cached leases; 0 while they are being dropped.
  uint64_t announced_term_ = 0;  // The highest term that the shard has sent.
  uint64_t write_epoch_ = 0;
  uint32_t generation_ = 0;
  uint64_t max_inline_file_size_ = 0;
  std::vector<uint64_t> acknowledged_sequences_;
  absl::btree_map<uint64_t, uint64_t> live_requests_;  // By request id: the handle sequence of a create, or 0.
  absl::btree_multiset<Fid> pending_unlocks_;
  absl::btree_set<ShardId> split_directory_shards_;  // Of the directories whose partitions this shard has leased.
  bool have_pending_unlocks_changed_ = false;        // Since the last poll.

  bool is_running_ = false;
  bool has_expired_ = false;
  bool is_successor_ = false;        // Another process has opened the session.
  bool reports_succession_ = false;  // In the next poll.
  uint64_t open_request_id_ = 0;     // Kept until an OpenSession request has been answered.
  // When the first failed poll since the last response was sent.
  TimePoint silence_start_time_ = kNoDeadline;
  int poll_count_ = 0;
  Duration poll_duration_ = kLongPollDuration;
  TimePoint short_polls_end_time_;
  std::map<Fid, pb::BufferReport> buffer_reports_;
  std::optional<pb::InodeFilter> unsent_filter_;
  uint64_t filter_hash_ = 0;                // Of the last one.
  int required_filter_count_ = 0;           // That the shard needs even if they are unchanged.
  std::vector<pb::PageState> page_states_;  // Sent with acknowledged_sequences_.
  int late_poll_count_ = 0;      // Consecutive polls of full duration that have used over half of the usual margin.
  TimePoint poll_timeout_time_;  // Of the latest poll, like the next two.
  TimePoint poll_send_time_;
  bool is_poll_short_ = true;
  std::optional<pb::LeaderTime> unechoed_time_;  // Of the latest poll response, until the next poll.
  TimePoint poll_response_time_;
  TimePoint contact_time_;  // See RecordContact.
  int call_count_ = 0;
  TimePoint last_use_time_;
  TimePoint next_poll_time_ = kNoDeadline;  // When to poll although a poll is outstanding.
  Notifier contacted_;
  Notifier state_changed_;

  TaskScope revocations_;
  TaskScope polls_;
  TaskScope tasks_;
};

}  // namespace firn
