#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "client/client.h"
#include "control/job_output.h"
#include "control/task_slots.h"
#include "io/task_scope.h"

namespace firn {

struct JobContext {
  // Whether another mount hides `path` from the caller. If so, tells the command.
  bool SkipIfMountPoint(const TargetPath& path) const {
    const auto paths = mount_points.find(path.target_index);
    if (paths == mount_points.end() || !paths->second.contains(path.GetRelativePath())) return false;
    pb::FileEvent event;
    event.mutable_is_mount_point();
    output.AddFileEvent(path, std::move(event));
    return true;
  }

  // Whether a directory at `depth` below its target may be entered. If not, tells the command.
  bool CheckDepth(const TargetPath& path, int depth) const {
    if (depth <= kMaxWalkDepth) return true;
    output.AddError(path, pb::NAME_TOO_LONG, fmt::format("More than {} levels of directories", kMaxWalkDepth));
    return false;
  }

  Client& client;
  Caller caller;
  pb::FileJobOptions options;
  JobOutput& output;
  TaskScope& cleanup_tasks;                                // Outlives the job.
  std::map<uint64_t, std::set<std::string>> mount_points;  // As in pb::TargetBatch, by target.
};

struct WalkEntry {
  TargetPath path;
  DirectoryPage::Entry entry;  // A target always has attributes.
};

// Whether `code` says that a file was deleted or renamed after it had been listed.
inline bool HasVanished(ErrorCode code) { return code == pb::NOT_FOUND || code == pb::STALE; }

// What a TreeWalk does with the entries that it finds. Calls run concurrently.
class FileOperation {
 public:
  virtual ~FileOperation() = default;

  virtual Client::Listing GetListing() const { return Client::Listing::kNames; }

  // Whether VisitFiles takes over the trees of the directories that it gets.
  virtual bool VisitsWholeTrees() const { return false; }

  // `files` are entries of `parent` other than directories, unless the job includes those. Returns false if it has
  // reported an error.
  virtual Task<bool> VisitFiles(Fid parent, std::vector<WalkEntry> files) = 0;

  // Follows the visits of a directory's entries, unless one of them failed. After NOT_EMPTY the walk visits the
  // directory again. `listing` is the outcome of reading it. The walk reports the returned error.
  virtual Task<Status> FinishDirectory(Fid /*parent*/, const WalkEntry& /*directory*/, Status listing) {
    co_return listing;
  }

  // Reports `code`, with which a target could not be resolved.
  virtual void RejectTarget(const TargetPath& path, ErrorCode code) = 0;

  // Follows all visits, if the command sends ControlRequest.ends_targets.
  virtual void EndTargets() {}

  // Whether VisitFiles or EndTargets has left work running. The operation notifies the output's reader at its end.
  virtual bool HasBackgroundWork() const { return false; }
};

// `context` outlives the operation.
std::unique_ptr<FileOperation> CreateRemoveOperation(JobContext& context);
std::unique_ptr<FileOperation> CreateHsmOperation(JobContext& context);
std::unique_ptr<FileOperation> CreateStateOperation(JobContext& context);
std::unique_ptr<FileOperation> CreateDirectoryOperation(JobContext& context);
std::unique_ptr<FileOperation> CreateQueryOperation(JobContext& context);

}  // namespace firn
