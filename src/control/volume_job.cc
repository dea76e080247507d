#include "control/volume_job.h"

#include <map>
#include <vector>

#include "archive/archive_methods.h"
#include "cluster/drained_nodes.h"
#include "cluster/map_client.h"
#include "common/retry_delays.h"
#include "common/transient_errors.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr Duration kAttemptTimeout = 2s;
constexpr Duration kNodeTimeout = 5s;  // Without options.wait.
constexpr Duration kPollInterval = 200ms;

class VolumeJob {
 public:
  VolumeJob(Network& network, const ClusterConfig& config, pb::VolumeJobOptions options, JobOutput& output)
      : network_(network), maps_(network, config), options_(std::move(options)), output_(output) {}

  Task<> Run() {
    co_await maps_.FetchLatestMap();
    const SharedMap map = maps_.GetSharedMap();
    TaskScope tasks;
    for (const pb::MapNode& node : map->nodes()) {
      if (node.role() != kArchiveRole || node.state() == pb::NODE_REMOVED) continue;
      if (options_.has_list()) {
        const Status status = co_await ListVolumes(node);
        if (!IsStoppedAfterDrain(node.id(), status)) ReportError(AddNodeName(node, status));
      } else if (options_.has_retired_volume() || HoldsData(*map, node.id())) {
        tasks.Spawn(RunOnNode(node));
      }
    }
    // A node that does not have the retired volume may be down.
    while (tasks.GetTaskCount() > 0 && !is_retirement_over_) co_await Sleep(kForegroundRetryDelay);
    if (!options_.has_retired_volume() || is_retirement_over_) co_return;
    for (const Status& status : search_errors_) ReportError(status);
    if (!search_errors_.empty()) co_return;
    ReportError(Status(pb::NOT_FOUND, fmt::format("no archive node has volume {}", options_.retired_volume())));
  }

 private:
  static Status AddNodeName(const pb::MapNode& node, const Status& status) {
    if (status.ok()) return status;
    if (IsRetryable(status.code())) return {pb::UNAVAILABLE, fmt::format("{} does not answer", node.name())};
    return {status.code(), fmt::format("{}: {}", node.name(), status.message())};
  }

  bool IsStoppedAfterDrain(NodeId node, const Status& call_status) {
    return IsRetryable(call_status.code()) && IsDrained(maps_.GetMap(), node);
  }

  void ReportError(const Status& status) {
    if (!status.ok()) output_.AddError({}, status.code(), status.message());
  }

  template <typename Request, typename Response>
  Task<Result<Response>> CallArchiveNode(NodeId node, Method<Request, Response> method, const Request& request) {
    const TimePoint deadline = GetNow() + kNodeTimeout;
    while (true) {
      Result<Response> response = co_await CallNode(network_, {node}, method, request, kAttemptTimeout);
      if (!IsRetryable(response.code())) co_return response;
      if (GetNow() >= deadline) {
        if (!options_.wait()) co_return response;
        co_await maps_.FetchLatestMap();
        if (IsDrained(maps_.GetMap(), node)) co_return response;
      }
      co_await Sleep(kPollInterval);
    }
  }

  Task<Status> ListVolumes(const pb::MapNode& node) {
    pb::ListVolumesRequest request;
    while (true) {
      co_await output_.WaitForSpace();
      const Result<pb::ListVolumesResponse> page = co_await CallArchiveNode(node.id(), methods::kListVolumes, request);
      FIRN_CO_RETURN_IF_ERROR(page);
      for (const pb::VolumeInfo& volume : page->volumes()) {
        request.set_after(volume.id());
        pb::JobEvent event;
        event.mutable_volume()->set_node_name(node.name());
        *event.mutable_volume()->mutable_volume() = volume;
        output_.AddEvent(event);
      }
      if (page->is_last_page()) co_return Status();
    }
  }

  Task<> RunOnNode(const pb::MapNode& node) {
    pb::RepackVolumesRequest request;
    request.set_request_id(GetRandom());
    if (!options_.has_retired_volume()) {
      request.set_max_live_percent(options_.max_live_percent());
      co_return ReportError(AddNodeName(node, co_await RepackVolumes(node, request)));
    }
    // Asked first, because a repeated request cannot tell an unknown volume from one that it has had erased.
    pb::ListVolumesRequest search;
    search.set_after(options_.retired_volume() - 1);
    const Result<pb::ListVolumesResponse> page = co_await CallArchiveNode(node.id(), methods::kListVolumes, search);
    if (IsStoppedAfterDrain(node.id(), page.status())) co_return;
    if (!page.ok()) search_errors_.push_back(AddNodeName(node, page.status()));
    if (!page.ok() || page->volumes().empty() || page->volumes(0).id() != options_.retired_volume()) co_return;
    request.set_retired_volume(options_.retired_volume());
    ReportError(AddNodeName(node, co_await RepackVolumes(node, request)));
    is_retirement_over_ = true;
  }

  // Each poll repeats the request, so a node that has restarted, even with an older disk, selects its volumes again.
  Task<Status> RepackVolumes(const pb::MapNode& node, const pb::RepackVolumesRequest& request) {
    for (bool has_reported = false;; co_await Sleep(kPollInterval)) {
      const Result<pb::RepackProgress> progress = co_await CallArchiveNode(node.id(), methods::kRepackVolumes, request);
      FIRN_CO_RETURN_IF_ERROR(progress);
      if (!progress->is_queued()) continue;
      UpdateProgress(node.id(), progress->live_bytes());
      if (!std::exchange(has_reported, true)) {
        pb::JobEvent event;
        event.mutable_volume()->set_node_name(node.name());
        *event.mutable_volume()->mutable_queued() = *progress;
        output_.AddEvent(event);
      }
      if (!options_.wait() || progress->volume_count() == 0) co_return Status();
      if (progress->failed_volume_count() < progress->volume_count()) continue;
      const pb::VolumeInfo& volume = progress->first_failed_volume();
      const uint64_t other_count = progress->failed_volume_count() - 1;
      co_return Status(pb::IO_ERROR,
                       fmt::format("volume {}: {}{}", volume.id(), volume.repack_error(),
                                   other_count == 0 ? "" : fmt::format(" ({} more volumes have failed)", other_count)));
    }
  }

  void UpdateProgress(NodeId node, uint64_t live_bytes) {
    const uint64_t previous_bytes = std::exchange(remaining_bytes_[node], live_bytes);
    if (live_bytes < previous_bytes) {
      output_.AddDoneCount(previous_bytes - live_bytes);
    } else {
      output_.AddTotalCount(live_bytes - previous_bytes);
    }
  }

  Network& network_;
  MapClient maps_;
  const pb::VolumeJobOptions options_;
  JobOutput& output_;
  std::map<NodeId, uint64_t> remaining_bytes_;
  std::vector<Status> search_errors_;
  bool is_retirement_over_ = false;
};

}  // namespace

Task<> RunVolumeJob(Network& network, const ClusterConfig& config, pb::VolumeJobOptions options, JobOutput& output) {
  VolumeJob job(network, config, std::move(options), output);
  co_await job.Run();
}

}  // namespace firn
