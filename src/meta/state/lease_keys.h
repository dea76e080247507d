#pragma once

#include <string_view>

#include "common/ids.h"
#include "proto/meta.pb.h"

// A pb::Lease also serves as the name of the state that it covers: what an entry changes, or what a reply depends on.
namespace firn::meta {

inline constexpr uint32_t kAllInodeBits = pb::LEASE_LIST | pb::LEASE_ATTR | pb::LEASE_PERM | pb::LEASE_LAYOUT;
inline constexpr uint32_t kStatBits = pb::LEASE_ATTR | pb::LEASE_PERM;

inline pb::Lease MakeInodeLease(Fid fid, uint32_t bits) {
  pb::Lease lease;
  lease.set_fid(fid);
  lease.set_bits(bits);
  return lease;
}

inline pb::Lease MakeNameLease(Fid parent, std::string_view name) {
  pb::Lease lease = MakeInodeLease(parent, pb::LEASE_LOOKUP);
  lease.set_name(name.data(), name.size());
  return lease;
}

// The bits that both leases cover.
inline uint32_t GetCommonBits(const pb::Lease& first, const pb::Lease& second) {
  return first.fid() == second.fid() && first.name() == second.name() ? first.bits() & second.bits() : 0;
}

}  // namespace firn::meta
