#include "sim/cluster/lock_worker.h"

#include "sim/cluster/violation.h"

namespace firn::sim {

LockWorker::LockWorker(RunContext& context, ShardRouter& router, HeldLocks& held_locks, const bool& is_stopping)
    : context_(context),
      held_locks_(held_locks),
      is_stopping_(is_stopping),
      sessions_(router, context.scenario.config, options_) {
  tasks_.Spawn(RunRounds());
}

Task<> LockWorker::RunRounds() {
  Random& random = context_.world.GetRandom();
  while (!is_stopping_) {
    pb::TestLockRequest request;
    pb::FileLock& lock = *request.mutable_lock();
    lock.set_fid(kRootFid);
    lock.set_type(random.Draw(0.3) ? pb::LOCK_SHARED : pb::LOCK_EXCLUSIVE);
    lock.set_begin(random.GetBelow(3));
    lock.set_end(lock.begin() + random.GetBetween(1, 3));
    const Result<pb::MutateResponse> response = co_await SetLock(lock);
    if (!response.ok()) continue;
    const uint64_t session_id = response->lock().session_id();
    if (response->lock().has_conflict()) {
      request.set_session_id(session_id);
      request.set_wait_ms(500);
      std::ignore = co_await sessions_.GetRouter().Call(kFirstShard, methods::kTestLock, request, GetNow() + 1s);
      continue;
    }
    CheckExclusion(session_id, lock);
    held_locks_[session_id] = lock;
    co_await Sleep(random.GetDuration(0ns, random.ChooseOneOf<Duration>({500ms, 10s})));
    held_locks_.erase(session_id);
    lock.set_type(pb::LOCK_NONE);
    std::ignore = co_await SetLock(lock);  // It fails only if the session has ended.
  }
  co_await sessions_.CloseSessions();
}

Task<Result<pb::MutateResponse>> LockWorker::SetLock(pb::FileLock lock) {
  pb::Mutation mutation;
  *mutation.mutable_set_lock()->mutable_lock() = std::move(lock);
  co_return co_await sessions_.Mutate(Caller(), std::move(mutation), kNoDeadline);
}

void LockWorker::CheckExclusion(uint64_t session_id, const pb::FileLock& lock) const {
  const ShardMirror& mirror = context_.monitor.GetMirror(kFirstShard);
  for (const auto& [other_session_id, other] : held_locks_) {
    const bool is_overlapping = lock.begin() < other.end() && other.begin() < lock.end();
    const bool are_both_shared = lock.type() == pb::LOCK_SHARED && other.type() == pb::LOCK_SHARED;
    if (is_overlapping && !are_both_shared && mirror.HasSession(session_id) && mirror.HasSession(other_session_id)) {
      ReportViolation("session {} got lock {} while session {} holds {}", session_id, lock.ShortDebugString(),
                      other_session_id, other.ShortDebugString());
    }
  }
}

}  // namespace firn::sim
