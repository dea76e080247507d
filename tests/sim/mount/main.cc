#include "sim/mount/simulation.h"
#include "sim/runtime/seed_runner.h"

int main(int argument_count, char** arguments) {
  CLI::App command("Runs mounts on a model of the kernel in virtual time, and checks their promises.");
  firn::sim::MountVariant variant;
  command.add_flag("--split", variant.splits_directories, "Directories are split at 2 names or fewer");
  command.add_flag("--takeovers", variant.has_takeovers, "New processes take the mounts over");
  command.add_flag("--outages", variant.has_lock_chains, "All seeds have outages, and calls wait for several locks");
  command.add_flag("--mappings", variant.has_mappings,
                   "Callers share one file through mappings, appends and direct I/O");
  return firn::sim::RunSeeds<firn::sim::MountStatistics>(
      command, argument_count, arguments, [&](uint64_t seed) { return firn::sim::RunMountSimulation(seed, variant); });
}
