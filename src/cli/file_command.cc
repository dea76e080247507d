#include "cli/file_command.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <iostream>

#include "cli/path_dependencies.h"
#include "cli/target_directory.h"
#include "common/escape.h"
#include "common/limits.h"
#include "common/transient_errors.h"
#include "control/framing.h"

namespace firn {
namespace {

constexpr size_t kTargetFramingSize = 4;

Status MakeMountRootError() { return {pb::INVALID_ARGUMENT, "Refusing to remove the root of a mount"}; }

// Why `path`, whose directory is not on a Firn mount, cannot be removed. NOT_FOUND if it does not exist.
Status ExplainForeignRemoval(const std::string& path, const Status& error) {
  struct stat attributes{};
  if (lstat(path.c_str(), &attributes) != 0) return errno == ENOENT ? Status(pb::NOT_FOUND) : error;
  if (!S_ISDIR(attributes.st_mode) || !OpenMountDirectory(path).ok()) return error;
  return MakeMountRootError();
}

}  // namespace

FileCommand::FileCommand(pb::FileJobOptions options, std::vector<std::string> paths, Printer print)
    : paths_(std::move(paths)),
      print_(std::move(print)),
      progress_bar_(!print_ || options.has_query()),
      is_resolved_(paths_.size()) {
  options.set_count_total(progress_bar_.IsEnabled() && !print_ && options.is_recursive() && !options.has_undelete());
  *options_.mutable_files() = std::move(options);
}

ExitStatus FileCommand::Run() {
  const PathDependencies dependencies(options_.files().has_remove() ? paths_ : std::vector<std::string>());
  for (size_t index = 0, count = paths_.size(); index < count; ++index) {
    const bool runs_alone = dependencies.MayAffectOtherPaths(paths_[index]);
    if (runs_alone) FinishQueuedTargets();
    QueuePath(index, paths_[index]);
    if (runs_alone) FinishQueuedTargets();
  }
  FinishQueuedTargets();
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
    sum.set_unrecorded_count(sum.unrecorded_count() + job.GetProgress().unrecorded_count());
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

void FileCommand::FinishQueuedTargets() {
  const auto is_busy = [](const auto& entry) { return !entry.second.IsIdle(); };
  while (!has_too_many_files_ && (!queued_targets_.empty() || std::ranges::any_of(jobs_, is_busy))) {
    if (queued_targets_.empty()) {
      PollJobs();
      continue;
    }
    auto node = queued_targets_.extract(queued_targets_.begin());
    const Status status = SubmitTargets(node.key(), node.mapped());
    if (!status.ok()) RejectTargets(node.mapped(), status);
  }
}

// For a symbolic link, and for the root of a mount, whose directory is outside the mount.
void FileCommand::QueueResolvedPath(size_t index, const Status& error_if_repeated) {
  if (is_resolved_[index]) return ReportFailure(paths_[index], error_if_repeated);
  is_resolved_[index] = true;
  std::error_code error;
  std::filesystem::path canonical = std::filesystem::canonical(paths_[index], error);
  if (!error && std::filesystem::is_directory(canonical, error)) canonical /= ".";
  if (error) return ReportFailure(paths_[index], MakeSystemError(error.value()));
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

Status FileCommand::SubmitTargets(const std::string& directory_path, Targets& targets) {
  const Result<TargetDirectory> directory = OpenTargetDirectory(directory_path, options_.files());
  FIRN_RETURN_IF_ERROR(directory);
  std::erase_if(targets, [&](const pb::TargetBatch::Target& target) {
    if (std::ranges::count(directory->mount_points, std::filesystem::path(target.name())) == 0) return false;
    HandleMountPointTarget(target.index());
    return true;
  });
  if (targets.empty()) return {};
  if (directory->is_refused_as_read_only) return {pb::NOT_PERMITTED, "Read-only file system"};
  const MountDirectory& opened = directory->opened;
  if (!jobs_.contains(opened.device)) {
    Result<ControlJob> job = ControlJob::Start(opened, options_);
    FIRN_RETURN_IF_ERROR(job);
    jobs_.emplace(opened.device, *std::move(job));
    first_path_indexes_[opened.device] = targets.front().index();
    const Result<std::filesystem::path> opened_path = opened.ReadPath();
    mount_directory_ = directory->subdirectory.empty() || !opened_path.ok() ? directory_path : opened_path->string();
  }

  pb::TargetBatch batch;
  batch.set_subdirectory(directory->subdirectory);
  size_t batch_size = batch.subdirectory().size();
  const auto reserve_space = [&](const google::protobuf::MessageLite& item) {
    batch_size += item.ByteSizeLong() + kTargetFramingSize;
    if (batch_size <= kControlPayloadSize) return Status();
    FIRN_RETURN_IF_ERROR(SubmitBatch(opened, batch));
    batch.clear_targets();
    batch.clear_mount_points();
    batch_size = batch.subdirectory().size() + item.ByteSizeLong() + kTargetFramingSize;
    return Status();
  };
  for (const pb::TargetBatch::Target& target : targets) {
    for (const std::string& path : directory->ListMountPoints(target.name())) {
      pb::TargetBatch::MountPoint mount_point;
      mount_point.set_target_index(target.index());
      mount_point.set_relative_path(path);
      FIRN_RETURN_IF_ERROR(reserve_space(mount_point));
      *batch.add_mount_points() = std::move(mount_point);
    }
    FIRN_RETURN_IF_ERROR(reserve_space(target));
    *batch.add_targets() = target;
  }
  return SubmitBatch(opened, batch);
}

void FileCommand::HandleMountPointTarget(size_t index) {
  if (options_.files().has_remove()) return ReportFailure(paths_[index], MakeMountRootError());
  QueueResolvedPath(index, Status(pb::NOT_SUPPORTED, "Is a mount point"));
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
    has_too_many_files_ |= options_.files().has_stage() && event.error() == pb::FILE_TOO_LARGE;
    ReportFailure(GetDisplayPath(event), Status(event.error(), event.error_message()));
  } else if (event.has_is_mount_point() && options_.files().has_remove()) {
    ReportFailure(GetDisplayPath(event), MakeMountRootError());
  } else if (event.has_is_mount_point()) {
    progress_bar_.Erase();
    PrintError(fmt::format("{}: Skipped, because it is a mount point", EscapeName(GetDisplayPath(event))));
  } else if (event.has_is_symlink() && !event.relative_path().empty()) {
    QueueNestedSymlink(GetDisplayPath(event));
  } else if (event.has_is_symlink()) {
    QueueResolvedPath(event.target_index(), Status(pb::INVALID_ARGUMENT, "Not a regular file"));
  } else if (options_.files().is_recursive() || event.has_deleted()) {
    if (is_output_terminal_) progress_bar_.Erase();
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
  std::cout.flush();
  const pb::JobProgress progress = GetProgress();
  progress_bar_.Update(progress.done_count() + failure_count_,
                       options_.files().is_recursive() ? progress.total_count() : paths_.size());
}

}  // namespace firn
