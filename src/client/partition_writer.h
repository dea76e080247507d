#pragma once

#include <vector>

#include "client/directory_layouts.h"
#include "client/namespace_writer.h"

namespace firn {

// Follows WRONG_PARTITION for a `mutation` without partitions. If it changes, removes or replaces a split directory,
// sends it again for all partitions. Otherwise it fails with WRONG_PARTITION, which is then about one of its names.
Task<Result<pb::MutateResponse>> MutateAllPartitions(SessionPool& sessions, const Caller& caller, pb::Mutation mutation,
                                                     TimePoint deadline);

// The batches of Client, divided among the partitions of their directories.
class PartitionWriter {
 public:
  PartitionWriter(SessionPool& sessions, NamespaceWriter& writer, DirectoryLayouts& layouts)
      : sessions_(sessions), writer_(writer), layouts_(layouts) {}

  Task<std::vector<Status>> RemoveBatch(const Caller& caller, Fid parent, std::vector<pb::DirectoryEntry> entries);
  Task<std::vector<pb::ItemResult>> Undelete(const Caller& caller, std::vector<pb::Undelete> requests,
                                             bool keeps_parent_mtime);
  Task<Result<std::vector<pb::ItemResult>>> ImportFiles(const Caller& caller, const pb::Import& request);
  Task<std::vector<pb::ItemResult>> ChangeFlags(const Caller& caller, std::vector<pb::HsmFile> files);
  // Completes the move of the partitions of `directory` to its project, which otherwise happens in the background.
  Task<> RefreshProjects(const pb::Attributes& directory, TimePoint deadline);

 private:
  Task<std::vector<pb::ItemResult>> ImportIntoPartition(const Caller& caller, Fid partition,
                                                        std::vector<pb::Import::File> files, Status& failure);

  SessionPool& sessions_;
  NamespaceWriter& writer_;
  DirectoryLayouts& layouts_;
};

}  // namespace firn
