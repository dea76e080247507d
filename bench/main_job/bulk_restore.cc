#include "bulk_restore.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <thread>

#include <fmt/core.h>

#include "firn_command.h"

namespace firn::campaign {
namespace {

constexpr auto kPollInterval = 250ms;
constexpr auto kProgressTimeout = 120s;

uint64_t CountEnded(const RestoreCounters& counters) {
  return counters.completed + counters.cancelled + counters.failed;
}

// Saturates, because the archive's counters restart from zero with their process.
RestoreCounters SubtractCounters(const RestoreCounters& later, const RestoreCounters& earlier) {
  RestoreCounters difference;
  for (const auto field : {&RestoreCounters::completed, &RestoreCounters::cancelled, &RestoreCounters::failed,
                           &RestoreCounters::bytes_read, &RestoreCounters::volume_mounts}) {
    difference.*field = later.*field - std::min(later.*field, earlier.*field);
  }
  return difference;
}

}  // namespace

Status BulkRestore::ArchiveAndRelease() {
  FIRN_RETURN_IF_ERROR(RunFirn(options_, {"hsm", "archive", "-r", "--wait", GetTreePath()}));
  FIRN_RETURN_IF_ERROR(RunFirn(options_, {"hsm", "release", "-r", GetTreePath()}));
  const auto states = QueryFirn(options_, {"hsm", "state", "-r", "--json", GetTreePath()});
  FIRN_RETURN_IF_ERROR(states);
  std::map<nlohmann::json, uint64_t> volume_sizes;
  size_t released_count = 0;
  for (const nlohmann::json& state : *states) {
    if (state.value("released", false)) ++released_count;
    if (!state.contains("volume")) continue;
    const uint64_t size = state.at("size");
    largest_file_size_ = std::max(largest_file_size_, size);
    largest_volume_size_ = std::max(largest_volume_size_, volume_sizes[state["volume"]] += size);
  }
  volume_count_ = volume_sizes.size();
  if (released_count == options_.file_count) return {};
  return {pb::IO_ERROR, fmt::format("{} files are released, expected {}", released_count, options_.file_count)};
}

Status BulkRestore::Start() {
  const Result<RestoreCounters> initial_counters = QueryCounters(0);
  FIRN_RETURN_IF_ERROR(initial_counters);
  const Result<double> seconds_per_byte = QuerySecondsPerByte();
  FIRN_RETURN_IF_ERROR(seconds_per_byte);
  seconds_per_byte_ = *seconds_per_byte;
  const Clock::time_point start_time = Clock::now();
  FIRN_RETURN_IF_ERROR(RunFirn(options_, {"hsm", "restore", "-r", GetTreePath()}));
  result_ = std::async(std::launch::async, &BulkRestore::PollUntilEnd, this, *initial_counters, start_time);
  return {};
}

Result<RestoreResult> BulkRestore::Finish(Findings& findings) {
  Result<RestoreResult> result = result_.get();
  FIRN_RETURN_IF_ERROR(result);
  const RestoreCounters& counters = result->counters;
  if (counters.failed != 0 || CountEnded(counters) != options_.file_count) {
    findings.AddWrongAnswer(fmt::format("of {} restores, {} completed, {} were cancelled and {} failed",
                                        options_.file_count, counters.completed, counters.cancelled, counters.failed));
  }
  const auto states = QueryFirn(options_, {"hsm", "state", "-r", "--json", GetTreePath()});
  FIRN_RETURN_IF_ERROR(states);
  for (const nlohmann::json& state : *states) {
    if (state.value("released", false)) findings.AddWrongAnswer("still released after the restore: " + state.dump());
  }
  return result;
}

Result<RestoreCounters> BulkRestore::QueryCounters(size_t mount_index) const {
  const auto objects = QueryFirn(options_, {"status", "--json", options_.mounts[mount_index]});
  FIRN_RETURN_IF_ERROR(objects);
  const nlohmann::json& hsm = objects->front().at("hsm");
  const nlohmann::json& archive = objects->front().at("archive");
  return RestoreCounters{hsm.at("restores_completed"), hsm.at("restores_cancelled"), hsm.at("restores_failed"),
                         archive.at("bytes_read"), archive.at("volume_mounts")};
}

Result<double> BulkRestore::QuerySecondsPerByte() const {
  const auto objects = QueryFirn(options_, {"status", "--json", options_.mounts[0]});
  FIRN_RETURN_IF_ERROR(objects);
  const nlohmann::json& limits = objects->front().at("archive").at("limits");
  return limits.is_null() ? 0 : 1 / limits.at("bandwidth").get<double>();
}

// Empty queues are no proof of the end, because a lost request would leave them empty too.
Result<RestoreResult> BulkRestore::PollUntilEnd(RestoreCounters initial_counters, Clock::time_point start_time) const {
  const double largest_file_seconds = seconds_per_byte_ * largest_file_size_;
  // The last file may be the largest, and a rebuild may read it first.
  const Seconds timeout = kProgressTimeout + 2 * Seconds(largest_file_seconds);
  uint64_t ended_count = 0;
  Clock::time_point progress_time = Clock::now();
  for (size_t poll_index = 0; !is_abandoned_ && Clock::now() < progress_time + timeout; ++poll_index) {
    std::this_thread::sleep_for(kPollInterval);
    const Result<RestoreCounters> current_counters = QueryCounters(poll_index % options_.mounts.size());
    if (!current_counters.ok()) continue;
    const RestoreCounters counters = SubtractCounters(*current_counters, initial_counters);
    if (CountEnded(counters) > ended_count) {
      ended_count = CountEnded(counters);
      progress_time = Clock::now();
    }
    if (ended_count >= options_.file_count) {
      return RestoreResult{counters,
                           volume_count_,
                           Seconds(progress_time - start_time).count(),
                           ComputeLimitSeconds(counters.bytes_read),
                           largest_file_seconds,
                           seconds_per_byte_ * largest_volume_size_ / 2};
    }
  }
  return Status(pb::TIMED_OUT, fmt::format("{} of {} restores have ended, and none in the last {:.0f} s", ended_count,
                                           options_.file_count, timeout.count()));
}

double BulkRestore::ComputeLimitSeconds(uint64_t bytes_read) const {
  if (options_.drive_bandwidth == 0) return 0;
  // A file that is removed before its turn need not be read, and reading a file twice earns nothing.
  const double needed_bytes = std::min(bytes_read, options_.total_bytes);
  const double mount_seconds = std::max<uint64_t>(volume_count_, options_.drive_count) * options_.mount_latency_seconds;
  return (mount_seconds + needed_bytes / options_.drive_bandwidth) / options_.drive_count;
}

}  // namespace firn::campaign
