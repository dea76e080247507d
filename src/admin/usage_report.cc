#include "admin/usage_report.h"

#include "cluster/quota_methods.h"
#include "common/retry_delays.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr Duration kCountTimeout = 5s;

Task<Result<pb::ListUsageResponse>> ListUsage(ShardRouter& router, ShardId shard, pb::ListUsageRequest request) {
  auto response = co_await router.Call(shard, methods::kListUsage, request, GetNow() + kRequestTimeout);
  if (response.ok()) co_return response;
  co_return Status(pb::UNAVAILABLE, fmt::format("shard {} does not answer: {}", shard, response.status().ToString()));
}

Task<Result<ShardUsage>> FetchCountedUsage(ShardRouter& router, ShardId shard) {
  const TimePoint deadline = GetNow() + kCountTimeout;
  while (true) {
    Result<ShardUsage> usage = co_await FetchShardUsage(router, shard);
    if (!usage.ok() || !usage->counted_percent) co_return usage;
    if (GetNow() >= deadline) {
      co_return Status(pb::UNAVAILABLE, fmt::format("shard {} is counting the files that an earlier version has "
                                                    "stored, and is {}% done",
                                                    shard, *usage->counted_percent));
    }
    co_await Sleep(kForegroundRetryDelay);
  }
}

}  // namespace

Task<Result<ShardUsage>> FetchShardUsage(ShardRouter& router, ShardId shard) {
  ShardUsage usage;
  pb::ListUsageRequest request;
  while (true) {
    const Result<pb::ListUsageResponse> page = co_await ListUsage(router, shard, request);
    FIRN_CO_RETURN_IF_ERROR(page);
    if (page->has_counted_percent()) usage.counted_percent = page->counted_percent();
    for (const pb::AccountUsage& item : page->accounts()) {
      const Account account = Account::FromProto(item.account());
      if (const Usage used = Usage::FromProto(item.usage()); used != Usage()) usage.accounts[account] = used;
      if (item.has_limits()) usage.limits[account] = item.limits();
    }
    if (!page->has_next()) co_return usage;
    *request.mutable_first() = page->next();
  }
}

Task<Result<ShardUsage>> FetchClusterUsage(ShardRouter& router) {
  co_await router.GetMapClient().FetchLatestMap();
  std::vector<Task<Result<ShardUsage>>> requests;
  for (ShardId shard = kFirstShard; router.HasShard(shard); ++shard)
    requests.push_back(FetchCountedUsage(router, shard));
  ShardUsage total;
  for (Result<ShardUsage>& part : co_await WhenAll(std::move(requests))) {
    FIRN_CO_RETURN_IF_ERROR(part);
    for (const auto& [account, usage] : part->accounts) total.accounts[account] += usage;
    total.limits.merge(part->limits);
  }
  co_return total;
}

// The work moves between shards, so it has ended only if two rounds find none, and no shard has had any in between.
Task<Status> WaitForPropagations(ShardRouter& router) {
  co_await router.GetMapClient().FetchLatestMap();
  pb::ListUsageRequest request;
  request.set_omits_accounts(true);
  std::vector<uint64_t> previous_ids;
  while (true) {
    std::vector<Task<Result<pb::ListUsageResponse>>> requests;
    for (ShardId shard = kFirstShard; router.HasShard(shard); ++shard)
      requests.push_back(ListUsage(router, shard, request));
    std::vector<uint64_t> ids;
    bool has_propagations = false;
    for (const Result<pb::ListUsageResponse>& response : co_await WhenAll(std::move(requests))) {
      FIRN_CO_RETURN_IF_ERROR(response);
      has_propagations |= response->has_propagations();
      ids.push_back(response->last_propagation_id());
    }
    if (has_propagations) {
      previous_ids.clear();
      co_await Sleep(kForegroundRetryDelay);
    } else if (std::exchange(previous_ids, ids) == ids) {
      co_return Status();
    }
  }
}

Task<Status> WaitForQuotas(ShardRouter& router) {
  const TimePoint deadline = GetNow() + kRequestTimeout;
  const pb::Empty request;
  while (GetNow() < deadline) {
    const auto response =
        co_await router.Call(kFirstShard, methods::kWaitForQuotas, request, deadline, 2 * kLongPollDuration);
    if (response.ok()) co_return Status();
    co_await Sleep(kForegroundRetryDelay);
  }
  co_return Status(pb::UNAVAILABLE, "the limits are stored, but a shard has not fetched them yet");
}

}  // namespace firn
