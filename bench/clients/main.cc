// Load from thousands of library clients; see docs/scale.md.
#include <csignal>
#include <fstream>
#include <iostream>
#include <thread>

#include <CLI/CLI.hpp>

#include "lease_churn.h"
#include "mixed_load.h"
#include "runtime/config_storage.h"

namespace firn::load {
namespace {

struct Options {
  std::filesystem::path config_path;
  std::filesystem::path json_path;
  uint64_t client_count = 100;
  uint64_t thread_count = 2;
  uint64_t part_index = 0;
  uint64_t part_count = 1;
  NamespaceOptions tree;
  MixOptions mix;
  ChurnOptions churn;
  ManifestOptions manifest;
  std::vector<std::string> report_paths;
};

// The client groups of this process, each on a thread of its own.
class LoadProcess {
 public:
  LoadProcess(const Options& options, const ClusterConfig& config, const ClientNetworkFactory& factory)
      : threads_(options.thread_count), groups_(options.thread_count) {
    const uint64_t group_count = options.part_count * options.thread_count;
    for (size_t index = 0; index < threads_.size(); ++index) {
      const uint64_t group_index = options.part_index * options.thread_count + index;
      threads_[index].RunFunction(
          [&] { groups_[index] = std::make_unique<ClientGroup>(config, group_index, group_count); });
    }
    RunPhase([&](size_t index) {
      return groups_[index]->StartClients(factory, groups_[index]->GetShare(options.client_count));
    });
  }

  const std::vector<std::unique_ptr<ClientGroup>>& groups() const { return groups_; }

  // Runs make_task(index) on the thread of each group, and waits for all.
  void RunPhase(FunctionRef<Task<>(size_t)> make_task) {
    std::vector<std::jthread> waiters;
    waiters.reserve(threads_.size());
    for (size_t index = 0; index < threads_.size(); ++index) {
      waiters.emplace_back(
          [this, index, task = make_task(index)]() mutable { threads_[index].RunTask(std::move(task)); });
    }
  }

  Report Finish() {
    RunPhase([this](size_t index) { return groups_[index]->Shutdown(); });
    Report report;
    for (size_t index = 0; index < threads_.size(); ++index) {
      report.Merge(groups_[index]->report());
      threads_[index].RunFunction([&] { groups_[index].reset(); });
    }
    return report;
  }

