#include "runtime/send_limiter.h"

#include <algorithm>
#include <utility>

#include "common/limits.h"

namespace firn {
namespace {

constexpr Duration kTargetQueueDelay = 100ms;
constexpr uint64_t kMinWindowSize = 16 * kKiB;
constexpr uint64_t kMinAllowance = 4 * kKiB;
// The peer can delay the acknowledgement of a single segment by this time.
constexpr Duration kAcknowledgementDelay = 40ms;

// A measurement starts at a multiple of this interval times a power of two, so the connections of a host drain their
// queues together. Otherwise each would add the others' queue to its own.
constexpr Duration kMinMeasurementInterval = 2s;
constexpr int kMinRoundTripsPerMeasurement = 8;
// The first probe can wait behind the other connections' bytes.
constexpr int kProbeCount = 2;

// Beyond this, the rounds in which a window grows would make a write time out, so only TCP's usual limit applies.
constexpr Duration kMaxLimitedLatency = 400ms;
constexpr uint64_t kMaxSocketSize = 4 * kMiB;
// If TCP's minimum is outdated, a fast start reaches this window in three rounds.
constexpr uint64_t kFastStartWindowSize = kMiB;
constexpr uint64_t kFastStartFactor = 4;
// Above kMaxLimitedLatency and the queue of the other connections.
constexpr Duration kMinFastStartLatency = kMaxLimitedLatency + 2 * kTargetQueueDelay;

constexpr Duration kMinRetryDelay = 100us;
constexpr Duration kMaxRetryDelay = 10ms;

// The bytes that make the peer acknowledge at once, if its delay would matter.
uint64_t GetAcknowledgementMargin(const SendLimiter::TcpState& state) {
  return state.round_trip_time < kAcknowledgementDelay ? 2 * state.segment_size : 0;
}

}  // namespace

uint64_t SendLimiter::UpdateAllowance(const TcpState& state, TimePoint now) {
  const TimePoint previous_time = std::exchange(update_time_, now);
  Duration interval = kMinMeasurementInterval;
  while (interval < kMinRoundTripsPerMeasurement * base_latency_) interval *= 2;
  const bool is_round_running = round_ && state.acknowledged_size <= round_->offset;
  if (now - previous_time > kTargetQueueDelay && !is_round_running) {
    // Only a lower bound of the round's latency is known.
    if (round_) UpdateFastStart(state, previous_time - round_->start_time);
    round_.reset();
    pending_probe_count_ = 0;
  } else if (now.time_since_epoch() / interval != previous_time.time_since_epoch() / interval &&
             pending_probe_count_ == 0 && !is_fast_start_) {
    round_.reset();
    pending_probe_count_ = kProbeCount;
  }
  // The link or its other users may have changed.
  if (now - previous_time > interval / 2) {
    window_size_ = 0;
    base_latency_ = first_latency_ = {};
    is_fast_start_ = true;
    has_exceeded_target_ = false;
  }
  if (round_ && state.acknowledged_size > round_->offset) FinishRound(state, now);

  // base_latency_ can include a queue or a loss, which an unlimited connection would sustain.
  if (pending_probe_count_ == 0 && state.min_round_trip_time > kMaxLimitedLatency)
    return state.unacknowledged_size < kMaxSocketSize ? kMaxSocketSize - state.unacknowledged_size : 0;
  window_size_ = std::max(window_size_, kMinWindowSize);
  if (pending_probe_count_ > 0 && state.unacknowledged_size > 0) return 0;
  const uint64_t limit = (pending_probe_count_ > 0 ? kMinAllowance : window_size_) + GetAcknowledgementMargin(state);
  if (round_) round_->is_window_used |= 2 * state.unacknowledged_size >= window_size_;
  if (limit < state.unacknowledged_size + kMinAllowance) return 0;
  if (!round_) round_ = {now, state.acknowledged_size + state.unacknowledged_size, false};
  allowance_time_ = now;
  return limit - state.unacknowledged_size;
}

void SendLimiter::FinishRound(const TcpState& state, TimePoint now) {
  const Round round = *std::exchange(round_, std::nullopt);
  const Duration latency = now - round.start_time;
  if (pending_probe_count_ > 0) {
    base_latency_ = pending_probe_count_ == kProbeCount ? latency : std::min(base_latency_, latency);
    --pending_probe_count_;
    return;
  }
  if (UpdateFastStart(state, latency)) return;
  const Duration base_latency = std::max(base_latency_, state.min_round_trip_time);
  const Duration target_latency =
      base_latency + std::max(kTargetQueueDelay, std::min(base_latency, 2 * (base_latency - kMaxLimitedLatency)));
  double factor = target_latency / std::chrono::duration<double>(latency + 1us);
  has_exceeded_target_ |= factor < 1 && base_latency_ != Duration::zero();
  // That factor is close to 1 at a high latency, even if the link is idle.
  if (!has_exceeded_target_)
    factor = std::max(factor, 2 - (latency - base_latency) / std::chrono::duration<double>(kTargetQueueDelay / 2));
  factor = std::clamp(factor, 0.5, 2.0);
  // The constant increase makes the connections' shares converge.
  if (factor < 1 || round.is_window_used)
    window_size_ = static_cast<uint64_t>(static_cast<double>(window_size_) * factor) + kMinAllowance;
}

// A latency that does not change with the window is not that of a queue or a loss.
bool SendLimiter::UpdateFastStart(const TcpState& state, Duration latency) {
  if (latency < kTargetQueueDelay) {
    is_fast_start_ = state.round_trip_time < kTargetQueueDelay / 2;
    first_latency_ = {};
    return false;
  }
  if (first_latency_ == Duration::zero()) first_latency_ = latency;
  is_fast_start_ &= latency > kMinFastStartLatency && std::chrono::abs(latency - first_latency_) < first_latency_ / 3;
  if (!is_fast_start_) return false;
  window_size_ = std::max(window_size_, std::min(window_size_ * kFastStartFactor, kFastStartWindowSize));
  if (window_size_ >= kFastStartWindowSize) {
    is_fast_start_ = false;
    base_latency_ = std::min(first_latency_, latency);
  }
  return true;
}

TimePoint SendLimiter::GetRetryTime(TimePoint now) const {
  return now + std::clamp((now - allowance_time_) / 2, kMinRetryDelay, kMaxRetryDelay);
}

}  // namespace firn
