// The main job as a benchmark. bench/README.md describes the method.
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <fstream>
#include <thread>

#include <fmt/core.h>

#include "file_handover.h"
#include "firn_command.h"
#include "population.h"
#include "rate_search.h"
#include "report.h"

namespace firn::campaign {
namespace {

constexpr auto kReconnectTimeout = 60s;
constexpr auto kStaleCacheLifetime = 2s;
constexpr double kConfirmationRateFactor = 0.88;

std::atomic<bool> is_stop_requested = false;

void PrintProgress(std::string_view message) {
  static const Clock::time_point start_time = Clock::now();
  fmt::print(stderr, "[{:6.1f} s] {}\n", Seconds(Clock::now() - start_time).count(), message);
}

// When the descriptor table of a multithreaded process grows, open waits for an RCU grace period, which would be
// measured as latency of the file system.
void GrowDescriptorTable(size_t descriptor_count) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = std::max(limit.rlim_cur, std::min<rlim_t>(limit.rlim_max, descriptor_count + 256));
  setrlimit(RLIMIT_NOFILE, &limit);
  const int descriptor = fcntl(STDERR_FILENO, F_DUPFD, std::min<rlim_t>(limit.rlim_cur - 1, descriptor_count + 255));
  if (descriptor >= 0) close(descriptor);
}

// The state of one run that all of its phases use.
struct Campaign {
  const Options& options;
  HostGroup& hosts;
  Report& report;
  Model model{options};
  BulkRestore restore{options, model.root()};
};

Status PrepareTree(Campaign& campaign) {
  auto& [options, hosts, report, model, restore] = campaign;
  const std::string root_path = options.mounts[0] + '/' + model.root();
  if (options.IsFirstHost() && mkdir(root_path.c_str(), 0755) != 0) return MakeErrnoStatus(errno, "mkdir " + root_path);
  FIRN_RETURN_IF_ERROR(hosts.EndPhase("start"));
  MountSet mounts(options.mounts, model.root());
  FIRN_RETURN_IF_ERROR(mounts.ConnectAll(0s));
  PrintProgress(fmt::format("Writing {} files, {} MiB, into {} directories through {} mounts", options.file_count,
                            options.total_bytes / kMiB, options.directory_count, mounts.size()));
  if (options.IsFirstHost()) FIRN_RETURN_IF_ERROR(CreateDirectories(options, model, mounts));
  FIRN_RETURN_IF_ERROR(hosts.EndPhase("directories"));
  FIRN_RETURN_IF_ERROR(CreateDatasetFiles(options, model, mounts));
  FIRN_RETURN_IF_ERROR(hosts.EndPhase("dataset"));
  if (options.RunsRestore()) {
    PrintProgress("Archiving and releasing them");
    FIRN_RETURN_IF_ERROR(restore.ArchiveAndRelease());
  }
  FIRN_RETURN_IF_ERROR(hosts.EndPhase("archive"));
  PrintProgress("Creating the scratch files");
  FIRN_RETURN_IF_ERROR(CreateScratchFiles(options, model, mounts));
  return hosts.EndPhase("scratch files");
}

// Returns whether the rate was held.
Result<bool> MeasureStep(Campaign& campaign, Workload& workload, const std::vector<MeteredProcess>& processes,
                         double rate, Seconds duration) {
  auto& [options, hosts, report, model, restore] = campaign;
  FIRN_RETURN_IF_ERROR(HandOverFiles(options, hosts, model));
  FIRN_RETURN_IF_ERROR(hosts.EndPhase("before load"));
  const Costs initial_costs = ReadCosts(processes);
  StepResult step = RunLoadStep(options, workload, rate, duration, is_stop_requested);
  const bool is_restore_running = options.RunsRestore() && restore.IsRunning();
  step.costs = ComputeCostsPerOperation(ReadCosts(processes), initial_costs, std::max<uint64_t>(step.all.count, 1));
  FIRN_RETURN_IF_ERROR(JudgeStep(options, is_restore_running, hosts, step));
  PrintProgress(FormatStep(step) + (options.prints_costs ? FormatCosts(step.costs) : ""));
  report.steps.push_back(step);
  return step.is_held;
}

Status RunLoad(Campaign& campaign, Workload& workload, const std::vector<MeteredProcess>& processes) {
  const Options& options = campaign.options;
  const size_t step_count =
      options.rates.empty() ? std::ceil(options.duration_seconds / options.step_seconds) : options.rates.size();
  const Seconds step_duration(options.duration_seconds / step_count);
  RateSearch search(options.initial_rate);
  PrintProgress("Load started");
  for (size_t index = 0; index < step_count && !is_stop_requested; ++index) {
    const double rate = options.rates.empty() ? search.rate() : options.rates[index];
    const Result<bool> is_held = MeasureStep(campaign, workload, processes, rate, step_duration);
    FIRN_RETURN_IF_ERROR(is_held);
    search.RecordStep(*is_held);
  }
  double rate = search.held_rate();
  for (size_t count = options.GetConfirmationCount(); count > 0 && rate > 0 && !is_stop_requested; --count) {
    const Result<bool> is_held = MeasureStep(campaign, workload, processes, rate, Seconds(options.hold_seconds));
    FIRN_RETURN_IF_ERROR(is_held);
    if (*is_held) break;
    rate = std::round(rate * kConfirmationRateFactor);
  }
  campaign.report.dataset_rename_count = workload.dataset_rename_count();
  campaign.report.dataset_removal_count = workload.dataset_removal_count();
  return {};
}

Status MeasureAndVerify(Campaign& campaign) {
  auto& [options, hosts, report, model, restore] = campaign;
  MountSet mounts(options.mounts, model.root());
  FIRN_RETURN_IF_ERROR(mounts.ConnectAll(0s));
  const Result<std::vector<MeteredProcess>> processes = ListClusterProcesses(options);
  FIRN_RETURN_IF_ERROR(processes);
  FIRN_RETURN_IF_ERROR(hosts.EndPhase("before restore"));
  if (options.RunsRestore()) {
    PrintProgress("Queueing the bulk restore");
    FIRN_RETURN_IF_ERROR(restore.Start());
  }
  FIRN_RETURN_IF_ERROR(hosts.EndPhase("queue restore"));
  Workload workload(options, model, mounts, report.findings);
  std::optional<BlockedReaders> readers;
  if (options.RunsRestore()) readers.emplace(options, model, mounts, restore, report.findings);
  FIRN_RETURN_IF_ERROR(RunLoad(campaign, workload, *processes));
  if (readers) report.readers = readers->Finish();

  FIRN_RETURN_IF_ERROR(mounts.ConnectAll(options.tolerate_faults ? kReconnectTimeout : 0s));
  if (options.RunsRestore()) {
    PrintProgress("Waiting for the end of the restore");
    const Result<RestoreResult> result = restore.Finish(report.findings);
    FIRN_RETURN_IF_ERROR(result);
    report.restore = *result;
  }
  FIRN_RETURN_IF_ERROR(hosts.EndPhase("end of restore"));
  if (options.allow_stale) std::this_thread::sleep_for(kStaleCacheLifetime);
  PrintProgress("Verifying every listing and every byte");
  const Result<VerificationResult> verification = VerifyNamespace(options, hosts, model, mounts, report.findings);
  FIRN_RETURN_IF_ERROR(verification);
  report.verification = *verification;
  return hosts.EndPhase("verification");
}

// Sets options.mounts if it starts a cluster.
Status RunCampaign(Options& options, HostGroup& hosts, Report& report) {
  const bool owns_cluster = !options.cluster_directory.empty();
  if (owns_cluster) {
    PrintProgress("Starting a cluster in " + options.cluster_directory);
    const Result<std::vector<std::string>> mounts = StartCluster(options, DriveSpeed::kUnthrottled);
    FIRN_RETURN_IF_ERROR(mounts);
    options.mounts = *mounts;
  }
  Campaign campaign{options, hosts, report};
  FIRN_RETURN_IF_ERROR(PrepareTree(campaign));
  if (owns_cluster) {
    PrintProgress("Restarting the cluster with slow drives");
    FIRN_RETURN_IF_ERROR(StopCluster(options));
    FIRN_RETURN_IF_ERROR(StartCluster(options, DriveSpeed::kConfigured));
  }
  if (options.stop_before_load) std::raise(SIGSTOP);
  return MeasureAndVerify(campaign);
}

int RunProgram(Options& options) {
  std::ofstream json_file;
  if (!options.json_path.empty()) json_file.open(options.json_path);
  if (json_file.fail()) {
    fmt::print(stderr, "campaign: {}\n", MakeErrnoStatus(errno, "--json " + options.json_path).message());
    return 2;
  }
  std::signal(SIGUSR1, [](int) { is_stop_requested = true; });
  GrowDescriptorTable(options.thread_count + options.mounts.size());

  Report report{options};
  HostGroup hosts(options);
  if (const Status status = RunCampaign(options, hosts, report); !status.ok()) {
    hosts.Abort();
    report.findings.AddWrongAnswer("the run was aborted: " + status.message());
  }
  report.phases = hosts.phases();
  if (!options.cluster_directory.empty()) {
    if (const Status status = StopCluster(options); !status.ok()) PrintProgress(status.message());
  }
  fmt::print("\n{}", FormatText(report));
  if (json_file.is_open()) json_file << FormatJson(report);
  return HasPassed(report) ? 0 : 1;
}

}  // namespace
}  // namespace firn::campaign

int main(int argument_count, char** arguments) {
  firn::campaign::Options options;
  if (const auto exit_status = firn::campaign::ParseOptions(argument_count, arguments, options)) return *exit_status;
  return firn::campaign::RunProgram(options);
}