 private:
  std::vector<LoopThread> threads_;
  std::vector<std::unique_ptr<ClientGroup>> groups_;
};

void RunMix(const Options& options, LoadProcess& process) {
  const SyntheticNamespace tree(options.tree);
  std::deque<MixedLoad> loads;
  for (const auto& group : process.groups()) loads.emplace_back(options.mix, tree, *group);
  process.RunPhase([&](size_t index) { return loads[index].Run(); });
}

// After each phase it prints a line, and waits for a line or the end of standard input. The line "reopen" inserts the
// phase "reopened".
void RunChurn(const Options& options, LoadProcess& process) {
  std::deque<LeaseChurn> loads;
  for (const auto& group : process.groups()) loads.emplace_back(options.churn, *group);
  const auto run_phase = [&](std::string_view name, Task<> (LeaseChurn::*phase)()) {
    process.RunPhase([&](size_t index) { return (loads[index].*phase)(); });
    std::cout << name << '\n' << std::flush;
    for (std::string line; std::getline(std::cin, line) && line == "reopen";) {
      process.RunPhase([&](size_t index) { return loads[index].ReopenLiveFiles(); });
      std::cout << "reopened\n" << std::flush;
    }
  };
  run_phase("connected", &LeaseChurn::Prepare);
  for (uint64_t round = 0; round < options.churn.round_count; ++round) run_phase("round", &LeaseChurn::RunRound);
  run_phase("unlinked", &LeaseChurn::UnlinkLiveFiles);
}

int PrintReport(const Options& options, const Report& report) {
  std::cout << FormatText(report);
  if (!options.json_path.empty() && !(std::ofstream(options.json_path) << FormatJson(report) << std::flush)) {
    std::cerr << "cannot write " << options.json_path << '\n';
    return 1;
  }
  return report.HasPassed() ? 0 : 1;
}

int ReportUsageError(std::string_view message) {
  std::cerr << message << '\n';
  return 2;
}

int RunLoad(const Options& options, void (*run)(const Options&, LoadProcess&)) {
  if (options.client_count < options.part_count * options.thread_count) {
    return ReportUsageError("--clients must be at least --parts times --threads");
  }
  const Result<ClusterConfig> config = LoadConfig(options.config_path);
  if (!config.ok()) return ReportUsageError(config.status().ToString());
  const Result<ClientNetworkFactory> factory = ClientNetworkFactory::Create(
      *config, GetCredentialPaths(options.config_path.parent_path() / "certificates", "client"));
  if (!factory.ok()) return ReportUsageError(factory.status().ToString());
  LoadProcess process(options, *config, *factory);
  run(options, process);
  return PrintReport(options, process.Finish());
}

int CheckAndRunMix(const Options& options) {
  const MixOptions& mix = options.mix;
  const NamespaceOptions& tree = options.tree;
  const uint64_t small_file_count = std::min(tree.small_file_count, tree.file_count - tree.large_directory_file_count);
  if (mix.uniform_share > 0 && tree.file_count < SyntheticNamespace::kFilesPerDirectory) {
    return ReportUsageError("--uniform-share needs --files, with the value that the manifest had");
  }
  if (mix.restore_count > 0 &&
      (mix.restore_count > mix.directory_count * MixedLoad::kMutableFilesPerDirectory ||
       (mix.first_directory + mix.directory_count) * SyntheticNamespace::kFilesPerDirectory > small_file_count)) {
    return ReportUsageError(
        fmt::format("--restores needs directories of imported small files, and takes at most {} "
                    "from each",
                    MixedLoad::kMutableFilesPerDirectory));
  }
  return RunLoad(options, RunMix);
}

int MergeReports(const Options& options) {
  Report report;
  for (const std::string& path : options.report_paths) {
    try {
      report.Merge(ParseReport(nlohmann::json::parse(std::ifstream(path))));
    } catch (const nlohmann::json::exception& error) {
      return ReportUsageError(fmt::format("{}: {}", path, error.what()));
    }
  }
  return PrintReport(options, report);
}

void AddPartOptions(CLI::App& command, Options& options) {
  command.add_option("--parts", options.part_count, "Processes that share the work")->check(CLI::PositiveNumber);
  command.add_option("--part", options.part_index, "This process, from 0");
}

void AddNamespaceOptions(CLI::App& command, NamespaceOptions& tree) {
  command.add_option("--root", tree.root, "The top directory of the synthetic namespace");
  command.add_option("--files", tree.file_count, "Its imported files");
  command.add_option("--large-directory", tree.large_directory_file_count, "How many of them share one directory");
  command.add_option("--small-files", tree.small_file_count, "How many of them have at most 8 KiB");
  command.add_option("--mean-size", tree.mean_file_size, "Of the others, in bytes");
}

CLI::App& AddLoadCommand(CLI::App& app, const std::string& name, const std::string& description, Options& options) {
  CLI::App& command = *app.add_subcommand(name, description);
  command.add_option("--config", options.config_path, "The cluster's configuration")->required();
  command.add_option("--clients", options.client_count, "In all parts together");
  command.add_option("--threads", options.thread_count, "Event loops in each part")->check(CLI::PositiveNumber);
  command.add_option("--json", options.json_path, "Also write the report to this file");
  AddPartOptions(command, options);
  return command;
}

void AddMixOptions(CLI::App& command, MixOptions& mix) {
  command.add_option("--rate", mix.rates, "Operations per second of all parts together; one step for each value")
      ->check(CLI::PositiveNumber);
  command.add_option("--step-seconds", mix.step_seconds)->check(CLI::PositiveNumber);
  command.add_option("--start-time", mix.start_time, "Of the first step, in Unix seconds; 0 starts after the setup");
  command.add_option("--directories", mix.directory_count, "For the Zipf traffic")->check(CLI::PositiveNumber);
  command.add_option("--first-directory", mix.first_directory, "The index of the busiest one in the namespace");
  command.add_option("--zipf", mix.zipf_exponent, "The exponent");
  command.add_option("--cross-directory-share", mix.cross_directory_share, "Of the renames")->check(CLI::Range(0., 1.));
  command.add_option("--uniform-share", mix.uniform_share, "Traffic over all imported files")
      ->check(CLI::Range(0., 1.));
  command.add_option("--restores", mix.restore_count, "Imported files that the run restores, and finally unlinks");
  command.add_option("--max-calls", mix.max_calls_per_client, "In flight, on average for each client");
  command.add_flag("--walk-paths", mix.walks_paths, "Resolve the Zipf directories from the root for every operation");
}

}  // namespace
}  // namespace firn::load

int main(int argument_count, char** arguments) {
  using namespace firn::load;
  Options options;
  CLI::App app("Load from many library clients, each with its own connections and sessions. Checks every answer.");
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();

  CLI::App& mix = AddLoadCommand(app, "mix", "Open-loop stat, create, rename and unlink", options);
  AddMixOptions(mix, options.mix);
  AddNamespaceOptions(mix, options.tree);

  CLI::App& churn = AddLoadCommand(app, "churn", "Create files, cache their layouts and unlink them", options);
  churn.add_option("--files-per-round", options.churn.files_per_round);
  churn.add_option("--rounds", options.churn.round_count, "After each phase it waits for a line on standard input");
  churn.add_option("--live-files", options.churn.live_file_count, "Files that exist at a time");
  churn.add_option("--readers", options.churn.reader_count, "Clients that cache each layout");

  CLI::App& manifest = *app.add_subcommand("manifest", "Print a synthetic namespace for `firn import`");
  AddNamespaceOptions(manifest, options.tree);
  AddPartOptions(manifest, options);
  manifest.add_option("--archive", options.manifest.archive_nodes, "The archive nodes' names")
      ->required()
      ->expected(1, 2);
  manifest.add_option("--begin", options.manifest.begin_index, "The index of the first file to print");
  manifest.add_option("--end", options.manifest.end_index, "The index after the last one");

  CLI::App& merge = *app.add_subcommand("merge", "Add up the JSON reports of the parts of a run");
  merge.add_option("REPORT", options.report_paths)->required();
  merge.add_option("--json", options.json_path, "Also write the sum to this file");
  CLI11_PARSE(app, argument_count, arguments);

  if (options.part_index >= options.part_count) return ReportUsageError("--part must be below --parts");
  if (options.tree.large_directory_file_count > options.tree.file_count) {
    return ReportUsageError("--large-directory must not exceed --files");
  }
  if (mix) return CheckAndRunMix(options);
  if (churn) return RunLoad(options, RunChurn);
  if (merge) return MergeReports(options);
  const SyntheticNamespace tree(options.tree);
  return tree.WriteManifest(options.part_index, options.part_count, options.manifest) ? 0 : 1;
}
