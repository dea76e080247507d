#include "report.h"

#include <cstring>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

namespace firn::campaign {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LatencySummary, count, p50_ms, p99_ms, p999_ms, max_ms, bucket_counts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Phase, name, start_time, end_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RestoreCounters, completed, cancelled, failed, bytes_read, volume_mounts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RestoreResult, counters, volume_count, duration_seconds, limit_seconds,
                                   largest_file_seconds, largest_volume_seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReaderResult, read_count, slowest_read_seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VerificationResult, file_count, byte_count, unknown_outcome_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Costs, fuse_requests, rpcs, rpc_us, cpu_us, context_switches, machine_us)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StepResult, offered_rate, achieved_rate, duration_seconds, all, start_delay,
                                   slowest_call_ms, dropped_count, is_held, is_during_restore, costs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Options, mounts, cluster_options, directory_count, max_depth, file_count,
                                   total_bytes, zipf_exponent, cross_directory_share, max_create_size, seed,
                                   duration_seconds, hold_seconds, protected_level_count, blocked_reader_count,
                                   p99_limit_seconds, thread_count, restore, drive_count, mount_latency_seconds,
                                   drive_bandwidth, allow_stale, tolerate_faults, host_count, host_index)

namespace {

// The held step with the highest rate, or null. A short step does not count, nor one that outlasted the restore.
const StepResult* FindBestStep(const Report& report) {
  const StepResult* best = nullptr;
  for (const StepResult& step : report.steps) {
    const bool counts = step.is_held && step.duration_seconds >= report.options.hold_seconds &&
                        step.is_during_restore == report.options.restore;
    if (counts && (best == nullptr || step.offered_rate > best->offered_rate)) best = &step;
  }
  return best;
}

double ToMebibytes(uint64_t bytes) { return static_cast<double>(bytes) / kMiB; }

std::string FormatLatencyRow(std::string_view name, const LatencySummary& summary) {
  return fmt::format("  {:<12}{:>10}{:>10.2f}{:>10.2f}{:>10.2f}{:>10.2f}\n", name, summary.count, summary.p50_ms,
                     summary.p99_ms, summary.p999_ms, summary.max_ms);
}

std::string FormatLatencies(const StepResult& step) {
  std::string text =
      fmt::format("Latency in ms from the scheduled arrival, at {:.0f} operations/s:\n", step.offered_rate);
  text += fmt::format("  {:<12}{:>10}{:>10}{:>10}{:>10}{:>10}\n", "", "count", "p50", "p99", "p99.9", "max");
  for (size_t index = 0; index < kOperationNames.size(); ++index) {
    text += FormatLatencyRow(kOperationNames[index], step.operations[index]);
  }
  return text + FormatLatencyRow("all", step.all) + FormatLatencyRow("start delay", step.start_delay);
}

std::string FormatRestore(const Report& report) {
  const RestoreResult& restore = *report.restore;
  std::string text =
      fmt::format("Restore: {} files completed, {} cancelled, {} failed, in {:.1f} s\n", restore.counters.completed,
                  restore.counters.cancelled, restore.counters.failed, restore.duration_seconds);
  text += fmt::format("  The load made {} renames and {} removals of these files\n", report.dataset_rename_count,
                      report.dataset_removal_count);
  text += fmt::format("  Read {:.0f} MiB with {} mounts for {} volumes\n", ToMebibytes(restore.counters.bytes_read),
                      restore.counters.volume_mounts, restore.volume_count);
  text += fmt::format("  The largest file takes one drive {:.1f} s, and the largest volume two drives {:.1f} s\n",
                      restore.largest_file_seconds, restore.largest_volume_seconds);
  if (report.readers.read_count > 0) {
    text += fmt::format("  {} readers read {} files meanwhile, the slowest in {:.1f} s\n",
                        report.options.blocked_reader_count, report.readers.read_count,
                        report.readers.slowest_read_seconds);
  }
  if (restore.limit_seconds == 0) return text;
  return text + fmt::format("  Archive limit {:.1f} s ({} drives at {:.1f} MiB/s, {} s per mount): {:.0f}% reached\n",
                            restore.limit_seconds, report.options.drive_count,
                            ToMebibytes(report.options.drive_bandwidth), report.options.mount_latency_seconds,
                            100 * restore.limit_seconds / restore.duration_seconds);
}

std::string FormatFindings(const Report& report) {
  const Findings& findings = report.findings;
  std::string text = fmt::format("Verified afterwards: {} files, {:.0f} MiB, the listings on {} mounts\n",
                                 report.verification.file_count, ToMebibytes(report.verification.byte_count),
                                 report.options.mounts.size());
  if (report.options.allow_stale) text += fmt::format("Stale answers: {}\n", findings.stale_answer_count);
  for (const auto& [key, count] : findings.failed_call_counts) {
    text += fmt::format("Failed calls on mount {}: {} with {}\n", key.first, count, strerrorname_np(key.second));
  }
  text += fmt::format("Wrong answers: {}\n", findings.wrong_answer_count);
  for (const std::string& example : findings.wrong_answer_examples) text += fmt::format("  {}\n", example);
  return text;
}

}  // namespace

