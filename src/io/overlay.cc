#include "io/overlay.h"

namespace firn {

void ScanWithOverlay(const Overlay& overlay, std::string_view begin, std::string_view end,
                     KeyValueReader::Visitor visitor, FunctionRef<void(KeyValueReader::Visitor)> scan_base) {
  auto change = overlay.lower_bound(ToOverlayKey(begin));
  bool should_continue = true;
  const auto visit_changes_below = [&](std::string_view limit) {
    for (; should_continue && change != overlay.end() && (limit.empty() || change->first < limit); ++change) {
      if (change->second) should_continue = visitor(change->first, *change->second);
    }
  };
  scan_base([&](std::string_view key, std::string_view value) {
    if (!key.empty()) visit_changes_below(key);
    const bool is_overwritten = change != overlay.end() && change->first == key;
    if (should_continue && !is_overwritten) should_continue = visitor(key, value);
    return should_continue;
  });
  visit_changes_below(end);
}

}  // namespace firn
