// The part of OpenFiles that serves holes.
#include "client/open_files.h"

namespace firn {
namespace {

// The first offset from `offset` on that is of `kind`, or the end of the window.
uint64_t FindInWindow(const pb::Layout& layout, uint64_t offset, RangeKind kind) {
  if (kind == RangeKind::kData && offset < layout.released_length()) return offset;
  if (kind == RangeKind::kHole) offset = std::max(offset, layout.released_length());
  const auto get_end = [](const pb::Extent& extent) { return extent.offset() + extent.length(); };
  auto extent = std::ranges::upper_bound(layout.extents(), offset, {}, get_end);
  if (kind == RangeKind::kData)
    return extent == layout.extents().end() ? layout.end() : std::max(offset, extent->offset());
  for (; extent != layout.extents().end() && extent->offset() <= offset; ++extent) offset = get_end(*extent);
  return offset;
}

}  // namespace

Task<Result<std::optional<uint64_t>>> OpenFiles::FindRange(FileHandle handle, uint64_t offset, RangeKind kind) {
  const auto state = FindHandle(handle);
  FIRN_CO_RETURN_IF_ERROR(state);
  const Fid fid = (*state)->file->fid;
  const TimePoint deadline = GetNow() + kRequestTimeout;  // The kernel holds the inode's lock.
  FIRN_CO_RETURN_IF_ERROR(co_await FlushFile(fid, deadline, /*holds_lock=*/true));
  if (offset >= kMaxFileSize) co_return std::optional<uint64_t>();
  for (uint64_t position = offset;;) {
    const auto window = co_await context_.reader.GetLayout(fid, position, deadline);
    FIRN_CO_RETURN_IF_ERROR(window);
    const uint64_t size = (*window)->size;
    position = FindInWindow((*window)->layout, position, kind);
    if (position >= size) co_return kind == RangeKind::kHole&& offset < size ? std::optional(size) : std::nullopt;
    if (position < (*window)->layout.end()) co_return std::optional(position);
  }
}

Task<Status> OpenFiles::Allocate(FileHandle handle, pb::Allocate request) {
  const auto state = FindHandle(handle);
  FIRN_CO_RETURN_IF_ERROR(state);
  if (!(*state)->is_writable)
    co_return Status(pb::ACCESS_DENIED, fmt::format("handle {} is not open for writing", handle));
  File& file = *(*state)->file;
  const TimePoint deadline = GetNow() + kRequestTimeout;
  FIRN_CO_RETURN_IF_ERROR(co_await FlushFile(file.fid, deadline, /*holds_lock=*/true));
  request.set_fid(file.fid);
  pb::Mutation mutation;
  *mutation.mutable_allocate() = std::move(request);
  auto response = co_await context_.sessions.Mutate(Caller((*state)->GetWriter()), std::move(mutation), deadline);
  RecordFailedChange(file.fid, response.status());
  FIRN_CO_RETURN_IF_ERROR(response);
  context_.compactor.ObserveChange(response->attributes(), (*state)->GetWriter());
  file.writer.RecordOwnChange(*response);
  file.writer.ApplyUncommittedWrites(*response->mutable_attributes());
  co_return Status();
}

}  // namespace firn
