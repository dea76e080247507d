#include "fuse/handlers/control_handler.h"

#include <unistd.h>

#include <algorithm>
#include <map>

#include "common/permissions.h"
#include "control/cluster_job.h"
#include "control/file_job.h"
#include "control/framing.h"

namespace firn {
namespace {

constexpr Duration kMaxPollDuration = 200ms;
constexpr int kMaxJobsPerUser = 1024;

struct Job {
  bool IsIdle() const { return cluster_job.GetTaskCount() == 0 && (!files || files->IsIdle()); }

  uint32_t uid = 0;
  JobOutput output;
  std::unique_ptr<FileJob> files;
  TaskScope cluster_job;
};

class ControlHandler : public IoctlHandler {
 public:
  ControlHandler(Client& client, Network& network, const ClusterConfig& config)
      : client_(client), network_(network), config_(config) {}

  bool IsKnownCommand(uint32_t command) const override { return command == kControlCommand; }

  Task<Result<std::string>> HandleIoctl(IoctlRequest ioctl) override {
    Result<pb::ControlResponse> response = co_await HandleRequest(ioctl);
    if (!response.ok()) {
      pb::ControlResponse failure;
      failure.set_error(response.code());
      failure.set_error_message(response.status().message());
      response = std::move(failure);
    }
    std::string frame;
    AppendFrame(frame, *response);
    co_return frame;
  }

  void ReleaseHandle(uint64_t handle) override {
    const auto id = job_ids_by_handle_.find(handle);
    if (id == job_ids_by_handle_.end()) return;
    jobs_.erase(id->second);
    job_ids_by_handle_.erase(id);
  }

 private:
  // Takes effect only after its last suspension, so an interrupted ioctl can be repeated.
  Task<Result<pb::ControlResponse>> HandleRequest(IoctlRequest& ioctl) {
    pb::ControlRequest request;
    std::string_view input = ioctl.input;
    if (!ConsumeFrame(input, request)) co_return Status(pb::INVALID_ARGUMENT, "malformed control request");
    if (request.version() != kControlVersion) {
      co_return Status(pb::NOT_SUPPORTED, fmt::format("the command uses control protocol version {}, and the mount {}",
                                                      request.version(), kControlVersion));
    }
    if (request.has_start()) co_return StartJob(ioctl, request.start());

    const auto found = jobs_.find(request.job_id());
    // A takeover ends all jobs.
    if (found == jobs_.end())
      co_return Status(pb::UNAVAILABLE, "The process of the mount has been replaced; run the command again");
    if (found->second->uid != ioctl.caller.uid()) {
      co_return Status(pb::INVALID_ARGUMENT, fmt::format("the caller has no job {:#x}", request.job_id()));
    }
    const std::shared_ptr<Job> job = found->second;
    if ((request.has_batch() || request.ends_targets()) && !job->files)
      co_return Status(pb::INVALID_ARGUMENT, "this job takes no targets");
    if (request.ends_targets()) FIRN_CO_RETURN_IF_ERROR(job->files->EndTargets());

    const auto is_ready = [&] {
      return job->output.GetSize() >= kControlPayloadSize ||
             (request.has_batch() ? !job->files->HasBacklog() : job->IsIdle());
    };
    const TimePoint deadline = GetNow() + kMaxPollDuration;
    while (!is_ready() && co_await job->output.GetReaderNotifier().Wait(deadline)) {
    }

    pb::ControlResponse response;
    if (request.has_batch() && !job->files->HasBacklog()) {
      job->files->AddTargets(ioctl.fid, std::move(*request.mutable_batch()));
      response.set_is_batch_accepted(true);
    }
    response.set_output(job->output.TakeBytes(kControlPayloadSize));
    *response.mutable_progress() = job->output.GetProgress();
    response.set_is_idle(job->IsIdle() && job->output.GetSize() == 0);
    co_return response;
  }

  Result<pb::ControlResponse> StartJob(const IoctlRequest& ioctl, const pb::JobOptions& options) {
    // The user who runs the mount holds the client certificate anyway.
    const bool is_privileged = ioctl.caller.uid() == 0 ? IsSuperuser(ioctl.caller) : ioctl.caller.uid() == geteuid();
    if (options.has_fsck() && !is_privileged) {
      return Status(pb::NOT_PERMITTED, "fsck reads the whole namespace, so only root may run it");
    }
    if (options.has_upgrade() && options.upgrade().finalizes() && !is_privileged) {
      return Status(pb::NOT_PERMITTED, "only root may finalize an upgrade");
    }
    if (options.has_change_log() && !is_privileged) {
      return Status(pb::NOT_PERMITTED, "the change log names the files of all users, so only root may use it");
    }
    if (options.has_classes() && !options.classes().has_show() && !IsSuperuser(ioctl.caller)) {
      return Status(pb::NOT_PERMITTED, "only root may change, list or preview classes");
    }
    if (options.has_maintenance() && !is_privileged) {
      return Status(pb::NOT_PERMITTED, "only root may change the maintenance settings");
    }
    if (options.has_volumes() && !options.volumes().has_list() && !is_privileged) {
      return Status(pb::NOT_PERMITTED, "only root may repack or retire volumes");
    }
    ReleaseHandle(ioctl.handle);
    const auto has_same_user = [&ioctl](const auto& entry) { return entry.second->uid == ioctl.caller.uid(); };
    if (std::ranges::count_if(jobs_, has_same_user) >= kMaxJobsPerUser) {
      return Status(pb::UNAVAILABLE,
                    fmt::format("uid {} already runs {} commands on this mount", ioctl.caller.uid(), kMaxJobsPerUser));
    }

    auto job = std::make_shared<Job>();
    job->uid = ioctl.caller.uid();
    if (options.has_files()) {
      job->files =
          std::make_unique<FileJob>(JobContext{client_, ioctl.caller, options.files(), job->output, cleanup_tasks_});
    } else {
      job->cluster_job.Spawn(
          RunClusterJob({client_, network_, config_, job->output}, ioctl.caller, ioctl.fid, options));
    }
    pb::ControlResponse response;
    response.set_job_id(GetRandom());
    jobs_[response.job_id()] = std::move(job);
    job_ids_by_handle_[ioctl.handle] = response.job_id();
    return response;
  }

  Client& client_;
  Network& network_;
  const ClusterConfig& config_;
  TaskScope cleanup_tasks_;  // Cancelled jobs add to it, so it precedes them.
  std::map<uint64_t, uint64_t> job_ids_by_handle_;
  // An ioctl on another directory shares a job until it returns.
  std::map<uint64_t, std::shared_ptr<Job>> jobs_;
};

}  // namespace

std::unique_ptr<IoctlHandler> CreateControlHandler(Client& client, Network& network, const ClusterConfig& config) {
  return std::make_unique<ControlHandler>(client, network, config);
}

}  // namespace firn
