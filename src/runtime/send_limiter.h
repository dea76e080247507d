#pragma once

#include <deque>
#include <optional>

#include "common/time.h"

namespace firn {

// Limits the unacknowledged bytes of one TCP connection, so that together with the host's other limited connections it
// queues about 100 ms of data on a slow link. TCP alone fills that queue until it drops packets, and a shard takes a
// client whose polls are 1 s late for a faulty one. Does no I/O. See journal/bug-stat-fails-healthy-writer.md.
class SendLimiter {
 public:
  struct TcpState {
    uint64_t acknowledged_size = 0;  // Since the connection began.
    uint64_t unacknowledged_size = 0;
    uint64_t segment_size = 0;
    Duration round_trip_time{};
    Duration min_round_trip_time{};
  };

  // The number of bytes that may be written to the socket now.
  uint64_t UpdateAllowance(const TcpState& state, TimePoint now);
  // When to repeat an UpdateAllowance that has returned 0.
  TimePoint GetRetryTime(TimePoint now) const;

 private:
  struct Sample {
    TimePoint time;
    uint64_t acknowledged_size = 0;
  };

  // Returns the allowance while base_latency_ is being measured.
  std::optional<uint64_t> ContinueMeasurement(const TcpState& state, TimePoint now);

  std::deque<Sample> samples_;
  Duration base_latency_{};  // The round-trip time without a queue, as last measured.
  bool is_draining_ = false;
  std::optional<Sample> measurement_start_;
  TimePoint next_measurement_time_;
  TimePoint allowance_time_;  // Of the latest allowance above 0.
};

}  // namespace firn
