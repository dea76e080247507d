#pragma once

#include "proto/meta.pb.h"
#include "rpc/method.h"

// Methods of the leader of a directory's own shard. Both are idempotent.
namespace firn::methods {

inline constexpr Method<pb::SplitDirectoryRequest, pb::Empty> kSplitDirectory{340, "SplitDirectory", kClientRole};
inline constexpr Method<pb::ReportOwnerChangeRequest, pb::Empty> kReportOwnerChange{341, "ReportOwnerChange",
                                                                                    kMetaRole};

}  // namespace firn::methods
