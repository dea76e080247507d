#pragma once

#include <list>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "io/event_loop.h"

namespace firn {

// A map that evicts the least recently updated entry when it is full, and entries that were not updated for
// `retention`. Each update does a bounded amount of eviction, so that no call stalls.
template <typename Key, typename Value>
class ExpiringMap {
 public:
  ExpiringMap(size_t capacity, Duration retention) : capacity_(capacity), retention_(retention) {}

  // The result is valid until the next call that changes the map.
  template <typename LookupKey>
  Value* Find(const LookupKey& key) {
    const auto position = index_.find(key);
    return position == index_.end() ? nullptr : &position->second->value;
  }

  // Returns the value that Find would, or inserts a default value if `key` is absent.
  Value& Update(const Key& key) {
    auto [position, is_new] = index_.try_emplace(key);
    if (is_new) {
      position->second = entries_.insert(entries_.end(), Entry{.key = key});
    } else {
      entries_.splice(entries_.end(), entries_, position->second);
    }
    entries_.back().eviction_time = GetNow() + retention_;
    EvictExpired(2);
    if (entries_.size() > std::max<size_t>(capacity_, 1)) Erase(entries_.front().key);
    return entries_.back().value;
  }

  template <typename LookupKey>
  void Erase(const LookupKey& key) {
    if (auto node = index_.extract(key)) entries_.erase(node.mapped());
  }

  void EvictExpired(size_t max_count) {
    for (; max_count > 0 && !entries_.empty() && entries_.front().eviction_time < GetNow(); --max_count) {
      Erase(entries_.front().key);
    }
  }

  void Clear() {
    index_.clear();
    entries_.clear();
  }

  size_t GetSize() const { return entries_.size(); }

 private:
  struct Entry {
    Key key;
    Value value{};
    TimePoint eviction_time;
  };

  size_t capacity_;
  Duration retention_;
  std::list<Entry> entries_;
  absl::flat_hash_map<Key, typename std::list<Entry>::iterator> index_;
};

}  // namespace firn
