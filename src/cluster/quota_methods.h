#pragma once

#include "proto/common.pb.h"
#include "proto/quota.pb.h"
#include "rpc/method.h"

// Methods of a shard's leader; see proto/quota.proto.
namespace firn::methods {

inline constexpr Method<pb::ListUsageRequest, pb::ListUsageResponse> kListUsage{245, "ListUsage", kClientRole};
inline constexpr Method<pb::InheritProjectRequest, pb::Empty> kInheritProject{246, "InheritProject",
                                                                              kMetaRole | kClientRole};
// Fails with QUOTA_EXCEEDED if the shard would refuse new inodes with these charges. Reserves nothing.
inline constexpr Method<pb::CheckQuotasRequest, pb::Empty> kCheckQuotas{249, "CheckQuotas", kClientRole};

// These go to the first shard.
inline constexpr Method<pb::ExchangeUsageRequest, pb::ExchangeUsageResponse> kExchangeUsage{
    247, "ExchangeUsage", kMetaRole, MethodKind::kLongPoll};
// Returns once all shards enforce the current limits against their current usage. Fails with BUSY after
// kLongPollDuration.
inline constexpr Method<pb::Empty, pb::Empty> kWaitForQuotas{248, "WaitForQuotas", kClientRole};

}  // namespace firn::methods
