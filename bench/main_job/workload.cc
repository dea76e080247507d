#include "workload.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstring>

#include <fmt/core.h>

#include "file_io.h"

namespace firn::campaign {
namespace {

// True for an error that reports a fault instead of the state of the namespace.
bool IsFailure(int error_number) {
  constexpr std::array kFailures{EAGAIN, ECONNABORTED, EIO, ENOSPC, ENOTCONN, ETIMEDOUT};
  return std::ranges::find(kFailures, error_number) != kFailures.end();
}

int GetErrorNumber(int system_call_result) { return system_call_result == 0 ? 0 : errno; }

std::optional<std::string> CompareStatResult(int error_number, const struct stat& attributes,
                                             const std::optional<File>& file) {
  if (error_number == 0) return file ? CompareAttributes(attributes, *file) : "exists, expected ENOENT";
  if (error_number == ENOENT && !file) return std::nullopt;
  return strerrorname_np(error_number);
}

}  // namespace

std::optional<Operation> Workload::RunOperation(Random& random) {
  const std::optional<Mount> mount = mounts_.PickMount(random);
  if (!mount) return std::nullopt;
  const Call call{*mount, model_.PickDirectory(random), random};
  const Operation operation = DrawOperation(random);
  if (operation == kStat) return RunStat(call);
  if (operation == kCreate) return RunCreate(call);
  return operation == kRename ? RunRename(call) : RunUnlink(call);
}

Operation Workload::RunStat(const Call& call) {
  std::optional<File> file;
  if (!DrawWithProbability(kAbsentStatShare, call.random)) {
    file = TakeFile(call, call.directory_index, DrawWithProbability(kDatasetTargetShare, call.random));
  }
  const std::string path = model_.GetPath(
      file ? *file : File{call.directory_index, model_.PickAbsentName(call.directory_index, call.random)});
  struct stat attributes{};
  const int error_number = GetErrorNumber(fstatat(call.mount.descriptor, path.c_str(), &attributes, 0));
  if (IsFailure(error_number)) {
    RecordFailedCall(call, error_number);
  } else if (const std::optional<std::string> difference = CompareStatResult(error_number, attributes, file)) {
    if (options_.allow_stale) {
      findings_.AddStaleAnswer();
    } else {
      findings_.AddWrongAnswer(fmt::format("stat {} on mount {}: {}", path, call.mount.index, *difference));
    }
  } else if (file) {
    file->inode_number = attributes.st_ino;
  }
  if (file) model_.PutFile(std::move(*file));
  return kStat;
}

Operation Workload::RunCreate(const Call& call) {
  const uint64_t size = call.random() % (options_.max_create_size + 1);
  File file = model_.MakeFile(call.directory_index, kScratchFile, size, call.random);
  const std::string path = model_.GetPath(file);
  if (const int error_number = CreateFile(call.mount, path, file)) {
    // Even EAGAIN leaves the outcome open, because it may come from the write or the close.
    RecordMutationError(call, kCreate, path, error_number);
    file.may_be_incomplete = true;
    model_.AddUnknownOutcome({file, {file}, {}});
  } else {
    model_.PutFile(std::move(file));
  }
  return kCreate;
}

Operation Workload::RunRename(const Call& call) {
  std::optional<File> source =
      TakeFile(call, call.directory_index, DrawWithProbability(kDatasetTargetShare, call.random));
  if (!source) return RunCreate(call);
  File renamed = *source;
  if (DrawWithProbability(options_.cross_directory_share, call.random)) {
    renamed.directory_index = model_.PickDirectory(call.random);
  }
  // Only a known inode number tells the source from the replaced file afterwards.
  std::optional<File> replaced;
  if (source->inode_number != 0 && DrawWithProbability(kReplacingRenameShare, call.random)) {
    replaced = TakeFileToRemove(call, renamed.directory_index);
  }
  renamed.name = replaced ? replaced->name : model_.MakeUniqueName();
  if (source->kind == kDatasetFile) ++dataset_rename_count_;

  const std::string path = model_.GetPath(*source);
  const int root = call.mount.descriptor;
  const int error_number = GetErrorNumber(renameat(root, path.c_str(), root, model_.GetPath(renamed).c_str()));
  if (error_number == 0) {
    model_.AddRemovedName(*source);
    model_.PutFile(std::move(renamed));
    return kRename;
  }
  std::vector<File> unchanged_files{*source};
  if (replaced) unchanged_files.push_back(*replaced);
  if (RecordMutationError(call, kRename, path, error_number)) {
    model_.AddUnknownOutcome({*source, unchanged_files, {renamed}});
  } else {
    for (const File& file : unchanged_files) model_.PutFile(file);
  }
  return kRename;
}

Operation Workload::RunUnlink(const Call& call) {
  std::optional<File> file = TakeFileToRemove(call, call.directory_index);
  if (!file) return RunCreate(call);
  const std::string path = model_.GetPath(*file);
  const int error_number = GetErrorNumber(unlinkat(call.mount.descriptor, path.c_str(), 0));
  if (error_number == 0) {
    model_.AddRemovedName(*file);
  } else if (RecordMutationError(call, kUnlink, path, error_number)) {
    model_.AddUnknownOutcome({*file, {*file}, {}});
  } else {
    model_.PutFile(std::move(*file));
  }
  return kUnlink;
}

std::optional<File> Workload::TakeFile(const Call& call, size_t directory_index, bool prefers_dataset_file) {
  if (prefers_dataset_file) {
    if (std::optional<File> file = model_.TakeFile(directory_index, kDatasetFile, call.random)) return file;
  }
  return model_.TakeFile(directory_index, kScratchFile, call.random);
}

std::optional<File> Workload::TakeFileToRemove(const Call& call, size_t directory_index) {
  const double progress = std::min(1.0, Seconds(Clock::now() - start_time_).count() / options_.GetMaxLoadSeconds());
  const bool is_removal_due =
      dataset_removal_count_ * options_.host_count < progress * kDatasetRemovalShare * options_.file_count;
  std::optional<File> file = TakeFile(call, directory_index, is_removal_due);
  if (file && file->kind == kDatasetFile) ++dataset_removal_count_;
  return file;
}

bool Workload::RecordMutationError(const Call& call, Operation operation, const std::string& path, int error_number) {
  if (IsFailure(error_number)) {
    RecordFailedCall(call, error_number);
  } else {
    findings_.AddWrongAnswer(fmt::format("{} {} on mount {}: {}", kOperationNames[operation], path, call.mount.index,
                                         strerrorname_np(error_number)));
  }
  return error_number != EAGAIN;
}

void Workload::RecordFailedCall(const Call& call, int error_number) {
  findings_.AddFailedCall(call.mount.index, error_number);
  mounts_.ReportError(call.mount, error_number);
}

}  // namespace firn::campaign
