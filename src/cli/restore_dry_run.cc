#include "cli/restore_dry_run.h"

#include <cmath>
#include <iostream>

#include <absl/container/flat_hash_set.h>

#include "admin/restore_estimate.h"
#include "cli/file_command.h"
#include "cluster/units.h"

namespace firn {
namespace {

struct DryRunTotals {
  uint64_t file_count = 0;  // That the restore would read.
  uint64_t byte_count = 0;
  uint64_t queued_count = 0;  // Those of file_count that have a restore already.
  uint64_t resident_count = 0;
  size_t volume_count = 0;
  std::optional<double> seconds = 0;
  uint64_t other_request_count = 0;
};

std::string FormatSeconds(double seconds) {
  const int64_t rounded = std::llround(std::ceil(seconds));
  if (rounded < 120) return fmt::format("{} s", rounded);
  const int64_t minutes = (rounded + 30) / 60;
  return minutes < 120 ? fmt::format("{} min", minutes) : fmt::format("{} h {} min", minutes / 60, minutes % 60);
}

void PrintTotalsAsJson(const DryRunTotals& totals) {
  PrintJson({{"files", totals.file_count},
             {"bytes", totals.byte_count},
             {"volumes", totals.volume_count},
             {"estimated_seconds", totals.seconds ? Json(std::ceil(*totals.seconds * 10) / 10) : Json()},
             {"queued_files", totals.queued_count},
             {"resident_files", totals.resident_count},
             {"other_requests", totals.other_request_count}});
}

void PrintTotalsAsText(const DryRunTotals& totals) {
  std::cout << fmt::format("Files to restore: {} ({} already queued); resident: {}\n", totals.file_count,
                           totals.queued_count, totals.resident_count)
            << fmt::format("Bytes to read:    {} ({})\n", totals.byte_count, FormatApproximateSize(totals.byte_count))
            << fmt::format("Volumes:          {}\n", totals.volume_count)
            << fmt::format("Estimated time:   {}", totals.seconds ? FormatSeconds(*totals.seconds) : "unknown");
  if (totals.seconds && totals.other_request_count != 0) {
    std::cout << fmt::format(" with idle drives; other requests: {}", totals.other_request_count);
  }
  std::cout << '\n';
}

// Fills the fields of `totals` that depend on the cluster's status.
Status AddEstimate(const std::string& mount, const RestoreEstimator& estimator, DryRunTotals& totals) {
  totals.seconds.reset();
  pb::JobOptions options;
  options.mutable_status();
  const Result<pb::JobEvent> event = RunReportJob(mount, options);
  FIRN_RETURN_IF_ERROR(event);
  uint64_t request_count = 0;
  for (const pb::ShardReport& shard : event->status().shards()) {
    request_count += shard.status().counters().actions_queued() + shard.status().counters().actions_running();
  }
  totals.other_request_count = request_count - std::min(request_count, totals.queued_count);
  totals.seconds = estimator.EstimateSeconds(event->status());
  if (totals.seconds) return {};
  return {pb::UNAVAILABLE, "some of the files have no copy on an archive node that answers; see `firn status`"};
}

}  // namespace

ExitStatus RunRestoreDryRun(std::vector<std::string> paths, const DryRunOptions& options) {
  DryRunTotals totals;
  RestoreEstimator estimator;
  absl::flat_hash_set<Fid> counted_fids;  // A file can have several names, or be named twice.
  const auto add_file = [&](const std::string& /*path*/, const pb::FileEvent& event) {
    if (!counted_fids.insert(event.state().fid()).second) return;
    const pb::HsmFileStatus& status = event.hsm_status();
    ++(status.has_object() ? totals.file_count : totals.resident_count);
    if (!status.has_object()) return;
    totals.byte_count += status.object().size();
    if (status.action() == pb::ACTION_RESTORE) ++totals.queued_count;
    estimator.AddObject(status.object());
  };
  pb::FileJobOptions job_options;
  job_options.mutable_restore_dry_run();
  job_options.mutable_hsm_parameters()->set_pin_duration_ms(options.pin_duration_ms);
  job_options.set_is_recursive(options.is_recursive);
  FileCommand command(job_options, std::move(paths), add_file);
  if (options.follows_symlinks) command.FollowSymlinks();
  const ExitStatus walk_status = command.Run();
  command.PrintSkippedSymlinks();

  totals.volume_count = estimator.CountVolumes();
  const Status status = totals.file_count == 0 ? Status() : AddEstimate(command.GetMountDirectory(), estimator, totals);
  (options.is_json ? PrintTotalsAsJson : PrintTotalsAsText)(totals);
  const ExitStatus estimate_status = ReportStatus(status);
  return walk_status == ExitStatus::kSuccess ? estimate_status : walk_status;
}

}  // namespace firn
