#include "meta/membership/load_policy.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

namespace firn::meta {
namespace {

// A transfer stalls its shard for up to a second, so only a lasting queue justifies one.
constexpr Duration kOverloadQueueTime = 20ms;
constexpr int kRequiredIntervalCount = 10;
// A node that has just inherited a shard has a reason for its queue to last. A preferred leader that takes its shard
// back is only cold.
constexpr int kRequiredIntervalCountAfterGain = 2;
constexpr int kIntervalCountAfterGain = 10;
// After a transfer, neither node has more than this share of the source's rate. So it is never reversed at once.
constexpr double kMaxResultingShare = 0.9;
constexpr double kSmoothingWeight = 0.25;
// Below this many requests per second, the choice of a successor is not worth a second change of leader.
constexpr double kMinPlannedRate = 100;

}  // namespace

std::optional<LoadPolicy::Transfer> LoadPolicy::AddInterval(const std::vector<ShardLoad>& loads,
                                                            const std::map<NodeId, double>& peer_rates) {
  const std::map<ShardId, double> previous_rates = std::exchange(rates_, {});
  bool is_overloaded = false;
  intervals_after_gain_ = std::max(intervals_after_gain_ - 1, 0);
  for (const ShardLoad& load : loads) {
    const double rate = static_cast<double>(load.request_count) / std::chrono::duration<double>(kInterval).count();
    const auto previous = previous_rates.find(load.shard);
    rates_[load.shard] = previous == previous_rates.end() ? rate : std::lerp(previous->second, rate, kSmoothingWeight);
    if (previous == previous_rates.end() && load.is_inherited) intervals_after_gain_ = kIntervalCountAfterGain;
    is_overloaded |= load.queue_time > static_cast<int64_t>(load.request_count) * kOverloadQueueTime;
  }
  if (busy_rate_ && GetRequestRate() <= *busy_rate_ / 2) busy_rate_.reset();
  overloaded_interval_count_ = is_overloaded ? overloaded_interval_count_ + 1 : 0;
  const int required_count = intervals_after_gain_ > 0 ? kRequiredIntervalCountAfterGain : kRequiredIntervalCount;
  if (overloaded_interval_count_ < required_count) return std::nullopt;

  const std::optional<Transfer> transfer = ChooseTransfer(loads, peer_rates);
  if (!transfer && overloaded_interval_count_ < kRequiredIntervalCount) return std::nullopt;
  overloaded_interval_count_ = intervals_after_gain_ = 0;
  busy_rate_ = GetRequestRate() - (transfer ? rates_.at(transfer->shard) : 0);
  return transfer;
}

std::map<ShardId, NodeId> LoadPolicy::PlanSuccessors(std::vector<ShardLoad> loads,
                                                     const std::map<NodeId, double>& peer_rates) {
  std::ranges::sort(loads, std::greater(), [this](const ShardLoad& load) { return rates_.at(load.shard); });
  std::map<ShardId, NodeId> successors;
  std::map<NodeId, double> planned_rates = peer_rates;
  bool is_previous_plan_valid = true;
  for (ShardLoad& load : loads) {
    const double rate = rates_.at(load.shard);
    std::erase_if(load.successors, [&peer_rates](NodeId node) { return !peer_rates.contains(node); });
    if (rate < kMinPlannedRate || load.successors.empty()) continue;
    const NodeId successor = std::ranges::min(load.successors, {}, [&](NodeId node) { return planned_rates.at(node); });
    planned_rates.at(successor) += rate;
    successors[load.shard] = successor;
    const auto previous = successors_.find(load.shard);
    is_previous_plan_valid &=
        previous != successors_.end() && std::ranges::count(load.successors, previous->second) != 0;
  }
  if (!is_previous_plan_valid || successors.size() != successors_.size() ||
      GetPeakRate(successors, peer_rates) < kMaxResultingShare * GetPeakRate(successors_, peer_rates)) {
    successors_ = std::move(successors);
  }
  return successors_;
}

double LoadPolicy::GetPeakRate(const std::map<ShardId, NodeId>& successors, std::map<NodeId, double> peer_rates) const {
  double peak_rate = 0;
  for (const auto& [shard, successor] : successors)
    peak_rate = std::max(peak_rate, peer_rates.at(successor) += rates_.at(shard));
  return peak_rate;
}

double LoadPolicy::GetRequestRate() const {
  double sum = 0;
  for (const auto& [shard, rate] : rates_) sum += rate;
  return sum;
}

std::optional<LoadPolicy::Transfer> LoadPolicy::ChooseTransfer(const std::vector<ShardLoad>& loads,
                                                               const std::map<NodeId, double>& peer_rates) const {
  const double own_rate = GetRequestRate();
  double lowest_peak_rate = kMaxResultingShare * own_rate;
  std::optional<Transfer> best;
  for (const ShardLoad& load : loads) {
    for (const auto& [peer, peer_rate] : peer_rates) {
      const double peak_rate = std::max(own_rate - rates_.at(load.shard), peer_rate + rates_.at(load.shard));
      if (peak_rate >= lowest_peak_rate || std::ranges::count(load.successors, peer) == 0) continue;
      lowest_peak_rate = peak_rate;
      best = {load.shard, peer};
    }
  }
  return best;
}

}  // namespace firn::meta
