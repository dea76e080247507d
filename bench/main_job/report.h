#pragma once

#include <optional>
#include <string>
#include <vector>

#include "blocked_readers.h"
#include "bulk_restore.h"
#include "findings.h"
#include "load_step.h"
#include "verification.h"

namespace firn::campaign {

struct Report {
  const Options& options;
  std::vector<Phase> phases;
  std::vector<StepResult> steps;
  uint64_t dataset_rename_count = 0;
  uint64_t dataset_removal_count = 0;
  std::optional<RestoreResult> restore;
  ReaderResult readers;
  VerificationResult verification;
  Findings findings;
};

bool HasPassed(const Report& report);

// One line, for the progress output.
std::string FormatStep(const StepResult& step);

std::string FormatText(const Report& report);
std::string FormatJson(const Report& report);

}  // namespace firn::campaign
