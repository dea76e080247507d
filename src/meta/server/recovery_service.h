#pragma once

#include "archive/archive_client.h"
#include "meta/server/history_service.h"
#include "proto/backup.pb.h"

namespace firn::meta {

// Serves `firn backup restore` and `firn accept-history`, while the shard is halted. It keeps no state between
// requests.
class RecoveryService {
 public:
  RecoveryService(LeaderCore& core, const HistoryService& history) : core_(core), history_(history) {}

  Task<Result<pb::RecoveryStatus>> GetRecoveryStatus(const CallContext& context,
                                                     const pb::RecoveryStatusRequest& request);
  Task<Result<pb::RecoveryResult>> Recover(const CallContext& context, pb::RecoveryCommand& request);
  Task<Result<pb::SelectObjectsResponse>> SelectObjects(const CallContext& context,
                                                        const pb::SelectObjectsRequest& request);
  Task<Result<pb::VerifyFilesResponse>> VerifyFiles(const CallContext& context, const pb::VerifyFilesRequest& request);
  Task<Result<pb::ListFindingsResponse>> ListFindings(const CallContext& context,
                                                      const pb::ListFindingsRequest& request);
  Task<Result<pb::FindNamesResponse>> FindNames(const CallContext& context, const pb::FindNamesRequest& request);
  Task<Result<pb::DescribeDirectoriesResponse>> DescribeDirectories(const CallContext& context,
                                                                    const pb::DescribeDirectoriesRequest& request);

 private:
  using Reconcile = pb::RecoveryCommand::Reconcile;

  Status CheckMapVersion(uint64_t version) const;
  Task<Status> ConfirmReconciling();
  std::vector<pb::Inode> ListFilesToVerify(const pb::VerifyFilesRequest& request, pb::VerifyFilesResponse& response);
  Task<Result<std::vector<pb::RecoveryCommand::ObjectCheck>>> ConfirmObjects(std::vector<pb::ArchiveObject> objects);
  Task<Status> VerifyDeletedObjects(Fid after_fid, pb::VerifyFilesResponse& response, Reconcile& command);
  Task<Status> VerifyObjects(std::vector<pb::Inode> inodes, Reconcile& command);
  void ListChunks(ChunkId after, pb::VerifyFilesResponse& response);
  void ListDeletedFiles(const std::string& after_key, pb::VerifyFilesResponse& response);

  LeaderCore& core_;
  const HistoryService& history_;
};

}  // namespace firn::meta
