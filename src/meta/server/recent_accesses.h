#pragma once

#include <span>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "common/time.h"
#include "proto/meta_state.pb.h"

namespace firn::meta {

// What one request does to a name, or to a range of an inode.
struct Access {
  enum class Kind : uint8_t {
    kRead,
    kListChange,  // Of a directory's set of names. It conflicts only with a listing.
    kAppend,      // Appends do not conflict with each other.
    kChange,
  };

  uint64_t key = 0;
  Kind kind = Kind::kChange;
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;
};
using Accesses = absl::InlinedVector<Access, 6>;

// Of a mutation or a prepare. Empty for any other command.
Accesses ListAccesses(const pb::Command& command);
// Of a request that has read `leases` and has opened `handle`.
Accesses ListAccesses(std::span<const pb::Lease> leases, const pb::Handle& handle);

// The latest accesses of all clients to one shard.
//
// A call ends when its mount dies, but its request may still be in the network or wait in the leader. That request must
// not replace what another client has stored since, or contradict what that client has read. The leader cannot tell it
// from the request of a live mount, so it rejects both after a conflicting access, and the live mount sends its again.
class RecentAccesses {
 public:
  // A read can show the outcome of a call only after the call's end has been noticed. So it counts as this much older,
  // which spares a busy file's writers a second attempt for each write.
  static constexpr Duration kReadDelay = std::chrono::milliseconds(100);

  void Record(const Accesses& accesses, uint64_t client_id, TimePoint now);

  // The time of the latest access after `start_time` by another client than `client_id` that conflicts with one of
  // `changes`. TimePoint::min() if there is none. If too many accesses have followed, it assumes one before those.
  TimePoint FindLatestConflict(const Accesses& changes, uint64_t client_id, TimePoint start_time) const;

 private:
  // A ring of the latest accesses, in which those of one hash bucket are chained from the newest to the oldest.
  class AccessLog {
   public:
    void Append(const Access& access, uint64_t client_id, TimePoint time);
    TimePoint FindLatestConflict(const Access& change, uint64_t client_id, TimePoint start_time) const;

   private:
    struct Entry {
      Access access;
      uint64_t client_id = 0;
      TimePoint time;
      uint64_t previous_number = 0;
    };

    std::vector<Entry> entries_;            // They are numbered from 1.
    std::vector<uint64_t> latest_numbers_;  // By bucket.
    uint64_t entry_count_ = 0;
  };

  // Reads are far more frequent, and would displace the changes.
  AccessLog reads_;
  AccessLog changes_;
};

}  // namespace firn::meta
