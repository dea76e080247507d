#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "common/result.h"
#include "common/time.h"
#include "operation_mix.h"

namespace firn::load {

// Latencies in buckets that are 2% wide. Histograms of several threads or machines merge without loss.
struct Histogram {
  std::map<int, uint64_t> bucket_counts;
  double max_ms = 0;

  void Record(Duration latency);
  void Merge(const Histogram& other);
  uint64_t GetCount() const;
  // The upper edge of the bucket that holds `quantile`.
  double GetQuantileMs(double quantile) const;
};

// One offered rate. A latency runs from the scheduled arrival to the return of the call.
struct Step {
  double offered_rate = 0;
  double duration_seconds = 0;
  uint64_t dropped_count = 0;  // Arrivals that never ran, because too many calls were in flight.
  std::array<Histogram, campaign::kOperationNames.size()> operations;
  Histogram start_delay;  // The generator's own share of the latencies.
  Histogram uniform;      // The operations outside the Zipf directories, which `operations` also has.
  std::vector<uint64_t> completions_by_second;
};

// What one event loop has measured, or the sum of several.
struct Report {
  uint64_t client_count = 0;
  std::vector<Step> steps;
  uint64_t wrong_answer_count = 0;                     // Answers that contradict an acknowledged call.
  std::map<std::string, uint64_t> failed_call_counts;  // Errors that make no claim about the namespace, by code.
  std::vector<std::string> examples;                   // Of both.
  uint64_t verified_file_count = 0;
  uint64_t restores_completed = 0;
  uint64_t restores_cancelled = 0;  // By the load's own removals.
  double restore_seconds = 0;

  void AddWrongAnswer(std::string description);
  // Records an error as a failed call or as a wrong answer. Returns status.ok().
  bool CheckStatus(const Status& status, std::string_view operation, std::string_view name);
  void Merge(const Report& other);
  bool HasPassed() const { return wrong_answer_count == 0 && failed_call_counts.empty(); }
};

// Has the histograms, and quantiles derived from them.
nlohmann::json FormatJson(const Report& report);
// Throws nlohmann::json::exception unless FormatJson made `document`.
Report ParseReport(const nlohmann::json& document);
std::string FormatText(const Report& report);

}  // namespace firn::load
