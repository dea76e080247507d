#pragma once

#include "proto/meta_admin.pb.h"
#include "rpc/method.h"

// The methods of a shard's leader that replace chunks by copies. proto/meta_admin.proto gives the contracts.
namespace firn::methods {

inline constexpr Method<pb::Empty, pb::ClaimReclamationsResponse> kClaimReclamations{330, "ClaimReclamations",
                                                                                     kMoverRole};
// A halted shard answers this too.
inline constexpr Method<pb::GetLayoutRequest, pb::GetInodeResponse> kGetLayout{331, "GetLayout",
                                                                               kMoverRole | kMetaRole};
inline constexpr Method<pb::CommitWrite, pb::Empty> kRelocateExtents{332, "RelocateExtents", kMoverRole};

}  // namespace firn::methods
