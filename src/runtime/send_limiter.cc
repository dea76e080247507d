#include "runtime/send_limiter.h"

#include <algorithm>

#include "common/limits.h"

namespace firn {
namespace {

constexpr Duration kTargetQueueDelay = 100ms;
constexpr Duration kSampleInterval = 2ms;
constexpr uint64_t kMinWindowSize = 16 * kKiB;
constexpr uint64_t kMinAllowance = 4 * kKiB;
// The peer can delay the acknowledgement of a single segment by this time.
constexpr Duration kAcknowledgementDelay = 40ms;

// A measurement starts at a multiple of this interval, so all connections of a host drain their queues together.
constexpr Duration kMeasurementInterval = 2s;
constexpr int kMinRoundTripsPerMeasurement = 8;

constexpr Duration kMinRetryDelay = 100us;
constexpr Duration kMaxRetryDelay = 10ms;

}  // namespace

uint64_t SendLimiter::UpdateAllowance(const TcpState& state, TimePoint now) {
  if (samples_.empty() || now >= samples_.back().time + kSampleInterval)
    samples_.push_back({now, state.acknowledged_size});
  std::optional<uint64_t> allowance = ContinueMeasurement(state, now);
  const Duration window_duration = 2 * std::max(base_latency_, state.min_round_trip_time) + kTargetQueueDelay;
  while (samples_.front().time < now - window_duration) samples_.pop_front();
  if (!allowance) {
    uint64_t window_size = state.acknowledged_size - samples_.front().acknowledged_size + kMinWindowSize;
    if (state.round_trip_time < kAcknowledgementDelay) window_size += 2 * state.segment_size;
    allowance = window_size - std::min(window_size, state.unacknowledged_size);
  }
  if (*allowance < kMinAllowance) return 0;
  allowance_time_ = now;
  return *allowance;
}

// TCP's minimum is up to 5 minutes old, and the link's own latency may have risen since.
std::optional<uint64_t> SendLimiter::ContinueMeasurement(const TcpState& state, TimePoint now) {
  if (measurement_start_) {
    if (state.acknowledged_size == measurement_start_->acknowledged_size) return 0;
    // Otherwise the connection has been idle, and the time of the acknowledgement is unknown.
    if (samples_.size() > 1 && samples_[samples_.size() - 2].time >= now - kTargetQueueDelay)
      base_latency_ = now - measurement_start_->time;
    measurement_start_.reset();
    next_measurement_time_ = now + std::max(kTargetQueueDelay, kMinRoundTripsPerMeasurement * base_latency_);
  }
  is_draining_ |= now >= next_measurement_time_ && now.time_since_epoch() % kMeasurementInterval < kTargetQueueDelay &&
                  state.round_trip_time >= state.min_round_trip_time + kTargetQueueDelay / 2;
  if (!is_draining_) return std::nullopt;
  if (state.unacknowledged_size > 0) return 0;
  is_draining_ = false;
  measurement_start_ = {now, state.acknowledged_size};
  return kMinAllowance;
}

TimePoint SendLimiter::GetRetryTime(TimePoint now) const {
  return now + std::clamp((now - allowance_time_) / 2, kMinRetryDelay, kMaxRetryDelay);
}

}  // namespace firn
