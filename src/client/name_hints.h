#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/partitions.h"
#include "proto/meta.pb.h"

namespace firn {

// The names under which this client last saw some files. An inode does not store its names, but the archive's order,
// `firn hsm queue` and prefetching need one. A direct-mapped table: a hint may be absent or outdated.
class NameHints {
 public:
  void Record(Fid fid, Fid parent, std::string_view name) {
    if (slots_.empty()) slots_.resize(kSlotCount);
    Slot& slot = slots_[fid % kSlotCount];
    slot.fid = fid;
    slot.parent = GetDirectoryFid(parent);
    slot.name.assign(name);
  }

  // The result's parent is 0 if there is no hint.
  pb::HsmFile Find(Fid fid) const {
    pb::HsmFile file;
    file.set_fid(fid);
    if (slots_.empty() || slots_[fid % kSlotCount].fid != fid) return file;
    file.set_parent(slots_[fid % kSlotCount].parent);
    file.set_name(slots_[fid % kSlotCount].name);
    return file;
  }

  void Transfer(auto& archive) { archive(slots_); }

 private:
  static constexpr size_t kSlotCount = 2039;  // A prime, so that the FID's shard bits count.

  struct Slot {
    Fid fid = 0;
    Fid parent = 0;
    std::string name;

    void Transfer(auto& archive) { archive(fid, parent, name); }
  };

  std::vector<Slot> slots_;
};

}  // namespace firn
