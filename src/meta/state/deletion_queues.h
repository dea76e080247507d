#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "meta/state/shard_state.h"

// The queues by which deletion records expire, and are evicted beyond a limit. See journal/undelete.md.
namespace firn::meta {

// Each queue is in log order and has its own limit, so that a flood of one kind of record cannot evict another kind.
enum class DeletionQueue : uint8_t {
  kArchivedFiles,
  kStructure,  // Directories and symbolic links. The shard's own queue also has the records of kFormerNames.
  kOtherFiles,
  kRecentEmptyFiles,  // Lock files and markers, which programs create and remove at the highest rates.
  kGaps,
  kFormerNames,       // Renames of directories, and hard links other than the last.
  kShortageArchives,  // Archived files and all that follow them, while the shard skips other records.
};

// A queue of the whole shard, whose bounds are in the header.
std::string MakeQueueId(DeletionQueue kind);
// The queue of the removals that one user has made of one owner's inodes. Its id is the key of its bounds.
std::string MakeQueueId(DeletionQueue kind, uint32_t caller_uid, uint32_t owner_uid);

// Whether an undelete is refused, and a purge allowed, for a record of this purge clock.
inline bool HasExpired(const ShardState& state, uint64_t purge_clock_ns) {
  return purge_clock_ns < state.header().expiry_clock_ns();
}

void PutExpiringRecord(ShardState& state, const std::string& queue_id, std::string key, std::string value);

// A record takes one position of its queue, and one more for each KiB.
uint64_t CountPositions(const ShardState& state, const std::string& queue_id);
uint64_t CountAllPositions(const ShardState& state);
inline bool HasDeletions(const ShardState& state) { return CountAllPositions(state) != 0; }

// For the users' queues of one kind. Beyond `total_count` positions in all, the longest are trimmed to a common length,
// but none below `guaranteed_count`.
struct UserQueueLimit {
  uint64_t total_count = 0;
  uint64_t guaranteed_count = 0;
};
using UserQueueLimits = std::map<DeletionQueue, UserQueueLimit>;  // A kind without an entry has no limit.
using UserQueues = std::vector<std::pair<std::string, pb::DeletionQueue>>;

bool ExceedsTotal(const ShardState& state, const UserQueueLimits& limits);
// Appends the queues that follow the last of `queues`. Returns false at the end.
bool ReadUserQueues(const ShardState& state, UserQueues& queues);
// The queues whose first record has expired or is to be evicted. `queues` are all of the shard.
std::vector<pb::TrimDeletionsCommand::UserQueue> PlanUserTrims(const ShardState& state, const UserQueues& queues,
                                                               const UserQueueLimits& limits);

bool CanTrimDeletions(const ShardState& state, const pb::TrimDeletionsCommand& command);
void TrimDeletions(ShardState& state, const pb::TrimDeletionsCommand& command);

}  // namespace firn::meta
