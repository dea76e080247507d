#pragma once

#include <map>
#include <utility>

#include "common/ids.h"
#include "io/notifier.h"
#include "io/task.h"

namespace firn {

// Wakes one task when the layout of an open file may have changed. The shard reports the first change after each fetch
// of that layout.
class LayoutWatch {
 public:
  using Registry = std::multimap<Fid, LayoutWatch*>;

  LayoutWatch(Registry& registry, Fid fid) : registry_(registry), position_(registry.emplace(fid, this)) {}
  LayoutWatch(const LayoutWatch&) = delete;
  ~LayoutWatch() { registry_.erase(position_); }

  static void NotifyFile(Registry& registry, Fid fid) {
    for (auto [watch, end] = registry.equal_range(fid); watch != end; ++watch) watch->second->Notify();
  }
  void Notify() {
    has_change_ = true;
    changed_.NotifyAll();
  }

  // Returns at once if Notify has run since the previous call.
  Task<> WaitForChange() {
    while (!std::exchange(has_change_, false)) co_await changed_.Wait();
  }

 private:
  Registry& registry_;
  const Registry::iterator position_;
  bool has_change_ = false;
  Notifier changed_;
};

}  // namespace firn
