#pragma once

#include "proto/backup.pb.h"
#include "rpc/method.h"

// The methods of a shard's leader that `firn backup` calls. proto/backup.proto has their messages.
namespace firn::methods {

// The three that follow PrepareSnapshot fail with STALE on any other leader than the one that has answered it.
inline constexpr Method<pb::SnapshotRequest, pb::Empty> kPrepareSnapshot{260, "PrepareSnapshot", kMetaRole};
inline constexpr Method<pb::SnapshotRequest, pb::TakeSnapshotResponse> kTakeSnapshot{261, "TakeSnapshot", kMetaRole};
inline constexpr Method<pb::ReadSnapshotRequest, pb::ReadSnapshotResponse> kReadSnapshot{262, "ReadSnapshot",
                                                                                         kMetaRole};
inline constexpr Method<pb::SnapshotRequest, pb::Empty> kDropSnapshot{263, "DropSnapshot", kMetaRole};

// A halted shard answers these too.
inline constexpr Method<pb::RecoveryStatusRequest, pb::RecoveryStatus> kGetRecoveryStatus{264, "GetRecoveryStatus",
                                                                                          kMetaRole};
inline constexpr Method<pb::RecoveryCommand, pb::RecoveryResult> kRecover{265, "Recover", kMetaRole};
inline constexpr Method<pb::SelectObjectsRequest, pb::SelectObjectsResponse> kSelectObjects{266, "SelectObjects",
                                                                                            kMetaRole};
inline constexpr Method<pb::VerifyFilesRequest, pb::VerifyFilesResponse> kVerifyFiles{267, "VerifyFiles", kMetaRole};
inline constexpr Method<pb::ListFindingsRequest, pb::ListFindingsResponse> kListFindings{268, "ListFindings",
                                                                                         kMetaRole};
inline constexpr Method<pb::FindNamesRequest, pb::FindNamesResponse> kFindRecoveredNames{269, "FindRecoveredNames",
                                                                                         kMetaRole};
// The other shards call it too. It takes no lock, and waits for no intent or lease.
inline constexpr Method<pb::DescribeDirectoriesRequest, pb::DescribeDirectoriesResponse> kDescribeDirectories{
    259, "DescribeDirectories", kMetaRole};

}  // namespace firn::methods
