#pragma once

#include <map>
#include <set>

#include "control/task_slots.h"
#include "control/undelete_writer.h"

namespace firn {

// Finds the deleted names at and below the targets of `firn undelete`, with the caller's permissions, and lists them or
// has them undeleted. journal/undelete.md says which generations it chooses.
class UndeleteWalk {
 public:
  explicit UndeleteWalk(JobContext& context) : context_(context), writer_(context) {}

  // `batch.subdirectory` may name directories that no longer exist.
  Task<> VisitTargets(Fid directory, pb::TargetBatch batch);

 private:
  using Entries = std::vector<DeletedEntry>;
  using SharedDestination = std::shared_ptr<UndeleteDestination>;

  // What one name of a directory is and was.
  struct Child {
    std::vector<PastDirectory> sources;
    Fid fid = 0;                 // Of the directory that has the name now.
    pb::Attributes permissions;  // Of that directory.
    bool is_other_file = false;  // A file that is no directory has it.
  };

  const pb::FileJobOptions::Undeletion& GetOptions() const { return context_.options.undelete(); }

  Task<Result<SharedDestination>> ResolveDirectory(Fid start, std::vector<std::string> names);
  Task<Result<std::map<std::string, Entries>>> ReadNames(const UndeleteDestination& directory,
                                                         std::set<std::string> names, Fid fid);
  Task<Result<Child>> LookUpChild(const UndeleteDestination& directory, std::string name);
  SharedDestination MakeDestination(SharedDestination parent, Child child) const;

  Task<> VisitTargetPage(SharedDestination directory, std::vector<pb::TargetBatch::Target> targets);
  // Returns the file to undelete, if the target is one.
  Task<std::optional<UndeleteWriter::File>> VisitTarget(SharedDestination directory, pb::TargetBatch::Target target,
                                                        Entries entries);
  // Whether the newest of `entries` is a file that an earlier run has brought back, and that still has its name.
  Task<bool> IsUndeleted(const UndeleteDestination& directory, const Entries& entries);

  Task<> VisitTree(SharedDestination parent, Child child, TargetPath path, int depth);
  Task<> VisitSubdirectory(SharedDestination parent, std::string name, std::vector<PastDirectory> deleted_sources,
                           TargetPath path, int depth);
  Task<Status> VisitEntries(SharedDestination directory, TargetPath path, int depth);
  // Adds the deleted directories among `entries` to `sources`. Returns the file to undelete, or null.
  const DeletedEntry* ChooseGeneration(const Entries& entries, std::vector<PastDirectory>& sources);
  Task<Status> ListSubdirectories(Fid directory, std::map<std::string, std::vector<PastDirectory>>& subdirectories);
  // Returns whether the caller may see any of `entries`.
  bool ListEntries(const TargetPath& path, Entries entries);

  Task<Result<WallTime>> FindRemovalStart(PastDirectory directory);
  Task<> CollectTimes(PastDirectory directory, int depth, std::set<WallTime>& times, Status& status);

  JobContext& context_;
  UndeleteWriter writer_;
  TaskSlots slots_;
  bool has_fetched_map_ = false;
};

}  // namespace firn
