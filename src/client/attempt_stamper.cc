#include "client/attempt_stamper.h"

#include "common/limits.h"

namespace firn {

// By then the router has sent the next attempt anyway, unless the link is slow.
Duration AttemptStamper::GetArrivalTimeout() const {
  if (router_.GetExtraTimeout() > 0s) return kRequestTimeout;  // A second pass through that queue would time out.
  const Duration link_delay = GetNow() < rejection_time_ + kRequestTimeout ? 2 * late_round_trip_ : Duration::zero();
  return ShardRouter::kDefaultAttemptTimeout + link_delay;
}

void AttemptStamper::StampAttempt(pb::MutateRequest& request, Attempts& attempts) const {
  const TimePoint now = attempts.send_time = GetNow();
  request.set_age_ms(ToMilliseconds(now - attempts.start_time));
  TimePoint deadline = attempts.deadline;
  // A commit of buffered writes outlasts the call that sets the times, which then sends those by themselves.
  if (request.mutation().commit_write().has_set_times()) {
    if (now < attempts.start_time + kTimeChangeTimeout / 2 && request.overtaken_count() == 0) {
      deadline = attempts.start_time + kTimeChangeTimeout;
    } else {
      request.mutable_mutation()->mutable_commit_write()->clear_set_times();
    }
  }
  if (deadline == kNoDeadline) return request.clear_deadline();

  pb::LeaderTime& end = *request.mutable_deadline() = clock_.ConvertTime(deadline);
  const auto get_lead = [&](const pb::LeaderTime& time) {
    return Duration(std::max<int64_t>(end.time_ns() - time.time_ns(), 0));
  };
  if (!attempts.caller_time || attempts.caller_time->term() != end.term())
    attempts.caller_time = clock_.EstimateTime(now);
  end.set_time_ns(end.time_ns() - (get_lead(*attempts.caller_time) % 1ms).count());  // Makes the next field exact.
  request.set_caller_lead_ms(ToMilliseconds(get_lead(*attempts.caller_time)));
  request.set_arrival_lead_ms(ToMilliseconds(get_lead(clock_.EstimateTime(now + GetArrivalTimeout()))));
}

bool AttemptStamper::AcceptResponse(pb::MutateRequest& request, const pb::MutateResponse& response,
                                    Attempts& attempts) {
  clock_.AddSample(response.leader_time());
  if (!response.is_deadline_rejected()) return true;
  attempts.caller_time.reset();
  if (response.is_overtaken()) {
    request.set_overtaken_count(request.overtaken_count() + 1);
  } else {
    rejection_time_ = GetNow();
    late_round_trip_ = rejection_time_ - attempts.send_time;
  }
  return false;
}

}  // namespace firn
