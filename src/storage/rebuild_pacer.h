#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <utility>

#include "cluster/shard_router.h"
#include "io/task_scope.h"

namespace firn {

// Keeps a node's rebuilds within MaintenanceSettings::rebuild_bandwidth. It allows a burst of one second, or of one
// reservation if that is more.
class RebuildPacer {
 public:
  explicit RebuildPacer(ShardRouter& router) : router_(router) {
    // A node on an empty disk has the most to rebuild, and does not know the limit yet.
    if (router.GetMap().version() == 0) first_fetch_.Spawn(FetchMap());
  }

  // In bytes per second. 0 is unlimited.
  uint64_t GetBandwidth() const { return router_.GetMap().maintenance().rebuild_bandwidth(); }

  // Call before a transfer of up to `byte_count` bytes.
  Task<> Reserve(uint64_t byte_count) {
    co_await first_fetch_.WaitUntilAtMost(0);
    while (true) {
      const auto bandwidth = static_cast<double>(GetBandwidth());
      const Seconds elapsed = GetNow() - std::exchange(update_time_, GetNow());
      reserved_bytes_ = bandwidth == 0 ? 0 : std::max(0.0, reserved_bytes_ - bandwidth * elapsed.count());
      if (reserved_bytes_ <= bandwidth) break;
      // The limit may change meanwhile.
      const Seconds delay = std::clamp<Seconds>(Seconds(reserved_bytes_ / bandwidth - 1), 1ms, 1s);
      co_await refunded_.Wait(GetNow() + std::chrono::ceil<Duration>(delay));
    }
    reserved_bytes_ += static_cast<double>(byte_count);
  }

  // Returns the unused part of a reservation.
  void Refund(uint64_t byte_count) {
    reserved_bytes_ = std::max(0.0, reserved_bytes_ - static_cast<double>(byte_count));
    refunded_.NotifyAll();
  }

 private:
  using Seconds = std::chrono::duration<double>;

  Task<> FetchMap() { co_await router_.GetMapClient().FetchLatestMap(); }

  ShardRouter& router_;
  double reserved_bytes_ = 0;  // Falls at the bandwidth.
  TimePoint update_time_ = GetNow();
  Notifier refunded_;
  TaskScope first_fetch_;
};

}  // namespace firn
