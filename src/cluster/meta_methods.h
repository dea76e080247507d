#pragma once

#include "proto/meta.pb.h"
#include "proto/meta_admin.pb.h"
#include "proto/undelete.pb.h"
#include "rpc/method.h"

// Methods of a shard's leader. Call them through a ShardRouter; proto/meta.proto and proto/meta_admin.proto give the
// contracts.
namespace firn::methods {

inline constexpr Method<pb::OpenSessionRequest, pb::OpenSessionResponse> kOpenSession{200, "OpenSession", kClientRole};
inline constexpr Method<pb::CloseSessionRequest, pb::Empty> kCloseSession{201, "CloseSession", kClientRole};
inline constexpr Method<pb::PollRequest, pb::PollResponse> kPoll{202, "Poll", kClientRole, MethodKind::kLongPoll};
inline constexpr Method<pb::LookupRequest, pb::LookupResponse> kLookup{203, "Lookup", kClientRole | kMetaRole,
                                                                       MethodKind::kQueueable};
inline constexpr Method<pb::GetInodeRequest, pb::GetInodeResponse> kGetInode{204, "GetInode", kClientRole | kMetaRole,
                                                                             MethodKind::kQueueable};
inline constexpr Method<pb::ReadDirectoryRequest, pb::ReadDirectoryResponse> kReadDirectory{
    205, "ReadDirectory", kClientRole | kMetaRole, MethodKind::kQueueable};
inline constexpr Method<pb::MutateRequest, pb::MutateResponse> kMutate{206, "Mutate", kClientRole,
                                                                       MethodKind::kQueueable};
// Queueable, so that an overloaded shard answers the waiters of a bulk restore less often, with more outcomes each
// time.
inline constexpr Method<pb::WaitActionsRequest, pb::WaitActionsResponse> kWaitActions{207, "WaitActions", kClientRole,
                                                                                      MethodKind::kQueueable};
inline constexpr Method<pb::TestLockRequest, pb::TestLockResponse> kTestLock{215, "TestLock", kClientRole};
inline constexpr Method<pb::WaitForTruncationRequest, pb::Empty> kWaitForTruncation{
    217, "WaitForTruncation", kClientRole, MethodKind::kQueueable};
// Succeeds once an archive node has stored the marks of all earlier undeletes.
inline constexpr Method<pb::Empty, pb::Empty> kFlushUndeleteMarks{239, "FlushUndeleteMarks", kClientRole};
inline constexpr Method<pb::ListDeletedRequest, pb::ListDeletedResponse> kListDeleted{212, "ListDeleted", kClientRole,
                                                                                      MethodKind::kQueueable};

inline constexpr Method<pb::Empty, pb::ShardStatus> kGetShardStatus{220, "GetShardStatus", kClientRole | kMetaRole};
inline constexpr Method<pb::Empty, pb::ClientList> kListClients{244, "ListClients", kMetaRole};
inline constexpr Method<pb::ScanShardRequest, pb::ScanShardResponse> kScanShard{
    221, "ScanShard", kClientRole | kMetaRole, MethodKind::kQueueable};
inline constexpr Method<pb::ListChunksRequest, pb::ListChunksResponse> kListChunks{222, "ListChunks", kClientRole};
inline constexpr Method<pb::ReadChunkEventsRequest, pb::ReadChunkEventsResponse> kReadChunkEvents{
    223, "ReadChunkEvents", kDataRole};
inline constexpr Method<pb::CheckChunksRequest, pb::CheckChunksResponse> kCheckChunks{224, "CheckChunks",
                                                                                      kDataRole | kClientRole};
inline constexpr Method<pb::ListObjectsRequest, pb::ListObjectsResponse> kListObjects{225, "ListObjects",
                                                                                      kArchiveRole | kClientRole};
inline constexpr Method<pb::CheckObjectsRequest, pb::CheckObjectsResponse> kCheckObjects{226, "CheckObjects",
                                                                                         kArchiveRole | kClientRole};
inline constexpr Method<pb::RelocateObjectsRequest, pb::Empty> kRelocateObjects{227, "RelocateObjects", kArchiveRole};
inline constexpr Method<pb::ReportLostChunksRequest, pb::Empty> kReportLostChunks{228, "ReportLostChunks", kDataRole};
inline constexpr Method<pb::HistoryClaim, pb::FollowHistoryResponse> kFollowHistory{235, "FollowHistory",
                                                                                    kDataRole | kArchiveRole};
inline constexpr Method<pb::HistoryPosition, pb::ReportPositionResponse> kReportPosition{
    236, "ReportPosition", kClientRole, MethodKind::kLongPoll};

// Any metadata node answers this, on reactor key 0, whether or not it leads a shard.
inline constexpr Method<pb::Empty, pb::MetaNodeStatus> kGetMetaNodeStatus{240, "GetMetaNodeStatus",
                                                                          kClientRole | kMetaRole};

}  // namespace firn::methods
