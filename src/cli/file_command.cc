#include "cli/file_command.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <iostream>

#include "cli/mount_table.h"
#include "common/escape.h"
#include "common/limits.h"
#include "common/transient_errors.h"
#include "control/framing.h"

namespace firn {
namespace {

constexpr size_t kTargetFramingSize = 4;

// A directory that the caller may search but not read cannot be opened for an ioctl. Then this opens the nearest
// readable ancestor, and `subdirectory` gets the rest of the path.
Result<MountDirectory> OpenDirectoryOrAncestor(const std::string& path, std::string& subdirectory) {
  Result<MountDirectory> directory = OpenMountDirectory(path);
  if (directory.code() != pb::ACCESS_DENIED) return directory;
  std::error_code error;
  const std::filesystem::path canonical = std::filesystem::canonical(path, error);
  struct stat attributes{};
  if (error || stat(canonical.c_str(), &attributes) != 0) return directory;
  for (std::filesystem::path ancestor = canonical; ancestor.has_relative_path();) {
    ancestor = ancestor.parent_path();
    Result<MountDirectory> opened = OpenMountDirectory(ancestor);
    if (opened.code() == pb::ACCESS_DENIED) continue;
    if (!opened.ok() || opened->device != attributes.st_dev) break;
    subdirectory = canonical.lexically_relative(ancestor);
    return opened;
  }
  return directory;
}

// Any directory of a deleted file's path may be gone, or may have been replaced. So this opens the highest readable
// directory of the path's mount, and `subdirectory` gets the rest of the path.
Result<MountDirectory> OpenHighestDirectory(const std::string& path, std::string& subdirectory) {
  std::error_code error;
  std::filesystem::path canonical = std::filesystem::absolute(path, error);
  if (!error) canonical = std::filesystem::weakly_canonical(canonical, error);
  if (error) return Status(error == std::errc::permission_denied ? pb::ACCESS_DENIED : pb::NOT_FOUND, error.message());
  Result<MountDirectory> directory = pb::NOT_FOUND;
  for (std::filesystem::path ancestor = canonical;; ancestor = ancestor.parent_path()) {
    Result<MountDirectory> opened = OpenMountDirectory(ancestor);
    if (opened.code() == pb::NOT_SUPPORTED) return directory.ok() ? std::move(directory) : std::move(opened);
    if (opened.ok() && directory.ok() && opened->device != directory->device) return directory;
    if (opened.ok()) subdirectory = ancestor == canonical ? "" : canonical.lexically_relative(ancestor);
    if (opened.ok() || !directory.ok()) directory = std::move(opened);
    if (!ancestor.has_relative_path()) return directory;
  }
}

// Why `path`, whose directory is not on a Firn mount, cannot be removed. NOT_FOUND if it does not exist.
Status ExplainForeignRemoval(const std::string& path, const Status& error) {
  struct stat attributes{};
  if (lstat(path.c_str(), &attributes) != 0) return errno == ENOENT ? Status(pb::NOT_FOUND) : error;
  if (!S_ISDIR(attributes.st_mode) || !OpenMountDirectory(path).ok()) return error;
  return {pb::INVALID_ARGUMENT, "Refusing to remove the root of a mount"};
}

}  // namespace

FileCommand::FileCommand(pb::FileJobOptions options, std::vector<std::string> paths, Printer print)
    : paths_(std::move(paths)), print_(std::move(print)), progress_bar_(!print_), is_resolved_(paths_.size()) {
  options.set_count_total(progress_bar_.IsEnabled() && options.is_recursive() && !options.has_undelete());
  *options_.mutable_files() = std::move(options);
}

ExitStatus FileCommand::Run() {
  for (size_t index = 0; index < paths_.size(); ++index) QueuePath(index, paths_[index]);
  const auto is_busy = [](const auto& entry) { return !entry.second.IsIdle(); };
  while (!queued_targets_.empty() || std::ranges::any_of(jobs_, is_busy)) {
    if (queued_targets_.empty()) {
      PollJobs();
      continue;
    }
    const auto node = queued_targets_.extract(queued_targets_.begin());
    const Status status = SubmitTargets(node.key(), node.mapped());
    if (!status.ok()) RejectTargets(node.mapped(), status);
  }
  progress_bar_.Erase();
  for (const auto& [index, event] : deferred_events_) print_(paths_[index], event);
  if (failure_count_ == 0) return ExitStatus::kSuccess;
  return has_permanent_failure_ ? ExitStatus::kFailure : ExitStatus::kRetryLater;
}

void FileCommand::PrintSummary(std::string_view outcome) const {
  if (isatty(STDERR_FILENO) != 1) return;
  const pb::JobProgress progress = GetProgress();
  std::string line = fmt::format("{} {}", progress.done_count() - progress.cancelled_count(), outcome);
  if (progress.cancelled_count() != 0) line += fmt::format(", {} deleted meanwhile", progress.cancelled_count());
  if (failure_count_ != 0) line += fmt::format(", {} failed", failure_count_);
  std::cerr << line << '\n';
}

void FileCommand::PrintSkippedSymlinks() const {
  if (skipped_symlink_count_ != 0) {
    PrintError(fmt::format("symbolic links skipped: {}; -L follows them", skipped_symlink_count_));
  }
}

void FileCommand::PrintMissingPaths() const {
  if (missing_path_indexes_.empty()) return;
  PrintError(fmt::format("{} of {} paths did not exist, first {}; names must match in letter case and Unicode form",
                         missing_path_indexes_.size(), paths_.size(),
                         EscapeName(paths_[std::ranges::min(missing_path_indexes_)])));
}

pb::JobProgress FileCommand::GetProgress() const {
  pb::JobProgress sum;
  for (const auto& [device, job] : jobs_) {
    sum.set_done_count(sum.done_count() + job.GetProgress().done_count());
    sum.set_total_count(sum.total_count() + job.GetProgress().total_count());
    sum.set_cancelled_count(sum.cancelled_count() + job.GetProgress().cancelled_count());
    sum.set_omitted_count(sum.omitted_count() + job.GetProgress().omitted_count());
  }
  return sum;
}

void FileCommand::QueuePath(size_t index, std::string path) {
  pb::TargetBatch::Target target;
  target.set_index(index);
  target.set_must_be_directory(path.ends_with('/'));
  while (path.size() > 1 && path.ends_with('/')) path.pop_back();
  const size_t name_offset = path.rfind('/') + 1;
  const std::string name = path.substr(name_offset);
  const bool is_directory_itself = name.empty() || name == "." || name == "..";

  if (path.empty()) return RejectTargets({target}, pb::NOT_FOUND);
  if (name.size() > kMaxNameLength) return RejectTargets({target}, pb::NAME_TOO_LONG);
  if (is_directory_itself && options_.files().has_remove()) {
    return RejectTargets({target}, Status(pb::INVALID_ARGUMENT, "Refusing to remove `.`, `..` or `/`"));
  }
  if (!is_directory_itself) {
    target.set_name(name);
    path = name_offset == 0 ? "." : path.substr(0, name_offset);
  }
  queued_targets_[path].push_back(std::move(target));
}

// For a symbolic link, and for the root of a mount, whose directory is outside the mount.
void FileCommand::QueueResolvedPath(size_t index, const Status& error_if_repeated) {
  if (is_resolved_[index]) return ReportFailure(paths_[index], error_if_repeated);
  is_resolved_[index] = true;
  std::error_code error;
  std::filesystem::path canonical = std::filesystem::canonical(paths_[index], error);
  if (!error && std::filesystem::is_directory(canonical, error)) canonical /= ".";
  if (error) return ReportFailure(paths_[index], Status(pb::NOT_FOUND, error.message()));
  if (follows_symlinks_ && !symlink_targets_.insert(canonical).second) return;
  QueuePath(index, canonical);
}

void FileCommand::QueueNestedSymlink(std::string path) {
  if (!follows_symlinks_) {
    ++skipped_symlink_count_;
    return;
  }
  paths_.push_back(std::move(path));
  is_resolved_.push_back(false);
  QueueResolvedPath(paths_.size() - 1, Status());
}

Status FileCommand::SubmitTargets(const std::string& directory_path, const Targets& targets) {
  pb::TargetBatch batch;
  const pb::FileJobOptions& job = options_.files();
  const auto open_directory = job.has_undelete() ? OpenHighestDirectory : OpenDirectoryOrAncestor;
  const Result<MountDirectory> directory = open_directory(directory_path, *batch.mutable_subdirectory());
  FIRN_RETURN_IF_ERROR(directory);
  const bool is_change = job.has_remove() || (job.has_undelete() && !job.undelete().is_listing()) ||
                         (job.has_hsm() && job.hsm() != pb::HSM_RESTORE && job.hsm() != pb::HSM_UNPIN);
  if (directory->is_read_only && is_change) return {pb::NOT_PERMITTED, "Read-only file system"};
  if (!jobs_.contains(directory->device)) {
    Result<ControlJob> job = ControlJob::Start(*directory, options_);
    FIRN_RETURN_IF_ERROR(job);
    jobs_.emplace(directory->device, *std::move(job));
    first_path_indexes_[directory->device] = targets.front().index();
    mount_directory_ = batch.subdirectory().empty() ? directory_path : FindMountPoint(directory_path).string();
  }
  size_t batch_size = batch.subdirectory().size();
  for (const pb::TargetBatch::Target& target : targets) {
    batch_size += target.ByteSizeLong() + kTargetFramingSize;
    if (batch_size > kControlPayloadSize) {
      FIRN_RETURN_IF_ERROR(SubmitBatch(*directory, batch));
      batch.clear_targets();
      batch_size = batch.subdirectory().size() + target.ByteSizeLong() + kTargetFramingSize;
    }
    *batch.add_targets() = target;
  }
  return SubmitBatch(*directory, batch);
}

Status FileCommand::SubmitBatch(const MountDirectory& directory, const pb::TargetBatch& batch) {
  const auto handle_event = [this](const pb::JobEvent& event) { HandleEvent(event.file()); };
  while (true) {
    const Result<bool> is_accepted = jobs_.at(directory.device).OfferTargets(directory, batch, handle_event);
    UpdateProgressBar();
    if (!is_accepted.ok() || *is_accepted) return is_accepted.status();
  }
}

void FileCommand::RejectTargets(const Targets& targets, const Status& error) {
  const bool is_removal = options_.files().has_remove();
  const bool is_foreign = error.code() == pb::NOT_SUPPORTED;
  for (const pb::TargetBatch::Target& target : targets) {
    const std::string& path = paths_[target.index()];
    const Status reason = is_removal && is_foreign ? ExplainForeignRemoval(path, error) : error;
    const bool is_missing =
        reason.code() == pb::NOT_FOUND || reason.code() == pb::STALE || reason.code() == pb::NOT_DIRECTORY;
    if (is_removal && is_missing) {
      missing_path_indexes_.push_back(target.index());
    } else if (is_foreign && !is_removal) {
      QueueResolvedPath(target.index(), error);
    } else {
      ReportFailure(path, reason);
    }
  }
}

void FileCommand::PollJobs() {
  for (auto& [device, job] : jobs_) {
    if (job.IsIdle()) continue;
    const Status status = job.Poll([this](const pb::JobEvent& event) { HandleEvent(event.file()); });
    if (!status.ok()) ReportFailure(paths_[first_path_indexes_[device]], status);
  }
  UpdateProgressBar();
}

void FileCommand::HandleEvent(const pb::FileEvent& event) {
  if (event.target_index() >= paths_.size()) return;
  if (options_.files().has_remove() && event.error() == pb::NOT_FOUND && event.relative_path().empty()) {
    missing_path_indexes_.push_back(event.target_index());
  } else if (event.has_error()) {
    ReportFailure(GetDisplayPath(event), Status(event.error(), event.error_message()));
  } else if (event.has_is_symlink() && !event.relative_path().empty()) {
    QueueNestedSymlink(GetDisplayPath(event));
  } else if (event.has_is_symlink()) {
    QueueResolvedPath(event.target_index(), Status(pb::INVALID_ARGUMENT, "Not a regular file"));
  } else if (options_.files().is_recursive() || event.has_deleted()) {
    print_(GetDisplayPath(event), event);
  } else {
    deferred_events_.emplace(event.target_index(), event);
  }
}

std::string FileCommand::GetDisplayPath(const pb::FileEvent& event) const {
  const std::string& target = paths_[event.target_index()];
  if (event.relative_path().empty()) return target;
  return target + (target.ends_with('/') ? "" : "/") + event.relative_path();
}

void FileCommand::ReportFailure(const std::string& path, const Status& error) {
  progress_bar_.Erase();
  PrintError(fmt::format("{}: {}", path.empty() ? "\"\"" : EscapeName(path), DescribeError(error)));
  ++failure_count_;
  if (!IsRetryable(error.code())) has_permanent_failure_ = true;
}

void FileCommand::UpdateProgressBar() {
  const pb::JobProgress progress = GetProgress();
  progress_bar_.Update(progress.done_count() + failure_count_,
                       options_.files().is_recursive() ? progress.total_count() : paths_.size());
}

}  // namespace firn
