// The part of PageCache that passes on other mounts' changes before any request. Mappings, sendfile(2), splice(2) and
// copy_file_range(2) use the kernel's pages and size without one.
#include "fuse/kernel/page_cache.h"

namespace firn {
namespace {

// The other mount's call waits meanwhile, and a writeback or a write of this one may be waiting for that.
constexpr Duration kContentInvalidationTimeout = 50ms;
constexpr Duration kVersionUpdateTimeout = 1s;

}  // namespace

// A running fill keeps its pages locked, and may be waiting for the change to become visible.
Task<> PageCache::InvalidateContent(Fid fid, FileVersion version) {
  const bool has_reader = IsOpen(fid) && open_files_.at(fid).has_reader;
  if (!has_reader && version.data_version != 0) unapplied_versions_.Update(fid) = version;
  if (!IsOpen(fid)) co_return;
  Future<int> drop;
  if (std::exchange(open_files_.at(fid).has_new_pages, false)) {
    drop = notifier_.StartPageInvalidation(fid, 0, 0);
  } else {
    drop.Set(0);
  }
  TaskScope raise;
  if (has_reader && version.size > open_files_.at(fid).min_size) {
    // A ResizeCall reads the attributes, and so waits for this acknowledgement.
    (NeedsLockToGrow(open_files_.at(fid)) ? updates_ : raise)
        .Spawn(FollowVersion(fid, version, /*drops_stale_pages=*/false));
  }
  const TimePoint deadline = GetNow() + kContentInvalidationTimeout;
  while (IsOpen(fid) && open_files_.at(fid).running_fills.empty() && GetNow() < deadline) {
    // Two mounts that write to the last page would wait for each other at every write.
    if (drop.IsReady() && (raise.GetTaskCount() == 0 || open_files_.at(fid).has_partial_write)) break;
    co_await Sleep(ResizeCall::kPollInterval);
  }
  if (raise.GetTaskCount() > 0) updates_.Spawn(FollowVersion(fid, version, /*drops_stale_pages=*/false));
}

// A hidden caller's write at a former size would count as a possible append.
bool PageCache::NeedsLockToGrow(const File& file) { return file.has_cached_append || file.has_hidden_writer; }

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
