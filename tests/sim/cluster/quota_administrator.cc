#include "sim/cluster/quota_administrator.h"

#include <spdlog/spdlog.h>

namespace firn::sim {

QuotaAdministrator::QuotaAdministrator(RunContext& context)
    : context_(context),
      random_(context.world.GetRandom()),
      process_(context.world.AddProcess({.name = "quota-administrator"})),
      client_(process_.Own(process_.Invoke(
          [this] { return std::make_unique<Client>(process_.GetNetwork(), context_.scenario.config); }))) {}

void QuotaAdministrator::Start() {
  if (context_.scenario.has_quotas) process_.Invoke([this] { tasks_.Spawn(RunChanges()); });
}

Task<> QuotaAdministrator::RunChanges() {
  const Scenario& scenario = context_.scenario;
  const Caller superuser;
  while (true) {
    co_await Sleep(random_.GetDuration(0s, scenario.duration / 20));
    // The workers' bursts should race with the change.
    const TimePoint now = context_.world.GetNow();
    co_await Sleep(scenario.GetNextBurst(now) - now + random_.GetDuration(0ms, 1ms + scenario.disk.sync_latency));
    const Fid directory = DrawDirectory();
    if (random_.Draw(0.7)) {
      const bool is_project = random_.Draw(0.6);
      const Status status = co_await client_.SetProject(superuser, directory, is_project);
      spdlog::warn("project {}: {}: {}", FormatFid(directory), is_project, status.ToString());
      continue;
    }
    const Account account = random_.Draw(0.3) ? Account() : Account{pb::ACCOUNT_PROJECT, directory};
    limited_accounts_.insert(account);
    pb::SetQuota change;
    *change.mutable_account() = account.ToProto();
    change.set_files(random_.Draw(0.5) ? 0 : random_.GetBetween(1, 20));
    change.set_bytes(random_.Draw(0.5) ? 0 : random_.GetBetween(1, 8 * scenario.max_write_length));
    const Status status = co_await client_.SetQuota(superuser, change);
    spdlog::warn("quota {}: {}", change.ShortDebugString(), status.ToString());
  }
}

Fid QuotaAdministrator::DrawDirectory() {
  std::vector<Fid> directories = {kRootFid};
  for (const Operation& call : context_.history) {
    const auto exists = [&] { return context_.monitor.GetMirror(GetShard(call.fid)).FindInode(call.fid).has_value(); };
    if (call.kind == OperationKind::kMakeDirectory && call.applied_at && exists()) directories.push_back(call.fid);
  }
  return random_.Choose(directories);
}

void QuotaAdministrator::RemoveLimits() {
  for (const Account& account : limited_accounts_) process_.Invoke([&] { tasks_.Spawn(RemoveLimit(account)); });
}

void QuotaAdministrator::Shutdown() {
  Stop();
  context_.world.Run(process_, client_.Shutdown());
}

Task<> QuotaAdministrator::RemoveLimit(Account account) {
  pb::SetQuota change;
  *change.mutable_account() = account.ToProto();
  change.set_files(0);
  change.set_bytes(0);
  const Caller superuser;
  while (!(co_await client_.SetQuota(superuser, change)).ok()) co_await Sleep(1s);
}

}  // namespace firn::sim
