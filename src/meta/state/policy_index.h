#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "meta/state/shard_state.h"

// The tiering policy's queues in a shard's store. Only a named file with resident data, a pin or needs_archive has
// keys.
namespace firn::meta {

// Files whose content is not archived, by the time of their last change. Each higher queue holds the archived files
// whose size has that many bits, by the time of their last use or the end of their pin. So a scan for files to release
// never passes a file that is too small or pinned.
inline constexpr uint8_t kArchiveQueue = 0;
// Pinned files, by the end of their earliest pin. A file has this key in addition to the other.
inline constexpr uint8_t kPinQueue = 52;
// As kArchiveQueue, for the files whose class postpones or forbids their archive.
inline constexpr uint8_t kDeferredQueue = 53;
inline constexpr uint8_t kPolicyQueueCount = kDeferredQueue + 1;

// After an archive has failed or was cancelled, or a release has found a copy missing.
inline constexpr Duration kPolicyRetryDelay = 1min;

struct PolicyKey {
  static PolicyKey Decode(std::string_view key);
  std::string Encode() const { return MakeKey(Table::kPolicy, queue, time_ms, fid); }
  bool operator==(const PolicyKey&) const = default;
  bool IsForRelease() const { return queue > kArchiveQueue && queue < kPinQueue; }

  uint8_t queue = 0;
  uint64_t time_ms = 0;  // Wall time.
  Fid fid = 0;
};

constexpr uint64_t ToEpochMilliseconds(WallTime time) { return std::max<int64_t>(0, ToMilliseconds(Duration(time))); }

std::optional<PolicyKey> GetPolicyKey(const pb::Inode& inode);

// For ShardState::PutInode: updates inode.tiering, and moves the key of `previous` to that of `inode`.
void UpdatePolicyIndex(ShardState& state, const pb::Inode& previous, pb::Inode& inode);

// Keeps the policy from releasing `inode` for at least `duration_ms`. The caller stores the inode.
void ExtendGraceTime(const ShardState& state, pb::Inode& inode, uint64_t duration_ms);

// Records a name of `inode`, for as long as it has an action or unarchived data. Ignores a `parent` of 0.
void SetNameHint(pb::Inode& inode, Fid parent, std::string_view name);
// The same for a name from a client, which is ignored if the shard can tell that the file has lost it since.
void OfferNameHint(const ShardState& state, pb::Inode& inode, const pb::HsmFile& file);

// Restarts the period of expiry of `inode`, and leaves its position in the queues. Returns false for an entry that does
// not record such uses. The caller stores the inode.
bool RecordUseForExpiry(const ShardState& state, pb::Inode& inode);

// The wall time of the last write, restore or recorded open, which a release keeps. 0 if none is recorded.
uint64_t GetLastUseSeconds(const pb::Inode& inode);

}  // namespace firn::meta
