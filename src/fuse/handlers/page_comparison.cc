#include "fuse/handlers/page_comparison.h"

#include <algorithm>

namespace firn {
namespace {

// What the changes by other mounts tell about one byte.
struct ByteHistory {
  bool may_be_changed = false;
  bool is_overwritten = false;  // By a call, possibly with the value that it had.
  bool has_returned = false;
};

// The indexes of the bytes of `page` that `change` has changed after the fill.
ByteInterval FindOverlap(const DirtyPage& page, const pb::RecentChanges::Change& change) {
  if (change.data_version() <= page.data_version) return {};
  const auto get_index = [&](uint64_t offset) {
    return std::clamp(offset, page.offset, page.offset + page.data.size()) - page.offset;
  };
  return {get_index(change.range().offset()), get_index(change.range().offset() + change.range().length())};
}

std::vector<ByteHistory> BuildHistories(const DirtyPage& page, const pb::RecentChanges& changes) {
  std::vector<ByteHistory> histories(page.data.size());
  for (const pb::RecentChanges::Change& change : changes.changes()) {
    const auto [begin, end] = FindOverlap(page, change);
    for (ByteHistory& history : std::span(histories).subspan(begin, end - begin)) {
      if (change.is_exact()) history = {};
      if (change.is_own()) continue;
      history.may_be_changed = true;
      history.is_overwritten |= change.is_exact() && page.data_version != 0;
      history.has_returned |= change.has_returned();
    }
  }
  return histories;
}

bool HasUnknownChanges(const DirtyPage& page, const pb::RecentChanges& changes) {
  return page.data_version < changes.start_data_version() && !page.is_bypassed;
}

}  // namespace

void AppendInterval(ByteInterval interval, std::vector<ByteInterval>& intervals) {
  if (intervals.empty() || intervals.back().end != interval.begin) intervals.push_back({.begin = interval.begin});
  intervals.back().end = interval.end;
}

bool MayBeOutdated(const DirtyPage& page, const pb::RecentChanges& changes) {
  return HasUnknownChanges(page, changes) || std::ranges::any_of(changes.changes(), [&](const auto& change) {
           const auto [begin, end] = FindOverlap(page, change);
           return !change.is_own() && begin < end;
         });
}

// The kernel allows no store during a writeback. So a call that has not returned can be ordered after all stores.
PageComparison ComparePage(const DirtyPage& page, std::string_view content, const pb::RecentChanges& changes,
                           std::span<const ByteInterval> ignored_ranges) {
  const std::vector<ByteHistory> histories = BuildHistories(page, changes);
  const bool has_unknown_changes = HasUnknownChanges(page, changes);
  PageComparison comparison;
  for (size_t index = 0; index < std::min(page.data.size(), content.size()); ++index) {
    const ByteHistory& history = histories[index];
    const bool is_changed = content[index] != page.snapshot[index] && (history.may_be_changed || has_unknown_changes);
    if (!history.is_overwritten && !is_changed) continue;
    const uint64_t offset = page.offset + index;
    const bool is_ignored =
        std::ranges::any_of(ignored_ranges, [&](const ByteInterval& range) { return range.Contains(offset); });
    if (history.is_overwritten || !is_ignored) AppendInterval({offset, offset + 1}, comparison.replaced_ranges);
    if (is_ignored) continue;
    // A store of the snapshot's value leaves no trace, and the stores of two mounts have no known order.
    const bool has_unordered_store = !history.is_overwritten && page.data[index] != page.snapshot[index];
    comparison.may_lose_store |=
        page.data[index] != content[index] && (history.has_returned || !history.may_be_changed || has_unordered_store);
  }
  return comparison;
}

}  // namespace firn
