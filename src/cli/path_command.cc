#include <algorithm>
#include <iostream>

#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/control_client.h"
#include "cli/mount_table.h"
#include "common/escape.h"
#include "common/ids.h"

namespace firn {
namespace {

constexpr size_t kFidsPerJob = 512;

struct PathCommandArguments {
  std::vector<std::string> fids;
  std::string mount;
  bool is_json = false;
  bool is_nul_terminated = false;
};

// A FID means different files in different clusters, so with several mounts nothing is guessed.
Result<std::string> ChooseMount() {
  std::error_code error;
  const std::filesystem::path working_directory = std::filesystem::current_path(error);
  std::vector<std::string> mount_points;
  for (const auto& [id, mount] : GetMountTable()) {
    if (!mount.IsFirn()) continue;
    if (mount.ToFileSystemPath(working_directory) && ResolvesToMount(working_directory, id))
      return mount.mount_point.string();
    mount_points.push_back(mount.mount_point);
  }
  if (mount_points.size() == 1) return mount_points.front();
  return Status(pb::INVALID_ARGUMENT,
                fmt::format("the working directory is not inside a Firn mount, and this host has {} of them; give "
                            "a directory of one after the FIDs",
                            mount_points.size()));
}

class PathPrinter {
 public:
  PathPrinter(const PathCommandArguments& arguments, uint64_t mount_id) : arguments_(arguments), mount_id_(mount_id) {}

  void PrintAnswer(const pb::FilePaths& answer) {
    if (answer.error() != pb::OK) return ReportFailure(answer.fid(), Status(answer.error(), answer.error_message()));
    for (const std::string& path : answer.paths()) {
      if (const std::optional<std::filesystem::path> reachable = FindNamespacePath(mount_id_, path)) {
        PrintPath(answer, *reachable);
      } else {
        ReportFailure(answer.fid(), Status(pb::NOT_FOUND, "Has a name that no mount of this mount namespace shows"));
      }
    }
    const uint32_t known_count = answer.paths_size() + answer.hidden_count();
    if (answer.hidden_count() != 0) {
      PrintError(fmt::format("{}: {} of its {} names are in directories that you may not search or list", answer.fid(),
                             answer.hidden_count(), answer.name_count()));
    }
    if (known_count >= answer.name_count()) return;
    ReportFailure(
        answer.fid(),
        Status(pb::NO_DATA, fmt::format("{} of its {} names are in directories that the inode does not "
                                        "record; `find {} -inum {}` finds all",
                                        answer.name_count() - known_count, answer.name_count(),
                                        EscapeName(GetMountTable().at(mount_id_).mount_point.string()), answer.fid())));
  }

  ExitStatus GetExitStatus() const { return exit_status_; }

 private:
  void PrintPath(const pb::FilePaths& answer, const std::string& path) const {
    if (arguments_.is_json) {
      Json object = {{"path", nullptr}, {"fid", answer.fid()}, {"names", answer.name_count()}};
      SetJsonPath(object, path);
      PrintJson(object);
    } else if (arguments_.is_nul_terminated) {
      std::cout << path << '\0';
    } else {
      std::cout << (arguments_.fids.size() > 1 ? fmt::format("{}  ", answer.fid()) : "") << EscapeName(path) << '\n';
    }
  }

  void ReportFailure(Fid fid, const Status& error) {
    exit_status_ = CombineExitStatuses(exit_status_, ReportStatus(PrefixError(std::to_string(fid), error)));
  }

  const PathCommandArguments& arguments_;
  const uint64_t mount_id_;
  ExitStatus exit_status_ = ExitStatus::kSuccess;
};

Status QueryPaths(const std::string& mount, const pb::JobOptions& options, PathPrinter& printer) {
  Result<ControlJob> job = ControlJob::Start(mount, options);
  FIRN_RETURN_IF_ERROR(job);
  return job->PollUntilIdle([&printer](const pb::JobEvent& event) { printer.PrintAnswer(event.file_paths()); });
}

ExitStatus RunPathCommand(PathCommandArguments arguments) {
  if (std::error_code error; arguments.fids.size() > 1 && !ParseFid(arguments.fids.back()).ok() &&
                             (arguments.fids.back().find('/') != std::string::npos ||
                              std::filesystem::is_directory(arguments.fids.back(), error))) {
    arguments.mount = std::move(arguments.fids.back());
    arguments.fids.pop_back();
  }
  std::vector<pb::JobOptions> jobs((arguments.fids.size() + kFidsPerJob - 1) / kFidsPerJob);
  for (size_t index = 0; index < arguments.fids.size(); ++index) {
    const Result<Fid> fid = ParseFid(arguments.fids[index]);
    if (!fid.ok()) return ReportUsageError(fid.status());
    jobs[index / kFidsPerJob].mutable_paths()->add_fids(*fid);
  }
  const Result<std::string> mount = arguments.mount.empty() ? ChooseMount() : arguments.mount;
  if (!mount.ok()) return ReportUsageError(mount.status());
  const Result<MountDirectory> directory = OpenMountDirectory(*mount);
  if (!directory.ok()) return ReportStatus(PrefixError(*mount, directory.status()));
  PathPrinter printer(arguments, directory->mount_id);
  for (const pb::JobOptions& options : jobs) {
    const Status status = QueryPaths(*mount, options, printer);
    if (!status.ok()) return ReportStatus(PrefixError(*mount, status));
  }
  return printer.GetExitStatus();
}

}  // namespace

void AddPathCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<PathCommandArguments>();
  CLI::App& command = *app.add_subcommand("path", "Print the paths of files that are given by FID");
  command.add_option("FID", arguments->fids, "An inode number: decimal, or hexadecimal after 0x")->required();
  command
      .add_option("--mount", arguments->mount, "Any directory of a mount; default: the working one, or the only mount")
      ->type_name("DIRECTORY");
  CLI::Option* json = command.add_flag("--json", arguments->is_json, "Print one JSON object for each path");
  command.add_flag("-0,--null", arguments->is_nul_terminated, "Print unescaped paths, each followed by a NUL")
      ->excludes(json);
  command.footer(R"(The mount may also follow the FIDs, without --mount. Prints each name of a file with hard links.
A user gets only paths that the user could have found. Exits with 1 for a deleted file, or if it cannot print all names,
and may exit with 75 during a rename. The JSON fields are `path`, `fid` and the number of `names`.

Example:
  firn path --mount /mnt/firn 0x300000000002a)");
  command.callback([arguments, &exit_status] { exit_status = RunPathCommand(*arguments); });
}

}  // namespace firn
