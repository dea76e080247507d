#include "sim/mount/scenario.h"

#include "sim/runtime/world.h"

namespace firn::sim {

std::string MountScenario::ToString() const {
  constexpr std::array kFaultNames = {"no faults", "slow callers", "paused mounts", "outages"};
  return fmt::format(
      "{}; {} shards, {} mounts{}; {} name, {} file, {} queue and {}{} content callers each; delays of up to {} ms",
      kFaultNames.at(static_cast<size_t>(faults)), config.shard_count, mount_count,
      cache_file_names ? " that cache file names" : "", name_caller_count, file_caller_count, queue_caller_count,
      content_caller_count, can_trace_callers ? "" : " untraceable", ToMilliseconds(max_caller_delay));
}

MountScenario DrawMountScenario(Random& random, MountVariant variant) {
  using enum MountScenario::Faults;
  MountScenario scenario;
  scenario.faults = random.ChooseOneOf({kNone, kSlowCallers, kSlowCallers, kPausedMounts, kOutages});
  if (variant.has_lock_chains) scenario.faults = kOutages;
  scenario.has_lock_chains = variant.has_lock_chains;
  scenario.config =
      MakeClusterConfig({.archive_count = 0, .mover_count = 0, .shard_count = random.ChooseOneOf({1U, 2U, 3U})});
  scenario.config.wal_segment_size = 256 * kKiB;
  scenario.config.restore_on_fault = false;  // The model has no ptrace.
  scenario.mount_count = random.ChooseOneOf({2, 2, 3});
  scenario.cache_file_names = random.Draw(0.3);
  (random.Draw(0.5) ? scenario.name_caller_count : scenario.file_caller_count) = random.ChooseOneOf({1, 2, 3});
  scenario.contested_path_count = random.ChooseOneOf({2, 3, 5});
  scenario.read_ahead_page_count = random.ChooseOneOf({0, 1, 4});
  scenario.keeps_directory_permissions = random.Draw(0.7);
  scenario.max_latency = random.ChooseOneOf<Duration>({200us, 2ms});
  scenario.max_think_time = random.ChooseOneOf<Duration>({5ms, 50ms, 300ms});
  scenario.duration = std::min<Duration>(200 * scenario.max_think_time, 20s);
  if (scenario.faults == kSlowCallers) {
    scenario.max_caller_delay = random.ChooseOneOf<Duration>({5ms, 40ms, 300ms, 1500ms});
    scenario.long_delay_probability = random.ChooseOneOf({0.003, 0.03});
    scenario.duration += 10 * scenario.max_caller_delay;
  } else if (scenario.faults == kPausedMounts) {
    scenario.duration += 10s;
  } else if (scenario.faults == kOutages) {
    scenario.mount_count = 2;
    scenario.queue_caller_count = random.ChooseOneOf({5, 20, 80});
    scenario.max_think_time = 2s;
    scenario.duration = 60s;
  }
  if (variant.has_mappings) {
    scenario.name_caller_count = scenario.file_caller_count = scenario.queue_caller_count = 0;
    scenario.content_caller_count = random.ChooseOneOf({1, 2, 3});
    scenario.append_probability = random.ChooseOneOf({0.0, 0.05, 0.5});
    scenario.can_trace_callers = random.Draw(0.7);
  }
  if (variant.splits_directories) {
    scenario.config.split_name_count = random.ChooseOneOf({1, 2});
    scenario.config.shard_count = std::max(scenario.config.shard_count, 2U);
  }
  return scenario;
}

}  // namespace firn::sim
