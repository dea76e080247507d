#include "control/cluster_job.h"

#include "admin/fsck.h"
#include "admin/maintenance.h"
#include "admin/status.h"
#include "admin/upgrade.h"
#include "control/change_log_job.h"
#include "control/class_job.h"
#include "control/path_report.h"
#include "control/queue_report.h"
#include "control/quota_job.h"
#include "control/stage_job.h"
#include "control/volume_job.h"

namespace firn {
namespace {

Task<> ReportFsck(ClusterJobContext context, bool verify_content) {
  const auto store_progress = [&output = context.output](uint64_t done_count, uint64_t total_count) {
    output.GetProgress().set_done_count(done_count);
    output.GetProgress().set_total_count(total_count);
  };
  FsckOptions options{.verify_content = verify_content, .on_progress = store_progress};
  pb::JobEvent event;
  *event.mutable_fsck() = co_await RunFsck(context.network, context.config, std::move(options));
  context.output.AddEvent(event);
}

Task<> ReportClusterStatus(ClusterJobContext context) {
  pb::JobEvent event;
  *event.mutable_status() = co_await CollectStatus(context.network, context.config);
  context.output.AddEvent(event);
}

Task<> ReportUpgrade(ClusterJobContext context, pb::UpgradeRequest request) {
  Result<pb::UpgradeStatus> status = co_await RequestUpgrade(context.network, context.config, std::move(request));
  if (!status.ok()) co_return context.output.AddError({}, status.code(), status.status().message());
  pb::JobEvent event;
  *event.mutable_upgrade() = *std::move(status);
  context.output.AddEvent(event);
}

Task<> ChangeMaintenance(ClusterJobContext context, pb::MaintenanceRequest request) {
  Result<pb::MaintenanceSettings> settings =
      co_await RequestMaintenance(context.network, context.config, std::move(request));
  if (!settings.ok()) co_return context.output.AddError({}, settings.code(), settings.status().message());
  pb::JobEvent event;
  *event.mutable_maintenance() = *std::move(settings);
  context.output.AddEvent(event);
}

Task<> SelectJob(const ClusterJobContext& context, const Caller& caller, Fid directory, const pb::JobOptions& options) {
  if (options.has_paths()) return ReportPaths(context.client, caller, options.paths(), context.output);
  if (options.has_volumes()) return RunVolumeJob(context.network, context.config, options.volumes(), context.output);
  if (options.has_quota()) return RunQuotaJob(context.client, caller, directory, options.quota(), context.output);
  if (options.has_change_log())
    return RunChangeLogJob(context.client.GetRouter(), options.change_log(), context.output);
  if (options.has_classes())
    return RunClassJob(context.client.GetRouter(), directory, options.classes(), context.output);
  if (options.has_queue()) return ReportQueue(context.client, context.config, caller, options.queue(), context.output);
  if (options.has_stage())
    return RunStageJob(context.client.GetRouter(), caller.GetLoadedCredentials(), options.stage(), context.output);
  if (options.has_upgrade()) return ReportUpgrade(context, options.upgrade());
  if (options.has_maintenance()) return ChangeMaintenance(context, options.maintenance());
  if (options.has_fsck()) return ReportFsck(context, options.fsck().verify_content());
  return ReportClusterStatus(context);
}

}  // namespace

Task<> RunClusterJob(ClusterJobContext context, Caller caller, Fid directory, pb::JobOptions options) {
  co_await SelectJob(context, caller, directory, options);
  context.output.GetReaderNotifier().NotifyAll();
}

}  // namespace firn
