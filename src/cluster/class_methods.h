#pragma once

#include "proto/class.pb.h"
#include "proto/meta_state.pb.h"
#include "rpc/method.h"

namespace firn {

inline constexpr int kMaxUsesPerEntry = 128;

}  // namespace firn

// Call them through a ShardRouter.
namespace firn::methods {

// For the first shard.
inline constexpr Method<pb::UpdateClassesRequest, pb::ClassRegistry> kUpdateClasses{450, "UpdateClasses", kClientRole};
inline constexpr Method<pb::ClassRegistry, pb::Empty> kCopyClasses{451, "CopyClasses", kMetaRole};
inline constexpr Method<pb::ReadAncestorsRequest, pb::ReadAncestorsResponse> kReadAncestors{
    452, "ReadAncestors", kClientRole | kMetaRole, MethodKind::kQueueable};
inline constexpr Method<pb::SweepRequest, pb::SweepResponse> kSweep{453, "Sweep", kClientRole | kMetaRole,
                                                                    MethodKind::kQueueable};
// From kFormat5Level on. For files that a client holds without a handle.
inline constexpr Method<pb::FidList, pb::Empty> kRecordUses{288, "RecordUses", kClientRole, MethodKind::kQueueable};

}  // namespace firn::methods
