#include "control/tree_walk.h"

#include <sys/stat.h>

#include <absl/strings/str_split.h>

#include "common/entry_name.h"
#include "common/permissions.h"

namespace firn {
namespace {

// A page becomes one log entry. A larger one would delay the other requests of its shard for longer.
constexpr uint32_t kPageSize = 128;
constexpr size_t kMaxPagesInFlight = 8;
constexpr int kMaxVisitCount = 3;

}  // namespace

Task<> TreeWalk::VisitTargets(Fid directory, pb::TargetBatch batch) {
  const Result<Fid> parent = co_await ResolveSubdirectory(directory, batch.subdirectory());
  VisitGroup group;
  for (int begin = 0; begin < batch.targets_size(); begin += kPageSize) {
    co_await context_.output.WaitForSpace();
    const int end = std::min<int>(begin + kPageSize, batch.targets_size());
    std::vector<Task<Result<WalkEntry>>> lookups;
    for (int index = begin; parent.ok() && index < end; ++index) {
      lookups.push_back(ResolveTarget(*parent, batch.targets(index)));
    }
    std::vector<Result<WalkEntry>> results = co_await WhenAll(std::move(lookups));
    results.resize(end - begin, parent.ok() ? pb::NOT_FOUND : parent.code());

    std::vector<WalkEntry> entries;
    for (int index = begin; index < end; ++index) {
      Result<WalkEntry>& result = results[index - begin];
      if (result.ok()) {
        entries.push_back(*std::move(result));
      } else {
        operation_.RejectTarget({.target_index = batch.targets(index).index()}, result.code());
      }
    }
    if (!entries.empty()) co_await VisitEntries(*parent, std::move(entries), /*depth=*/0, group);
  }
  co_await group.file_tasks.WaitUntilAtMost(0);
  co_await group.directory_tasks.WaitUntilAtMost(0);
}

Task<Result<Fid>> TreeWalk::ResolveSubdirectory(Fid directory, std::string path) {
  const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  for (const std::string& name : names) {
    FIRN_CO_RETURN_IF_ERROR(ValidateName(name));
    const Result<InodeInfo> child = co_await context_.client.LookupForTraversal(context_.caller, directory, name);
    FIRN_CO_RETURN_IF_ERROR(child);
    directory = child->attributes.fid();
  }
  co_return directory;
}

Task<Result<WalkEntry>> TreeWalk::ResolveTarget(Fid parent, pb::TargetBatch::Target target) {
  if (!target.name().empty()) FIRN_CO_RETURN_IF_ERROR(ValidateName(target.name()));
  const Result<InodeInfo> inode =
      co_await (target.name().empty() ? context_.client.GetAttributes(context_.caller, parent)
                                      : context_.client.Lookup(context_.caller, parent, target.name()));
  FIRN_CO_RETURN_IF_ERROR(inode);
  const uint32_t type = inode->attributes.mode() & S_IFMT;
  const bool accepts_directory = context_.options.is_recursive() || context_.options.includes_directories();
  if (type == S_IFDIR && !accepts_directory) co_return pb::IS_DIRECTORY;
  const bool is_followed_symlink = type == S_IFLNK && !context_.options.has_remove();
  if (type != S_IFDIR && target.must_be_directory() && !is_followed_symlink) co_return pb::NOT_DIRECTORY;
  if (target.name().empty() && context_.options.has_remove()) co_return pb::INVALID_ARGUMENT;
  co_return WalkEntry{{.target_index = target.index()},
                      {target.name(), inode->attributes.fid(), type, inode->attributes}};
}

Task<> TreeWalk::VisitEntries(Fid parent, std::vector<WalkEntry> entries, int depth, VisitGroup& group) {
  std::vector<WalkEntry> files;
  std::vector<WalkEntry> directories;
  for (WalkEntry& entry : entries) {
    if (context_.SkipIfMountPoint(entry.path)) {
      group.has_failed = true;
    } else {
      (entry.entry.type == S_IFDIR ? directories : files).push_back(std::move(entry));
    }
  }
  entries = std::vector<WalkEntry>();
  if (context_.options.includes_directories()) files.insert(files.end(), directories.begin(), directories.end());
  if (!context_.options.is_recursive() || operation_.VisitsWholeTrees()) directories.clear();
  if (!files.empty()) {
    co_await group.file_tasks.WaitUntilAtMost(kMaxPagesInFlight - 1);
    co_await slots_.RunConcurrentlyIfPossible(group.file_tasks, VisitFiles(parent, std::move(files), group));
  }
  for (WalkEntry& directory : directories) {
    co_await slots_.RunConcurrentlyIfPossible(group.directory_tasks,
                                              VisitDirectory(parent, std::move(directory), depth + 1, group));
  }
}

Task<> TreeWalk::VisitFiles(Fid parent, std::vector<WalkEntry> files, VisitGroup& group) {
  if (!co_await operation_.VisitFiles(parent, std::move(files))) group.has_failed = true;
}

Task<> TreeWalk::VisitDirectory(Fid parent, WalkEntry directory, int depth, VisitGroup& group) {
  if (!context_.CheckDepth(directory.path, depth)) {
    group.has_failed = true;
    co_return;
  }
  Status status(pb::NOT_EMPTY);
  for (int visit = 0; visit < kMaxVisitCount && status.code() == pb::NOT_EMPTY; ++visit) {
    status = co_await WalkDirectory(parent, directory, depth, group.has_failed);
  }
  if (status.ok() || HasVanished(status.code())) co_return;
  context_.output.AddError(directory.path, status.code());
  group.has_failed = true;
}

Task<Status> TreeWalk::WalkDirectory(Fid parent, const WalkEntry& directory, int depth, bool& has_entry_failed) {
  pb::Attributes permissions = directory.entry.attributes;
  if (!directory.entry.name.empty()) {
    // The listing may be old. A directory that has left the tree since then must not be entered by its FID.
    Result<InodeInfo> current =
        co_await context_.client.LookupForTraversal(context_.caller, parent, directory.entry.name);
    FIRN_CO_RETURN_IF_ERROR(current);
    if (current->attributes.fid() != directory.entry.fid) co_return pb::NOT_FOUND;
    permissions = std::move(current->attributes);
  }
  VisitGroup group;
  Status listing = co_await ListAndVisit(directory, permissions, depth, group);
  co_await group.file_tasks.WaitUntilAtMost(0);
  co_await group.directory_tasks.WaitUntilAtMost(0);
  if (!group.has_failed) co_return co_await operation_.FinishDirectory(parent, directory, std::move(listing));
  has_entry_failed = true;
  co_return listing;
}

Task<Status> TreeWalk::ListAndVisit(const WalkEntry& directory, const pb::Attributes& permissions, int depth,
                                    VisitGroup& group) {
  const auto path = std::make_shared<const TargetPath>(directory.path);
  std::string last_name;
  for (bool is_last_page = false; !is_last_page;) {
    co_await context_.output.WaitForSpace();
    Result<DirectoryPage> page = co_await context_.client.ReadDirectory(context_.caller, directory.entry.fid, last_name,
                                                                        operation_.GetListing(), kPageSize);
    FIRN_CO_RETURN_IF_ERROR(page);
    if (page->entries.empty()) break;
    // Requests by FID skip the lookup that would check this.
    if (!context_.caller.HasAccess(permissions, kExecuteAccess)) co_return pb::ACCESS_DENIED;
    is_last_page = page->is_last_page;
    last_name = page->entries.back().name;
    std::vector<WalkEntry> entries;
    for (DirectoryPage::Entry& entry : std::exchange(page->entries, {})) {
      entries.push_back({{path->target_index, path, entry.name}, std::move(entry)});
    }
    co_await VisitEntries(directory.entry.fid, std::move(entries), depth, group);
  }
  co_return Status();
}

}  // namespace firn
