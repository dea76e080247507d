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

// Visits [begin, end) of `overlay` merged with the map below it. `scan_base` scans the same range of that map.
void ScanWithOverlay(const Overlay& overlay, std::string_view begin, std::string_view end,
                     KeyValueReader::Visitor visitor, FunctionRef<void(KeyValueReader::Visitor)> scan_base);

}  // namespace firn
