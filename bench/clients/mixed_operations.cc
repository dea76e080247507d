// The operations of MixedLoad, and the checks of their answers.
#include <sys/stat.h>

#include "mixed_load.h"

namespace firn::load {
namespace {

using campaign::Operation;

constexpr size_t kRemovedNamesPerDirectory = 4;
constexpr uint64_t kFilesPerDirectory = SyntheticNamespace::kFilesPerDirectory;

}  // namespace

Task<Operation> MixedLoad::RunZipfOperation(Client& client, Operation operation) {
  Directory& directory = PickDirectory();
  if (options_.walks_paths) {
    const std::string path = tree_.GetDirectoryPath(directory.index) + "/";
    Fid parent = kRootFid;
    for (size_t begin = 0, end = 0; (end = path.find('/', begin)) != std::string::npos; begin = end + 1) {
      const auto child = co_await client.LookupForTraversal(group_.caller, parent, path.substr(begin, end - begin));
      if (!report_.CheckStatus(child.status(), "lookup", path)) co_return operation;
      parent = child->attributes.fid();
    }
  }
  if (operation == campaign::kStat) {
    co_await RunStat(client, directory);
    co_return operation;
  }
  std::optional<File> file;
  if (operation == campaign::kRename) file = TakeFile(directory, Draw(campaign::kDatasetTargetShare));
  if (operation == campaign::kUnlink) file = TakeFileToRemove(directory);
  if (!file) {
    co_await RunCreate(client, directory.fid, directory.scratch_files);
    co_return campaign::kCreate;
  }
  std::string name = file->name;
  if (operation == campaign::kUnlink) {
    if (co_await RunUnlink(client, *file)) AddRemovedName(directory, std::move(name));
    co_return operation;
  }
  Directory& target = Draw(options_.cross_directory_share) ? PickDirectory() : directory;
  const std::optional<File> replaced = Draw(campaign::kReplacingRenameShare) ? TakeFileToRemove(target) : std::nullopt;
  if (co_await RunRename(client, *file, target.fid, replaced ? replaced->name : group_.MakeUniqueName())) {
    AddRemovedName(directory, std::move(name));
    PutFile(target, *std::move(file));
  }
  co_return operation;
}

// A stat and a create resolve the whole path of a random imported file. A rename or an unlink takes a file that such a
// create has left.
Task<Operation> MixedLoad::RunUniformOperation(Client& client, Operation operation) {
  if (operation == campaign::kRename || operation == campaign::kUnlink) {
    if (std::optional<File> file = TakeFile(uniform_files_)) {
      if (operation == campaign::kUnlink) {
        co_await RunUnlink(client, *file);
      } else if (co_await RunRename(client, *file, file->parent, group_.MakeUniqueName())) {
        uniform_files_.push_back(*std::move(file));
      }
      co_return operation;
    }
  }
  const uint64_t index = PickImmutableFile(0, tree_.options().file_count);
  const SyntheticFile file = tree_.GetFile(index);
  const std::string path = tree_.GetDirectoryPath(file.directory_index);
  if (operation == campaign::kStat) {
    co_await CheckImportedFile(client, kRootFid, path + '/' + file.name, index);
    co_return operation;
  }
  const Result<InodeInfo> parent = co_await client.LookupPath(group_.caller, path);
  if (report_.CheckStatus(parent.status(), "lookup", path)) {
    co_await RunCreate(client, parent->attributes.fid(), uniform_files_);
  }
  co_return campaign::kCreate;
}

Task<> MixedLoad::RunStat(Client& client, Directory& directory) {
  const bool is_absent = Draw(campaign::kAbsentStatShare);
  std::optional<File> file = is_absent ? std::nullopt : TakeFile(directory, Draw(campaign::kDatasetTargetShare));
  const uint64_t first_index = directory.index * kFilesPerDirectory;
  const NamespaceOptions& tree_options = tree_.options();
  if (file) {
    co_await CheckFile(client, *file);
    PutFile(directory, *std::move(file));
  } else if (!is_absent &&
             first_index + kFilesPerDirectory + tree_options.large_directory_file_count <= tree_options.file_count) {
    const uint64_t index = PickImmutableFile(first_index, first_index + kFilesPerDirectory);
    co_await CheckImportedFile(client, directory.fid, tree_.GetFile(index).name, index);
  } else {
    const std::deque<std::string>& names = directory.removed_names;
    co_await CheckAbsence(client, directory.fid,
                          names.empty() ? group_.MakeUniqueName() : names[group_.random()() % names.size()]);
  }
}

Task<> MixedLoad::RunCreate(Client& client, Fid parent, std::vector<File>& files) {
  std::string name = group_.MakeUniqueName();
  const Result<Fid> fid = co_await group_.CreateEmptyFile(client, parent, name);
  if (report_.CheckStatus(fid.status(), "create", name)) files.push_back({parent, std::move(name), *fid});
}

Task<bool> MixedLoad::RunRename(Client& client, File& file, Fid target_parent, std::string target_name) {
  const Status status = co_await client.Rename(group_.caller, file.parent, file.name, target_parent, target_name);
  if (!report_.CheckStatus(status, "rename", file.name)) co_return false;
  file.parent = target_parent;
  file.name = std::move(target_name);
  co_return true;
}

Task<bool> MixedLoad::RunUnlink(Client& client, const File& file) {
  co_return report_.CheckStatus(co_await client.Unlink(group_.caller, file.parent, file.name), "unlink", file.name);
}

Task<> MixedLoad::CheckFile(Client& client, const File& file) {
  const Result<InodeInfo> inode = co_await client.Lookup(group_.caller, file.parent, file.name);
  if (!report_.CheckStatus(inode.status(), "stat", file.name)) co_return;
  const pb::Attributes& attributes = inode->attributes;
  const uint64_t size = file.imported_index ? tree_.GetFile(*file.imported_index).size : 0;
  if (attributes.fid() != file.fid || attributes.size() != size || attributes.link_count() != 1) {
    report_.AddWrongAnswer(fmt::format("stat {}: expected FID {} and size {}, got {}", file.name, file.fid, size,
                                       attributes.ShortDebugString()));
  }
}

Task<> MixedLoad::CheckAbsence(Client& client, Fid parent, std::string name) {
  const Result<InodeInfo> inode = co_await client.Lookup(group_.caller, parent, name);
  if (inode.code() != pb::NOT_FOUND && report_.CheckStatus(inode.status(), "stat", name)) {
    report_.AddWrongAnswer(fmt::format("stat {}: exists, expected NOT_FOUND", name));
  }
}

Task<Fid> MixedLoad::CheckImportedFile(Client& client, Fid start, std::string path, uint64_t file_index) {
  const Result<InodeInfo> inode = co_await client.LookupPath(group_.caller, path, start);
  if (!report_.CheckStatus(inode.status(), "stat", path)) co_return 0;
  const SyntheticFile expected = tree_.GetFile(file_index);
  const pb::Attributes& attributes = inode->attributes;
  if (attributes.size() != expected.size || attributes.uid() != expected.uid || attributes.gid() != expected.gid ||
      attributes.mtime() != expected.mtime || attributes.mode() != (S_IFREG | SyntheticNamespace::kFileMode) ||
      !attributes.is_archived()) {
    report_.AddWrongAnswer(fmt::format("stat {}: {} differs from the manifest", path, attributes.ShortDebugString()));
  }
  co_return attributes.fid();
}

uint64_t MixedLoad::PickImmutableFile(uint64_t begin, uint64_t end) {
  while (true) {
    const uint64_t index = begin + group_.random()() % (end - begin);
    if (index >= tree_.options().small_file_count || index % kFilesPerDirectory >= kMutableFilesPerDirectory) {
      return index;
    }
  }
}

std::optional<MixedLoad::File> MixedLoad::TakeFile(std::vector<File>& files) {
  if (files.empty()) return std::nullopt;
  std::swap(files[group_.random()() % files.size()], files.back());
  File file = std::move(files.back());
  files.pop_back();
  return file;
}

std::optional<MixedLoad::File> MixedLoad::TakeFile(Directory& directory, bool prefers_restored_file) {
  const bool takes_restored_file = prefers_restored_file && !directory.restored_files.empty();
  return TakeFile(takes_restored_file ? directory.restored_files : directory.scratch_files);
}

std::optional<MixedLoad::File> MixedLoad::TakeFileToRemove(Directory& directory) {
  const double elapsed_seconds = std::chrono::duration<double>(GetNow() - load_start_time_).count();
  const double progress = std::min(1.0, elapsed_seconds / (options_.step_seconds * options_.rates.size()));
  const bool is_due = restored_removal_count_ < progress * campaign::kDatasetRemovalShare * restore_requests_.size();
  std::optional<File> file = TakeFile(directory, is_due);
  if (file && file->imported_index) ++restored_removal_count_;
  return file;
}

void MixedLoad::PutFile(Directory& directory, File file) {
  std::vector<File>& files = file.imported_index ? directory.restored_files : directory.scratch_files;
  files.push_back(std::move(file));
}

void MixedLoad::AddRemovedName(Directory& directory, std::string name) {
  directory.removed_names.push_back(std::move(name));
  if (directory.removed_names.size() > kRemovedNamesPerDirectory) directory.removed_names.pop_front();
}

}  // namespace firn::load
