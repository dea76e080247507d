#pragma once

#include <array>
#include <list>
#include <string>
#include <tuple>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "common/function.h"
#include "common/ids.h"
#include "common/time.h"
#include "proto/meta.pb.h"

namespace firn::meta {

// Which session holds which lease, and until when. Bounded: a lease lapses without a message, and none is added at a
// cap or for a key that keeps changing.
class LeaseTable {
 public:
  static constexpr size_t kMaxLeaseCount = 200'000;
  static constexpr size_t kMaxLeaseCountPerSession = 32'768;

  // Returns the bits that were granted. `expiry` never decreases from one call to the next.
  uint32_t Add(uint64_t session_id, const pb::Lease& lease, TimePoint now, TimePoint expiry);

  // Takes the bits of `changed` from all holders, and reports for each one what it held of them.
  using HolderVisitor = FunctionRef<void(uint64_t session_id, uint32_t bits, TimePoint expiry)>;
  void Revoke(const pb::Lease& changed, TimePoint now, HolderVisitor visitor);

  void RemoveExpired(TimePoint now);

  size_t GetLeaseCount() const { return holders_.size(); }

 private:
  // FID, name, whether the holder has only LEASE_PERM, and session id. Every client that works in a directory holds
  // that bit, so a change of the directory's names must not visit those holders.
  using Key = std::tuple<Fid, std::string, bool, uint64_t>;
  struct Holder {
    Key key;
    uint32_t bits = 0;
    TimePoint expiry;
  };
  using Index = absl::btree_map<Key, std::list<Holder>::iterator>;

  // The bits of an inode that have changed while someone wanted to cache them. A collision only forgets an inode.
  struct Contention {
    Fid fid = 0;
    uint32_t bits = 0;
    TimePoint end;
  };
  Contention& GetContention(Fid fid) { return contention_[fid % contention_.size()]; }

  // Files `holder`, which is not in the index, under the key for its bits.
  void AddToIndex(std::list<Holder>::iterator holder);
  Index::iterator Erase(Index::iterator position);

  std::list<Holder> holders_;  // In order of expiry.
  Index index_;
  absl::flat_hash_map<uint64_t, size_t> session_lease_counts_;
  std::array<Contention, 4093> contention_;
};

}  // namespace firn::meta
