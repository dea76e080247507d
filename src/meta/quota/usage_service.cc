#include "meta/quota/usage_service.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "cluster/quota_methods.h"
#include "common/retry_delays.h"

namespace firn::meta::quota {
namespace {

// These keep one entry's apply time below a millisecond.
constexpr uint32_t kInodesPerEntry = 1024;
constexpr int kQuotasPerEntry = 256;
constexpr Duration kCountInterval = 2ms;

// Twice this time, and two log entries, pass until a shard knows of another's change.
constexpr Duration kExchangeInterval = 50ms;

bool IsSameQuota(const pb::Quota& stored, const pb::Quota& update) {
  return stored.limits().files() == update.limits().files() && stored.limits().bytes() == update.limits().bytes() &&
         stored.limits().resident_bytes() == update.limits().resident_bytes() &&
         (!update.has_other_usage() ||
          Usage::FromProto(stored.other_usage()) == Usage::FromProto(update.other_usage()));
}

uint32_t GetCountedPercent(const pb::ShardHeader& header) {
  const uint64_t sequence = header.usage().count_cursor() & (MakeFid(1, 0) - 1);
  return 100 * sequence / (header.last_fid_sequence() + 1);
}

}  // namespace

UsageService::UsageService(LeaderContext& context) : context_(context), usage_(context.GetState().usage()) {
  tasks_.Spawn(CountInodes());
  tasks_.Spawn(ExchangeUsage());
}

void UsageService::HandleEffects(const Effects& effects) {
  if (effects.changed_owners.empty()) return;
  changed_owners_.insert(effects.changed_owners.begin(), effects.changed_owners.end());
  if (HasUrgentChanges()) woken_.NotifyAll();
}

Task<> UsageService::CountInodes() {
  pb::Command command;
  command.mutable_quota()->set_count_inodes(kInodesPerEntry);
  uint64_t entry_count = 0;
  for (Duration delay = kCountInterval; !usage_.IsCountComplete();) {
    co_await Sleep(delay);
    const bool has_succeeded = (co_await context_.Execute(command)).ok();
    delay = has_succeeded ? kCountInterval : kLeaderRetryDelay;
    if (has_succeeded) ++entry_count;
  }
  if (entry_count > 1) spdlog::info("shard {}: has counted the usage of its inodes", context_.GetState().shard());
}

Task<> UsageService::ExchangeUsage() {
  uint64_t version = 0;  // 0 while a full request is needed.
  while (true) {
    co_await Sleep(kExchangeInterval);
    if (!context_.CheckHistory().ok()) continue;
    std::optional<Response> response;
    while (!response) response = co_await SendRequest(BuildRequest(version));
    const bool is_stored = response->ok() && (co_await StoreQuotas(**response, version == 0)).ok();
    version = is_stored ? (*response)->version() : 0;
  }
}

pb::ExchangeUsageRequest UsageService::BuildRequest(uint64_t version) {
  absl::btree_set<Account> accounts;
  for (const Owner& owner : std::exchange(changed_owners_, {})) {
    owner.ForEachAccount([&](const Account& account) { accounts.insert(account); });
  }
  if (version == 0) {
    for (const auto& [account, usage] : usage_.GetAccounts()) accounts.insert(account);
  }
  pb::ExchangeUsageRequest request;
  request.set_shard(context_.GetState().shard());
  request.set_sender_id(sender_id_);
  request.set_sequence(++last_sequence_);
  request.set_is_full(version == 0);
  request.set_version(version);
  for (const Account& account : accounts) {
    pb::AccountUsage& item = *request.add_accounts();
    *item.mutable_account() = account.ToProto();
    usage_.GetUsage(account).CopyTo(*item.mutable_usage());
  }
  return request;
}

Task<std::optional<UsageService::Response>> UsageService::SendRequest(pb::ExchangeUsageRequest request) {
  const bool is_long_poll = !request.is_full() && request.accounts().empty();
  std::optional<Response> response;
  TaskScope call;
  call.Spawn(CallAggregator(request, response));
  while (!response && !(is_long_poll && HasUrgentChanges())) co_await woken_.Wait();
  co_return response;
}

Task<> UsageService::CallAggregator(const pb::ExchangeUsageRequest& request, std::optional<Response>& response) {
  response = co_await context_.GetRouter().Call(kFirstShard, methods::kExchangeUsage, request,
                                                GetNow() + kRequestTimeout, 2 * kLongPollDuration);
  woken_.NotifyAll();
}

Task<Status> UsageService::StoreQuotas(const pb::ExchangeUsageResponse& response, bool is_full) {
  const absl::btree_map<Account, pb::Quota>& stored = usage_.GetQuotas();
  absl::btree_map<Account, pb::Quota> updates;
  if (is_full) {
    for (const auto& [account, quota] : stored) *updates[account].mutable_account() = quota.account();
  }
  for (const pb::Quota& quota : response.quotas()) updates[Account::FromProto(quota.account())] = quota;
  absl::erase_if(updates, [&](const auto& update) {
    const auto quota = stored.find(update.first);
    return IsSameQuota(quota == stored.end() ? pb::Quota::default_instance() : quota->second, update.second);
  });
  for (auto update = updates.begin(); update != updates.end();) {
    pb::Command command;
    auto& quotas = *command.mutable_quota()->mutable_update_quotas()->mutable_quotas();
    for (; update != updates.end() && quotas.size() < kQuotasPerEntry; ++update) *quotas.Add() = update->second;
    FIRN_CO_RETURN_IF_ERROR(co_await context_.Execute(std::move(command)));
  }
  co_return Status();
}

Task<Result<pb::Empty>> UsageService::CheckQuotas(const CallContext& /*context*/,
                                                  const pb::CheckQuotasRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await context_.ConfirmLeadership());
  absl::btree_map<Account, Usage> growths;
  for (const pb::OwnerUsage& charge : request.charges()) {
    Owner{charge.uid(), charge.gid(), charge.project()}.ForEachAccount(
        [&](const Account& account) { growths[account] += Usage::FromProto(charge); });
  }
  for (const auto& [account, growth] : growths) {
    if (!usage_.HasRoom(account, growth)) co_return pb::QUOTA_EXCEEDED;
  }
  co_return pb::Empty();
}

