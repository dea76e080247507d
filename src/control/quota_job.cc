#include "control/quota_job.h"

#include <algorithm>

#include "admin/path_resolver.h"
#include "admin/usage_report.h"
#include "common/permissions.h"
#include "common/versions.h"

namespace firn {
namespace {

Task<Status> ChangeQuota(Client& client, const Caller& caller, Fid directory, pb::QuotaJobOptions options) {
  if (!IsSuperuser(caller.GetLoadedCredentials())) co_return Status(pb::NOT_PERMITTED, "only root may change quotas");
  pb::SetQuota& change = *options.mutable_change();
  if (change.resident_bytes() != 0) {
    const bool is_map_current = co_await client.GetRouter().GetMapClient().FetchLatestMap();
    if (GetFeatureLevel(client.GetRouter().GetMap()) < kClassesLevel) {
      co_return Status(
          is_map_current ? pb::NOT_SUPPORTED : pb::UNAVAILABLE,
          fmt::format("a limit on resident bytes needs feature level {}; run `firn upgrade finalize`", kClassesLevel));
    }
  }
  const bool is_project = change.account().kind() == pb::ACCOUNT_PROJECT;
  if (is_project) {
    change.mutable_account()->set_id(directory);
    FIRN_CO_RETURN_IF_ERROR(co_await client.SetProject(caller, directory, !options.removes_project()));
  }
  FIRN_CO_RETURN_IF_ERROR(co_await client.SetQuota(caller, change));
  if (is_project) FIRN_CO_RETURN_IF_ERROR(co_await WaitForPropagations(client.GetRouter()));
  co_return co_await WaitForQuotas(client.GetRouter());
}

bool IsReachable(const Caller& caller, const ResolvedFile& project) {
  if (project.paths.empty()) return false;
  const std::vector<pb::Attributes>& chain = project.paths.front().chain;
  return std::all_of(chain.begin(), chain.end() - 1,
                     [&](const pb::Attributes& directory) { return caller.HasAccess(directory, kExecuteAccess); });
}

bool IsVisible(const Caller& caller, const Account& account, const ResolvedFile& project) {
  const pb::Credentials& credentials = caller.GetCredentials();
  if (IsSuperuser(credentials)) return true;
  if (account.kind == pb::ACCOUNT_USER) return account.id == credentials.uid();
  return account.kind == pb::ACCOUNT_GROUP ? IsGroupMember(credentials, account.id) : IsReachable(caller, project);
}

Task<Status> ReportUsage(ShardRouter& router, const Caller& caller, JobOutput& output) {
  caller.LoadGroups();
  Result<ShardUsage> usage = co_await FetchClusterUsage(router);
  FIRN_CO_RETURN_IF_ERROR(usage);
  for (const auto& [account, limits] : usage->limits) usage->accounts.try_emplace(account);
  if (!IsSuperuser(caller.GetCredentials()))
    usage->accounts.try_emplace({pb::ACCOUNT_USER, caller.GetCredentials().uid()});
  std::vector<Fid> directories;
  for (const auto& [account, used] : usage->accounts) {
    if (account.kind == pb::ACCOUNT_PROJECT) directories.push_back(account.id);
  }
  std::map<Fid, ResolvedFile> projects = co_await ResolvePaths(router, std::move(directories));

  for (const auto& [account, used] : usage->accounts) {
    const ResolvedFile& project = projects[account.kind == pb::ACCOUNT_PROJECT ? account.id : 0];
    const bool is_deleted = project.status.code() == pb::NOT_FOUND && used == Usage();
    if (is_deleted || !IsVisible(caller, account, project)) continue;
    pb::JobEvent event;
    pb::AccountUsage& item = *event.mutable_quota()->mutable_account();
    *item.mutable_account() = account.ToProto();
    used.CopyTo(*item.mutable_usage());
    *item.mutable_limits() = usage->limits[account];
    if (!project.paths.empty()) event.mutable_quota()->set_project_path("/" + project.paths.front().path);
    output.AddEvent(event);
  }
  co_return Status();
}

}  // namespace

Task<> RunQuotaJob(Client& client, Caller caller, Fid directory, pb::QuotaJobOptions options, JobOutput& output) {
  Task<Status> job = options.has_change() ? ChangeQuota(client, caller, directory, options)
                                          : ReportUsage(client.GetRouter(), caller, output);
  if (const Status status = co_await job; !status.ok()) {
    pb::JobEvent event;
    event.mutable_quota()->set_error(status.code());
    event.mutable_quota()->set_error_message(status.message());
    output.AddEvent(event);
  }
}

}  // namespace firn
