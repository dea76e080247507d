#pragma once

#include "proto/query.pb.h"
#include "rpc/method.h"

namespace firn::methods {

// Call it through a ShardRouter. The results include every change that was acknowledged before the request.
inline constexpr Method<pb::RunQueryRequest, pb::RunQueryResponse> kRunQuery{299, "RunQuery", kClientRole,
                                                                             MethodKind::kQueueable};

}  // namespace firn::methods
