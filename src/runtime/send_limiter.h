#pragma once

#include <optional>

#include "common/time.h"

namespace firn {

// Limits the unacknowledged bytes of one TCP connection, so that together with the host's other limited connections it
// queues about 100 ms of data on a slow link. TCP alone fills that queue until it drops packets, and a shard takes a
// client whose polls are 1 s late for a faulty one. Does no I/O. See journal/bugs/stat-fails-healthy-writer.md.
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
  // Lasts until the byte at `offset` of the stream is acknowledged.
  struct Round {
    TimePoint start_time;
    uint64_t offset;
    bool is_window_used;
  };

  void FinishRound(const TcpState& state, TimePoint now);
  // Returns whether a round of `latency` is part of a fast start, which has then set the window.
  bool UpdateFastStart(const TcpState& state, Duration latency);

  uint64_t window_size_ = 0;
  std::optional<Round> round_;
  // The round-trip time without a queue. TCP's minimum is up to 5 minutes old, and the latency may have risen since.
  Duration base_latency_{};
  int pending_probe_count_ = 0;  // A probe is a round without other unacknowledged bytes, which measures that time.
  // After a pause or a round without a queue, the window grows faster and without probes while all rounds have a
  // similar high latency.
  bool is_fast_start_ = true;
  Duration first_latency_{};          // Of the first such round.
  bool has_exceeded_target_ = false;  // A round since the pause has met a long queue.
  TimePoint update_time_;
  TimePoint allowance_time_;  // Of the latest allowance above 0.
};

}  // namespace firn
