#include "meta/server/shared_readings.h"

#include <vector>

#include <absl/cleanup/cleanup.h>

namespace firn::meta {

Task<Result<LeaderCore::Applied>> SharedReadings::ReadDirectory(Fid directory,
                                                                Task<Result<LeaderCore::Applied>> transaction) {
  {
    const TimePoint deadline = GetNow() + kRequestTimeout;
    const auto result = std::make_shared<SharedResult::element_type>();
    const auto position = waiting_results_.emplace(directory, result);
    const absl::Cleanup end_wait = [&] { waiting_results_.erase(position); };
    while (running_transactions_.contains(directory)) {
      if (!co_await running_transactions_[directory].Wait(deadline)) co_return pb::UNAVAILABLE;
      if (result->has_value()) co_return std::move(**result);
    }
  }
  running_transactions_.try_emplace(directory);
  const absl::Cleanup end_transaction = [&] { running_transactions_.erase(directory); };
  std::vector<SharedResult> results;
  for (auto [waiter, end] = waiting_results_.equal_range(directory); waiter != end; ++waiter)
    results.push_back(waiter->second);
  Result<LeaderCore::Applied> applied = co_await transaction;
  // A replayed result can be older than the other requests.
  if (applied.ok() && applied->result.error() == pb::OK && !applied->result.is_replay()) {
    for (const SharedResult& result : results) *result = *applied;
  }
  co_return applied;
}

}  // namespace firn::meta
