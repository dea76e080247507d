#include "fuse/kernel/content_invalidator.h"

#include "common/lease_terms.h"

namespace firn {
namespace {

// The other mount's call waits meanwhile, and a writeback or a write of this one may be waiting for that.
constexpr Duration kContentInvalidationTimeout = 50ms;
// For pages that no request of this mount keeps locked. The shard waits for half of a session lease.
constexpr Duration kRangeInvalidationTimeout = 400ms;
// The session lease is not renewed until a query is answered.
constexpr Duration kPageQueryTimeout = 100ms;

}  // namespace

// An invalidation stops at each locked or dirty page until a fill or a writeback has ended, which may be waiting for
// this acknowledgement. So the changed pages are dropped separately: a store to an outdated page could restore a byte
// of its snapshot, and would then not be written.
Task<pb::PageState> ContentInvalidator::InvalidateContent(Fid fid, FileVersion version,
                                                          std::vector<pb::ByteRange> changed_ranges) {
  const bool has_reader = files_.IsOpen(fid) && files_.GetOpenFile(fid).HasReader();
  if (!has_reader && version.data_version != 0) files_.RecordUnappliedVersion(fid, version);
  if (!files_.IsOpen(fid)) co_return pb::PageState();
  UpdatePageState(fid);
  FileVersion& announced = files_.GetOpenFile(fid).announced_version;
  if (has_reader && version.data_version > announced.data_version) {
    announced = version;
    if (files_.GetOpenFile(fid).HasAnnouncedTruncation() && truncated_fids_.insert(fid).second)
      tasks_.Spawn(LowerSize(fid));
  }
  std::optional<Future<int>>& latest_drop = files_.GetOpenFile(fid).content_drop;
  if (std::exchange(files_.GetOpenFile(fid).has_new_pages, false))
    latest_drop = notifier_.StartPageInvalidation(fid, 0, 0);
  const std::optional<Future<int>> drop = latest_drop;
  const auto has_pages = [&] { return drop && !drop->IsReady(); };
  std::vector<RangeDrop> range_drops;
  if (has_pages() && files_.MayBeMappedForWriting(fid)) range_drops = StartRangeDrops(fid, changed_ranges);
  std::ranges::copy(range_drops, std::back_inserter(files_.GetOpenFile(fid).range_drops));
  TaskScope raise;
  if (has_reader && version.size > files_.GetOpenFile(fid).min_size) {
    // A ResizeCall reads the attributes, and so waits for this acknowledgement.
    (files_.GetOpenFile(fid).NeedsLockToGrow() ? tasks_ : raise)
        .Spawn(updater_.FollowVersion(fid, version, /*drops_stale_pages=*/false));
  }
  for (const TimePoint start_time = GetNow(); files_.IsOpen(fid); co_await Sleep(ResizeCall::kPollInterval)) {
    const CachedFile& file = files_.GetOpenFile(fid);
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
  if (raise.GetTaskCount() > 0) tasks_.Spawn(updater_.FollowVersion(fid, version, /*drops_stale_pages=*/false));
  co_return UpdatePageState(fid);
}

// A call that is already running may have read an older size.
Task<> ContentInvalidator::LowerSize(Fid fid) {
  for (int call_count = 0; call_count < 2; ++call_count) {
    const Future<int> result = resizer_.StartResize(fid);
    while (!result.IsReady()) co_await files_.GetNotifier().Wait();
    if (!files_.IsOpen(fid) || !files_.GetOpenFile(fid).HasAnnouncedTruncation()) break;
  }
  truncated_fids_.erase(fid);
}

Task<pb::PageState> ContentInvalidator::WaitForContent(Fid fid) {
  TaskScope raise;
  const TimePoint start_time = GetNow();
  while (UpdatePageState(fid).is_outdated()) {
    CachedFile& file = files_.GetOpenFile(fid);
    if (GetNow() >= start_time + kPageQueryTimeout) {
      file.outdated_time = file.outdated_time.value_or(start_time);
      break;
    }
    // An earlier FollowVersion may have timed out behind another update.
    if (file.IsSizeOutdated() && !file.IsUpdating() && raise.GetTaskCount() == 0)
      raise.Spawn(updater_.FollowVersion(fid, file.announced_version, /*drops_stale_pages=*/false));
    co_await Sleep(std::max<Duration>(ResizeCall::kPollInterval, (GetNow() - start_time) / 4));
  }
  co_return UpdatePageState(fid);
}

// A partly changed page is the one that this mount is likely to have stored to as well. The last one delays no other.
std::vector<RangeDrop> ContentInvalidator::StartRangeDrops(Fid fid, const std::vector<pb::ByteRange>& ranges) {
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
bool ContentInvalidator::IsWaitingForRequest(const CachedFile& file, const RangeDrop& drop) {
  const auto is_overlapping = [&](const PageFill& pages) {
    return pages.offset < drop.end && drop.begin < pages.offset + pages.length;
  };
  return std::ranges::any_of(file.running_fills, is_overlapping) ||
         std::ranges::any_of(file.running_writebacks, is_overlapping);
}

pb::PageState ContentInvalidator::UpdatePageState(Fid fid) {
  pb::PageState state;
  if (!files_.IsOpen(fid)) return state;
  CachedFile& file = files_.GetOpenFile(fid);
  std::erase_if(file.range_drops, [](const RangeDrop& drop) { return drop.result.IsReady(); });
  const bool can_grow = !file.NeedsLockToGrow() || !file.has_failed_resize;
  const bool is_dropping = file.content_drop && !file.content_drop->IsReady();
  // Without range drops, a changed page can be behind one that a fill keeps locked.
  const bool has_changed_pages = !file.range_drops.empty() || (is_dropping && !files_.MayBeMappedForWriting(fid));
  // LowerSize needs the inode's lock, which a write can hold until its timeout.
  const bool is_lowering_size = truncated_fids_.contains(fid) && !file.has_running_write;
  const bool is_outdated = has_changed_pages || is_lowering_size || (can_grow && file.IsSizeOutdated());
  if (!is_outdated) file.outdated_time.reset();
  state.set_has_pages(file.IsMappable() && is_dropping);
  // An update that is stuck delays only the first changes.
  state.set_is_outdated(is_outdated && (!file.outdated_time || GetNow() < *file.outdated_time + kOutdatedPagesTimeout));
  return state;
}

}  // namespace firn
