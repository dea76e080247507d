#include "client/read_ahead.h"

#include <algorithm>
#include <ranges>

#include <absl/cleanup/cleanup.h>

namespace firn {
namespace {

constexpr uint64_t kMinSegmentSize = 256 * kKiB;
constexpr uint64_t kMaxSegmentSize = 2 * kMiB;
constexpr uint64_t kMaxWindowSize = 16 * kMiB;

// The kernel's asynchronous reads of a sequential run may arrive out of order by this much.
constexpr uint64_t kReorderDistance = 256 * kKiB;

// Random reads of a small file are often that close, so a run that is not contiguous needs this many reads.
constexpr uint32_t kMinNearReadCount = 4;

auto GetOverlappingExtents(const pb::Layout& layout, uint64_t offset, uint64_t end) {
  const auto& extents = layout.extents();
  const auto first = std::partition_point(extents.begin(), extents.end(), [&](const pb::Extent& extent) {
    return extent.offset() + extent.length() <= offset;
  });
  return std::pair(first, std::partition_point(first, extents.end(),
                                               [&](const pb::Extent& extent) { return extent.offset() < end; }));
}

Task<Result<std::string>> ReadExtents(FileContext& context, std::vector<pb::Extent> extents, uint64_t offset,
                                      uint64_t length, TimePoint deadline) {
  bool is_complete = false;
  context.prefetch_window.BeginRead(length);
  const absl::Cleanup end_read = [&, start_time = GetNow()] {
    context.prefetch_window.EndRead(length, GetNow() - start_time, is_complete);
  };
  Result<std::string> data = co_await context.chunks.ReadExtents(std::move(extents), offset, length, deadline);
  is_complete = data.ok();
  co_return data;
}

}  // namespace

std::vector<pb::Extent> SelectExtents(const pb::Layout& layout, uint64_t offset, uint64_t end) {
  const auto [first, last] = GetOverlappingExtents(layout, offset, end);
  return {first, last};
}

uint64_t FindReleasedOffset(const pb::Layout& layout, uint64_t offset, uint64_t end) {
  const uint64_t released_end = std::min(end, layout.released_length());
  if (offset >= released_end) return end;
  auto [extent, last] = GetOverlappingExtents(layout, offset, released_end);
  for (; extent != last && extent->offset() <= offset; ++extent) offset = extent->offset() + extent->length();
  return offset < released_end ? offset : end;
}

ReadAhead::Segment::Segment(ByteBudget& budget, uint64_t offset, uint64_t end)
    : budget(budget), offset(offset), end(end) {
  budget.Charge(end - offset);
}

Task<Result<std::string>> ReadAhead::Read(const LayoutWindow& window, uint64_t offset, uint64_t end,
                                          TimePoint deadline) {
  const bool is_contiguous = offset == next_offset_;
  TrackAccess(window.data_version, offset, end);
  if (run_read_count_ >= (is_contiguous ? 2 : kMinNearReadCount)) Prefetch(window, offset, end);
  if (std::optional<std::string> data = co_await CopyFromSegments(offset, end, deadline)) co_return std::move(*data);
  co_return co_await ReadExtents(context_, SelectExtents(window.layout, offset, end), offset, end - offset, deadline);
}

void ReadAhead::TrackAccess(uint64_t data_version, uint64_t offset, uint64_t end) {
  const bool is_sequential = offset <= next_offset_ + kReorderDistance && next_offset_ <= end + kReorderDistance;
  if (!is_sequential || data_version != data_version_) {
    segments_.clear();
    sequential_byte_count_ = next_offset_ = run_read_count_ = 0;
  }
  data_version_ = data_version;
  ++run_read_count_;
  sequential_byte_count_ += end - offset;
  next_offset_ = std::max(next_offset_, end);
  while (!segments_.empty() && segments_.front()->end + kReorderDistance <= offset) segments_.pop_front();
}

void ReadAhead::Prefetch(const LayoutWindow& window, uint64_t offset, uint64_t end) {
  if (!segments_.empty() && segments_.back()->end < offset) segments_.clear();
  const uint64_t window_size = std::clamp(2 * sequential_byte_count_, kMinSegmentSize, kMaxWindowSize);
  const uint64_t segment_size = std::clamp(std::bit_floor(window_size / 4), kMinSegmentSize, kMaxSegmentSize);
  const uint64_t limit = std::min(window.size, window.layout.end());
  uint64_t start = segments_.empty() ? offset : segments_.back()->end;
  while (start < std::min(limit, end + window_size) && context_.read_ahead_budget.CanCharge(segment_size) &&
         context_.prefetch_window.HasCapacity()) {
    const uint64_t aligned_end = (start / segment_size + 1) * segment_size;
    const uint64_t segment_end = FindReleasedOffset(window.layout, start, std::min(limit, aligned_end));
    if (segment_end == start) break;
    Segment& segment =
        *segments_.emplace_back(std::make_shared<Segment>(context_.read_ahead_budget, start, segment_end));
    segment.fetch.Spawn(FetchSegment(context_, segment, SelectExtents(window.layout, start, segment_end)));
    start = segment_end;
  }
}

Task<> ReadAhead::FetchSegment(FileContext& context, Segment& segment, std::vector<pb::Extent> extents) {
  segment.data = co_await ReadExtents(context, std::move(extents), segment.offset, segment.end - segment.offset,
                                      GetNow() + kFileIoTimeout);
  segment.fetched.NotifyAll();
}

Task<std::optional<std::string>> ReadAhead::CopyFromSegments(uint64_t offset, uint64_t end, TimePoint deadline) {
  if (segments_.empty() || offset < segments_.front()->offset || end > segments_.back()->end) co_return std::nullopt;
  // A concurrent read may drop the segments while this one waits.
  std::vector<std::shared_ptr<Segment>> sources;
  for (const auto& segment : segments_) {
    if (segment->offset < end && offset < segment->end) sources.push_back(segment);
  }
  std::string data;
  data.reserve(end - offset);
  for (const auto& segment : sources) {
    if (!segment->data && !co_await segment->fetched.Wait(deadline)) co_return std::nullopt;
    if (!segment->data->ok()) {
      segments_.clear();
      co_return std::nullopt;
    }
    const uint64_t start = offset + data.size();
    data.append(**segment->data, start - segment->offset, end - start);
  }
  co_return data;
}

}  // namespace firn
