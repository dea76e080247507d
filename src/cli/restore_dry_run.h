#pragma once

#include <string>
#include <vector>

#include "cli/output.h"

namespace firn {

struct DryRunOptions {
  bool is_recursive = false;
  bool follows_symlinks = false;
  bool is_json = false;
  uint64_t pin_duration_ms = 0;
};

// `firn hsm restore --dry-run`. Selects files and reports errors as the restore would, and changes nothing.
ExitStatus RunRestoreDryRun(std::vector<std::string> paths, const DryRunOptions& options);

}  // namespace firn
