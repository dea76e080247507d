#pragma once

#include "archive/copy_descriptor.h"
#include "meta/leader_context.h"
#include "proto/hsm.pb.h"

namespace firn::meta::hsm {

Task<Result<pb::DescribeObjectsResponse>> DescribeObjects(LeaderContext& context,
                                                          const pb::DescribeObjectsRequest& request);
// Adds to the claims of archives what their headers need from the directories. A copy without that is better than none,
// so it gives up at `deadline`.
Task<> DescribeClaims(LeaderContext& context, pb::ClaimResponse& response, TimePoint deadline);
Task<Result<pb::SearchDirectoryResponse>> SearchDirectory(LeaderContext& context,
                                                          const pb::SearchDirectoryRequest& request);

}  // namespace firn::meta::hsm
