#pragma once

#include <string_view>

#include <absl/container/flat_hash_set.h>

#include "client/expiring_map.h"
#include "common/ids.h"
#include "proto/meta.pb.h"

namespace firn {

// The directories of one shard that this client has created and that no other has changed. It knows every name that
// can exist there, so the lookup before each create needs no request. That knowledge starts with a LEASE_LIST on the
// empty directory, which the shard lets the client keep across its own changes.
class OwnDirectories {
 public:
  explicit OwnDirectories(Duration lease_duration)
      : directories_(kMaxDirectoryCount, lease_duration), renewal_margin_(lease_duration / 3) {}

  // RecordMutation will see every request of this client from `next_request_id` on.
  void Add(Fid directory, uint64_t next_request_id);
  // Precedes the sending of `mutation`.
  void RecordMutation(const pb::Mutation& mutation);

  // False also if the lease is about to end, so that a lookup renews it.
  bool IsAbsent(Fid directory, std::string_view name);
  // Adds to `request` what starts or renews the lease.
  void PrepareLookup(pb::LookupRequest& request);
  // For a response that has granted LEASE_LIST until `expiry`.
  void RecordGrant(Fid directory, bool is_empty, TimePoint expiry);

  void Revoke(const pb::Revocation& revocation);
  void EvictExpired() { directories_.EvictExpired(kMaxDirectoryCount); }
  void Clear() { directories_.Clear(); }

 private:
  static constexpr size_t kMaxDirectoryCount = 64;
  static constexpr size_t kMaxNameCount = 100'000;

  struct Directory {
    uint64_t first_request_id = 0;
    TimePoint expiry;
    absl::flat_hash_set<uint32_t> name_hashes;  // Of all names that this client has tried to add.
  };

  void RecordName(Fid directory, std::string_view name);

  ExpiringMap<Fid, Directory> directories_;
  const Duration renewal_margin_;
};

}  // namespace firn
