#pragma once

#include "proto/change_log_service.pb.h"
#include "rpc/method.h"

// Call them through a ShardRouter.
namespace firn::methods {

// For the first shard. A command without a kind only reads. After `add`, all shards log their changes.
inline constexpr Method<pb::ChangeLogCommand, pb::ChangeConsumers> kChangeConsumers{295, "ChangeConsumers",
                                                                                    kClientRole};
inline constexpr Method<pb::ChangeLogSettings, pb::Empty> kConfigureChangeLog{296, "ConfigureChangeLog", kMetaRole};
inline constexpr Method<pb::ReadChangesRequest, pb::ReadChangesResponse> kReadChanges{297, "ReadChanges", kClientRole,
                                                                                      MethodKind::kQueueable};
inline constexpr Method<pb::FindPastNamesRequest, pb::FindPastNamesResponse> kFindPastNames{
    298, "FindPastNames", kClientRole, MethodKind::kQueueable};

}  // namespace firn::methods
