#include "report.h"

#include <algorithm>
#include <cmath>

namespace firn::load {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Histogram, bucket_counts, max_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Step, offered_rate, duration_seconds, dropped_count, operations, start_delay,
                                   uniform, completions_by_second)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, client_count, steps, wrong_answer_count, failed_call_counts, examples,
                                   verified_file_count, restores_completed, restores_cancelled, restore_seconds)

namespace {

constexpr double kBucketRatio = 1.02;
constexpr double kMinLatencyMs = 0.001;
constexpr size_t kMaxExampleCount = 20;

Histogram MergeOperations(const Step& step) {
  Histogram all;
  for (const Histogram& histogram : step.operations) all.Merge(histogram);
  return all;
}

double GetAchievedRate(const Step& step) { return MergeOperations(step).GetCount() / step.duration_seconds; }

std::vector<std::pair<std::string_view, Histogram>> ListHistograms(const Step& step) {
  std::vector<std::pair<std::string_view, Histogram>> histograms{{"all", MergeOperations(step)}};
  for (size_t index = 0; index < step.operations.size(); ++index) {
    histograms.emplace_back(campaign::kOperationNames[index], step.operations[index]);
  }
  histograms.emplace_back("uniform", step.uniform);
  histograms.emplace_back("start_delay", step.start_delay);
  return histograms;
}

void MergeStep(const Step& source, Step& target) {
  target.offered_rate += source.offered_rate;
  target.duration_seconds = std::max(target.duration_seconds, source.duration_seconds);
  target.dropped_count += source.dropped_count;
  for (size_t index = 0; index < target.operations.size(); ++index) {
    target.operations[index].Merge(source.operations[index]);
  }
  target.start_delay.Merge(source.start_delay);
  target.uniform.Merge(source.uniform);
  std::vector<uint64_t>& counts = target.completions_by_second;
  counts.resize(std::max(counts.size(), source.completions_by_second.size()));
  std::ranges::transform(source.completions_by_second, counts, counts.begin(), std::plus());
}

}  // namespace

void Histogram::Record(Duration latency) {
  const double latency_ms = std::max(kMinLatencyMs, std::chrono::duration<double, std::milli>(latency).count());
  ++bucket_counts[static_cast<int>(std::ceil(std::log(latency_ms) / std::log(kBucketRatio)))];
  max_ms = std::max(max_ms, latency_ms);
}

void Histogram::Merge(const Histogram& other) {
  for (const auto& [bucket, count] : other.bucket_counts) bucket_counts[bucket] += count;
  max_ms = std::max(max_ms, other.max_ms);
}

uint64_t Histogram::GetCount() const {
  uint64_t total_count = 0;
  for (const auto& [bucket, count] : bucket_counts) total_count += count;
  return total_count;
}

double Histogram::GetQuantileMs(double quantile) const {
  double remaining_count = quantile * GetCount();
  for (const auto& [bucket, count] : bucket_counts) {
    remaining_count -= count;
    if (remaining_count <= 0) return std::min(max_ms, std::pow(kBucketRatio, bucket));
  }
  return max_ms;
}

void Report::AddWrongAnswer(std::string description) {
  ++wrong_answer_count;
  if (examples.size() < kMaxExampleCount) examples.push_back(std::move(description));
}

bool Report::CheckStatus(const Status& status, std::string_view operation, std::string_view name) {
  if (status.ok()) return true;
  std::string description = fmt::format("{} {}: {}", operation, name, status.ToString());
  constexpr std::array kFailures{pb::UNAVAILABLE, pb::TIMED_OUT, pb::IO_ERROR, pb::NO_SPACE};
  if (std::ranges::find(kFailures, status.code()) == kFailures.end()) {
    AddWrongAnswer(std::move(description));
  } else if (++failed_call_counts[pb::ErrorCode_Name(status.code())] == 1) {
    examples.push_back(std::move(description));
  }
  return false;
}

void Report::Merge(const Report& other) {
  client_count += other.client_count;
  steps.resize(std::max(steps.size(), other.steps.size()));
  for (size_t index = 0; index < other.steps.size(); ++index) MergeStep(other.steps[index], steps[index]);
  wrong_answer_count += other.wrong_answer_count;
  for (const auto& [code, count] : other.failed_call_counts) failed_call_counts[code] += count;
  examples.insert(examples.end(), other.examples.begin(), other.examples.end());
  examples.resize(std::min(examples.size(), kMaxExampleCount));
  verified_file_count += other.verified_file_count;
  restores_completed += other.restores_completed;
  restores_cancelled += other.restores_cancelled;
  restore_seconds = std::max(restore_seconds, other.restore_seconds);
}

nlohmann::json FormatJson(const Report& report) {
  nlohmann::json document = report;
  document["passed"] = report.HasPassed();
  for (size_t index = 0; index < report.steps.size(); ++index) {
    nlohmann::json& step = document["steps"][index];
    step["achieved_rate"] = GetAchievedRate(report.steps[index]);
    for (const auto& [name, histogram] : ListHistograms(report.steps[index])) {
      step["summary"][name] = {{"count", histogram.GetCount()},
                               {"p50_ms", histogram.GetQuantileMs(0.5)},
                               {"p99_ms", histogram.GetQuantileMs(0.99)},
                               {"p999_ms", histogram.GetQuantileMs(0.999)},
                               {"max_ms", histogram.max_ms}};
    }
  }
  return document;
}

Report ParseReport(const nlohmann::json& document) { return document.get<Report>(); }

std::string FormatText(const Report& report) {
  std::string text;
  for (const Step& step : report.steps) {
    text += fmt::format("offered {:.0f}/s, achieved {:.0f}/s, {} arrivals dropped\n", step.offered_rate,
                        GetAchievedRate(step), step.dropped_count);
    for (const auto& [name, histogram] : ListHistograms(step)) {
      text += fmt::format("  {:<12}{:>10} calls  p50 {:>7.2f}  p99 {:>7.2f}  p99.9 {:>7.2f}  max {:>7.1f} ms\n", name,
                          histogram.GetCount(), histogram.GetQuantileMs(0.5), histogram.GetQuantileMs(0.99),
                          histogram.GetQuantileMs(0.999), histogram.max_ms);
    }
  }
  text += fmt::format("Restores: {} completed, {} cancelled, in {:.1f} s\n", report.restores_completed,
                      report.restores_cancelled, report.restore_seconds);
  text += fmt::format("{} clients, {} files verified afterwards, {} wrong answers\n", report.client_count,
                      report.verified_file_count, report.wrong_answer_count);
  for (const auto& [code, count] : report.failed_call_counts) text += fmt::format("{} calls with {}\n", count, code);
  for (const std::string& example : report.examples) text += fmt::format("  {}\n", example);
  return text + (report.HasPassed() ? "PASSED\n" : "FAILED\n");
}

}  // namespace firn::load