bool HasPassed(const Report& report) {
  return report.findings.wrong_answer_count == 0 &&
         (report.options.tolerate_faults || report.findings.failed_call_counts.empty());
}

std::string FormatStep(const StepResult& step) {
  return fmt::format("offered {:>6.0f}/s  achieved {:>6.0f}/s  p50 {:>7.2f}  p99 {:>7.2f}  max {:>7.1f} ms  {}{}",
                     step.offered_rate, step.achieved_rate, step.all.p50_ms, step.all.p99_ms, step.all.max_ms,
                     step.is_held ? "held" : "missed", step.is_during_restore ? ", restoring" : "");
}

std::string FormatText(const Report& report) {
  const StepResult* best = FindBestStep(report);
  std::string text;
  if (!report.steps.empty()) text += FormatLatencies(best != nullptr ? *best : report.steps.back());
  text += fmt::format("Rate held for {:g} s at p99 < {:g} ms{}: {}\n", report.options.hold_seconds,
                      report.options.p99_limit_seconds * 1000, report.options.restore ? " during the restore" : "",
                      best != nullptr ? fmt::format("{:.0f} operations/s", best->offered_rate) : "none");
  if (report.restore) text += FormatRestore(report);
  return text + FormatFindings(report) + (HasPassed(report) ? "PASSED\n" : "FAILED\n");
}

std::string FormatJson(const Report& report) {
  const StepResult* best = FindBestStep(report);
  nlohmann::json document{
      {"passed", HasPassed(report)},
      {"options", report.options},
      {"held_rate", best != nullptr ? best->offered_rate : 0},
      {"phases", report.phases},
      {"steps", report.steps},
      {"dataset_rename_count", report.dataset_rename_count},
      {"dataset_removal_count", report.dataset_removal_count},
      {"readers", report.readers},
      {"verification", report.verification},
      {"wrong_answer_count", report.findings.wrong_answer_count},
      {"wrong_answer_examples", report.findings.wrong_answer_examples},
      {"stale_answer_count", report.findings.stale_answer_count},
      {"failed_calls", nlohmann::json::array()},
  };
  for (size_t step_index = 0; step_index < report.steps.size(); ++step_index) {
    for (size_t index = 0; index < kOperationNames.size(); ++index) {
      document["steps"][step_index][kOperationNames[index]] = report.steps[step_index].operations[index];
    }
  }
  if (report.restore) document["restore"] = *report.restore;
  for (const auto& [key, count] : report.findings.failed_call_counts) {
    document["failed_calls"].push_back(
        {{"mount", key.first}, {"error", strerrorname_np(key.second)}, {"count", count}});
  }
  return document.dump(report.options.host_count > 1 ? -1 : 2, ' ', false, nlohmann::json::error_handler_t::replace) +
         '\n';
}

}  // namespace firn::campaign
