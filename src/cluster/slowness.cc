#include "cluster/slowness.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace firn {
namespace {

constexpr size_t kMinSampleCount = 5;
constexpr Duration kMaxSample = 250ms;
constexpr uint32_t kMinSegmentCount = 25;
constexpr Duration kRetransmissionTimeout = 200ms;  // The lowest of Linux.

// A delay is slow above kSlowFactor times that of the peers, plus a margin that is too small to be worth a transfer.
constexpr int kSlowFactor = 4;
constexpr Duration kNetworkMargin = 5ms;
constexpr Duration kDiskMargin = 20ms;
constexpr Duration kCpuMargin = 10ms;

// Longer than the samples of one stall stay in a DelayWindow.
constexpr Duration kRequiredEvidence = 4s;
constexpr Duration kMaxEvidencePerObservation = 250ms;
constexpr Duration kMaxSampleAge = 1s;
constexpr Duration kMinHoldDuration = 10s;
constexpr Duration kMaxHoldDuration = 10min;

// The upper one of two middle values.
template <typename Value>
Value GetUpperMedian(std::vector<Value> values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

struct Metric {
  pb::Impairment impairment;
  bool (pb::NodeHealth::*has_value)() const;
  uint32_t (pb::NodeHealth::*get_microseconds)() const;
  Duration margin;
};

bool IsSlow(const Metric& metric, const pb::NodeHealth& own, const std::vector<const pb::NodeHealth*>& peers) {
  std::vector<Duration> peer_delays;
  for (const pb::NodeHealth* peer : peers) {
    if (!(peer->*metric.has_value)()) continue;
    peer_delays.emplace_back(std::chrono::microseconds((peer->*metric.get_microseconds)()));
  }
  return !peer_delays.empty() && std::chrono::microseconds((own.*metric.get_microseconds)()) >
                                     metric.margin + kSlowFactor * GetUpperMedian(std::move(peer_delays));
}

}  // namespace

void DelayWindow::AddSample(Duration delay) { samples_.push_back(std::clamp<Duration>(delay, 0s, kMaxSample)); }

std::optional<Duration> DelayWindow::GetMean() const {
  if (samples_.size() < kMinSampleCount) return std::nullopt;
  return std::accumulate(samples_.begin(), samples_.end(), Duration()) / std::ssize(samples_);
}

std::optional<Duration> DelayWindow::GetMedian() const {
  if (samples_.size() < kMinSampleCount) return std::nullopt;
  return GetUpperMedian<Duration>({samples_.begin(), samples_.end()});
}

void LossWindow::AddSample(SegmentCounts counts) {
  if (!samples_.empty() && counts.sent_count < samples_.back().sent_count) samples_.clear();  // A new connection.
  samples_.push_back(counts);
}

std::optional<Duration> LossWindow::GetMeanDelay() const {
  const uint32_t sent_count = samples_.empty() ? 0 : samples_.back().sent_count - samples_.front().sent_count;
  if (sent_count < kMinSegmentCount) return std::nullopt;
  const int64_t lost_count = int64_t{samples_.back().lost_count} - samples_.front().lost_count;
  return kRetransmissionTimeout * std::max<int64_t>(lost_count, 0) / sent_count;
}

pb::Impairment FindSlowResource(const pb::NodeHealth& own, LoopDelays loop_delays,
                                const std::vector<const pb::NodeHealth*>& peers) {
  using Health = pb::NodeHealth;
  // A busy loop delays probes and the completions of writes. A transfer would only take that delay along.
  for (const Metric& metric :
       {Metric{pb::IMPAIRMENT_SLOW_CPU, &Health::has_cpu_delay_us, &Health::cpu_delay_us, kCpuMargin},
        Metric{pb::IMPAIRMENT_SLOW_NETWORK, &Health::has_network_delay_us, &Health::network_delay_us,
               kNetworkMargin + kSlowFactor * loop_delays.first_reactor},
        Metric{pb::IMPAIRMENT_SLOW_NETWORK, &Health::has_loss_delay_us, &Health::loss_delay_us, kNetworkMargin},
        Metric{pb::IMPAIRMENT_SLOW_DISK, &Health::has_disk_delay_us, &Health::disk_delay_us,
               kDiskMargin + kSlowFactor * loop_delays.maximum}}) {
    if (IsSlow(metric, own, peers)) return metric.impairment;
  }
  const auto reaches_more_archives = [&own](const Health* peer) {
    return peer->impairment() == pb::IMPAIRMENT_NONE && peer->silent_archive_count() < own.silent_archive_count();
  };
  return std::ranges::any_of(peers, reaches_more_archives) ? pb::IMPAIRMENT_SLOW_NETWORK : pb::IMPAIRMENT_NONE;
}

void SlownessFilter::AddObservation(pb::Impairment observed, TimePoint now, TimePoint sample_time) {
  const Duration interval = std::min(now - std::exchange(observation_time_, now), kMaxEvidencePerObservation);
  const bool is_slow = observed != pb::IMPAIRMENT_NONE;
  evidence_ = std::clamp<Duration>(evidence_ + (is_slow ? interval : -interval / 2), 0s, kRequiredEvidence);
  if (!is_slow) {
    if (now - slow_time_ >= hold_duration_) verdict_ = pb::IMPAIRMENT_NONE;
    return;
  }
  if (verdict_ == pb::IMPAIRMENT_NONE) {
    if (evidence_ < kRequiredEvidence || sample_time < now - kMaxSampleAge) return;
    const bool is_relapse = now - slow_time_ < hold_duration_ + kMaxHoldDuration;
    hold_duration_ = is_relapse ? std::clamp(2 * hold_duration_, kMinHoldDuration, kMaxHoldDuration) : kMinHoldDuration;
  }
  verdict_ = observed;
  slow_time_ = now;
}

}  // namespace firn
