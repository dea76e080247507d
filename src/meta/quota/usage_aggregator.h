#pragma once

#include <map>

#include "io/task_scope.h"
#include "meta/leader_context.h"

namespace firn::meta::quota {

// On the first shard's leader: adds up the shards' usage, and tells each shard the limits and what the others use. All
// of it is soft state, which the shards send again to a new leader.
class UsageAggregator {
 public:
  explicit UsageAggregator(LeaderContext& context) : context_(context) {}

  void HandleEffects(const Effects& effects);

  Task<Result<pb::ExchangeUsageResponse>> Exchange(const CallContext& context, const pb::ExchangeUsageRequest& request);
  Task<Result<pb::Empty>> WaitForQuotas(const CallContext& context, const pb::Empty& request);

 private:
  struct Sender {
    uint64_t id = 0;
    uint64_t sequence = 0;
    uint64_t applied_version = 0;
    absl::btree_map<Account, Usage> accounts;
  };

  Status RecordRequest(const pb::ExchangeUsageRequest& request);
  void SetUsage(Sender& sender, const Account& account, const Usage& usage);
  void RecordChange(const Account& account);
  void UpdateCompleteness();
  void AddQuota(const Sender& sender, const Account& account, pb::ExchangeUsageResponse& response) const;
  bool HaveAllShardsApplied(uint64_t version);

  LeaderContext& context_;
  const TimePoint start_time_ = GetNow();
  std::map<ShardId, Sender> senders_;
  absl::btree_map<Account, Usage> totals_;
  bool are_totals_complete_ = false;

  // The last change of each account that has had a limit in this term.
  uint64_t version_ = 1;
  absl::btree_map<Account, uint64_t> versions_;
  absl::btree_map<uint64_t, Account> changes_;
  Notifier version_changed_;
  Notifier request_received_;
};

}  // namespace firn::meta::quota
