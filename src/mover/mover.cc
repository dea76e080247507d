#include "mover/mover.h"
#include "mover/capacity_reporter.h"

#include <map>

#include <spdlog/spdlog.h>

#include "cluster/map_follower.h"
#include "common/retry_delays.h"
#include "mover/job.h"
#include "mover/link_monitor.h"
#include "mover/reclamation_job.h"

namespace firn::mover {
namespace {

constexpr Duration kPollAttemptTimeout = kLongPollDuration + 500ms;
// The scheduler may assign the same work again from an outdated report, and an error may persist.
constexpr Duration kMinJobDuration = 10ms;
constexpr Duration kFailedJobDelay = 250ms;

// Asks the scheduler for assignments and runs a job for each. It needs nothing on its disk.
class Mover final : public Service {
 public:
  Mover(const Environment& environment, Network& network)
      : config_(environment.config),
        router_(network, config_),
        map_follower_(environment, 0, {}),
        archive_(ArchiveClient::Create(network, config_)),
        chunks_(ChunkClient::Create(network, config_, /*reactor_key=*/0, kMaxTransferDuration)),
        claims_(router_),
        temporary_files_(*chunks_, router_),
        links_(network, router_.GetMapClient()) {
    poll_request_.set_incarnation(GetRandom());
    claims_.SetAbandonmentCallback([this](ShardId shard) { AbortArchiveJobs(shard); });
    tasks_.Spawn(RunPolls());
    tasks_.Spawn(ReportCapacity(network, router_));
    tasks_.Spawn(RunReclamations(router_, *chunks_));
  }

 private:
  struct Job {
    JobControl control;
    bool has_ended = false;
    TaskScope task;
  };

  // Starts a new poll whenever the last one has returned, and at once when a job has ended.
  Task<> RunPolls() {
    while (true) {
      needs_poll_ = false;
      std::erase_if(jobs_, [](const auto& item) {
        return item.second.has_ended || item.second.control.assignment.state() == pb::ASSIGNMENT_ABORTED;
      });
      poll_request_.set_sequence(poll_request_.sequence() + 1);
      poll_request_.clear_assignments();
      for (const auto& [id, job] : jobs_) *poll_request_.add_assignments() = job.control.assignment;
      links_.SetHasJobs(!jobs_.empty());
      links_.ReportDelays(poll_request_);
      TaskScope poll;
      poll.Spawn(Poll(poll_request_));
      while (!needs_poll_) co_await poll_needed_.Wait();
    }
  }

  Task<> Poll(pb::PollAssignmentsRequest request) {
    const Result<pb::PollAssignmentsResponse> response = co_await router_.Call(
        kSchedulerShard, methods::kPollAssignments, request, GetNow() + kRequestTimeout, kPollAttemptTimeout);
    if (response.ok()) {
      for (const pb::Assignment& assignment : response->assignments()) HandleAssignment(assignment);
      if (response->is_slow()) temporary_files_.CancelClaims();
    } else {
      spdlog::warn("the scheduler does not answer: {}", response.status().ToString());
      co_await Sleep(kForegroundRetryDelay);
    }
    RequestPoll();
  }

  void HandleAssignment(const pb::Assignment& assignment) {
    if (assignment.id() > poll_request_.highest_assignment_id()) {
      poll_request_.set_highest_assignment_id(assignment.id());
      Job& job = jobs_[assignment.id()];
      job.control.assignment = assignment;
      job.task.Spawn(RunJob(job));
      return;
    }
    const auto job = jobs_.find(assignment.id());
    if (job == jobs_.end() || assignment.state() <= job->second.control.assignment.state()) return;
    job->second.control.assignment.set_state(assignment.state());
    job->second.control.changed.NotifyAll();
  }

  Task<> RunJob(Job& job) {
    const TimePoint start_time = GetNow();
    const JobContext context{config_, router_, *archive_, *chunks_, claims_, temporary_files_};
    const auto run = job.control.assignment.has_restore_volume() ? RunRestoreJob : RunArchiveJob;
    const Status status = co_await run(context, job.control);
    if (!status.ok()) {
      spdlog::warn("assignment {{{}}} failed: {}", job.control.assignment.ShortDebugString(), status.ToString());
      co_await Sleep(kFailedJobDelay);
    }
    co_await SleepUntil(start_time + kMinJobDuration);
    job.has_ended = true;
    RequestPoll();
  }

  // Such a job would keep its drives until they have written and read back what it has sent.
  void AbortArchiveJobs(ShardId shard) {
    for (auto& [id, job] : jobs_) {
      if (job.control.assignment.archive_shard() == shard) job.control.assignment.set_state(pb::ASSIGNMENT_ABORTED);
    }
    RequestPoll();
  }

  void RequestPoll() {
    needs_poll_ = true;
    poll_needed_.NotifyAll();
  }

  const ClusterConfig& config_;
  ShardRouter router_;
  MapFollower map_follower_;
  std::unique_ptr<ArchiveClient> archive_;
  std::unique_ptr<ChunkClient> chunks_;
  ClaimTracker claims_;
  TemporaryFileWriter temporary_files_;
  LinkMonitor links_;
  std::map<uint64_t, Job> jobs_;
  pb::PollAssignmentsRequest poll_request_;
  bool needs_poll_ = false;
  Notifier poll_needed_;
  TaskScope tasks_;
};

}  // namespace
}  // namespace firn::mover

namespace firn {

Task<Result<std::unique_ptr<Service>>> StartMover(Environment& environment) {
  FIRN_CO_RETURN_IF_ERROR(co_await LoadStoredMap(environment));
  co_return std::unique_ptr<Service>(
      std::make_unique<mover::Mover>(environment, *environment.reactors.front().network));
}

}  // namespace firn
