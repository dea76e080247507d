#include "sim/cluster/simulation.h"
#include "sim/runtime/seed_runner.h"

int main(int argument_count, char** arguments) {
  CLI::App command("Runs a whole Firn cluster in virtual time under seeded faults, and checks its promises.");
  firn::sim::SimulationOptions options;
  command.add_flag("--contended", options.is_contended,
                   "No faults, but the most directory moves on the slowest cluster");
  command.add_flag("--backend", options.has_backend, "The archive nodes keep their volumes in a faulty back end");
  command.add_flag("--disks", options.has_data_disks, "Each data node has several disks");
  command.add_flag("--split", options.splits_directories, "Directories are split at 4 names or fewer");
  return firn::sim::RunSeeds<firn::sim::Statistics>(
      command, argument_count, arguments, [&](uint64_t seed) { return firn::sim::RunSimulation(seed, options); });
}
