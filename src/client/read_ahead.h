#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "client/file_context.h"

namespace firn {

// The extents of `layout` that overlap [offset, end).
std::vector<pb::Extent> SelectExtents(const pb::Layout& layout, uint64_t offset, uint64_t end);

// The first offset in [offset, end) whose byte is only in the archive, or `end`.
uint64_t FindReleasedOffset(const pb::Layout& layout, uint64_t offset, uint64_t end);

// Reads resident data for one handle, and prefetches ahead of a sequential reader. The window grows with the length of
// the sequential run. Prefetched data is used only while the file's data_version is unchanged.
class ReadAhead {
 public:
  explicit ReadAhead(FileContext& context) : context_(context) {}

  // [offset, end) is within `window` and not released. Errors are those of ChunkClient::ReadChunk.
  Task<Result<std::string>> Read(const LayoutWindow& window, uint64_t offset, uint64_t end, TimePoint deadline);

 private:
  struct Segment {
    Segment(ByteBudget& budget, uint64_t offset, uint64_t end);
    ~Segment() { budget.Release(end - offset); }

    ByteBudget& budget;
    const uint64_t offset;
    const uint64_t end;
    std::optional<Result<std::string>> data;
    Notifier fetched;
    TaskScope fetch;
  };
  using Segments = std::deque<std::shared_ptr<Segment>>;

  void TrackAccess(uint64_t data_version, uint64_t offset, uint64_t end);
  void Prefetch(const LayoutWindow& window, uint64_t offset, uint64_t end);
  static Task<> FetchSegment(FileContext& context, Segment& segment, std::vector<pb::Extent> extents);
  // Returns nothing if the segments do not cover the range or were not fetched by `deadline`.
  Task<std::optional<std::string>> CopyFromSegments(uint64_t offset, uint64_t end, TimePoint deadline);

  FileContext& context_;
  Segments segments_;  // Contiguous.
  uint64_t data_version_ = 0;
  uint64_t next_offset_ = 0;
  uint64_t sequential_byte_count_ = 0;
  uint64_t run_read_count_ = 0;
};

}  // namespace firn
