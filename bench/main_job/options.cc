#include "options.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <iostream>
#include <map>
#include <random>

#include <CLI/CLI.hpp>

namespace firn::campaign {
namespace {

constexpr int kUsageExitStatus = 2;

// A derived bandwidth makes the transfers alone last this much longer than the measurement.
constexpr double kRestoreDurationFactor = 1.1;

const CLI::Validator& GetPositiveValidator() {
  static const CLI::Validator validator = CLI::Range(1e-3, 1e18).description("POSITIVE");
  return validator;
}

CLI::Option* AddDuration(CLI::App& app, const std::string& name, double& seconds, const std::string& description) {
  const std::map<std::string, double> units{{"ms", 1e-3}, {"s", 1}, {"m", 60}, {"h", 3600}};
  return app.add_option(name, seconds, description)
      ->transform(CLI::AsNumberWithUnit(units).description(""))
      ->type_name("DURATION");
}

CLI::Option* AddSize(CLI::App& app, const std::string& name, uint64_t& bytes, const std::string& description) {
  return app.add_option(name, bytes, description)
      ->transform(CLI::AsSizeValue(false).description(""))
      ->type_name("SIZE");
}

void AddWorkloadOptions(CLI::App& app, Options& options) {
  const CLI::Validator& positive = GetPositiveValidator();
  app.option_defaults()->group("Workload");
  app.add_option("--directories", options.directory_count, "Leaf directories")->check(positive);
  app.add_option("--max-depth", options.max_depth, "Leaves are 4 to this many levels deep")->check(CLI::Range(4, 64));
  app.add_option("--files", options.file_count, "Files with data, which are released and restored")->check(positive);
  AddSize(app, "--bytes", options.total_bytes, "Total size of those files");
  app.add_option("--zipf-exponent", options.zipf_exponent, "Skew of the directories")->check(CLI::Range(0.0, 4.0));
  app.add_option("--cross-directory-share", options.cross_directory_share, "Share of renames that change directory")
      ->check(CLI::Range(0.0, 1.0));
  AddSize(app, "--create-size", options.max_create_size, "Each create writes up to this many bytes");
  app.add_option("--protected-levels", options.protected_level_count,
                 "Top levels of the tree that only a group may search; above 0, a member makes the calls (needs root)")
      ->default_str("2 with --cluster as root, else 0");
  app.add_option("--blocked-readers", options.blocked_reader_count, "Threads that read files during the restore")
      ->default_str("16 with --cluster, else 0");
  app.add_option("--seed", options.seed, "Seed of the tree and the data")->default_str("random");
}

void AddLoadOptions(CLI::App& app, Options& options) {
  const CLI::Validator& positive = GetPositiveValidator();
  app.option_defaults()->group("Load");
  app.add_option("--rate", options.rates, "Operations per second; a list shares the duration equally")
      ->delimiter(',')
      ->check(positive)
      ->default_str("search");
  AddDuration(app, "--duration", options.duration_seconds, "Of the search, or of all given rates")->check(positive);
  AddDuration(app, "--step-duration", options.step_seconds, "One step of the search")->check(positive);
  AddDuration(app, "--hold-duration", options.hold_seconds, "A rate is held only by a step this long")->check(positive);
  app.add_option("--initial-rate", options.initial_rate, "First step of the search")->check(positive);
  AddDuration(app, "--p99-limit", options.p99_limit_seconds, "A rate is held if its p99 is lower")->check(positive);
  app.add_option("--threads", options.thread_count, "Most calls in flight")->check(CLI::Range(1, 16384));
}

void AddArchiveOptions(CLI::App& app, Options& options) {
  app.option_defaults()->group("Archive (with --mount, these describe the running cluster)");
  app.add_option("--archive-drives", options.drive_count, "Drives")->check(GetPositiveValidator());
  AddDuration(app, "--archive-mount-latency", options.mount_latency_seconds, "Time to mount a volume");
  AddSize(app, "--archive-bandwidth", options.drive_bandwidth, "Per drive and second")->default_str("to span the load");
}

}  // namespace

std::optional<int> ParseOptions(int argument_count, char** arguments, Options& options) {
  options.seed = std::random_device()();
  options.firn_executable = std::filesystem::read_symlink("/proc/self/exe").replace_filename("firn");

  CLI::App app("Open-loop stat, create, rename and unlink during a bulk restore, with every answer checked.");
  app.option_defaults()->always_capture_default();
  auto* target = app.add_option_group("Target");
  target->require_option(1);
  target->add_option("--mount", options.mounts, "Mount points of one file system")->check(CLI::ExistingDirectory);
  auto* cluster = target->add_option("--cluster", options.cluster_directory, "Start a Firn cluster in this directory");
  app.add_option("--mount-count", options.mount_count, "Mounts of that cluster")->needs(cluster);
  app.add_option("--cluster-option", options.cluster_options, "Passed to `firn cluster up`")->needs(cluster);
  app.add_option("--firn", options.firn_executable, "The firn executable");
  auto* restore = app.add_flag("--restore,!--no-restore", options.restore, "Default: on with --cluster only");
  app.add_flag("--allow-stale", options.allow_stale, "Count outdated stat answers apart, for caching file systems");
  app.add_flag("--tolerate-faults", options.tolerate_faults, "Accept failed calls and reconnect to restarted mounts");
  app.add_flag("--stop-before-load", options.stop_before_load, "After the setup, stop until SIGCONT");
  app.add_flag("--costs,!--no-costs", options.prints_costs, "Print the costs of an operation. Default: on");
  app.add_option("--json", options.json_path, "Also write the report to this file as JSON");
  AddWorkloadOptions(app, options);
  AddLoadOptions(app, options);
  AddArchiveOptions(app, options);
  app.option_defaults()->group("Several hosts (start one instance on each, with the same options and --seed)");
  app.add_option("--host-count", options.host_count)->check(GetPositiveValidator())->excludes(cluster)->needs("--seed");
  app.add_option("--host-index", options.host_index, "Of this instance, from 0");
  app.footer("SIGUSR1 ends the load early. Exit status: 0 all answers right, 1 otherwise, 2 usage error.");
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitStatus;
  }

  if (options.host_index >= options.host_count) {
    std::cerr << "--host-index must be below --host-count\n";
    return kUsageExitStatus;
  }
  if (options.protected_level_count > 0 && geteuid() != 0) {
    std::cerr << "--protected-levels needs root\n";
    return kUsageExitStatus;
  }
  if (options.cluster_directory.empty()) return std::nullopt;
  if (app.count("--protected-levels") == 0 && geteuid() == 0) options.protected_level_count = 2;
  if (app.count("--blocked-readers") == 0) options.blocked_reader_count = 16;
  if (restore->count() == 0) options.restore = true;
  if (options.drive_bandwidth == 0) {
    const double drive_seconds = options.drive_count * options.GetMaxLoadSeconds() * kRestoreDurationFactor;
    options.drive_bandwidth = std::max<uint64_t>(options.total_bytes / drive_seconds / kKiB, 1) * kKiB;
  }
  return std::nullopt;
}

}  // namespace firn::campaign
