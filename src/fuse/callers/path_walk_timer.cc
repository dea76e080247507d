#include "fuse/callers/path_walk_timer.h"

#include <span>

#include <absl/hash/hash.h>

#include "fuse/callers/thread_memory.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr Duration kSampleInterval = 1s;
// One call looks up a name twice if its dentry is outdated, and checks the last directory's permissions more than once.
constexpr int kMaxEqualRequestCount = 3;
constexpr size_t kMaxRequestCount = 4096;

Task<std::optional<std::pair<SystemCall, std::string>>> ReadCallAndPaths(pid_t thread) {
  const SystemCall call = co_await ReadSystemCall(thread);
  if (call.number == SystemCall::kRunning) co_return std::nullopt;
  if (call.IsUnknown()) co_return std::pair(call, std::string());
  const auto read_paths = [thread, call] {
    // Only these have a second path. Other arguments may point to buffers that change.
    const size_t count = call.IsRename() || call.IsLink() ? 4 : 2;
    std::string paths;
    for (const uint64_t address : std::span(call.arguments).first(count)) paths += ReadPath(thread, address) + '\0';
    return std::pair(call, std::move(paths));
  };
  co_return co_await RunBlockingUntil(GetNow() + kMemoryReadTimeout, read_paths);
}

}  // namespace

// Once the deadline shortens a timeout, it must not pass on to the next call.
bool PathWalkTimer::IsSampleDue() const {
  return GetNow() - sample_time_ >= kSampleInterval || (is_confirmed_ && GetNow() - start_time_ >= kRequestTimeout);
}

void PathWalkTimer::Reset() {
  sample_time_ = GetNow();
  is_confirmed_ = false;
  sample_.reset();
  request_counts_ = {};
}

Task<> PathWalkTimer::TakeSample(pid_t thread, Duration age) {
  auto sample = co_await ReadCallAndPaths(thread);
  if (sample && sample == sample_) {
    is_confirmed_ = true;
    sample_time_ = GetNow();
    co_return;
  }
  Reset();
  sample_ = std::move(sample);
  start_time_ = GetNow() - age;
}

void PathWalkTimer::RecordRequest(Fid fid, std::string_view name, Fid last_found_fid) {
  if (!sample_) return;
  if (sample_->first.IsUnknown() && fid != last_found_fid) return Reset();
  if (++request_counts_[absl::HashOf(fid, name)] > kMaxEqualRequestCount || request_counts_.size() > kMaxRequestCount)
    Reset();
}

}  // namespace firn
