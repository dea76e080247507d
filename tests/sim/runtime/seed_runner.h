#pragma once

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <string>
#include <thread>

#include <CLI/CLI.hpp>

#include "common/check.h"
#include "common/function.h"

namespace firn::sim {

inline constexpr unsigned kSeedTimeoutSeconds = 600;

template <typename Statistics>
void PrintStatistics(const Statistics& statistics) {
  for (size_t index = 0; index < Statistics::kNames.size(); ++index) {
    fmt::print("{}: {}\n", Statistics::kNames[index], statistics.counts[index]);
  }
  fmt::print("trace hash: {:016x}\n", statistics.trace_hash);
}

// Runs each seed in a process of its own, so that a violation, an abort or a crash ends only that seed.
template <typename Statistics>
class SeedRunner {
 public:
  explicit SeedRunner(FunctionRef<Statistics(uint64_t seed)> run_seed) : run_seed_(run_seed) {}

  // Returns the number of seeds that failed.
  uint64_t Run(uint64_t first_seed, uint64_t seed_count, size_t job_count, uint64_t max_failure_count) {
    uint64_t seed = first_seed;
    for (; seed < first_seed + seed_count && failure_count_ < max_failure_count; ++seed) {
      if (children_.size() == job_count) WaitForChild();
      StartChild(seed);
    }
    while (!children_.empty()) WaitForChild();
    PrintStatistics(total_);
    fmt::print("{} of {} seeds passed\n", seed - first_seed - failure_count_, seed - first_seed);
    return failure_count_;
  }

 private:
  // The child's output is its log, followed by its Statistics if it passes.
  struct Child {
    uint64_t seed;
    int output;
  };

  void StartChild(uint64_t seed) {
    const int output = memfd_create("seed", 0);
    std::fflush(stdout);
    const pid_t pid = fork();
    FIRN_CHECK(output >= 0 && pid >= 0, "cannot start a process: {}", std::strerror(errno));
    if (pid == 0) {
      dup2(output, STDERR_FILENO);
      alarm(kSeedTimeoutSeconds);
      const Statistics statistics = run_seed_(seed);
      std::exit(write(output, &statistics, sizeof(statistics)) == sizeof(statistics) ? EXIT_SUCCESS : EXIT_FAILURE);
    }
    children_[pid] = {seed, output};
  }

  void WaitForChild() {
    int status = 0;
    const Child child = children_.extract(wait(&status)).mapped();
    std::string output(lseek(child.output, 0, SEEK_END), '\0');
    FIRN_CHECK(pread(child.output, output.data(), output.size(), 0) >= 0);
    close(child.output);
    if (status == 0) {
      Statistics statistics;
      std::memcpy(&statistics, &output[output.size() - sizeof(statistics)], sizeof(statistics));
      for (size_t index = 0; index < total_.counts.size(); ++index) total_.counts[index] += statistics.counts[index];
      total_.trace_hash ^= statistics.trace_hash;
      return;
    }
    ++failure_count_;
    if (output.ends_with('\n')) output.pop_back();
    fmt::print("seed {} failed: {}\n", child.seed,
               output.empty() ? strsignal(WTERMSIG(status)) : output.substr(output.rfind('\n') + 1));
  }

  const FunctionRef<Statistics(uint64_t seed)> run_seed_;
  std::map<pid_t, Child> children_;
  Statistics total_;
  uint64_t failure_count_ = 0;
};

// The main function of a simulator. `Statistics` has `kNames`, `counts` and `trace_hash`.
template <typename Statistics>
int RunSeeds(CLI::App& command, int argument_count, char** arguments, FunctionRef<Statistics(uint64_t seed)> run_seed) {
  uint64_t seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = std::thread::hardware_concurrency();
  uint64_t max_failure_count = 1000;
  std::string log_level;
  command.add_option("--seed", seed, "The first seed")->capture_default_str();
  auto* count_option = command.add_option("--count", seed_count, "Seeds to run, each in a process of its own");
  command.add_option("--jobs", job_count, "Seeds to run at a time")->check(CLI::PositiveNumber)->capture_default_str();
  command.add_option("--max-failures", max_failure_count, "Start no further seed after this many have failed")
      ->capture_default_str();
  command.add_option("--log", log_level, "Trace one seed: warn shows faults, info calls, debug inodes, trace messages")
      ->check(CLI::IsMember({"warn", "info", "debug", "trace"}))
      ->excludes(count_option);
  CLI11_PARSE(command, argument_count, arguments);

  if (*count_option) {
    return SeedRunner(run_seed).Run(seed, seed_count, job_count, max_failure_count) == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
  }
  if (!log_level.empty()) setenv("FIRN_SIM_LOG", log_level.c_str(), /*replace=*/1);
  PrintStatistics(run_seed(seed));
  return EXIT_SUCCESS;
}

}  // namespace firn::sim
