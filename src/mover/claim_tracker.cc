#include "mover/claim_tracker.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/retry_delays.h"
#include "common/transient_errors.h"

namespace firn::mover {
namespace {

// A repeated claim would leave the first one's actions to expire, so one attempt gets the whole time.
constexpr Duration kClaimCallTimeout = 3s;
// After this time without a renewal, the shard has given the claims to another mover, which may need their drives. It
// exceeds kClaimTimeout and a failover, which keeps the claims.
constexpr Duration kAbandonmentTimeout = 10s;
constexpr Duration kCompleteAttemptTimeout = 2s;
constexpr Duration kCompletionBatchingDelay = 1ms;
constexpr size_t kMaxCompleteCallsInFlight = 8;
constexpr size_t kMaxCompletionBatchBytes = 16 * kKiB;  // Only the ranges of sparse files reach it.
constexpr size_t kMaxQueuedCompletions = 1024;

// From this attempt on, an action keeps its drive. Otherwise frequent readers could starve a large file.
constexpr uint32_t kFirstUnpreemptableAttempt = 4;

}  // namespace

ActiveClaim::ActiveClaim(ClaimTracker& tracker, pb::Claim message) : tracker_(tracker), message_(std::move(message)) {
  ClaimTracker::ShardClaims& shard = tracker_.shards_.at(GetShard(message_.attempt().fid()));
  shard.attempts[ObjectId::FromProto(message_.attempt())] = this;
  shard.attempt_added.NotifyAll();
}

void ActiveClaim::Complete(pb::Completion completion) {
  if (std::exchange(has_ended_, true)) return;
  ClaimTracker::ShardClaims& shard = tracker_.shards_.at(GetShard(message_.attempt().fid()));
  shard.attempts[ObjectId::FromProto(message_.attempt())] = nullptr;
  *completion.mutable_attempt() = message_.attempt();
  completion.set_has_sent_no_copy(message_.has_archive() && !has_sent_copy_);
  shard.completions.push_back(std::move(completion));
  shard.completion_added.NotifyAll();
}

void ActiveClaim::Fail(ErrorCode error) {
  pb::Completion completion;
  completion.set_error(error);
  Complete(std::move(completion));
}

void ActiveClaim::Preempt() {
  if (message_.restore().has_blocked_reader() || message_.attempt().attempt() >= kFirstUnpreemptableAttempt) return;
  Fail(pb::CANCELED);
}

ClaimTracker::ShardClaims& ClaimTracker::TrackShard(ShardId shard) {
  if (shards_.try_emplace(shard).second) {
    tasks_.Spawn(RenewClaims(shard));
    tasks_.Spawn(SendCompletions(shard));
  }
  return shards_.at(shard);
}

Future<ClaimBatch> ClaimTracker::ClaimRestores(ShardId shard, pb::ClaimRestoresRequest request) {
  Future<ClaimBatch> result;
  tasks_.Spawn(RunClaim(shard, methods::kClaimRestores, std::move(request), result));
  return result;
}

Future<ClaimBatch> ClaimTracker::ClaimArchives(ShardId shard, pb::ClaimArchivesRequest request) {
  Future<ClaimBatch> result;
  tasks_.Spawn(RunClaim(shard, methods::kClaimArchives, std::move(request), result));
  return result;
}

template <typename Request>
Task<> ClaimTracker::RunClaim(ShardId shard, Method<Request, pb::ClaimResponse> method, Request request,
                              Future<ClaimBatch> result) {
  ShardClaims& state = TrackShard(shard);
  const TimePoint backlog_deadline = GetNow() + kClaimCallTimeout;
  while (state.completions.size() >= kMaxQueuedCompletions) {
    if (co_await state.completions_sent.Wait(backlog_deadline)) continue;
    result.Set({});
    co_return;
  }
  Result<pb::ClaimResponse> response =
      co_await router_.Call(shard, method, request, GetNow() + kClaimCallTimeout, kClaimCallTimeout);
  ClaimBatch batch;
  if (response.ok()) {
    for (pb::Claim& claim : *response->mutable_claims()) {
      batch.claims.push_back(std::make_unique<ActiveClaim>(*this, std::move(claim)));
    }
    if (response->has_next_offset()) batch.next_offset = response->next_offset();
  }
  result.Set(std::move(batch));
}

Task<> ClaimTracker::RenewClaims(ShardId shard) {
  ShardClaims& state = shards_.at(shard);
  TimePoint renewal_time = GetNow();
  while (true) {
    for (; state.attempts.empty(); renewal_time = GetNow()) co_await state.attempt_added.Wait();
    co_await Sleep(kRenewInterval);
    std::vector<pb::AttemptList> requests;
    for (const auto& [attempt, claim] : state.attempts) {
      if (requests.empty() || requests.back().attempts_size() == kMaxBatchSize) requests.emplace_back();
      *requests.back().add_attempts() = attempt.ToProto();
    }
    for (const pb::AttemptList& request : requests) {
      // Even after a stall of this process, the shard gets time to answer.
      const TimePoint deadline =
          std::clamp(renewal_time + kAbandonmentTimeout, GetNow() + 2 * kRenewInterval, GetNow() + kClaimTimeout);
      const Result<pb::AttemptList> response = co_await router_.Call(shard, methods::kRenew, request, deadline);
      if (!response.ok()) {
        if (GetNow() >= renewal_time + kAbandonmentTimeout) AbandonClaims(shard);
        break;
      }
      renewal_time = GetNow();
      for (const pb::ObjectId& attempt : response->attempts_with_blocked_reader()) {
        const auto entry = state.attempts.find(ObjectId::FromProto(attempt));
        if (entry != state.attempts.end() && entry->second != nullptr)
          entry->second->message_.mutable_restore()->set_has_blocked_reader(true);
      }
      for (const pb::ObjectId& attempt : response->attempts()) {
        const auto entry = state.attempts.extract(ObjectId::FromProto(attempt));
        if (entry && entry.mapped() != nullptr) entry.mapped()->has_ended_ = true;
      }
    }
  }
}

void ClaimTracker::AbandonClaims(ShardId shard) {
  size_t claim_count = 0;
  for (const auto& [attempt, claim] : shards_.at(shard).attempts) {
    if (claim == nullptr) continue;
    claim->Fail(pb::CANCELED);
    ++claim_count;
  }
  if (claim_count == 0) return;
  spdlog::warn("giving up {} claims that shard {} has not renewed", claim_count, shard);
  if (report_abandonment_) report_abandonment_(shard);
}

Task<> ClaimTracker::SendCompletions(ShardId shard) {
  ShardClaims& state = shards_.at(shard);
  TaskScope calls;
  while (true) {
    while (state.completions.empty()) co_await state.completion_added.Wait();
    if (state.completions.size() < kMaxCompletionsPerEntry) co_await Sleep(kCompletionBatchingDelay);
    co_await calls.WaitUntilAtMost(kMaxCompleteCallsInFlight - 1);
    pb::CompletionList request;
    for (size_t byte_count = 0; !state.completions.empty() && request.completions_size() < kMaxCompletionsPerEntry &&
                                byte_count < kMaxCompletionBatchBytes;) {
      byte_count += state.completions.front().ByteSizeLong();
      *request.add_completions() = std::move(state.completions.front());
      state.completions.pop_front();
    }
    state.completions_sent.NotifyAll();
    calls.Spawn(DeliverCompletions(shard, std::move(request)));
  }
}

Task<> ClaimTracker::DeliverCompletions(ShardId shard, pb::CompletionList request) {
  while (true) {
    const Result<pb::Empty> result =
        co_await router_.Call(shard, methods::kComplete, request, GetNow() + kRequestTimeout, kCompleteAttemptTimeout);
    // After any other error the claims are left to expire.
    if (!IsTransient(result.code())) break;
    co_await Sleep(kForegroundRetryDelay);
  }
  for (const pb::Completion& completion : request.completions()) {
    shards_.at(shard).attempts.erase(ObjectId::FromProto(completion.attempt()));
  }
}

}  // namespace firn::mover
