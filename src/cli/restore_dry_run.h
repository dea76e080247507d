#pragma once

#include <string>
#include <vector>

#include "cli/output.h"

namespace firn {

struct DryRunOptions {
  bool is_recursive = false;
  bool follows_symlinks = false;
  bool is_json = false;
};

// `firn hsm restore --dry-run`. Selects files and reports errors as the restore would, and changes nothing.
ExitStatus RunRestoreDryRun(std::vector<std::string> paths, const DryRunOptions& options);

}  // namespace firn
