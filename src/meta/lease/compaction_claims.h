#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/ids.h"
#include "common/lease_terms.h"
#include "io/event_loop.h"

namespace firn::meta {

// Lets one session at a time rewrite the chunks of a file. This only saves traffic: the log checks each rewrite.
class CompactionClaims {
 public:
  // Takes or renews the claim on `fid`. Returns false if another session has it.
  bool TryClaim(uint64_t session_id, Fid fid) {
    const TimePoint now = GetNow();
    if (now >= next_cleanup_time_) {
      absl::erase_if(claims_, [now](const auto& entry) { return entry.second.expiry <= now; });
      next_cleanup_time_ = now + kCompactionClaimDuration;
    }
    Claim& claim = claims_[fid];
    if (claim.session_id != session_id && now < claim.expiry) return false;
    claim = {session_id, now + kCompactionClaimDuration};
    return true;
  }

 private:
  struct Claim {
    uint64_t session_id = 0;
    TimePoint expiry = TimePoint::min();
  };

  absl::flat_hash_map<Fid, Claim> claims_;
  TimePoint next_cleanup_time_;
};

}  // namespace firn::meta
