#pragma once

#include <deque>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "common/ids.h"
#include "common/lease_terms.h"
#include "io/event_loop.h"

namespace firn {

class StateArchive;

// The files of one shard that this client is removing or renaming. The shard does not revoke the client's brief leases
// for those changes, so the client refuses each lease that may have been granted before such a change.
class OwnRemovals {
 public:
  void Begin(Fid fid) { ++files_[fid].running_count; }

  // The change of `fid` is not applied after `end_time`, or no read is answered without it from then on.
  void End(Fid fid, TimePoint end_time) {
    File& file = files_.at(fid);
    file.end_time = std::max(file.end_time, end_time);
    ended_.emplace_back(fid, end_time);
    --file.running_count;
    while (!ended_.empty() && HasExpired(ended_.front().second)) {
      const auto oldest = files_.find(ended_.front().first);
      if (oldest != files_.end() && oldest->second.running_count == 0 && HasExpired(oldest->second.end_time))
        files_.erase(oldest);
      ended_.pop_front();
    }
  }

  // For the response to a read that was first sent at `send_time`.
  bool MayFollowRead(Fid fid, TimePoint send_time) const {
    const auto file = files_.find(fid);
    return file != files_.end() && (file->second.running_count > 0 || send_time < file->second.end_time);
  }

  void Transfer(StateArchive& archive);

 private:
  struct File {
    int running_count = 0;
    TimePoint end_time;
  };

  // A lease that the shard has not revoked has ended by then, with any clock drift.
  static bool HasExpired(TimePoint end_time) { return GetNow() - 4 * kBriefLeaseDuration > end_time; }

  absl::flat_hash_map<Fid, File> files_;
  std::deque<std::pair<Fid, TimePoint>> ended_;
};

}  // namespace firn
