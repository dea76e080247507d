#pragma once

#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "io/notifier.h"
#include "io/task.h"

namespace firn {

// A set of keys, each of which is due at some time.
template <typename Key>
class DueQueue {
 public:
  // Replaces the key's earlier due time.
  void Schedule(const Key& key, TimePoint due_time) {
    Cancel(key);
    if (order_.empty() || due_time < order_.begin()->first) head_changed_.NotifyAll();
    due_times_.emplace(key, due_time);
    order_.emplace(due_time, key);
  }

  void Cancel(const Key& key) {
    const auto entry = due_times_.find(key);
    if (entry == due_times_.end()) return;
    order_.erase({entry->second, key});
    due_times_.erase(entry);
  }

  void Clear() {
    due_times_.clear();
    order_.clear();
  }

  bool Contains(const Key& key) const { return due_times_.contains(key); }
  size_t GetSize() const { return order_.size(); }

  Task<> WaitUntilDue() {
    while (order_.empty() || GetNow() < order_.begin()->first) {
      co_await head_changed_.Wait(order_.empty() ? kNoDeadline : order_.begin()->first);
    }
  }

  // Waits until a key is due, then removes and returns up to `limit` due keys, the earliest first.
  Task<std::vector<Key>> TakeDue(size_t limit) {
    co_await WaitUntilDue();
    std::vector<Key> keys;
    while (keys.size() < limit && !order_.empty() && order_.begin()->first <= GetNow()) {
      keys.push_back(order_.begin()->second);
      Cancel(keys.back());
    }
    co_return keys;
  }

 private:
  absl::btree_map<Key, TimePoint> due_times_;
  absl::btree_set<std::pair<TimePoint, Key>> order_;
  Notifier head_changed_;
};

}  // namespace firn
