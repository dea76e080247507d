#pragma once

#include <vector>

#include "common/ids.h"

namespace firn::meta {

// For each of the shard's newest inodes, the one session that has got its attributes. Programs such as tar change the
// owner of each file that they have just created, and no other client has to hear of that.
class ReaderTable {
 public:
  // Any session may have got the inodes up to `last_unknown_fid` from an earlier leader.
  explicit ReaderTable(Fid last_unknown_fid) : last_unknown_fid_(last_unknown_fid) {}

  // `fid` is an inode of this shard.
  void RecordReader(Fid fid, uint64_t session_id) {
    Slot& slot = slots_[fid % kSlotCount];
    if (slot.fid < fid) slot = {fid, session_id};
    if (slot.fid == fid && slot.session_id != session_id) slot.session_id = kSeveralSessions;
  }

  bool MayHaveOtherReader(Fid fid, uint64_t session_id) const {
    const Slot& slot = slots_[fid % kSlotCount];
    if (fid <= last_unknown_fid_ || fid < slot.fid) return true;
    return fid == slot.fid && (slot.session_id == kSeveralSessions || slot.session_id != session_id);
  }

 private:
  static constexpr size_t kSlotCount = 8192;
  static constexpr uint64_t kSeveralSessions = 0;

  struct Slot {
    Fid fid = 0;
    uint64_t session_id = 0;
  };

  const Fid last_unknown_fid_;
  std::vector<Slot> slots_{kSlotCount};
};

}  // namespace firn::meta
