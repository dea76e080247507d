#pragma once

#include <memory>
#include <string>

#include "common/result.h"
#include "io/notifier.h"
#include "io/task.h"
#include "proto/control.pb.h"

namespace firn {

// A path as a list of names up to a target, so that the entries of a directory share its path.
struct TargetPath {
  uint64_t target_index = 0;
  std::shared_ptr<const TargetPath> parent;  // Null for the target itself, whose name is not used.
  std::string name;

  bool IsTarget() const { return parent == nullptr; }
  // Empty for the target itself.
  std::string GetRelativePath() const;
};

// The events and progress of a job that its command has not fetched yet.
class JobOutput {
 public:
  void AddEvent(const pb::JobEvent& event);
  // Sets the path of `event`.
  void AddFileEvent(const TargetPath& path, pb::FileEvent event);
  void AddError(const TargetPath& path, ErrorCode code, std::string message = {});

  // Producers call this before each batch, so a command that stops reading also stops its job.
  Task<> WaitForSpace();

  size_t GetSize() const { return buffer_.size() - read_offset_; }
  std::string TakeBytes(size_t max_size);

  pb::JobProgress& GetProgress() { return progress_; }
  void AddDoneCount(uint64_t count) { progress_.set_done_count(progress_.done_count() + count); }
  void AddTotalCount(uint64_t count) { progress_.set_total_count(progress_.total_count() + count); }

  // Notified when there is enough output for a full response.
  Notifier& GetReaderNotifier() { return reader_notifier_; }

 private:
  std::string buffer_;
  size_t read_offset_ = 0;
  pb::JobProgress progress_;
  Notifier reader_notifier_;
  Notifier space_notifier_;
};

}  // namespace firn
