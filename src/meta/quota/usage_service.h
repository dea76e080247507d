#pragma once

#include <absl/container/btree_set.h>

#include "io/task_scope.h"
#include "meta/leader_context.h"

namespace firn::meta::quota {

// A shard's leader: counts the inodes of an old store, answers reports, and keeps the shard's quotas current by
// exchanging usage with the UsageAggregator. No request of a client waits for that exchange.
class UsageService {
 public:
  explicit UsageService(LeaderContext& context);

  void HandleEffects(const Effects& effects);

  Task<Result<pb::ListUsageResponse>> ListUsage(const CallContext& context, const pb::ListUsageRequest& request);
  Task<Result<pb::Empty>> CheckQuotas(const CallContext& context, const pb::CheckQuotasRequest& request);

 private:
  using Response = Result<pb::ExchangeUsageResponse>;

  Task<> CountInodes();
  Task<> ExchangeUsage();
  pb::ExchangeUsageRequest BuildRequest(uint64_t version);
  // Has no value if the request was a long poll, and was cancelled because there is usage to send.
  Task<std::optional<Response>> SendRequest(pb::ExchangeUsageRequest request);
  Task<> CallAggregator(const pb::ExchangeUsageRequest& request, std::optional<Response>& response);
  Task<Status> StoreQuotas(const pb::ExchangeUsageResponse& response, bool is_full);
  bool HasUrgentChanges() const { return !changed_owners_.empty() && !usage_.GetQuotas().empty(); }

  LeaderContext& context_;
  const UsageTable& usage_;
  const uint64_t sender_id_ = GetRandom() | 1;
  uint64_t last_sequence_ = 0;
  absl::btree_set<Owner> changed_owners_;
  Notifier woken_;
  TaskScope tasks_;
};

}  // namespace firn::meta::quota
