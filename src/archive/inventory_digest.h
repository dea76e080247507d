#pragma once

#include "common/ids.h"
#include "proto/inventory.pb.h"

// A shard and an archive node each keep, for each range of FIDs, the sum of the hashes of the node's copies. Equal sums
// spare them the comparison of that range's records. All of this is part of the stored formats.
namespace firn {

inline constexpr int kDigestRangeBits = 12;

constexpr uint64_t GetDigestRange(Fid fid) { return fid >> kDigestRangeBits; }
constexpr Fid GetFirstFid(uint64_t range) { return range << kDigestRangeBits; }

uint64_t HashCopy(const ObjectId& id, uint64_t volume, uint64_t offset, uint64_t size, uint64_t checksum);

enum class ObjectUse : uint8_t {
  kNamed,    // By a file, or for an undelete.
  kRetired,  // It only awaits its purge.
};

// Adds the object `id` to `digest` if `sign` is 1, and subtracts it if that is -1.
void AddToDigest(pb::RangeDigest& digest, const ObjectId& id, const pb::ArchiveObject& object, ObjectUse use, int sign);

}  // namespace firn
