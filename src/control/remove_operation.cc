#include <algorithm>

#include "common/permissions.h"
#include "control/file_operation.h"

namespace firn {
namespace {

pb::DirectoryEntry ToProto(const DirectoryPage::Entry& entry) {
  pb::DirectoryEntry message;
  message.set_name(entry.name);
  message.set_fid(entry.fid);
  message.set_type(entry.type);
  return message;
}

class RemoveOperation : public FileOperation {
 public:
  explicit RemoveOperation(JobContext& context) : context_(context) {}

  Task<bool> VisitFiles(Fid parent, std::vector<WalkEntry> files) override {
    const std::vector<Status> results = co_await RemoveEntries(parent, files);
    bool has_succeeded = true;
    for (size_t index = 0; index < files.size(); ++index) {
      Status result = results[index];
      // As rm does, remove the file that has replaced the listed one.
      if (result.code() == pb::ENTRY_CHANGED) {
        result = co_await context_.client.Unlink(context_.caller, parent, files[index].entry.name);
      }
      if (result.ok() || HasVanished(result.code())) continue;
      context_.output.AddError(files[index].path, result.code());
      has_succeeded = false;
    }
    co_return has_succeeded;
  }

  Task<Status> FinishDirectory(Fid parent, const WalkEntry& directory, Status listing) override {
    // An unreadable directory can still be removed if it is empty.
    const bool can_try = listing.ok() || (listing.code() == pb::ACCESS_DENIED && !IsDryRun());
    if (!can_try) co_return listing;
    const std::vector<WalkEntry> entries = {directory};
    const Status result = (co_await RemoveEntries(parent, entries)).front();
    if (result.ok() || result.code() == pb::ENTRY_CHANGED) co_return Status();
    co_return listing.ok() ? result : listing;
  }

  void RejectTarget(const TargetPath& path, ErrorCode code) override {
    context_.output.AddError(path, HasVanished(code) ? pb::NOT_FOUND : code);
  }

 private:
  bool IsDryRun() const { return context_.options.remove().is_dry_run(); }

  Task<std::vector<Status>> RemoveEntries(Fid parent, const std::vector<WalkEntry>& entries) {
    std::vector<Status> results;
    if (IsDryRun()) {
      const Status access = co_await context_.client.CheckAccess(context_.caller, parent, kWriteAccess);
      results.resize(entries.size(), access);
      pb::FileEvent event;
      event.mutable_would_remove();
      for (const WalkEntry& entry : entries) {
        if (access.ok()) context_.output.AddFileEvent(entry.path, event);
      }
    } else {
      std::vector<pb::DirectoryEntry> messages;
      messages.reserve(entries.size());
      for (const WalkEntry& entry : entries) messages.push_back(ToProto(entry.entry));
      results = co_await context_.client.RemoveBatch(context_.caller, parent, std::move(messages));
    }
    context_.output.AddDoneCount(std::ranges::count_if(results, &Status::ok));
    co_return results;
  }

  JobContext& context_;
};

}  // namespace

std::unique_ptr<FileOperation> CreateRemoveOperation(JobContext& context) {
  return std::make_unique<RemoveOperation>(context);
}

}  // namespace firn
