#include "meta/server/move_lock_queue.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "meta/server/transaction_participant.h"

namespace firn::meta {
namespace {

constexpr Duration kMaxWaitDuration = ShardRouter::kDefaultAttemptTimeout / 2;

// Covers a client's receipt of ENTRY_CHANGED, two lookups and its next request.
constexpr Duration kReservationDuration = 150ms;

}  // namespace

bool MoveLockQueue::IsMoveLock(const pb::PrepareRequest& prepare) {
  return std::ranges::any_of(prepare.steps(), &pb::Step::has_lock_directory_moves);
}

Task<Result<pb::PrepareResponse>> MoveLockQueue::Acquire(pb::Command& command) {
  const pb::PrepareRequest& prepare = command.prepare();
  const TimePoint deadline = GetNow() + kMaxWaitDuration;
  const Position position(GetNow() - std::chrono::milliseconds(prepare.ticket().age_ms()), ++last_sequence_);
  waiters_.insert(position);
  const absl::Cleanup leave = [&] {
    waiters_.erase(position);
    changed_.NotifyAll();
  };
  uint64_t& coordinator_term = coordinator_terms_[prepare.transaction().shard()];
  coordinator_term = std::max(coordinator_term, prepare.transaction().term());

  while (true) {
    // A deposed coordinator would never release the lock.
    if (prepare.transaction().term() < coordinator_term)
      co_return Status(pb::CANCELED, "the coordinator's term has ended");
    if (MayPropose(prepare, position)) break;
    if (GetNow() >= deadline) co_return pb::BUSY;
    TimePoint wake_time = deadline;
    for (const TimePoint end : {reservation_end_, exclusive_end_}) {
      if (GetNow() < end) wake_time = std::min(wake_time, end);
    }
    co_await changed_.Wait(wake_time);
  }
  if (prepare.ticket().id() == reserved_ticket_id_) reservation_end_ = TimePoint::min();
  ++proposal_count_;
  const absl::Cleanup end_proposal = [this] { --proposal_count_; };
  Result<pb::PrepareResponse> response = co_await PrepareIntent(core_, command);
  FIRN_CO_RETURN_IF_ERROR(response);
  const uint64_t own_index = response->intent().index();
  if (own_index > newest_intent_) {
    newest_intent_ = own_index;
    exclusive_end_ = GetNow() + kExclusiveDuration;
  }
  for (const auto& [index, directory] : core_.GetIntents().ListMoveLocks()) {
    if (index >= own_index) continue;
    response->add_moving_directories(directory);
    const auto& held = core_.GetIntents().GetIntents().at(index).steps(0).lock_directory_moves().held_directories();
    if (std::ranges::binary_search(held, prepare.steps(0).lock_directory_moves().directory()))
      response->set_is_directory_held(true);
  }
  co_return response;
}

bool MoveLockQueue::MayPropose(const pb::PrepareRequest& prepare, Position position) const {
  const uint64_t duplicate = core_.GetIntents().FindDuplicate(prepare);
  if (duplicate != 0 && duplicate != released_intent_) return true;
  for (const auto& [index, directory] : core_.GetIntents().ListMoveLocks()) {
    const bool is_exclusive = index >= newest_intent_ && index != released_intent_ && GetNow() < exclusive_end_;
    if (is_exclusive || directory == 0) return false;
  }
  if (proposal_count_ != 0) return false;
  return GetNow() < reservation_end_ ? prepare.ticket().id() == reserved_ticket_id_ : position == *waiters_.begin();
}

void MoveLockQueue::HandleFinish(const pb::FinishIntent& finish) {
  const auto intent = core_.GetIntents().GetIntents().find(finish.index());
  if (intent == core_.GetIntents().GetIntents().end() || !IsMoveLock(intent->second)) return;
  if (finish.index() < newest_intent_) return;
  released_intent_ = finish.index();
  // A call that has lost only once usually wins next time, so the lock stays idle only for one that has lost twice.
  if (finish.expects_retry() && intent->second.ticket().id() != 0) {
    reserved_ticket_id_ = intent->second.ticket().id();
    reservation_end_ = GetNow() + kReservationDuration;
  }
  changed_.NotifyAll();
}

}  // namespace firn::meta
