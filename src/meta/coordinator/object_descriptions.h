#pragma once

#include "archive/copy_descriptor.h"
#include "meta/leader_context.h"

namespace firn::meta::hsm {

Task<Result<pb::DescribeObjectsResponse>> DescribeObjects(LeaderContext& context,
                                                          const pb::DescribeObjectsRequest& request);
Task<Result<pb::SearchDirectoryResponse>> SearchDirectory(LeaderContext& context,
                                                          const pb::SearchDirectoryRequest& request);

}  // namespace firn::meta::hsm
