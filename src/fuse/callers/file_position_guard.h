#pragma once

#include <sys/types.h>

#include "common/ids.h"
#include "common/time.h"
#include "io/task.h"

namespace firn {

// Some kernels do not advance the file position after an io_uring request with offset -1 on a direct-I/O handle, such
// as that of a released file. Each write would then overwrite the previous one, and reads would never reach the end. No
// reply can advance the position, so the mount refuses such a repeat. See journal/io-uring.md.
class FilePositionGuard {
 public:
  // Records a request of one handle, and returns whether HasStuckFilePosition must be asked about it.
  bool RecordTransfer(uint64_t offset, uint64_t length, bool is_write);
  void RecordCheck(bool is_stuck);

 private:
  // The range of the latest consecutive requests.
  uint64_t begin_offset_ = 0;
  uint64_t end_offset_ = 0;
  TimePoint next_read_check_time_;
};

// Linux 6.1 is the newest kernel that is known to advance the position.
bool MayPositionBeStuck();

// Whether a submission queue of `thread` has a read or write at the position of a descriptor of `fid`, and that
// position is `offset`. False for a call with an explicit offset, and if that is unknown after 1 s.
Task<bool> HasStuckFilePosition(pid_t thread, Fid fid, uint64_t offset);

}  // namespace firn
