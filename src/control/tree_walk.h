#pragma once

#include "control/file_operation.h"
#include "control/task_slots.h"

namespace firn {

// Resolves targets and applies an operation to them and to the trees below them, with the caller's permissions. The
// walk is depth-first with bounded concurrency, so its memory depends on a tree's depth and not on its size.
class TreeWalk {
 public:
  TreeWalk(JobContext& context, FileOperation& operation) : context_(context), operation_(operation) {}

  Task<> VisitTargets(Fid directory, pb::TargetBatch batch);

 private:
  // The concurrent visits of some entries of one directory.
  struct VisitGroup {
    bool has_failed = false;
    TaskScope file_tasks;
    TaskScope directory_tasks;
  };

  Task<Result<Fid>> ResolveSubdirectory(Fid directory, std::string path);
  Task<Result<WalkEntry>> ResolveTarget(Fid parent, pb::TargetBatch::Target target);
  Task<> VisitEntries(Fid parent, std::vector<WalkEntry> entries, int depth, VisitGroup& group);
  Task<> VisitFiles(Fid parent, std::vector<WalkEntry> files, VisitGroup& group);
  Task<> VisitDirectory(Fid parent, WalkEntry directory, int depth, VisitGroup& group);
  Task<Status> WalkDirectory(Fid parent, const WalkEntry& directory, int depth, bool& has_entry_failed);
  Task<Status> ListAndVisit(const WalkEntry& directory, const pb::Attributes& permissions, int depth,
                            VisitGroup& group);

  JobContext& context_;
  FileOperation& operation_;
  TaskSlots slots_;
};

}  // namespace firn
