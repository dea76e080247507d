#pragma once

#include <sys/stat.h>

#include "control/file_operation.h"

namespace firn {

// An operation on regular files, and on directories if the job includes those.
class RegularFileOperation : public FileOperation {
 public:
  explicit RegularFileOperation(JobContext& context) : context_(context) {}

  void RejectTarget(const TargetPath& path, ErrorCode code) override {
    context_.output.AddError(path, code == pb::STALE ? pb::NOT_FOUND : code);
  }

 protected:
  JobContext& GetContext() { return context_; }

  // The command follows or counts symbolic links. Special files are skipped silently unless the user has named them.
  void KeepRegularFiles(std::vector<WalkEntry>& files) {
    std::erase_if(files, [this](const WalkEntry& file) {
      if (file.entry.type == S_IFREG || file.entry.type == S_IFDIR) return false;
      if (file.entry.type == S_IFLNK) {
        pb::FileEvent event;
        event.mutable_is_symlink();
        context_.output.AddFileEvent(file.path, std::move(event));
      } else if (file.path.IsTarget()) {
        context_.output.AddError(file.path, pb::INVALID_ARGUMENT, "Not a regular file");
      }
      return true;
    });
  }

 private:
  JobContext& context_;
};

}  // namespace firn
