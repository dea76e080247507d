#pragma once

#include <map>

#include "client/client.h"
#include "fuse/kernel/page_cache.h"

namespace firn {

// Brings the pages and sizes of open files up to date after an attach. The shard has reported no change while this
// mount had no session, and a new leader does not know the revocations that its predecessor had yet to deliver.
class ContentTracker {
 public:
  ContentTracker(Client& client, PageCache& page_cache) : client_(client), page_cache_(page_cache) {}

  void StartShardRefresh(ShardId shard) {
    refreshes_[shard].CancelAll();
    refreshes_[shard].Spawn(RefreshFiles(shard));
  }

  bool IsIdle() const {
    return std::ranges::all_of(refreshes_, [](const auto& entry) { return entry.second.GetTaskCount() == 0; });
  }

 private:
  Task<> RefreshFiles(ShardId shard) {
    for (const Fid fid : page_cache_.files.ListReadableFiles(shard)) {
      const Result<InodeInfo> inode = co_await client_.GetAttributes(Caller(), fid);
      if (!inode.ok()) continue;
      co_await page_cache_.updater.FollowVersion(fid, {inode->attributes.size(), inode->attributes.data_version()},
                                                 /*drops_stale_pages=*/true);
    }
  }

  Client& client_;
  PageCache& page_cache_;
  std::map<ShardId, TaskScope> refreshes_;
};

}  // namespace firn
