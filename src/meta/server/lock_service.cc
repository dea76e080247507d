#include "meta/server/lock_service.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "common/lock_flags.h"
#include "common/lock_ranges.h"

namespace firn::meta {
namespace {

// Bounds the delay that a waiter causes if it was interrupted or has died.
constexpr Duration kTurnDuration = 100ms;

}  // namespace

Task<Result<pb::TestLockResponse>> LockService::Test(const CallContext& /*context*/,
                                                     const pb::TestLockRequest& request) {
  pb::TestLockResponse response;
  const Duration wait_duration = std::min<Duration>(std::chrono::milliseconds(request.wait_ms()), kLongPollDuration);
  if (request.wait_ms() != 0) response.set_has_timed_out(!co_await WaitForTurn(request, GetNow() + wait_duration));
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  if (auto conflict = locks_.FindConflict(request.session_id(), request.lock())) {
    // A shared lock would tell SQLite that it can join the holder, and trust the mapped file once that has died.
    if (locks_.HasMappingConflict(request.session_id(), request.lock())) conflict->set_type(pb::LOCK_EXCLUSIVE);
    if (conflict->pid() == 0 && locks_.HasDescriptionConflict(request.session_id(), request.lock()))
      conflict->set_pid(kDescriptionLockFlag);
    *response.mutable_conflict() = *conflict;
    const Fid fid = request.lock().fid();
    response.set_may_unlock_be_pending(std::ranges::any_of(locks_.ListSessions(fid), [&](uint64_t session_id) {
      return core_.GetSessions().MayUnlockBePending(session_id, fid);
    }));
  }
  co_return response;
}

Task<bool> LockService::WaitForTurn(const pb::TestLockRequest& request, TimePoint deadline) {
  const pb::FileLock& lock = request.lock();
  WaitQueue& queue = queues_[lock.fid()];
  ++queue.waiter_count;
  const absl::Cleanup leave = [&] {
    if (--queue.waiter_count == 0) queues_.erase(lock.fid());
  };
  while (true) {
    const TimePoint now = GetNow();
    queue.turns.remove_if([now](const Turn& turn) { return turn.expiry <= now; });
    const auto turn =
        std::ranges::find_if(queue.turns, [&](const Turn& each) { return AreLocksInConflict(each.lock, lock); });
    if (turn == queue.turns.end() && !locks_.FindConflict(request.session_id(), lock)) break;
    if (now >= deadline) co_return false;
    co_await queue.changed.Wait(turn == queue.turns.end() ? deadline : std::min(deadline, turn->expiry));
  }
  queue.turns.push_back({request.session_id(), lock, GetNow() + kTurnDuration});
  co_return true;
}

void LockService::HandleApplied(const pb::Command& command, const Effects& effects) {
  for (const Fid fid : effects.changed_locks) {
    const auto queue = queues_.find(fid);
    if (queue == queues_.end()) continue;
    queue->second.turns.remove_if([&mutate = command.mutate()](const Turn& turn) {
      return turn.session_id == mutate.session_id() && turn.lock.owner() == mutate.mutation().set_lock().lock().owner();
    });
    queue->second.changed.NotifyAll();
  }
}

}  // namespace firn::meta
