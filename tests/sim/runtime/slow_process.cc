#include "sim/runtime/slow_process.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

namespace firn::sim {
namespace {

constexpr Duration kRetransmissionTimeout = 200ms;
constexpr Duration kQuotaPeriod = 100ms;
constexpr uint64_t kHeaderSize = 100;  // Of Ethernet, IP, TCP, TLS and the frame.

}  // namespace

std::string Slowness::ToString() const {
  return fmt::format("send delay {} ms, {} bytes/s, loss {}, sync latency {} ms, running share {}",
                     ToMilliseconds(send_delay), bytes_per_second, loss_probability, ToMilliseconds(sync_latency),
                     running_share);
}

SlowProcess::SlowProcess(World& world, Process& process, const Slowness& slowness)
    : world_(world),
      process_(process),
      slowness_(slowness),
      normal_sync_latency_(process.GetDisk().GetConditions().sync_latency) {
  if (slowness.sync_latency > 0s) process.GetDisk().GetConditions().sync_latency = slowness.sync_latency;
  if (slowness.running_share < 1) throttle_.Spawn(ThrottleProcess());
}

SlowProcess::~SlowProcess() {
  if (slowness_.sync_latency > 0s) process_.GetDisk().GetConditions().sync_latency = normal_sync_latency_;
}

Duration SlowProcess::GetDelay(const Message& message) {
  if (&message.source != &process_ || &message.target == &process_) return 0s;
  link_free_time_ = std::max(link_free_time_, world_.GetNow());
  if (slowness_.bytes_per_second != 0) {
    const uint64_t size = kHeaderSize + (message.body == nullptr ? 0 : message.body->ByteSizeLong());
    link_free_time_ += Duration(size * Duration(1s).count() / slowness_.bytes_per_second);
  }
  const bool is_lost = world_.GetRandom().Draw(slowness_.loss_probability);
  TimePoint& release_time = release_times_[&message.target];
  release_time =
      std::max(release_time, link_free_time_ + slowness_.send_delay + (is_lost ? kRetransmissionTimeout : 0ms));
  return release_time - world_.GetNow();
}

Task<> SlowProcess::ThrottleProcess() {
  const auto run_time = std::chrono::duration_cast<Duration>(kQuotaPeriod * slowness_.running_share);
  while (true) {
    co_await Sleep(run_time);
    process_.Pause();
    const absl::Cleanup resume = [this] { process_.Resume(); };
    co_await Sleep(kQuotaPeriod - run_time);
  }
}

}  // namespace firn::sim
