#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>

#include "cost_meter.h"
#include "host_group.h"
#include "workload.h"

namespace firn::campaign {

struct LatencySummary {
  uint64_t count = 0;
  double p50_ms = 0;
  double p99_ms = 0;
  double p999_ms = 0;
  double max_ms = 0;
  // Key K counts the latencies in (1.02^(K-1), 1.02^K] ms. Those of several hosts add up. Empty with one host.
  std::map<int, uint64_t> bucket_counts;
};

// Latencies run from the scheduled arrival to the return of the call, so they include any wait for a free thread.
struct StepResult {
  double offered_rate = 0;
  double achieved_rate = 0;
  double duration_seconds = 0;
  std::array<LatencySummary, kOperationNames.size()> operations;
  LatencySummary all;
  LatencySummary start_delay;      // From the scheduled arrival to the start of the call: the generator's own share.
  double slowest_call_ms = 0;      // Without the start delay.
  uint64_t dropped_count = 0;      // Arrivals that never ran: every mount was dead, or the step ended in a backlog.
  uint64_t late_count = 0;         // Operations whose latency reached the limit for p99.
  bool is_held = false;            // Nothing was dropped and p99 is under the limit, however short the step.
  bool is_during_restore = false;  // The restore was still running at the end of the step.
  Costs costs;                     // For each operation, with all background work.
};

// Offers this host's share of Poisson arrivals at `rate` for `duration`, or until `is_stop_requested`, and waits for
// the calls in flight. Sets neither is_held, is_during_restore nor costs.
StepResult RunLoadStep(const Options& options, Workload& workload, double rate, Seconds duration,
                       const std::atomic<bool>& is_stop_requested);

// Ends the step's phase, and sets is_held and is_during_restore alike on all hosts, from the results of all.
Status JudgeStep(const Options& options, bool is_restore_running, HostGroup& hosts, StepResult& step);

}  // namespace firn::campaign
