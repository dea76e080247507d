#pragma once

#include "storage/scan_pacer.h"
#include "storage/shard_calls.h"

namespace firn {

// Of all shards together: a listing of 1.5 billion objects takes 8 hours.
inline constexpr int64_t kScannedRecordsPerSecond = 50'000;

// Awaits `handle_page` for each page of the objects that `shard` names, however long the shard is down. The FIDs
// are as in pb::ListObjectsRequest.
inline Task<> ScanObjects(ShardRouter& router, ShardId shard,
                          Function<Task<>(const pb::ListObjectsResponse&)> handle_page, Fid after_fid = 0,
                          Fid max_fid = 0) {
  pb::ListObjectsRequest request;
  request.set_after_fid(after_fid);
  request.set_max_fid(max_fid);
  do {
    const pb::ListObjectsResponse page = co_await CallUntilAnswered(router, shard, methods::kListObjects, request);
    co_await handle_page(page);
    request.set_after_fid(page.last_fid());
  } while (request.after_fid() != 0);
}

// Calls `visitor` for the objects of all shards, including those that the node's map does not have yet.
inline Task<> ScanAllObjects(ShardRouter& router, Function<void(const pb::ArchiveObject&)> visitor) {
  ScanPacer pacer(kScannedRecordsPerSecond);
  for (ShardId shard = kFirstShard; shard <= router.GetMap().open_shard_count(); ++shard) {
    co_await ScanObjects(router, shard, [&](const pb::ListObjectsResponse& page) {
      for (const pb::ArchiveObject& object : page.objects()) visitor(object);
      return pacer.ThrottleScan(page.scanned_count());
    });
    if (shard == router.GetMap().open_shard_count()) co_await router.GetMapClient().FetchLatestMap();
  }
}

}  // namespace firn
