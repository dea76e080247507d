#pragma once

#include "client/expiring_map.h"
#include "common/limits.h"
#include "fuse/kernel/node_table.h"

namespace firn {

// The kernel runs the lookups of a name without a dentry one after another, each with its directory's shared lock.
// Slow lookups of an absent name therefore form a queue, like the holders of an exclusive lock.
class SerialLookups {
 public:
  // Whether slow lookups of `key` have long followed each other without a gap.
  bool MayHaveQueue(const EntryKey& key) {
    const Series* series = series_.Find(key);
    return series != nullptr && GetNow() - series->end_time < kMaxGap && GetNow() - series->start_time >= kMinDuration;
  }

  // For a lookup that ends now, and leaves no dentry. A rejected one is fast, but its queue has yet to drain.
  void RecordLookup(const EntryKey& key, TimePoint start_time, bool is_rejected) {
    if (GetNow() - start_time < kMinLookupDuration && !is_rejected) return;
    Series& series = series_.Update(key);
    if (start_time - series.end_time >= kMaxGap) series.start_time = start_time;
    series.end_time = GetNow();
  }

 private:
  static constexpr Duration kMinLookupDuration = 5ms;
  static constexpr Duration kMaxGap = 100ms;
  static constexpr Duration kMinDuration = 2s;
  static constexpr size_t kMaxNameCount = 4096;

  struct Series {
    TimePoint start_time;
    TimePoint end_time;
  };

  ExpiringMap<EntryKey, Series> series_{kMaxNameCount, 2 * kRequestTimeout};
};

}  // namespace firn
