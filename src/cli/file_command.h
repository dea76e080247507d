#pragma once

#include <unistd.h>

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cli/control_client.h"
#include "cli/output.h"
#include "cli/progress_bar.h"

namespace firn {

// Runs an operation of `firn hsm`, `firn rm` or `firn undelete` on paths of any number of mounts, and prints its
// errors.
//
// The kernel resolves each path's directory, and the mount gets the last component as a name. So the file itself is
// never opened, and the caller's permissions are checked on the way.
class FileCommand {
 public:
  // Receives the events that are results, such as `state`. Without recursion they come in the order of the paths.
  using Printer = std::function<void(const std::string& path, const pb::FileEvent& event)>;

  FileCommand(pb::FileJobOptions options, std::vector<std::string> paths, Printer print = {});

  // Also follows the symbolic links inside trees. Call before Run.
  void FollowSymlinks() { follows_symlinks_ = true; }

  ExitStatus Run();
  pb::JobProgress GetProgress() const;

  // If Run has skipped symbolic links inside trees, prints their count.
  void PrintSkippedSymlinks() const;

  // If standard error is a terminal, prints the counts of files, such as "12 OUTCOME, 1 failed".
  void PrintSummary(std::string_view outcome) const;

  // If a removal has skipped paths because they do not exist, prints their count and the first of them.
  void PrintMissingPaths() const;

  // Null unless all paths were on one mount.
  ControlJob* FindOnlyJob() { return jobs_.size() == 1 ? &jobs_.begin()->second : nullptr; }

  // A directory that Run has opened on a mount, or an empty string.
  const std::string& GetMountDirectory() const { return mount_directory_; }

 private:
  using Targets = std::vector<pb::TargetBatch::Target>;

  void QueuePath(size_t index, std::string path);
  void FinishQueuedTargets();
  void QueueResolvedPath(size_t index, const Status& error_if_repeated);
  void QueueNestedSymlink(std::string path);
  // Removes from `targets` those that it has handled without the mount.
  Status SubmitTargets(const std::string& directory_path, Targets& targets);
  void HandleMountPointTarget(size_t index);
  void RejectTargets(const Targets& targets, const Status& error);
  Status SubmitBatch(const MountDirectory& directory, const pb::TargetBatch& batch);
  void PollJobs();
  void HandleEvent(const pb::FileEvent& event);
  std::string GetDisplayPath(const pb::FileEvent& event) const;
  void ReportFailure(const std::string& path, const Status& error);
  void UpdateProgressBar();

  pb::JobOptions options_;
  std::vector<std::string> paths_;
  Printer print_;
  ProgressBar progress_bar_;
  bool is_output_terminal_ = isatty(STDOUT_FILENO) == 1;

  std::map<std::string, Targets> queued_targets_;  // By directory, so that each is opened once.
  std::vector<bool> is_resolved_;                  // By path: it has been queued under its canonical name.
  std::map<dev_t, ControlJob> jobs_;
  std::map<dev_t, size_t> first_path_indexes_;
  std::string mount_directory_;
  std::multimap<size_t, pb::FileEvent> deferred_events_;
  std::vector<size_t> missing_path_indexes_;
  bool follows_symlinks_ = false;
  std::set<std::string> symlink_targets_;  // Each is visited once, so a loop of links ends.
  uint64_t skipped_symlink_count_ = 0;
  uint64_t failure_count_ = 0;
  bool has_permanent_failure_ = false;
  bool has_too_many_files_ = false;  // For a staging request.
};

}  // namespace firn
