#include "load_step.h"

#include <sys/prctl.h>

#include <algorithm>
#include <cmath>
#include <latch>
#include <thread>
#include <vector>

#include "identity.h"

namespace firn::campaign {
namespace {

// How long after its end a step still starts overdue calls.
constexpr auto kBacklogTimeout = 1s;

constexpr double kBucketRatio = 1.02;

using Milliseconds = std::chrono::duration<float, std::milli>;

struct Samples {
  std::array<std::vector<float>, kOperationNames.size()> latencies_ms;
  std::vector<float> start_delays_ms;
  float slowest_call_ms = 0;
  uint64_t dropped_count = 0;
};

// There is no dispatcher thread. An idle worker reserves the next arrival by adding an exponential gap to a shared
// counter and sleeps until then, which costs one atomic addition and one timer for each operation.
struct Schedule {
  double rate = 0;
  Clock::time_point start_time;
  Clock::time_point end_time;
  std::atomic<int64_t> last_arrival_ns = 0;

  Clock::time_point ReserveArrival(Random& random) {
    const int64_t gap_ns = std::llround(std::exponential_distribution<double>(rate)(random) * 1e9);
    return start_time + std::chrono::nanoseconds(last_arrival_ns += gap_ns);
  }
};

Samples RunWorker(Workload& workload, Schedule& schedule, Random& random, const std::atomic<bool>& is_stop_requested) {
  // The default timer slack would add 50 us to every latency.
  prctl(PR_SET_TIMERSLACK, 1);
  Samples samples;
  while (!is_stop_requested) {
    const Clock::time_point arrival_time = schedule.ReserveArrival(random);
    if (arrival_time >= schedule.end_time) break;
    std::this_thread::sleep_until(arrival_time);
    const Clock::time_point call_time = Clock::now();
    const std::optional<Operation> operation =
        call_time < schedule.end_time + kBacklogTimeout ? workload.RunOperation(random) : std::nullopt;
    if (!operation) {
      ++samples.dropped_count;
      continue;
    }
    const Clock::time_point return_time = Clock::now();
    samples.latencies_ms[*operation].push_back(Milliseconds(return_time - arrival_time).count());
    samples.start_delays_ms.push_back(Milliseconds(call_time - arrival_time).count());
    samples.slowest_call_ms = std::max(samples.slowest_call_ms, Milliseconds(return_time - call_time).count());
  }
  return samples;
}

LatencySummary SummarizeLatencies(const Options& options, std::vector<float>& latencies_ms) {
  if (latencies_ms.empty()) return {};
  const auto get_quantile = [&](double quantile) {
    const auto position = latencies_ms.begin() + (std::llround(std::ceil(quantile * latencies_ms.size())) - 1);
    std::ranges::nth_element(latencies_ms, position);
    return *position;
  };
  LatencySummary summary{latencies_ms.size(), get_quantile(0.5), get_quantile(0.99), get_quantile(0.999),
                         get_quantile(1)};
  if (options.host_count == 1) return summary;
  for (const float latency_ms : latencies_ms) {
    ++summary
          .bucket_counts[static_cast<int>(std::ceil(std::log(std::max(latency_ms, 1e-3F)) / std::log(kBucketRatio)))];
  }
  return summary;
}

void AppendSamples(const std::vector<float>& source, std::vector<float>& destination) {
  destination.insert(destination.end(), source.begin(), source.end());
}

StepResult SummarizeSamples(const Options& options, const std::vector<Samples>& samples_by_worker) {
  StepResult result;
  std::vector<float> all_latencies_ms;
  for (size_t operation = 0; operation < kOperationNames.size(); ++operation) {
    std::vector<float> latencies_ms;
    for (const Samples& samples : samples_by_worker) AppendSamples(samples.latencies_ms[operation], latencies_ms);
    result.operations[operation] = SummarizeLatencies(options, latencies_ms);
    AppendSamples(latencies_ms, all_latencies_ms);
  }
  result.all = SummarizeLatencies(options, all_latencies_ms);
  result.late_count = std::ranges::count_if(
      all_latencies_ms, [&](float latency_ms) { return latency_ms >= options.p99_limit_seconds * 1000; });
  std::vector<float> start_delays_ms;
  for (const Samples& samples : samples_by_worker) {
    AppendSamples(samples.start_delays_ms, start_delays_ms);
    result.slowest_call_ms = std::max<double>(result.slowest_call_ms, samples.slowest_call_ms);
    result.dropped_count += samples.dropped_count;
  }
  result.start_delay = SummarizeLatencies(options, start_delays_ms);
  return result;
}

}  // namespace

StepResult RunLoadStep(const Options& options, Workload& workload, double rate, Seconds duration,
                       const std::atomic<bool>& is_stop_requested) {
  Schedule schedule{.rate = rate / static_cast<double>(options.host_count)};
  std::vector<Samples> samples_by_worker(options.thread_count);
  std::latch start_signal(1);
  std::random_device seed_source;
  std::vector<std::jthread> workers;
  workers.reserve(options.thread_count);
  for (Samples& samples : samples_by_worker) {
    workers.emplace_back([&, seed = seed_source()] {
      if (options.protected_level_count > 0) BecomeProjectMember();
      Random random(seed);
      start_signal.wait();
      samples = RunWorker(workload, schedule, random, is_stop_requested);
    });
  }
  // The delay lets every worker wake up before the first arrival.
  schedule.start_time = Clock::now() + 20ms;
  schedule.end_time = schedule.start_time + std::chrono::duration_cast<Clock::duration>(duration);
  start_signal.count_down();
  workers.clear();
  const Seconds elapsed_time = Clock::now() - schedule.start_time;

  StepResult result = SummarizeSamples(options, samples_by_worker);
  result.offered_rate = rate;
  result.duration_seconds = (is_stop_requested ? elapsed_time : std::max(elapsed_time, duration)).count();
  result.achieved_rate = result.all.count / result.duration_seconds;
  return result;
}

Status JudgeStep(const Options& options, bool is_restore_running, HostGroup& hosts, StepResult& step) {
  FIRN_RETURN_IF_ERROR(hosts.EndPhase("load", {{"count", step.all.count},
                                               {"late_count", step.late_count},
                                               {"dropped_count", step.dropped_count},
                                               {"is_restore_running", is_restore_running}}));
  uint64_t count = 0, late_count = 0, dropped_count = 0;
  for (size_t index = 0; index < options.host_count; ++index) {
    const Result<nlohmann::json> value = hosts.ReadValue(index);
    FIRN_RETURN_IF_ERROR(value);
    count += value->at("count").get<uint64_t>();
    late_count += value->at("late_count").get<uint64_t>();
    dropped_count += value->at("dropped_count").get<uint64_t>();
    step.is_during_restore |= value->at("is_restore_running").get<bool>();
  }
  step.is_held = count > 0 && dropped_count == 0 && late_count * 100 <= count;
  return {};
}

}  // namespace firn::campaign
