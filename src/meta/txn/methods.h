#pragma once

#include "proto/meta_state.pb.h"
#include "rpc/method.h"

// Two-phase commit between the leaders of shards. All are idempotent.
namespace firn::methods {

inline constexpr Method<pb::PrepareRequest, pb::PrepareResponse> kPrepare{250, "Prepare", kMetaRole,
                                                                          MethodKind::kQueueable};
inline constexpr Method<pb::FinishIntent, pb::Empty> kFinishIntent{251, "FinishIntent", kMetaRole,
                                                                   MethodKind::kQueueable};
inline constexpr Method<pb::PrepareRequest, pb::PrepareResponse> kFindIntent{253, "FindIntent", kMetaRole};
inline constexpr Method<pb::ResolveRequest, pb::ResolveResponse> kResolve{252, "Resolve", kMetaRole};
inline constexpr Method<pb::GetParentRequest, pb::GetParentResponse> kGetParent{254, "GetParent", kMetaRole,
                                                                                MethodKind::kQueueable};

}  // namespace firn::methods
