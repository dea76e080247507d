#include "sim/mount/simulation.h"
#include "sim/runtime/seed_runner.h"

int main(int argument_count, char** arguments) {
  CLI::App command("Runs mounts on a model of the kernel in virtual time, and checks their promises.");
  return firn::sim::RunSeeds<firn::sim::MountStatistics>(command, argument_count, arguments,
                                                         firn::sim::RunMountSimulation);
}
