#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/hsm_methods.h"
#include "cluster/shard_router.h"
#include "io/task_scope.h"

namespace firn::mover {

class ClaimTracker;

// A claim that the mover holds. It is renewed in the background. Destroying it without an outcome returns the action
// to its queue. Only the first outcome counts.
class ActiveClaim {
 public:
  ActiveClaim(ClaimTracker& tracker, pb::Claim message);
  ActiveClaim(const ActiveClaim&) = delete;
  ActiveClaim& operator=(const ActiveClaim&) = delete;
  ~ActiveClaim() { Fail(pb::CANCELED); }

  const pb::Claim& message() const { return message_; }

  // True once it has an outcome, or once its shard has ended the attempt: further work on it is wasted.
  bool HasEnded() const { return has_ended_; }

  // For an archive, before its first byte goes to an archive node. An attempt without that leaves nothing to purge.
  void RecordSentCopy() { has_sent_copy_ = true; }

  // Sets completion.attempt and delivers `completion` in the background.
  void Complete(pb::Completion completion);
  void Fail(ErrorCode error);

  // Returns the action to its queue because more urgent work needs the drive, unless a reader is waiting for it or
  // it has been restarted too often.
  void Preempt();

 private:
  friend class ClaimTracker;

  ClaimTracker& tracker_;
  pb::Claim message_;
  bool has_ended_ = false;
  bool has_sent_copy_ = false;
};

struct ClaimBatch {
  std::vector<std::unique_ptr<ActiveClaim>> claims;
  std::optional<uint64_t> next_offset;  // As in pb::ClaimResponse.
};

// All of a mover's calls about claims, batched for each shard. It must outlive its claims.
class ClaimTracker {
 public:
  explicit ClaimTracker(ShardRouter& router) : router_(router) {}

  // The batch is empty if the shard does not answer. The call outlives a caller that is cancelled, and its claims then
  // go back at once instead of expiring.
  Future<ClaimBatch> ClaimRestores(ShardId shard, pb::ClaimRestoresRequest request);
  Future<ClaimBatch> ClaimArchives(ShardId shard, pb::ClaimArchivesRequest request);

  // `callback` gets each shard whose claims were given up because it has not renewed them.
  void SetAbandonmentCallback(Function<void(ShardId)> callback) { report_abandonment_ = std::move(callback); }

 private:
  friend class ActiveClaim;

  struct ShardClaims {
    // The attempts to renew. The claim is null while its completion is being delivered.
    std::map<ObjectId, ActiveClaim*> attempts;
    std::deque<pb::Completion> completions;
    Notifier attempt_added;
    Notifier completion_added;
    Notifier completions_sent;
  };

  // Starts the tasks of `shard` at its first use.
  ShardClaims& TrackShard(ShardId shard);
  template <typename Request>
  Task<> RunClaim(ShardId shard, Method<Request, pb::ClaimResponse> method, Request request, Future<ClaimBatch> result);
  Task<> RenewClaims(ShardId shard);
  void AbandonClaims(ShardId shard);
  Task<> SendCompletions(ShardId shard);
  Task<> DeliverCompletions(ShardId shard, pb::CompletionList request);

  ShardRouter& router_;
  std::map<ShardId, ShardClaims> shards_;
  Function<void(ShardId)> report_abandonment_;
  TaskScope tasks_;
};

}  // namespace firn::mover
