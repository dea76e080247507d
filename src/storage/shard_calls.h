#pragma once

#include <vector>

#include <spdlog/spdlog.h>

#include "cluster/meta_methods.h"
#include "cluster/shard_router.h"
#include "common/retry_delays.h"
#include "storage/history_tracker.h"

// Background work of data and archive nodes has no caller to fail to, so it waits for a shard as long as it takes.
namespace firn {

inline constexpr Duration kBackgroundAttemptTimeout = 3 * kLongPollDuration;

template <typename Request, typename Response>
Task<Response> CallUntilAnswered(ShardRouter& router, ShardId shard, Method<Request, Response> method,
                                 const std::type_identity_t<Request>& request) {
  for (bool is_first = true;; is_first = false) {
    Result<Response> response =
        co_await router.Call(shard, method, request, GetNow() + kRequestTimeout, kBackgroundAttemptTimeout);
    if (response.ok()) co_return *std::move(response);
    if (is_first) spdlog::warn("retrying {} on shard {}: {}", method.name, shard, response.status().ToString());
    co_await Sleep(kBackgroundRetryDelay);
  }
}

// For a response on which something may be deleted: it also comes from the history that this node has seen.
template <typename Request, typename Response>
Task<Response> CallUntilConfirmed(ShardRouter& router, HistoryTracker& history, ShardId shard,
                                  Method<Request, Response> method, const std::type_identity_t<Request>& request) {
  while (true) {
    Response response = co_await CallUntilAnswered(router, shard, method, request);
    if (co_await history.Confirm(shard, response.position())) co_return response;
  }
}

// The verdict at `index` of a CheckChunks or CheckObjects response. A missing one must not delete anything.
pb::Verdict GetVerdict(const auto& response, size_t index) {
  return std::cmp_less(index, response.verdicts_size()) ? response.verdicts(static_cast<int>(index))
                                                        : pb::VERDICT_PENDING;
}

}  // namespace firn
