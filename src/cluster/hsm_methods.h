#pragma once

#include "common/ids.h"
#include "proto/hsm.pb.h"
#include "proto/queue.pb.h"
#include "proto/tiering.pb.h"
#include "rpc/method.h"

namespace firn {

// The shard whose leader runs the scheduler.
inline constexpr ShardId kSchedulerShard = kFirstShard;

// A claim that is not renewed for kClaimTimeout is taken from its mover.
inline constexpr Duration kClaimTimeout = 6s;
inline constexpr Duration kRenewInterval = 1s;

// Limits of one log entry, which keep its apply time near a millisecond.
inline constexpr int kMaxClaimsPerEntry = 64;
inline constexpr int kMaxCompletionsPerEntry = 32;

// A larger claim becomes several entries that replicate together. Small files need that many for each round trip.
inline constexpr int kMaxClaimsPerCall = 4 * kMaxClaimsPerEntry;

}  // namespace firn

// Everything that a mover may ask of the metadata servers. Call them through a ShardRouter; proto/hsm.proto gives the
// contracts.
namespace firn::methods {

inline constexpr Method<pb::ClaimRestoresRequest, pb::ClaimResponse> kClaimRestores{300, "ClaimRestores", kMoverRole};
inline constexpr Method<pb::ClaimArchivesRequest, pb::ClaimResponse> kClaimArchives{301, "ClaimArchives", kMoverRole};
// Returns those of the attempts that have ended.
inline constexpr Method<pb::AttemptList, pb::AttemptList> kRenew{302, "Renew", kMoverRole};
inline constexpr Method<pb::CompletionList, pb::Empty> kComplete{303, "Complete", kMoverRole};
// Fails with CANCELED if the attempt has ended.
inline constexpr Method<pb::GetClaimedLayoutRequest, pb::Layout> kGetClaimedLayout{304, "GetClaimedLayout", kMoverRole};

inline constexpr Method<pb::PollAssignmentsRequest, pb::PollAssignmentsResponse> kPollAssignments{
    310, "PollAssignments", kMoverRole};
inline constexpr Method<pb::DemandReport, pb::Empty> kReportDemand{311, "ReportDemand", kMetaRole};

// proto/tiering.proto gives the contracts. The reports go to kSchedulerShard.
inline constexpr Method<pb::SpaceReport, pb::SpaceDirective> kReportSpace{320, "ReportSpace", kMetaRole};
inline constexpr Method<pb::CapacityReport, pb::Empty> kReportCapacity{321, "ReportCapacity", kMoverRole};
inline constexpr Method<pb::GetHsmStatusRequest, pb::GetHsmStatusResponse> kGetHsmStatus{322, "GetHsmStatus",
                                                                                         kClientRole};
inline constexpr Method<pb::ListActionsRequest, pb::ListActionsResponse> kListActions{326, "ListActions", kClientRole};

}  // namespace firn::methods
