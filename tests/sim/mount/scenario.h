#pragma once

#include <string>

#include "cluster/config.h"
#include "sim/runtime/random.h"

namespace firn::sim {

// What the command line decides.
struct MountVariant {
  bool splits_directories = false;
  bool has_takeovers = false;
  bool has_lock_chains = false;
  bool has_mappings = false;
};

// What a seed decides before the run.
struct MountScenario {
  enum class Faults {
    kNone,
    kSlowCallers,   // Threads lose their CPU for up to `max_caller_delay`, anywhere in the kernel.
    kPausedMounts,  // Mounts and single metadata nodes are paused.
    kOutages,       // Many callers queue on the kernel's locks while the metadata nodes are slow or paused.
  };

  std::string ToString() const;
  bool AllowsErrors() const { return faults >= Faults::kPausedMounts; }

  Faults faults = Faults::kNone;
  ClusterConfig config;
  size_t mount_count = 0;
  bool keeps_directory_permissions = true;  // See KernelModel.
  bool cache_file_names = false;
  bool has_lock_chains = false;  // Queue callers also look up shared names, and try to remove their directories.
  // For each mount.
  int name_caller_count = 0;
  int file_caller_count = 0;
  int queue_caller_count = 0;
  int content_caller_count = 0;
  double append_probability = 0;  // These two are for the content callers.
  bool can_trace_callers = true;
  size_t contested_path_count = 0;  // Fewer give more equal calls at once.
  size_t read_ahead_page_count = 1;
  Duration max_latency{};
  Duration max_think_time{};
  double long_delay_probability = 0;
  Duration max_caller_delay{};
  Duration duration{};
};

MountScenario DrawMountScenario(Random& random, MountVariant variant);

}  // namespace firn::sim
