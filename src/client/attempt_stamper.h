#pragma once

#include <optional>

#include "cluster/leader_clock.h"
#include "cluster/shard_router.h"

namespace firn {

// Gives each attempt of one session's mutations the times that keep it from being applied after its call has ended; see
// pb::MutateRequest.
class AttemptStamper {
 public:
  // A commit that also sets the times does so within this time, or not at all.
  static constexpr Duration kTimeChangeTimeout = std::chrono::seconds(3);

  // The attempts of one request, whose caller waits until `deadline`.
  struct Attempts {
    TimePoint deadline;
    TimePoint start_time = GetNow();
    TimePoint send_time;
    // Only a response renews it. After a pause, a process can repeat an attempt before it notices the end of the call.
    std::optional<pb::LeaderTime> caller_time;
  };

  AttemptStamper(const ShardRouter& router, LeaderClock& clock) : router_(router), clock_(clock) {}

  void StampAttempt(pb::MutateRequest& request, Attempts& attempts) const;
  // Returns false if the shard has rejected the latest attempt, so that another must follow.
  bool AcceptResponse(pb::MutateRequest& request, const pb::MutateResponse& response, Attempts& attempts);

 private:
  Duration GetArrivalTimeout() const;

  const ShardRouter& router_;
  LeaderClock& clock_;
  // The latest attempt that arrived too late: its round trip, and when it was rejected.
  Duration late_round_trip_{};
  TimePoint rejection_time_;
};

}  // namespace firn
