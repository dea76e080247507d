#include "meta/quota/usage_aggregator.h"

#include <algorithm>

namespace firn::meta::quota {
namespace {

// After this time, a shard that has not reported to this leader counts as empty.
constexpr Duration kFirstReportTimeout = 5s;

// Without a limit on resident bytes, restores and releases must cost the other shards no log entries.
Usage GetLimitedUsage(Usage usage, const pb::Quota& quota) {
  if (quota.limits().resident_bytes() == 0) usage.resident_bytes = 0;
  return usage;
}

}  // namespace

void UsageAggregator::HandleEffects(const Effects& effects) {
  for (const Account& account : effects.changed_limits) RecordChange(account);
}

Task<Result<pb::ExchangeUsageResponse>> UsageAggregator::Exchange(const CallContext& /*context*/,
                                                                  const pb::ExchangeUsageRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(RecordRequest(request));
  UpdateCompleteness();
  request_received_.NotifyAll();
  if (request.accounts().empty() && request.version() == version_) {
    co_await version_changed_.Wait(GetNow() + kLongPollDuration);
  }
  FIRN_CO_RETURN_IF_ERROR(co_await context_.ConfirmLeadership());

  const Sender& sender = senders_.at(request.shard());
  if (sender.id != request.sender_id()) co_return pb::STALE;
  pb::ExchangeUsageResponse response;
  response.set_version(version_);
  if (request.is_full()) {
    for (const auto& [account, quota] : context_.GetState().usage().GetQuotas()) AddQuota(sender, account, response);
  } else {
    for (auto change = changes_.upper_bound(request.version()); change != changes_.end(); ++change) {
      AddQuota(sender, change->second, response);
    }
  }
  co_return response;
}

Status UsageAggregator::RecordRequest(const pb::ExchangeUsageRequest& request) {
  Sender& sender = senders_[request.shard()];
  const bool is_known = sender.id == request.sender_id();
  if (!is_known && !request.is_full()) return pb::STALE;
  if (is_known && request.sequence() <= sender.sequence) return {};
  sender.id = request.sender_id();
  sender.sequence = request.sequence();
  sender.applied_version = request.version();
  if (request.is_full()) {
    for (const auto& [account, usage] : absl::btree_map(sender.accounts)) SetUsage(sender, account, {});
  }
  for (const pb::AccountUsage& item : request.accounts()) {
    SetUsage(sender, Account::FromProto(item.account()), Usage::FromProto(item.usage()));
  }
  return {};
}

void UsageAggregator::SetUsage(Sender& sender, const Account& account, const Usage& usage) {
  const Usage delta = usage - std::exchange(sender.accounts[account], usage);
  if (usage == Usage()) sender.accounts.erase(account);
  const Usage total = totals_[account] += delta;
  if (total == Usage()) totals_.erase(account);
  const auto& quotas = context_.GetState().usage().GetQuotas();
  const auto quota = quotas.find(account);
  if (quota != quotas.end() && GetLimitedUsage(delta, quota->second) != Usage()) RecordChange(account);
}

void UsageAggregator::RecordChange(const Account& account) {
  changes_.erase(std::exchange(versions_[account], ++version_));
  changes_.emplace(version_, account);
  version_changed_.NotifyAll();
}

void UsageAggregator::UpdateCompleteness() {
  if (are_totals_complete_) return;
  are_totals_complete_ = HaveAllShardsApplied(0) || GetNow() >= start_time_ + kFirstReportTimeout;
  if (!are_totals_complete_) return;
  for (const auto& [account, quota] : context_.GetState().usage().GetQuotas()) RecordChange(account);
}

void UsageAggregator::AddQuota(const Sender& sender, const Account& account,
                               pb::ExchangeUsageResponse& response) const {
  const auto find_usage = [&account](const absl::btree_map<Account, Usage>& accounts) {
    const auto position = accounts.find(account);
    return position == accounts.end() ? Usage() : position->second;
  };
  pb::Quota& quota = *response.add_quotas();
  *quota.mutable_account() = account.ToProto();
  const auto& quotas = context_.GetState().usage().GetQuotas();
  const auto original = quotas.find(account);
  if (original == quotas.end()) return;
  *quota.mutable_limits() = original->second.limits();
  if (are_totals_complete_)
    GetLimitedUsage(find_usage(totals_) - find_usage(sender.accounts), original->second)
        .CopyTo(*quota.mutable_other_usage());
}

bool UsageAggregator::HaveAllShardsApplied(uint64_t version) {
  for (ShardId shard = kFirstShard; context_.GetRouter().HasShard(shard); ++shard) {
    const auto sender = senders_.find(shard);
    if (sender == senders_.end() || sender->second.id == 0 || sender->second.applied_version < version) return false;
  }
  return true;
}

Task<Result<pb::Empty>> UsageAggregator::WaitForQuotas(const CallContext& /*context*/, const pb::Empty& /*request*/) {
  const TimePoint deadline = GetNow() + kLongPollDuration;
  // The request that acknowledges the limits brings a shard's usage, which the others get in the second round.
  for (int round = 0; round < 2; ++round) {
    const uint64_t version = ++version_;
    version_changed_.NotifyAll();
    while (!HaveAllShardsApplied(version)) {
      if (!co_await request_received_.Wait(deadline)) co_return Status(pb::BUSY, "a shard has not fetched the limits");
    }
  }
  co_return pb::Empty();
}

}  // namespace firn::meta::quota
