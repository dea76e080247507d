#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "cli/progress_bar.h"
#include "common/function.h"
#include "proto/control.pb.h"
#include "runtime/local_file.h"

namespace firn {

// For the errno of a call on a mount.
Status MakeSystemError(int error_number);

// An open directory of a FUSE mount.
struct MountDirectory {
  // In the command's mount namespace.
  Result<std::filesystem::path> ReadPath() const;

  UniqueDescriptor descriptor;
  dev_t device = 0;       // Identifies the mount's process. Bind mounts share it.
  uint64_t mount_id = 0;  // In GetMountTable().
  bool is_read_only = false;
};

// Fails with NOT_SUPPORTED for a directory of another kind of file system. Error messages do not name `path`.
Result<MountDirectory> OpenMountDirectory(const std::string& path);

// The command's side of one job of proto/control.proto. The mount cancels the job when this object is destroyed or the
// process ends.
class ControlJob {
 public:
  using EventHandler = FunctionRef<void(const pb::JobEvent& event)>;

  // `directory` must not have started another job.
  static Result<ControlJob> Start(const MountDirectory& directory, const pb::JobOptions& options);
  // The same for the directory at `path`. Error messages do not name `path`.
  static Result<ControlJob> Start(const std::string& path, const pb::JobOptions& options);

  // Offers entries of `directory`, which is on the job's mount. Returns whether the job has accepted them.
  Result<bool> OfferTargets(const MountDirectory& directory, const pb::TargetBatch& batch, EventHandler handle_event);

  // For an idle job with targets: the next poll tells it that none follows.
  void EndTargets() {
    have_targets_ended_ = true;
    is_idle_ = false;
  }

  // Waits for output for a fraction of a second.
  Status Poll(EventHandler handle_event);
  // Updates `progress_bar`, unless it is null, after each poll.
  Status PollUntilIdle(EventHandler handle_event, ProgressBar* progress_bar = nullptr);

  // As of the last call. A job is also idle after a failed Poll.
  bool IsIdle() const { return is_idle_; }
  const pb::JobProgress& GetProgress() const { return progress_; }

 private:
  Result<bool> ContinueJob(int descriptor, pb::ControlRequest request, EventHandler handle_event);

  UniqueDescriptor directory_;
  uint64_t id_ = 0;
  std::string partial_output_;
  pb::JobProgress progress_;
  bool is_idle_ = false;
  bool have_targets_ended_ = false;
};

// Runs a status or fsck job on the mount that holds the directory `path`, and returns its only event.
Result<pb::JobEvent> RunReportJob(const std::string& path, const pb::JobOptions& options);

}  // namespace firn
