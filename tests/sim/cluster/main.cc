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
#include "sim/cluster/simulation.h"

namespace firn::sim {
namespace {

constexpr unsigned kSeedTimeoutSeconds = 600;

void PrintStatistics(const Statistics& statistics) {
  for (size_t index = 0; index < Statistics::kNames.size(); ++index) {
    fmt::print("{}: {}\n", Statistics::kNames[index], statistics.counts[index]);
  }
  fmt::print("trace hash: {:016x}\n", statistics.trace_hash);
}

// Runs each seed in a process of its own, so that a violation, an abort or a crash ends only that seed.
class SeedRunner {
 public:
  explicit SeedRunner(SimulationOptions options) : options_(options) {}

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
      const Statistics statistics = RunSimulation(seed, options_);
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

  const SimulationOptions options_;
  std::map<pid_t, Child> children_;
  Statistics total_;
  uint64_t failure_count_ = 0;
};

}  // namespace
}  // namespace firn::sim

int main(int argument_count, char** arguments) {
  CLI::App command("Runs a whole Firn cluster in virtual time under seeded faults, and checks its promises.");
  uint64_t seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = std::thread::hardware_concurrency();
  uint64_t max_failure_count = 1000;
  firn::sim::SimulationOptions options;
  std::string log_level;
  command.add_option("--seed", seed, "The first seed")->capture_default_str();
  auto* count_option = command.add_option("--count", seed_count, "Seeds to run, each in a process of its own");
  command.add_option("--jobs", job_count, "Seeds to run at a time")->check(CLI::PositiveNumber)->capture_default_str();
  command.add_option("--max-failures", max_failure_count, "Start no further seed after this many have failed")
      ->capture_default_str();
  command.add_flag("--contended", options.is_contended,
                   "No faults, but the most directory moves on the slowest cluster");
  command.add_flag("--backend", options.has_backend, "The archive nodes keep their volumes in a faulty back end");
  command.add_option("--log", log_level, "Trace one seed: warn shows faults, info calls, debug inodes, trace messages")
      ->check(CLI::IsMember({"warn", "info", "debug", "trace"}))
      ->excludes(count_option);
  CLI11_PARSE(command, argument_count, arguments);

  if (*count_option) {
    return firn::sim::SeedRunner(options).Run(seed, seed_count, job_count, max_failure_count) == 0 ? EXIT_SUCCESS
                                                                                                   : EXIT_FAILURE;
  }
  if (!log_level.empty()) setenv("FIRN_SIM_LOG", log_level.c_str(), /*replace=*/1);
  firn::sim::PrintStatistics(firn::sim::RunSimulation(seed, options));
  return EXIT_SUCCESS;
}
