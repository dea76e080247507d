#pragma once

#include <list>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "io/event_loop.h"

namespace firn {

// A map whose entries expire `retention` after their last update. When it is full, it evicts the least recently updated
// entry. Each update frees a bounded number of expired entries, so that no call stalls.
template <typename Key, typename Value>
class ExpiringMap {
 public:
  ExpiringMap(size_t capacity, Duration retention) : capacity_(capacity), retention_(retention) {}

  // Null if `key` is absent or has expired. The result is valid until the next call that changes the map.
  template <typename LookupKey>
  Value* Find(const LookupKey& key) {
    const auto position = index_.find(key);
    return position == index_.end() || position->second->expiry < GetNow() ? nullptr : &position->second->value;
  }

  // Restarts the retention of `key`. Returns the value that Find would, or else a new default value.
  Value& Update(const Key& key) {
    const TimePoint now = GetNow();
    EvictExpiredAt(now, 2);
    auto [position, is_new] = index_.try_emplace(key);
    if (is_new) {
      position->second = entries_.insert(entries_.end(), Entry{.key = key});
    } else {
      if (position->second->expiry < now) position->second->value = Value();
      entries_.splice(entries_.end(), entries_, position->second);
    }
    entries_.back().expiry = now + retention_;
    if (entries_.size() > std::max<size_t>(capacity_, 1)) Erase(entries_.front().key);
    return entries_.back().value;
  }

  template <typename LookupKey>
  void Erase(const LookupKey& key) {
    if (auto node = index_.extract(key)) entries_.erase(node.mapped());
  }

  // Includes expired entries that have yet to be evicted.
  template <typename Visitor>
  void VisitValues(Visitor visit) const {
    for (const Entry& entry : entries_) visit(entry.value);
  }

  template <typename Visitor>
  void VisitUnexpiredEntries(Visitor visit) const {
    for (const Entry& entry : entries_) {
      if (entry.expiry >= GetNow()) visit(entry.key, entry.value);
    }
  }

  void EvictExpired(size_t max_count) { EvictExpiredAt(GetNow(), max_count); }

  void Clear() {
    index_.clear();
    entries_.clear();
  }

  // Includes expired entries that have yet to be evicted.
  size_t GetSize() const { return entries_.size(); }

  void Transfer(auto& archive) {
    if (archive.IsReading()) Clear();
    archive(entries_);
    if (!archive.IsReading()) return;
    for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) index_[entry->key] = entry;
  }

 private:
  struct Entry {
    Key key;
    Value value{};
    TimePoint expiry;

    void Transfer(auto& archive) { archive(key, value, expiry); }
  };

  void EvictExpiredAt(TimePoint now, size_t max_count) {
    for (; max_count > 0 && !entries_.empty() && entries_.front().expiry < now; --max_count)
      Erase(entries_.front().key);
  }

  size_t capacity_;
  Duration retention_;
  std::list<Entry> entries_;
  absl::flat_hash_map<Key, typename std::list<Entry>::iterator> index_;
};

}  // namespace firn
