#include "archive/inventory_digest.h"

#include <algorithm>

#include "archive/imported_volume.h"
#include "common/checksum.h"

namespace firn {

uint64_t HashCopy(const ObjectId& id, uint64_t volume, uint64_t offset, uint64_t size, uint64_t checksum) {
  uint64_t hash = 0;
  for (const uint64_t field : {id.fid, id.action_id, uint64_t{id.attempt}, volume, offset, size, checksum})
    hash = MixBits(hash + field);
  return hash;
}

void AddToDigest(pb::RangeDigest& digest, const ObjectId& id, const pb::ArchiveObject& object, ObjectUse use,
                 int sign) {
  using Holder = pb::RangeDigest::Holder;
  digest.set_object_count(digest.object_count() + sign);
  auto& holders = *digest.mutable_holders();
  for (const pb::ArchiveLocation& location : object.locations()) {
    const auto index =
        static_cast<int>(std::ranges::lower_bound(holders, location.node(), {}, &Holder::node) - holders.begin());
    if (index == holders.size() || holders[index].node() != location.node()) {
      holders.Add()->set_node(location.node());
      std::rotate(holders.pointer_begin() + index, holders.pointer_end() - 1, holders.pointer_end());
    }
    Holder& holder = holders[index];
    holder.set_copy_count(holder.copy_count() + sign);
    if (!IsSyntheticVolume(location.volume())) {
      const uint64_t hash = HashCopy(id, location.volume(), location.offset(), object.size(), object.checksum());
      holder.set_sum(holder.sum() + static_cast<uint64_t>(sign) * hash);
    }
    if (use == ObjectUse::kNamed && object.locations_size() == 1) {
      holder.set_sole_count(holder.sole_count() + sign);
      if (id.action_id != 0) holder.set_unpaired_count(holder.unpaired_count() + sign);
    }
    if (holder.copy_count() == 0) holders.DeleteSubrange(index, 1);
  }
}

}  // namespace firn
