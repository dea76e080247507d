#pragma once

#include <optional>
#include <string>
#include <string_view>

#include <absl/container/btree_map.h>

#include "io/key_value_store.h"

namespace firn {

// Changes on top of an ordered map. A key without a value is deleted.
using Overlay = absl::btree_map<std::string, std::optional<std::string>>;

// Debian's Abseil has its own string view type, which its containers take for lookups.
inline absl::string_view ToOverlayKey(std::string_view key) { return {key.data(), key.size()}; }

// Visits the ordered changes from `change` on, merged with the map below them, up to the key `end`. `scan_base` scans
// the same range of that map.
template <typename Iterator>
void ScanWithChanges(Iterator change, Iterator changes_end, std::string_view end, KeyValueReader::Visitor visitor,
                     FunctionRef<void(KeyValueReader::Visitor)> scan_base) {
  bool should_continue = true;
  const auto visit_changes_below = [&](std::string_view limit) {
    for (; should_continue && change != changes_end && (limit.empty() || change->first < limit); ++change) {
      if (change->second) should_continue = visitor(change->first, *change->second);
    }
  };
  scan_base([&](std::string_view key, std::string_view value) {
    if (!key.empty()) visit_changes_below(key);
    const bool is_overwritten = change != changes_end && change->first == key;
    if (should_continue && !is_overwritten) should_continue = visitor(key, value);
    return should_continue;
  });
  visit_changes_below(end);
}

// Visits [begin, end) of `overlay` merged with the map below it.
inline void ScanWithOverlay(const Overlay& overlay, std::string_view begin, std::string_view end,
                            KeyValueReader::Visitor visitor, FunctionRef<void(KeyValueReader::Visitor)> scan_base) {
  ScanWithChanges(overlay.lower_bound(ToOverlayKey(begin)), overlay.end(), end, visitor, scan_base);
}

}  // namespace firn
