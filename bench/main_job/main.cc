// The main job as a benchmark. docs/benchmarks.md describes the method.
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <fstream>
#include <thread>

#include <fmt/core.h>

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
void GrowDescriptorTable(size_t thread_count) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = std::max(limit.rlim_cur, std::min<rlim_t>(limit.rlim_max, thread_count + 256));
  setrlimit(RLIMIT_NOFILE, &limit);
  const int descriptor = fcntl(STDERR_FILENO, F_DUPFD, std::min<rlim_t>(limit.rlim_cur - 1, thread_count + 255));
  if (descriptor >= 0) close(descriptor);
}

Status PrepareTree(const Options& options, Model& model, BulkRestore& restore) {
  const std::string root_path = options.mounts[0] + '/' + model.root();
  if (mkdir(root_path.c_str(), 0755) != 0) return MakeErrnoStatus(errno, "mkdir " + root_path);
  MountSet mounts(options.mounts, model.root());
  FIRN_RETURN_IF_ERROR(mounts.ConnectAll(0s));
  PrintProgress(fmt::format("Writing {} files, {} MiB, into {} directories through {} mounts", options.file_count,
                            options.total_bytes / kMiB, options.directory_count, mounts.size()));
  FIRN_RETURN_IF_ERROR(CreateDirectories(options, model, mounts));
  FIRN_RETURN_IF_ERROR(CreateDatasetFiles(options, model, mounts));
  if (options.restore) {
    PrintProgress("Archiving and releasing them");
    FIRN_RETURN_IF_ERROR(restore.ArchiveAndRelease());
  }
  PrintProgress("Creating the scratch files");
  return CreateScratchFiles(options, model, mounts);
}

void RunLoad(Workload& workload, const BulkRestore& restore, const std::vector<MeteredProcess>& processes,
             Report& report) {
  const Options& options = report.options;
  const size_t step_count =
      options.rates.empty() ? std::ceil(options.duration_seconds / options.step_seconds) : options.rates.size();
  const Seconds step_duration(options.duration_seconds / step_count);
  const auto run_step = [&](double rate, Seconds duration) {
    const Costs initial_costs = ReadCosts(processes);
    StepResult step = RunLoadStep(options, workload, rate, duration, is_stop_requested);
    step.is_during_restore = options.restore && restore.IsRunning();
    step.costs = ComputeCostsPerOperation(ReadCosts(processes), initial_costs, std::max<uint64_t>(step.all.count, 1));
    PrintProgress(FormatStep(step) + FormatCosts(step.costs));
    report.steps.push_back(step);
    return step.is_held;
  };
  RateSearch search(options.initial_rate);
  PrintProgress("Load started");
  for (size_t index = 0; index < step_count && !is_stop_requested; ++index) {
    search.RecordStep(run_step(options.rates.empty() ? search.rate() : options.rates[index], step_duration));
  }
  double rate = search.held_rate();
  for (size_t count = options.GetConfirmationCount(); count > 0 && rate > 0 && !is_stop_requested; --count) {
    if (run_step(rate, Seconds(options.hold_seconds))) break;
    rate = std::round(rate * kConfirmationRateFactor);
  }
  report.dataset_rename_count = workload.dataset_rename_count();
  report.dataset_removal_count = workload.dataset_removal_count();
}

Status MeasureAndVerify(Model& model, BulkRestore& restore, Report& report) {
  const Options& options = report.options;
  MountSet mounts(options.mounts, model.root());
  FIRN_RETURN_IF_ERROR(mounts.ConnectAll(0s));
  const Result<std::vector<MeteredProcess>> processes = ListClusterProcesses(options);
  FIRN_RETURN_IF_ERROR(processes);
  if (options.restore) {
    PrintProgress("Queueing the bulk restore");
    FIRN_RETURN_IF_ERROR(restore.Start());
  }
  Workload workload(options, model, mounts, report.findings);
  std::optional<BlockedReaders> readers;
  if (options.restore) readers.emplace(options, model, mounts, restore, report.findings);
  RunLoad(workload, restore, *processes, report);
  if (readers) report.readers = readers->Finish();

  FIRN_RETURN_IF_ERROR(mounts.ConnectAll(options.tolerate_faults ? kReconnectTimeout : 0s));
  if (options.restore) {
    PrintProgress("Waiting for the end of the restore");
    const Result<RestoreResult> result = restore.Finish(report.findings);
    FIRN_RETURN_IF_ERROR(result);
    report.restore = *result;
  }
  if (options.allow_stale) std::this_thread::sleep_for(kStaleCacheLifetime);
  PrintProgress("Verifying every listing and every byte");
  const Result<VerificationResult> verification = VerifyNamespace(model, mounts, report.findings);
  FIRN_RETURN_IF_ERROR(verification);
  report.verification = *verification;
  return {};
}

// Sets options.mounts if it starts a cluster.
Status RunCampaign(Options& options, Report& report) {
  const bool owns_cluster = !options.cluster_directory.empty();
  if (owns_cluster) {
    PrintProgress("Starting a cluster in " + options.cluster_directory);
    const Result<std::vector<std::string>> mounts = StartCluster(options, DriveSpeed::kUnthrottled);
    FIRN_RETURN_IF_ERROR(mounts);
    options.mounts = *mounts;
  }
  Model model(options);
  BulkRestore restore(options, model.root());
  FIRN_RETURN_IF_ERROR(PrepareTree(options, model, restore));
  if (owns_cluster) {
    PrintProgress("Restarting the cluster with slow drives");
    FIRN_RETURN_IF_ERROR(StopCluster(options));
    FIRN_RETURN_IF_ERROR(StartCluster(options, DriveSpeed::kConfigured));
  }
  if (options.stop_before_load) std::raise(SIGSTOP);
  return MeasureAndVerify(model, restore, report);
}

int RunProgram(Options& options) {
  std::ofstream json_file;
  if (!options.json_path.empty()) json_file.open(options.json_path);
  if (json_file.fail()) {
    fmt::print(stderr, "campaign: {}\n", MakeErrnoStatus(errno, "--json " + options.json_path).message());
    return 2;
  }
  std::signal(SIGUSR1, [](int) { is_stop_requested = true; });
  GrowDescriptorTable(options.thread_count);

  Report report{options};
  if (const Status status = RunCampaign(options, report); !status.ok()) {
    report.findings.AddWrongAnswer("the run was aborted: " + status.message());
  }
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
