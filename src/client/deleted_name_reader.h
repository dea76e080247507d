#pragma once

#include <compare>
#include <deque>
#include <string>
#include <vector>

#include "cluster/shard_router.h"
#include "proto/undelete.pb.h"

namespace firn {

// Lists the deleted names of some directories. A record is on the shard of its inode, so this merges the listings of
// all shards that the router's map shows as open. It checks no permission.
class DeletedNameReader {
 public:
  // The records of one name, in no particular order.
  using Generations = std::vector<pb::DeletedName>;

  // `filter` has the names and the FID to list, if any.
  DeletedNameReader(ShardRouter& router, const std::vector<Fid>& directories, const pb::ListDeletedRequest& filter);

  // The next names in byte order. Empty at the end.
  Task<Result<std::vector<Generations>>> ReadNext();

  // The DELETION_GAP records of the directories, once ReadNext has succeeded.
  std::vector<pb::DeletedName> ListGaps() const;

 private:
  struct Stream {
    ShardId shard = 0;
    pb::ListDeletedRequest request;
    std::deque<pb::DeletedName> names;
    bool has_ended = false;
    pb::DeletedName gap;
  };

  Task<Status> RefillStream(Stream& stream);

  ShardRouter& router_;
  std::vector<Stream> streams_;
};

// One shard's log orders its own records, and those of each of its directories. Others are unordered.
std::partial_ordering CompareByLog(const pb::DeletedName& first, const pb::DeletedName& second);
// Uses the wall times for records that no log orders.
bool IsOlder(const pb::DeletedName& first, const pb::DeletedName& second);

}  // namespace firn