Task<Result<pb::ListUsageResponse>> UsageService::ListUsage(const CallContext& /*context*/,
                                                            const pb::ListUsageRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await context_.ConfirmLeadership());
  const ShardState& state = context_.GetState();
  pb::ListUsageResponse response;
  if (!usage_.IsCountComplete()) response.set_counted_percent(GetCountedPercent(state.header()));
  response.set_last_propagation_id(state.header().usage().last_propagation_id());
  if (request.omits_accounts()) {
    state.ScanPrefix(MakeKey(Table::kPropagation), [&](std::string_view /*key*/, std::string_view /*value*/) {
      response.set_has_propagations(true);
      return false;
    });
    co_return response;
  }
  absl::btree_set<Account> accounts;
  const auto add_page = [&](const auto& table) {
    auto position = table.lower_bound(Account::FromProto(request.first()));
    for (int count = 0; count <= kMaxBatchSize && position != table.end(); ++count)
      accounts.insert((position++)->first);
  };
  add_page(usage_.GetAccounts());
  if (state.shard() == kFirstShard) add_page(usage_.GetQuotas());
  for (const Account& account : accounts) {
    if (response.accounts_size() == kMaxBatchSize) {
      *response.mutable_next() = account.ToProto();
      break;
    }
    pb::AccountUsage& item = *response.add_accounts();
    *item.mutable_account() = account.ToProto();
    usage_.GetUsage(account).CopyTo(*item.mutable_usage());
    const auto quota = usage_.GetQuotas().find(account);
    if (state.shard() == kFirstShard && quota != usage_.GetQuotas().end())
      *item.mutable_limits() = quota->second.limits();
  }
  co_return response;
}

}  // namespace firn::meta::quota
