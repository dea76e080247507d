#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/limits.h"

namespace firn::campaign {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

// The defaults are the standard size. bench/README.md describes each field as a command-line option.
struct Options {
  std::vector<std::string> mounts;
  std::string cluster_directory;  // If set, the benchmark starts and stops a cluster there.
  std::vector<std::string> cluster_options;
  size_t mount_count = 4;
  std::string firn_executable;
  size_t host_count = 1;  // Sizes and rates are those of all hosts together.
  size_t host_index = 0;

  size_t directory_count = 1000;
  size_t max_depth = 8;
  size_t file_count = 20000;
  uint64_t total_bytes = 4 * kGiB;
  double zipf_exponent = 0.99;
  double cross_directory_share = 0.25;
  uint64_t max_create_size = 0;
  uint64_t seed = 0;
  size_t protected_level_count = 0;  // Above 0, an unprivileged user makes the calls.
  size_t blocked_reader_count = 0;

  std::vector<double> rates;  // Empty selects the search.
  double initial_rate = 2000;
  double duration_seconds = 45;
  double step_seconds = 5;
  double hold_seconds = 30;
  double p99_limit_seconds = 0.010;
  size_t thread_count = 512;

  bool restore = false;
  uint32_t drive_count = 8;
  double mount_latency_seconds = 2;
  uint64_t drive_bandwidth = 0;

  bool allow_stale = false;
  bool tolerate_faults = false;
  bool stop_before_load = false;
  bool prints_costs = true;
  std::string json_path;

  // The first host creates the directories, and runs the restore and the blocked readers.
  bool IsFirstHost() const { return host_index == 0; }
  bool RunsRestore() const { return restore && IsFirstHost(); }

  // A search whose steps are too short to count is followed by up to this many steps of hold_seconds.
  size_t GetConfirmationCount() const { return rates.empty() && step_seconds < hold_seconds ? 3 : 0; }
  double GetMaxLoadSeconds() const { return duration_seconds + GetConfirmationCount() * hold_seconds; }
};

// Returns the exit status if the program must end, after printing the help or a usage error.
std::optional<int> ParseOptions(int argument_count, char** arguments, Options& options);

}  // namespace firn::campaign
