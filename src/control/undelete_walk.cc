#include "control/undelete_walk.h"

#include <sys/stat.h>

#include <algorithm>

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "common/entry_name.h"
#include "common/permissions.h"

namespace firn {
namespace {

constexpr size_t kPageSize = 128;
constexpr size_t kMaxPagesInFlight = 4;
// Deletion times are rounded down to this, which bounds the memory for finding the start of a removal.
constexpr WallTime kTimeResolution = Duration(100ms).count();

bool IsMove(const DeletedEntry& entry) { return entry.name.kind() == pb::DELETION_MOVE; }
bool IsRemoval(const DeletedEntry& entry) { return !IsMove(entry); }

// A directory keeps its record for the sake of its entries.
bool IsRecoverable(const DeletedEntry& entry) { return entry.IsDirectory() || entry.name.successor() == 0; }

// A listing shows the entries of every deleted directory of a name that `caller` may read.
void AddRemovedDirectories(const Caller& caller, const std::vector<DeletedEntry>& entries,
                           std::vector<PastDirectory>& sources) {
  for (const DeletedEntry& entry : entries) {
    if (entry.IsDirectory() && IsRemoval(entry) &&
        caller.HasAccess(entry.name.attributes(), kReadAccess | kExecuteAccess) &&
        std::ranges::count(sources, entry.name.attributes().fid(), &PastDirectory::GetFid) == 0) {
      sources.push_back(MakePastDirectory(entry));
    }
  }
}

// Fails if a deleted directory had more names than the `name_count` that still have records.
Status CheckNameCount(const UndeleteDestination& directory, uint64_t name_count) {
  for (const SharedPastDirectory& source : directory.sources) {
    if (!source->is_deleted || source->min_entry_count <= name_count) continue;
    return {pb::NOT_FOUND, fmt::format("Incomplete: the records of at least {} of its entries have expired",
                                       source->min_entry_count - name_count)};
  }
  return {};
}

Status ExplainAbsence(const UndeleteDestination& directory) {
  if (directory.has_hidden_sources) return pb::ACCESS_DENIED;
  return {pb::NOT_FOUND, "No deleted file has this path; it may have been purged"};
}

}  // namespace

Task<> UndeleteWalk::VisitTargets(Fid directory, pb::TargetBatch batch) {
  // An idle mount may not know of a new shard, and would miss its records.
  if (!has_fetched_map_) co_await context_.client.GetRouter().GetMapClient().FetchLatestMap();
  has_fetched_map_ = true;
  std::vector<std::string> names = absl::StrSplit(batch.subdirectory(), '/', absl::SkipEmpty());
  // A target such as "." has earlier generations too, which its parent records.
  const auto itself = std::ranges::find(batch.targets(), std::string(), &pb::TargetBatch::Target::name);
  if (itself != batch.targets().end() && !names.empty()) {
    pb::TargetBatch parent_batch;
    parent_batch.set_subdirectory(absl::StrJoin(names.begin(), names.end() - 1, "/"));
    *parent_batch.add_targets() = *itself;
    parent_batch.mutable_targets(0)->set_name(names.back());
    co_await VisitTargets(directory, std::move(parent_batch));
  }
  const Result<SharedDestination> parent = co_await ResolveDirectory(directory, names);
  std::vector<pb::TargetBatch::Target> targets;
  TaskScope pages;
  for (pb::TargetBatch::Target& target : *batch.mutable_targets()) {
    if (target.name().empty() && !names.empty()) continue;
    const TargetPath path{.target_index = target.index()};
    Status status = parent.status();
    if (status.ok() && !target.name().empty()) status = ValidateName(target.name());
    if (status.ok() && target.name().empty()) {
      // The root of the mount.
      const bool accepts_directory = context_.options.is_recursive() || GetOptions().is_listing();
      status = accepts_directory ? co_await VisitEntries(*parent, path, /*depth=*/0) : Status(pb::IS_DIRECTORY);
    } else if (status.ok()) {
      targets.push_back(std::move(target));
    }
    if (!status.ok()) context_.output.AddError(path, status.code(), status.message());
    if (targets.size() < kPageSize) continue;
    co_await pages.WaitUntilAtMost(kMaxPagesInFlight - 1);
    pages.Spawn(VisitTargetPage(*parent, std::exchange(targets, {})));
  }
  if (!targets.empty()) co_await VisitTargetPage(*parent, std::move(targets));
  co_await pages.WaitUntilAtMost(0);
  co_await writer_.FlushMarks();
}

Task<Result<UndeleteWalk::SharedDestination>> UndeleteWalk::ResolveDirectory(Fid start,
                                                                             std::vector<std::string> names) {
  Result<InodeInfo> inode = co_await context_.client.GetAttributes(context_.caller, start);
  FIRN_CO_RETURN_IF_ERROR(inode);
  // `start` can be any directory, such as the root of a bind mount.
  PastDirectory source{.permissions = inode->attributes};
  for (pb::Attributes ancestor = inode->attributes; ancestor.fid() != kRootFid;) {
    Result<InodeInfo> parent = co_await context_.client.GetAttributes(context_.caller, ancestor.parent());
    FIRN_CO_RETURN_IF_ERROR(parent);
    ancestor = std::move(parent->attributes);
    source.ancestors_sharing_time = std::max(source.ancestors_sharing_time, ancestor.sharing_time());
  }
  Child start_child{.sources = {std::move(source)}, .fid = start, .permissions = inode->attributes};
  FIRN_CO_RETURN_IF_ERROR(co_await AddPredecessors(context_, start_child.sources));
  SharedDestination directory = MakeDestination(nullptr, std::move(start_child));
  for (const std::string& name : names) {
    FIRN_CO_RETURN_IF_ERROR(ValidateName(name));
    Result<Child> child = co_await LookUpChild(*directory, name);
    FIRN_CO_RETURN_IF_ERROR(child);
    auto deleted = co_await ReadNames(*directory, {name}, /*fid=*/0);
    FIRN_CO_RETURN_IF_ERROR(deleted);
    for (const DeletedEntry& entry : (*deleted)[name]) {
      if (entry.IsDirectory()) child->sources.push_back(MakePastDirectory(entry));
    }
    if (child->sources.empty()) co_return ExplainAbsence(*directory);
    FIRN_CO_RETURN_IF_ERROR(co_await AddPredecessors(context_, child->sources));
    directory = MakeDestination(directory, *std::move(child));
  }
  co_return directory;
}

Task<Result<std::map<std::string, UndeleteWalk::Entries>>> UndeleteWalk::ReadNames(const UndeleteDestination& directory,
                                                                                   std::set<std::string> names,
                                                                                   Fid fid) {
  pb::ListDeletedRequest filter;
  for (const std::string& name : names) filter.add_names(name);
  filter.set_fid(fid);
  DeletedEntryReader reader(context_, directory.sources, filter);
  std::map<std::string, Entries> entries_by_name;
  while (true) {
    Result<std::vector<Entries>> page = co_await reader.ReadNext();
    FIRN_CO_RETURN_IF_ERROR(page);
    if (page->empty()) co_return entries_by_name;
    for (Entries& entries : *page) entries_by_name[entries.front().name.id().name()].swap(entries);
  }
}

Task<Result<UndeleteWalk::Child>> UndeleteWalk::LookUpChild(const UndeleteDestination& directory, std::string name) {
  Child child;
  for (const SharedPastDirectory& source : directory.sources) {
    if (source->is_deleted) continue;
    Result<InodeInfo> inode = co_await context_.client.Lookup(context_.caller, source->GetFid(), name);
    if (HasVanished(inode.code())) continue;
    FIRN_CO_RETURN_IF_ERROR(inode);
    const bool is_current = source->GetFid() == directory.fid;
    if (!S_ISDIR(inode->attributes.mode())) {
      child.is_other_file |= is_current;
      continue;
    }
    // An error would name what may have been created after the move, where the caller cannot look.
    if (source->HasMoved() && !is_current &&
        !context_.caller.HasAccess(inode->attributes, kReadAccess | kExecuteAccess))
      continue;
    if (is_current) {
      child.fid = inode->attributes.fid();
      child.permissions = inode->attributes;
    }
    child.sources.push_back(MakePastDirectory(source, name, std::move(inode->attributes)));
  }
  co_return child;
}

UndeleteWalk::SharedDestination UndeleteWalk::MakeDestination(SharedDestination parent, Child child) const {
  auto destination = std::make_shared<UndeleteDestination>(
      UndeleteDestination{.parent = std::move(parent), .fid = child.fid, .permissions = std::move(child.permissions)});
  for (PastDirectory& source : child.sources) {
    destination->keeps_mtime |= child.fid != 0 && source.successor == child.fid;
    if (context_.caller.HasAccess(source.permissions, kExecuteAccess)) {
      destination->sources.push_back(std::make_shared<const PastDirectory>(std::move(source)));
    } else {
      destination->has_hidden_sources = true;
    }
  }
  return destination;
}

Task<> UndeleteWalk::VisitTargetPage(SharedDestination directory, std::vector<pb::TargetBatch::Target> targets) {
  co_await context_.output.WaitForSpace();
  std::set<std::string> names;
  for (const pb::TargetBatch::Target& target : targets) names.insert(target.name());
  auto deleted = co_await ReadNames(*directory, names, GetOptions().fid());
  std::vector<UndeleteWriter::File> files;
  for (pb::TargetBatch::Target& target : targets) {
    if (!deleted.ok()) {
      context_.output.AddError({.target_index = target.index()}, deleted.code());
    } else if (names.erase(target.name()) != 0) {  // A repeated path counts once.
      auto file = co_await VisitTarget(directory, target, std::move((*deleted)[target.name()]));
      if (file) files.push_back(*std::move(file));
    }
  }
  co_await writer_.UndeleteFiles(*directory, std::move(files));
}

Task<std::optional<UndeleteWriter::File>> UndeleteWalk::VisitTarget(SharedDestination directory,
                                                                    pb::TargetBatch::Target target, Entries entries) {
  const TargetPath path{.target_index = target.index()};
  const bool is_listing = GetOptions().is_listing();
  const bool is_recursive = context_.options.is_recursive();
  if (!is_listing && !target.must_be_directory() && co_await IsUndeleted(*directory, entries)) co_return std::nullopt;
  const auto is_eligible = [&](const DeletedEntry& entry) {
    return IsRemoval(entry) && IsRecoverable(entry) && (entry.IsDirectory() || !target.must_be_directory());
  };
  const DeletedEntry* newest = FindNewest(entries, is_eligible);
  if (newest != nullptr && !is_listing && GetOptions().fid() == 0) {
    if (const Status status = CheckIsNewest(*newest, entries, is_eligible); !status.ok()) {
      context_.output.AddError(path, status.code(), status.message());
      co_return std::nullopt;
    }
  }
  // A directory that has had the name later, and was renamed, contributes its deleted entries too.
  const DeletedEntry* move = FindNewest(entries, IsMove);
  if (move != nullptr && newest != nullptr && IsOlder(move->name, newest->name)) move = nullptr;
  std::optional<UndeleteWriter::File> file;
  if (newest != nullptr && !newest->IsDirectory() && !is_listing) file = {.path = path, .entry = *newest};
  if (file && !is_recursive) co_return file;

  Result<Child> child = co_await LookUpChild(*directory, target.name());
  if (!child.ok()) {
    context_.output.AddError(path, child.code());
    co_return std::nullopt;
  }
  if (file && child->fid == 0 && move == nullptr) co_return file;
  if (newest == nullptr && move == nullptr && GetOptions().fid() != 0) child = Child();
  if (newest != nullptr && newest->IsDirectory()) child->sources.push_back(MakePastDirectory(*newest));
  if (move != nullptr) child->sources.push_back(MakePastDirectory(*move));
  if (is_listing) AddRemovedDirectories(context_.caller, entries, child->sources);
  const bool is_renamed = move != nullptr && child->fid == 0 && !child->is_other_file;

  Status status;
  const bool has_listed = is_listing && ListEntries(path, std::move(entries));
  if (child->sources.empty()) {
    if (!has_listed)
      status = child->is_other_file && !is_listing ? Status(pb::ALREADY_EXISTS) : ExplainAbsence(*directory);
  } else if (is_recursive || is_listing) {
    co_await VisitTree(directory, *std::move(child), path, /*depth=*/0);
    if (is_renamed && !is_listing) {
      child = co_await LookUpChild(*directory, target.name());
      if (child.ok() && child->fid == 0 && file) co_return file;
      if (child.ok() && child->fid == 0) status = {pb::NOT_FOUND, "Was renamed; name the path that it had afterwards"};
    }
  } else {
    status = {pb::IS_DIRECTORY, "Is a directory; -r brings back a tree"};
  }
  if (!status.ok()) context_.output.AddError(path, status.code(), status.message());
  co_return std::nullopt;
}

Task<bool> UndeleteWalk::IsUndeleted(const UndeleteDestination& directory, const Entries& entries) {
  const DeletedEntry* newest = FindNewest(entries, IsRemoval);
  if (newest == nullptr || IsRecoverable(*newest) || directory.fid == 0) co_return false;
  const Result<InodeInfo> inode =
      co_await context_.client.LookupForTraversal(context_.caller, directory.fid, newest->name.id().name());
  if (!inode.ok() || inode->attributes.fid() != newest->name.successor()) co_return false;
  writer_.RequireMark(*newest);
  co_return true;
}

Task<> UndeleteWalk::VisitTree(SharedDestination parent, Child child, TargetPath path, int depth) {
  const bool is_listing = GetOptions().is_listing();
  Status status = co_await AddPredecessors(context_, child.sources);
  if (depth > kMaxWalkDepth)
    status = {pb::NAME_TOO_LONG, fmt::format("More than {} levels of directories", kMaxWalkDepth)};
  if (child.is_other_file && !is_listing) status = pb::ALREADY_EXISTS;
  const size_t hidden_count = std::erase_if(child.sources, [this](const PastDirectory& source) {
    return !context_.caller.HasAccess(source.permissions, kReadAccess | kExecuteAccess);
  });
  if (hidden_count != 0) context_.output.AddError(path, pb::ACCESS_DENIED);
  if (child.sources.empty()) co_return;
  for (PastDirectory& source : child.sources) {
    if (is_listing || !status.ok() || !source.is_deleted || source.removal_start_time) continue;
    const Result<WallTime> start_time = co_await FindRemovalStart(source);
    status = start_time.status();
    if (status.ok()) source.removal_start_time = *start_time;
  }
  const SharedDestination directory = MakeDestination(std::move(parent), std::move(child));
  // The other sources have moved. They are copied only for an entry that needs its old path.
  const auto deleted = std::ranges::find_if(directory->sources, &PastDirectory::is_deleted);
  if (status.ok() && !is_listing && deleted != directory->sources.end()) {
    status = co_await writer_.PrepareDirectory(*directory, **deleted);
  }
  if (status.ok()) status = co_await VisitEntries(directory, path, depth);
  if (!status.ok()) context_.output.AddError(path, status.code(), status.message());
}

Task<> UndeleteWalk::VisitSubdirectory(SharedDestination parent, std::string name,
                                       std::vector<PastDirectory> deleted_sources, TargetPath path, int depth) {
  if (context_.SkipIfMountPoint(path)) co_return;
  Result<Child> child = co_await LookUpChild(*parent, name);
  if (!child.ok()) co_return context_.output.AddError(path, child.code());
  std::ranges::move(deleted_sources, std::back_inserter(child->sources));
  co_await VisitTree(std::move(parent), *std::move(child), std::move(path), depth);
}

Task<Status> UndeleteWalk::VisitEntries(SharedDestination directory, TargetPath path, int depth) {
  if (directory->sources.empty() || !context_.caller.HasAccess(directory->sources[0]->permissions, kReadAccess)) {
    co_return pb::ACCESS_DENIED;
  }
  const auto shared_path = std::make_shared<const TargetPath>(std::move(path));
  const auto get_path = [&](const std::string& name) {
    return TargetPath{shared_path->target_index, shared_path, name};
  };
  std::map<std::string, std::vector<PastDirectory>> subdirectories;
  for (const SharedPastDirectory& source : directory->sources) {
    if (source->is_deleted || !context_.options.is_recursive()) continue;
    FIRN_CO_RETURN_IF_ERROR(co_await ListSubdirectories(source->GetFid(), subdirectories));
  }

  DeletedEntryReader reader(context_, directory->sources);
  TaskScope tasks;
  std::vector<UndeleteWriter::File> files;
  Result<std::vector<Entries>> page = std::vector<Entries>();
  uint64_t name_count = 0;
  do {
    co_await context_.output.WaitForSpace();
    page = co_await reader.ReadNext();
    if (!page.ok()) break;
    name_count += page->size();
    for (Entries& entries : *page) {
      const std::string name = entries.front().name.id().name();
      std::vector<PastDirectory> sources;
      const DeletedEntry* file = ChooseGeneration(entries, sources);
      if (GetOptions().is_listing()) AddRemovedDirectories(context_.caller, entries, sources);
      if (!sources.empty() && context_.options.is_recursive()) subdirectories[name] = std::move(sources);
      if (GetOptions().is_listing()) {
        ListEntries(get_path(name), std::move(entries));
      } else if (file != nullptr) {
        files.push_back({get_path(name), *file, CheckIsNewest(*file, entries, IsRemoval)});
      }
      if (files.size() < kPageSize) continue;
      co_await tasks.WaitUntilAtMost(kMaxPagesInFlight - 1);
      co_await slots_.RunConcurrentlyIfPossible(tasks, writer_.UndeleteFiles(*directory, std::exchange(files, {})));
    }
  } while (!page->empty());
  co_await writer_.UndeleteFiles(*directory, std::move(files));
  for (auto& [name, sources] : subdirectories) {
    co_await slots_.RunConcurrentlyIfPossible(
        tasks, VisitSubdirectory(directory, name, std::move(sources), get_path(name), depth + 1));
  }
  co_await tasks.WaitUntilAtMost(0);
  FIRN_CO_RETURN_IF_ERROR(page);
  if (reader.HasGap())
    co_return Status(pb::NOT_FOUND,
                     "Incomplete: files were deleted without a record while the metadata disks were full");
  co_return CheckNameCount(*directory, name_count);
}

// A renamed directory is left out, because the walk finds its deleted entries under its present name.
const DeletedEntry* UndeleteWalk::ChooseGeneration(const Entries& entries, std::vector<PastDirectory>& sources) {
  const DeletedEntry* newest = FindNewest(entries, IsRemoval);
  if (newest == nullptr) return nullptr;
  const auto is_in_tree = [](const DeletedEntry& entry) {
    return entry.name.time() >= entry.directory->removal_start_time.value_or(entry.name.time());
  };
  // The replacement was renamed, so the directory did not have this name when it was removed.
  if (newest->name.kind() == pb::DELETION_RENAME_OVER && newest->directory->is_deleted) return nullptr;
  if (!is_in_tree(*newest)) {
    pb::JobProgress& progress = context_.output.GetProgress();
    progress.set_omitted_count(progress.omitted_count() + (IsRecoverable(*newest) ? 1 : 0));
    return nullptr;
  }
  if (!IsRecoverable(*newest) && !GetOptions().is_listing()) writer_.RequireMark(*newest);
  if (!newest->IsDirectory()) return IsRecoverable(*newest) ? newest : nullptr;
  for (const DeletedEntry& entry : entries) {
    const auto is_sibling = [&](const DeletedEntry& other) {
      return other.directory == entry.directory && IsRemoval(other);
    };
    if (entry.IsDirectory() && is_in_tree(entry) && FindNewest(entries, is_sibling) == &entry) {
      sources.insert(&entry == newest ? sources.begin() : sources.end(), MakePastDirectory(entry));
    }
  }
  return nullptr;
}

Task<Status> UndeleteWalk::ListSubdirectories(Fid directory,
                                              std::map<std::string, std::vector<PastDirectory>>& subdirectories) {
  for (std::string last_name;;) {
    const Result<DirectoryPage> page = co_await context_.client.ReadDirectory(context_.caller, directory, last_name);
    if (HasVanished(page.code())) co_return Status();
    FIRN_CO_RETURN_IF_ERROR(page);
    for (const DirectoryPage::Entry& entry : page->entries) {
      if (entry.type == S_IFDIR) subdirectories.try_emplace(entry.name);
    }
    if (page->is_last_page || page->entries.empty()) co_return Status();
    last_name = page->entries.back().name;
  }
}

bool UndeleteWalk::ListEntries(const TargetPath& path, Entries entries) {
  std::erase_if(entries, [this](const DeletedEntry& entry) {
    return IsMove(entry) || entry.name.successor() != 0 || entry.name.time() > entry.directory->move_time ||
           !entry.IsReadableBy(context_.caller);
  });
  std::ranges::sort(entries, std::greater(), [](const DeletedEntry& entry) { return entry.name.time(); });
  for (DeletedEntry& entry : entries) {
    pb::FileEvent event;
    *event.mutable_deleted() = std::move(entry.name);
    context_.output.AddFileEvent(path, std::move(event));
  }
  return !entries.empty();
}

// No record says which command made it. The removal of a tree is the last run of deletions in it without a long pause.
Task<Result<WallTime>> UndeleteWalk::FindRemovalStart(PastDirectory directory) {
  std::set<WallTime> times = {directory.deletion_time / kTimeResolution};
  Status status;
  co_await CollectTimes(std::move(directory), /*depth=*/0, times, status);
  FIRN_CO_RETURN_IF_ERROR(status);
  const auto max_pause = static_cast<WallTime>(GetOptions().max_pause_ms() / ToMilliseconds(Duration(kTimeResolution)));
  auto start = times.rbegin();
  while (std::next(start) != times.rend() && *start - *std::next(start) <= max_pause + 1) ++start;
  co_return *start* kTimeResolution;
}

Task<> UndeleteWalk::CollectTimes(PastDirectory directory, int depth, std::set<WallTime>& times, Status& status) {
  DeletedEntryReader reader(context_, {std::make_shared<const PastDirectory>(std::move(directory))});
  TaskScope tasks;
  while (status.ok() && depth <= kMaxWalkDepth) {
    const Result<std::vector<Entries>> page = co_await reader.ReadNext();
    if (!page.ok()) status = page.status();
    if (!page.ok() || page->empty()) break;
    for (const Entries& entries : *page) {
      const DeletedEntry* newest = FindNewest(entries, IsRemoval);
      if (newest == nullptr) continue;
      times.insert(newest->name.time() / kTimeResolution);
      if (!newest->IsDirectory()) continue;
      co_await slots_.RunConcurrentlyIfPossible(tasks,
                                                CollectTimes(MakePastDirectory(*newest), depth + 1, times, status));
    }
  }
  co_await tasks.WaitUntilAtMost(0);
}

}  // namespace firn
