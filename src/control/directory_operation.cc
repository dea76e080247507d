// `firn directory info` and `firn directory split`.
#include <sys/stat.h>

#include "control/file_operation.h"

namespace firn {
namespace {

class DirectoryOperation : public FileOperation {
 public:
  explicit DirectoryOperation(JobContext& context) : context_(context) {}

  Task<bool> VisitFiles(Fid /*parent*/, std::vector<WalkEntry> files) override {
    for (const WalkEntry& file : files) {
      pb::FileEvent event;
      if (file.entry.type == S_IFLNK) {
        event.mutable_is_symlink();
      } else if (Result<pb::Attributes> attributes = co_await VisitDirectory(file.entry); attributes.ok()) {
        *event.mutable_state() = *std::move(attributes);
      } else {
        event.set_error(HasVanished(attributes.code()) ? pb::NOT_FOUND : attributes.code());
        event.set_error_message(attributes.status().message());
      }
      context_.output.AddFileEvent(file.path, std::move(event));
    }
    co_return true;
  }

  void RejectTarget(const TargetPath& path, ErrorCode code) override {
    context_.output.AddError(path, HasVanished(code) ? pb::NOT_FOUND : code);
  }

 private:
  Task<Result<pb::Attributes>> VisitDirectory(const DirectoryPage::Entry& entry) {
    if (entry.type != S_IFDIR) co_return pb::NOT_DIRECTORY;
    if (!context_.options.splits_directories()) co_return entry.attributes;
    FIRN_CO_RETURN_IF_ERROR(co_await context_.client.SplitDirectory(context_.caller, entry.fid));
    Result<InodeInfo> inode = co_await context_.client.GetAttributes(context_.caller, entry.fid);
    FIRN_CO_RETURN_IF_ERROR(inode);
    co_return std::move(inode->attributes);
  }

  JobContext& context_;
};

}  // namespace

std::unique_ptr<FileOperation> CreateDirectoryOperation(JobContext& context) {
  return std::make_unique<DirectoryOperation>(context);
}

}  // namespace firn
