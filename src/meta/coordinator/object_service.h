#pragma once

#include <set>
#include <vector>

#include "archive/archive_client.h"
#include "io/task_scope.h"
#include "meta/leader_context.h"

namespace firn::meta::hsm {

// A leader's dealings with the archive objects that its inodes name. proto/meta_admin.proto gives the contracts.
class ObjectService {
 public:
  ObjectService(LeaderContext& context, ArchiveClient& archive) : context_(context), archive_(archive) {}

  // For each of `fids`, whether the file is clean and `required_copy_count` archive nodes confirm its object now.
  // A resident file that has no copy left stops being archived, so that it can be archived again.
  Task<std::vector<pb::ReleaseCheck>> ConfirmCopies(std::vector<Fid> fids, size_t required_copy_count);

  // For an archive request, which skips clean files: whether a node confirms a copy now, for released files too. The
  // error is UNAVAILABLE if that is unknown, and IO_ERROR if the object is lost. Forgets objects as ConfirmCopies does.
  Task<std::vector<pb::ReleaseCheck>> ConfirmAnyCopy(std::vector<Fid> fids);

  // The nodes that have not answered since a confirmation or a probe failed.
  const std::set<NodeId>& GetSilentNodes() const { return silent_nodes_; }
  // Finds out in the background whether `node` is silent, at a bounded rate.
  void StartProbe(NodeId node);

  Task<Result<pb::ListObjectsResponse>> ListObjects(const pb::ListObjectsRequest& request);
  Task<Result<pb::CheckObjectsResponse>> CheckObjects(const pb::CheckObjectsRequest& request);
  Task<Result<pb::Empty>> RelocateObjects(NodeId caller, const pb::RelocateObjectsRequest& request);
  Task<Result<pb::Empty>> ReportLostChunks(const pb::ReportLostChunksRequest& request);

 private:
  using CopyResults = Result<std::vector<pb::CopyResult>>;

  Task<std::vector<CopyResults>> QueryNodes(const std::vector<pb::ArchiveObject>& objects, Duration timeout,
                                            bool requires_new_answers);
  Task<CopyResults> QueryNode(NodeId node, std::vector<pb::ArchiveObject> objects, Duration timeout,
                              bool requires_new_answers);
  Task<> ProbeNode(NodeId node);
  pb::Verdict GetVerdict(const pb::ObjectId& object) const;

  LeaderContext& context_;
  ArchiveClient& archive_;
  std::set<NodeId> silent_nodes_;
  std::set<NodeId> probed_nodes_;
  TaskScope probes_;
};

}  // namespace firn::meta::hsm
