#include "fuse/kernel/cached_file.h"

#include <algorithm>

#include "common/check.h"

namespace firn {
namespace {

constexpr size_t kMaxFormerSizeCount = 1024;

}  // namespace

void CachedFile::AddHandle(const CachedHandle& handle) {
  FIRN_CHECK((open_count == 0) == (state == State::kClosed), "open_count is {}", open_count);
  ++open_count;
  writer_count += handle.is_writable ? 1 : 0;
  cached_writer_count += handle.is_writable && !handle.is_direct ? 1 : 0;
  has_direct_writer |= handle.is_writable && (handle.is_direct || handle.has_direct_flag);
  has_untraceable_writer |= handle.has_untraceable_writer;
  const State readable_state = handle.is_writable ? State::kMappable : State::kReadable;
  state = std::max(state, handle.is_readable ? readable_state : State::kWriteOnly);
}

void CachedFile::RemoveHandle(const CachedHandle& handle) {
  cached_writer_count -= handle.is_writable && !handle.is_direct ? 1 : 0;
  if (handle.is_writable && --writer_count == 0) former_sizes = {};
  has_untraceable_writer &= writer_count > 0;
  has_cached_append &= cached_writer_count > 0;
  if (--open_count == 0) state = State::kClosed;
  FIRN_CHECK(0 <= cached_writer_count && cached_writer_count <= writer_count && writer_count <= open_count,
             "{} cached writers, {} writers and {} handles", cached_writer_count, writer_count, open_count);
}

void CachedFile::ConfirmResize() {
  resizing_thread = 0;
  unconfirmed_size = 0;
  pending_size.reset();
}

void CachedFile::ConfirmThread(pid_t thread, TimePoint receive_time) {
  const auto is_processed = [&](const ResizingReply& reply) {
    return (reply.thread == thread && reply.send_time <= receive_time) ||
           reply.send_time + kMaxReplyProcessingTime < GetNow();
  };
  std::erase_if(resizing_replies, is_processed);
  if (thread != 0 && resizing_thread == thread &&
      std::ranges::find(resizing_replies, thread, &ResizingReply::thread) == resizing_replies.end()) {
    ConfirmResize();
  }
  if (thread != 0 && writing_thread == thread) {
    min_size = std::max(min_size, std::exchange(written_end, 0));
  }
}

void CachedFile::ConfirmOpen(uint64_t open_version) {
  if (pending_version == open_version) cached_version = open_version;
}

void CachedFile::RecordFormerSize(uint64_t new_size) {
  const uint64_t size = std::max(min_size, written_end);
  if (new_size <= size || writer_count == 0) return;
  if (!former_sizes.empty() && former_sizes.back() == size) return;
  while (former_sizes.size() >= kMaxFormerSizeCount) former_sizes.erase(former_sizes.begin());
  former_sizes.push_back(size);
}

void CachedFile::RecordShrink(uint64_t size) {
  min_size = std::min(min_size, size);
  written_end = 0;
  ++shrink_count;
  lowest_size = std::min(lowest_size, size);
}

void CachedFile::AddResizingReply(pid_t thread, bool precedes_writes) {
  const ResizingReply reply = {thread, GetNow(), precedes_writes};
  const auto previous = std::ranges::find(resizing_replies, thread, &ResizingReply::thread);
  if (previous != resizing_replies.end()) {
    *previous = reply;
  } else {
    resizing_replies.push_back(reply);
  }
}

// An untraceable caller's write at a former size would count as a possible append.
bool CachedFile::NeedsLockToGrow() const { return has_cached_append || has_untraceable_writer; }

// This mount's own commits change the version too, and leave its pages valid.
bool CachedFile::HasStalePages(uint64_t data_version) const {
  if (open_count == 0 || !has_pages) return false;
  return is_marked_stale ||
         (!was_written && !IsMappable() && cached_version != data_version && pending_version != data_version);
}

bool CachedFile::IsSizeOutdated() const {
  const FileVersion& version = announced_version;
  if (!HasReader()) return false;
  // A truncation sets min_size even if its update has not ended.
  if (version.size <= min_size) return update_size > 0 && version.data_version > size_version;
  return IsUpdating() || version.data_version > size_version;
}

bool CachedFile::IsSafeFill(const PageFill& fill, uint64_t end) const {
  if (end < fill.offset + fill.length && end < GetSizeBound()) return false;
  const std::optional<uint64_t> size = pending_size;
  return !size || *size % GetPageSize() == 0 || *size < fill.offset || end <= *size;
}

}  // namespace firn
