// The part of PageCache that passes on other mounts' changes before any request. Mappings, sendfile(2), splice(2) and
// copy_file_range(2) use the kernel's pages and size without one.
#include "common/lease_terms.h"
#include "fuse/kernel/page_cache.h"

namespace firn {
namespace {

// The other mount's call waits meanwhile, and a writeback or a write of this one may be waiting for that.
constexpr Duration kContentInvalidationTimeout = 50ms;
// For pages that no request of this mount keeps locked. The shard waits for half of a session lease.
constexpr Duration kRangeInvalidationTimeout = 400ms;
constexpr Duration kVersionUpdateTimeout = 1s;
// The session lease is not renewed until a query is answered.
constexpr Duration kPageQueryTimeout = 100ms;

}  // namespace

void PageCache::EndWriteBack(Fid fid, const Fill& pages) {
  std::vector<Fill>& writebacks = open_files_.at(fid).running_writebacks;
  const auto position = std::ranges::find(writebacks, pages);
  if (position != writebacks.end()) writebacks.erase(position);
}

// A partly changed page is the one that this mount is likely to have stored to as well. The last one delays no other.
std::vector<PageCache::RangeDrop> PageCache::StartRangeDrops(Fid fid, const std::vector<pb::ByteRange>& ranges) {
  const uint64_t page_size = GetPageSize();
  std::vector<RangeDrop> drops;
  for (const pb::ByteRange& range : ranges) {
    const uint64_t begin = range.offset() / page_size * page_size;
    const uint64_t end = (range.offset() + range.length() + page_size - 1) / page_size * page_size;
    const uint64_t middle = range.offset() == begin ? begin : begin + page_size;
    if (begin < middle) drops.push_back({begin, middle, notifier_.StartPageInvalidation(fid, begin, page_size)});
    if (middle < end) drops.push_back({middle, end, notifier_.StartPageInvalidation(fid, middle, end - middle)});
  }
  return drops;
}

// Such a request may be waiting for the change to become visible. Its page cannot be stored to meanwhile.
bool PageCache::IsWaitingForRequest(const File& file, const RangeDrop& drop) {
  const auto is_overlapping = [&](const Fill& pages) {
    return pages.offset < drop.end && drop.begin < pages.offset + pages.length;
  };
  return std::ranges::any_of(file.running_fills, is_overlapping) ||
         std::ranges::any_of(file.running_writebacks, is_overlapping);
}

// An invalidation stops at each locked or dirty page until a fill or a writeback has ended, which may be waiting for
// this acknowledgement. So the changed pages are dropped separately: a store to an outdated page could restore a byte
// of its snapshot, and would then not be written.
Task<pb::PageState> PageCache::InvalidateContent(Fid fid, FileVersion version,
                                                 std::vector<pb::ByteRange> changed_ranges) {
  const bool has_reader = IsOpen(fid) && open_files_.at(fid).has_reader;
  if (!has_reader && version.data_version != 0) unapplied_versions_.Update(fid) = version;
  if (!IsOpen(fid)) co_return pb::PageState();
  UpdatePageState(fid);
  FileVersion& announced = open_files_.at(fid).announced_version;
  if (has_reader && version.data_version > announced.data_version) announced = version;
  std::optional<Future<int>>& latest_drop = open_files_.at(fid).content_drop;
  if (std::exchange(open_files_.at(fid).has_new_pages, false)) latest_drop = notifier_.StartPageInvalidation(fid, 0, 0);
  const std::optional<Future<int>> drop = latest_drop;
  const auto has_pages = [&] { return drop && !drop->IsReady(); };
  std::vector<RangeDrop> range_drops;
  if (has_pages() && MayBeMappedForWriting(fid)) range_drops = StartRangeDrops(fid, changed_ranges);
  std::ranges::copy(range_drops, std::back_inserter(open_files_.at(fid).range_drops));
  TaskScope raise;
  if (has_reader && version.size > open_files_.at(fid).min_size) {
    // A ResizeCall reads the attributes, and so waits for this acknowledgement.
    (NeedsLockToGrow(open_files_.at(fid)) ? updates_ : raise)
        .Spawn(FollowVersion(fid, version, /*drops_stale_pages=*/false));
  }
  for (const TimePoint start_time = GetNow(); IsOpen(fid); co_await Sleep(ResizeCall::kPollInterval)) {
    const File& file = open_files_.at(fid);
    const auto is_running = [&](const RangeDrop& range_drop) {
      return !range_drop.result.IsReady() && !IsWaitingForRequest(file, range_drop);
    };
    const Duration range_timeout = file.has_partial_write ? kContentInvalidationTimeout : kRangeInvalidationTimeout;
    if (has_pages() && GetNow() < start_time + range_timeout && std::ranges::any_of(range_drops, is_running)) continue;
    if (!file.running_fills.empty() || GetNow() >= start_time + kContentInvalidationTimeout) break;
    // Two mounts that write to the last page would wait for each other at every write.
    if ((!has_pages() || (!range_drops.empty() && !file.running_writebacks.empty())) &&
        (raise.GetTaskCount() == 0 || file.has_partial_write)) {
      break;
    }
  }
  if (raise.GetTaskCount() > 0) updates_.Spawn(FollowVersion(fid, version, /*drops_stale_pages=*/false));
  co_return UpdatePageState(fid);
}

bool PageCache::IsSizeOutdated(const File& file) {
  const FileVersion& version = file.announced_version;
  return file.has_reader && version.size > file.min_size &&
         (file.is_updating || version.data_version > file.size_version);
}

pb::PageState PageCache::UpdatePageState(Fid fid) {
  pb::PageState state;
  if (!IsOpen(fid)) return state;
  File& file = open_files_.at(fid);
  std::erase_if(file.range_drops, [](const RangeDrop& drop) { return drop.result.IsReady(); });
  const bool can_grow = !NeedsLockToGrow(file) || !file.has_failed_resize;
  const bool is_outdated = !file.range_drops.empty() || (can_grow && IsSizeOutdated(file));
  if (!is_outdated) file.outdated_time.reset();
  state.set_has_pages(file.may_have_dirty_pages && file.content_drop && !file.content_drop->IsReady());
  // An update that is stuck delays only the first changes.
  state.set_is_outdated(is_outdated && (!file.outdated_time || GetNow() < *file.outdated_time + kOutdatedPagesTimeout));
  return state;
}

Task<pb::PageState> PageCache::WaitForContent(Fid fid) {
  TaskScope raise;
  const TimePoint start_time = GetNow();
  while (UpdatePageState(fid).is_outdated()) {
    File& file = open_files_.at(fid);
    if (GetNow() >= start_time + kPageQueryTimeout) {
      file.outdated_time = file.outdated_time.value_or(start_time);
      break;
    }
    // An earlier FollowVersion may have timed out behind another update.
    if (IsSizeOutdated(file) && !file.is_updating && raise.GetTaskCount() == 0)
      raise.Spawn(FollowVersion(fid, file.announced_version, /*drops_stale_pages=*/false));
    co_await Sleep(ResizeCall::kPollInterval);
  }
  co_return UpdatePageState(fid);
}

// An untraceable caller's write at a former size would count as a possible append.
bool PageCache::NeedsLockToGrow(const File& file) { return file.has_cached_append || file.has_untraceable_writer; }

Task<> PageCache::FollowVersion(Fid fid, FileVersion version, bool drops_stale_pages) {
  if (!IsOpen(fid)) co_return;
  if (NeedsLockToGrow(open_files_.at(fid))) {
    co_await RaiseSizeUnderInodeLock(fid, version.size);
    if (!drops_stale_pages) co_return;
  }
  co_await Synchronize(fid, version.size, version.data_version, drops_stale_pages, GetNow() + kVersionUpdateTimeout);
}

std::vector<Fid> PageCache::ListReadableFiles(ShardId shard) const {
  std::vector<Fid> fids;
  for (const auto& [fid, file] : open_files_) {
    if (GetShard(fid) == shard && file.has_reader) fids.push_back(fid);
  }
  return fids;
}

}  // namespace firn
