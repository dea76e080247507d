#pragma once

#include "control/past_directory.h"

namespace firn {

// A directory's path, which need not exist now.
struct UndeleteDestination {
  std::shared_ptr<UndeleteDestination> parent;
  std::vector<SharedPastDirectory> sources;  // Those that the caller may search.
  Fid fid = 0;                               // Of the directory that has the path now, or 0.
  pb::Attributes permissions;                // Of that directory.
  bool keeps_mtime = false;                  // An undelete has created that directory.
  bool has_hidden_sources = false;
};

// Makes the changes of `firn undelete`, and reports their outcomes.
class UndeleteWriter {
 public:
  struct File {
    TargetPath path;
    DeletedEntry entry;
    Status refusal;  // Reported instead of the undelete.
  };

  explicit UndeleteWriter(JobContext& context) : context_(context) {}

  // Readies `destination` for the entries of `source`, one of which is `file` unless that is null. Creates the missing
  // directories of its path from `source` and its ancestors, unless they could not then receive the entries.
  Task<Status> PrepareDirectory(UndeleteDestination& destination, const PastDirectory& source,
                                const DeletedEntry* file = nullptr);

  Task<> UndeleteFiles(UndeleteDestination& destination, std::vector<File> files);

  // For an entry that is undeleted. An earlier run may have ended before an archive node recorded that.
  void RequireMark(const DeletedEntry& entry);
  // Waits until an archive node has recorded the undeletes so far, and counts those for which that fails.
  Task<> FlushMarks();

 private:
  Task<Status> CheckCreation(const UndeleteDestination& destination, const PastDirectory& source,
                             const DeletedEntry* file);
  Task<Status> CreateDirectory(UndeleteDestination& destination, const PastDirectory& source);
  Task<Status> ApplyFormerClass(Fid directory, const PastDirectory& source);
  Status CheckEntry(const DeletedEntry& entry) const;
  pb::Undelete MakeRequest(const UndeleteDestination& destination, const pb::DeletionId& id, uint32_t mode) const;
  // For an entry that is another name of an existing file, or that is about to become one.
  Task<Status> LinkFile(const UndeleteDestination& destination, DeletedEntry entry);
  void ReportOutcome(const File& file, const Status& status);

  JobContext& context_;
  std::map<ShardId, uint64_t> unflushed_counts_;
};

}  // namespace firn
