#include "fuse/kernel/page_cache.h"

#include <sys/stat.h>

namespace firn {
namespace {

// The invalidation waits for running reads and writes of these pages, and its caller may hold a directory's lock.
constexpr Duration kInvalidationTimeout = 1s;

// Longer than the kernel caches a name, so that a later open begins with a lookup.
constexpr Duration kSizeSettleDuration = 1200ms;

}  // namespace

bool PageCache::RecordOpen(const pb::Attributes& attributes) {
  OpenFile& file = open_files_[attributes.fid()];
  if (const uint64_t* closed_version = closed_versions_.Find(attributes.fid())) {
    file.cached_version = *closed_version;
    file.has_pages = true;
    closed_versions_.Erase(attributes.fid());
  }
  if (file.open_count++ == 0) file.size = file.confirmed_size = attributes.size();
  if (file.cached_version == attributes.data_version()) return true;
  file.cached_version = kUnknownVersion;
  file.pending_version = attributes.data_version();
  return false;
}

PageCache::OpenFile& PageCache::ConfirmOpen(Fid fid, uint64_t open_version) {
  OpenFile& file = open_files_.at(fid);
  if (file.pending_version == open_version) file.cached_version = open_version;
  return file;
}

void PageCache::RecordPageFill(Fid fid, uint64_t open_version) { ConfirmOpen(fid, open_version).has_pages = true; }

void PageCache::RecordClose(Fid fid, uint64_t open_version) {
  OpenFile& file = ConfirmOpen(fid, open_version);
  if (--file.open_count > 0) return;
  if (file.has_pages && file.cached_version != kUnknownVersion) closed_versions_.Update(fid) = file.cached_version;
  open_files_.erase(fid);
}

void PageCache::RecordWrite(Fid fid, uint64_t end, bool is_direct) {
  OpenFile& file = open_files_.at(fid);
  file.cached_version = file.pending_version = kUnknownVersion;
  file.size = std::max(file.size, end);
  file.confirmed_size = std::max(file.confirmed_size, end);
  file.has_pages |= !is_direct;
  file.was_changed = true;
  file.has_failed_write = false;
  if (ReportedSize* reported = reported_sizes_.Find(fid)) reported->size = std::max(reported->size, end);
}

bool PageCache::RecordTruncate(Fid fid) {
  const auto file = open_files_.find(fid);
  if (file == open_files_.end()) return false;
  file->second.was_changed = true;
  return std::exchange(file->second.has_failed_write, false);
}

void PageCache::RecordSize(const pb::Attributes& attributes) {
  if (!S_ISREG(attributes.mode())) return;
  const ReportedSize* previous = reported_sizes_.Find(attributes.fid());
  if (previous != nullptr && previous->size == attributes.size()) return;
  const TimePoint settle_time = previous != nullptr ? GetNow() + kSizeSettleDuration : TimePoint();
  reported_sizes_.Update(attributes.fid()) = {attributes.size(), settle_time};
}

bool PageCache::IsBeingChanged(Fid fid) {
  const auto file = open_files_.find(fid);
  const ReportedSize* reported = reported_sizes_.Find(fid);
  return (file != open_files_.end() && file->second.was_changed) ||
         (reported != nullptr && GetNow() < reported->settle_time);
}

Task<> PageCache::DropOverwrittenPages(Fid fid, uint64_t offset, uint64_t length) {
  const OpenFile& file = open_files_.at(fid);
  // If only this descriptor is open and it cannot be mapped, the next open drops the pages.
  const bool may_be_read = file.open_count > 1 || file.may_have_dirty_pages;
  if (file.has_pages && may_be_read)
    co_await notifier_.InvalidatePages(fid, offset, GetNow() + kInvalidationTimeout, length);
}

Task<> PageCache::DropPagesForAppend(Fid fid) {
  const OpenFile file = open_files_.at(fid);
  if (!file.has_pages) co_return;
  co_await notifier_.InvalidatePages(fid, file.size / kPageSize * kPageSize, GetNow() + kInvalidationTimeout);
}

// The kernel writes a dirty page before it drops it.
Task<> PageCache::WriteBack(Fid fid, TimePoint deadline) {
  const OpenFile& file = open_files_.at(fid);
  if (file.has_pages && file.may_have_dirty_pages) co_await notifier_.InvalidatePages(fid, 0, deadline);
}

Task<> PageCache::Revalidate(Fid fid, uint64_t data_version) {
  OpenFile& file = open_files_.at(fid);
  if (file.cached_version == data_version) co_return;
  file.cached_version = kUnknownVersion;
  file.pending_version = data_version;
  if (file.has_pages) co_await notifier_.InvalidatePages(fid, 0, kNoDeadline);
  ConfirmOpen(fid, data_version);
}

bool PageCache::HasConfirmedSize(const pb::Attributes& attributes) const {
  return open_files_.at(attributes.fid()).confirmed_size >= attributes.size();
}

Task<> PageCache::RaiseSize(Fid fid, uint64_t last_offset, char last_byte) {
  if (open_files_.at(fid).confirmed_size > last_offset) co_return;  // A write has overtaken the byte.
  open_files_.at(fid).has_pages = true;
  co_await notifier_.StoreByte(fid, last_offset, last_byte);
  // A write may have raced the store.
  co_await notifier_.InvalidatePages(fid, last_offset, kNoDeadline);
  OpenFile& file = open_files_.at(fid);
  file.size = std::max(file.size, last_offset + 1);
  file.confirmed_size = std::max(file.confirmed_size, last_offset + 1);
}

bool PageCache::HasStaleLastPage(const pb::Attributes& attributes) const {
  const auto file = open_files_.find(attributes.fid());
  return file != open_files_.end() && file->second.size != attributes.size();
}

Task<> PageCache::DropStaleLastPage(Fid fid, uint64_t new_size) {
  open_files_.at(fid).confirmed_size = std::min(open_files_.at(fid).confirmed_size, new_size);
  const OpenFile file = open_files_.at(fid);
  if (file.has_pages) {
    // After a shrink, any page may be from before a truncate and rewrite.
    const uint64_t offset = new_size > file.size ? file.size / kPageSize * kPageSize : 0;
    co_await notifier_.InvalidatePages(fid, offset, GetNow() + kInvalidationTimeout);
  }
  if (const auto current = open_files_.find(fid); current != open_files_.end()) current->second.size = new_size;
}

}  // namespace firn
