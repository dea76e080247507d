#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "proto/meta.pb.h"

// Compares a dirty page with the changes that have bypassed it. See journal/outdated-dirty-pages.md.
namespace firn {

// The bytes [begin, end) of a file or of a buffer.
struct ByteInterval {
  uint64_t begin = 0;
  uint64_t end = 0;

  bool Contains(uint64_t position) const { return begin <= position && position < end; }
  bool Overlaps(const ByteInterval& other) const { return begin < other.end && other.begin < end; }
  bool operator==(const ByteInterval&) const = default;
};

// Appends `interval` to ascending `intervals`, and joins it with the last one if they are adjacent.
void AppendInterval(ByteInterval interval, std::vector<ByteInterval>& intervals);

struct DirtyPage {
  uint64_t offset = 0;
  std::string_view data;      // As the kernel has sent it.
  std::string_view snapshot;  // Without the stores since its last writeback.
  uint64_t data_version = 0;  // Of its fill; 0 if that is unknown.
  // This mount has changed a part of its range without going through the page.
  bool is_bypassed = false;
};

struct PageComparison {
  std::vector<ByteInterval> replaced_ranges;  // Of the file. Another mount's bytes must stay there.
  // A store in `replaced_ranges` may have followed the other mount's change, and is then lost.
  bool may_lose_store = false;
};

// False if `changes` prove that no other mount has changed the range of `page` since its fill.
bool MayBeOutdated(const DirtyPage& page, const pb::RecentChanges& changes);

// `content` is what the file has in the range of `page`, up to its size. The bytes in `ignored_ranges` belong to this
// mount's own running or failed writes, so their content shows nothing.
PageComparison ComparePage(const DirtyPage& page, std::string_view content, const pb::RecentChanges& changes,
                           std::span<const ByteInterval> ignored_ranges);

}  // namespace firn
