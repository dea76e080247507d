#include "sim/mount/simulation.h"
#include "sim/runtime/seed_runner.h"

int main(int argument_count, char** arguments) {
  CLI::App command("Runs mounts on a model of the kernel in virtual time, and checks their promises.");
  bool splits_directories = false;
  command.add_flag("--split", splits_directories, "Directories are split at 2 names or fewer");
  bool has_takeovers = false;
  command.add_flag("--takeovers", has_takeovers, "New processes take the mounts over");
  return firn::sim::RunSeeds<firn::sim::MountStatistics>(command, argument_count, arguments, [&](uint64_t seed) {
    return firn::sim::RunMountSimulation(seed, splits_directories, has_takeovers);
  });
}
