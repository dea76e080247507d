#include <iostream>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/path_list.h"
#include "common/escape.h"

namespace firn {
namespace {

struct RemoveArguments {
  PathArguments paths;
  bool is_dry_run = false;
  bool is_forced = false;
};

void PrintPath(const std::string& path, const pb::FileEvent& /*event*/) { std::cout << EscapeName(path) << '\n'; }

ExitStatus RunRemove(const RemoveArguments& arguments) {
  Result<std::vector<std::string>> paths = CollectPaths(arguments.paths);
  if (!paths.ok()) return ReportUsageError(paths.status());
  pb::FileJobOptions options;
  options.mutable_remove()->set_is_dry_run(arguments.is_dry_run);
  options.set_is_recursive(arguments.paths.is_recursive);
  FileCommand command(options, *std::move(paths), arguments.is_dry_run ? PrintPath : nullptr);
  const ExitStatus exit_status = command.Run();
  if (!arguments.is_forced && !arguments.paths.list_path.empty()) command.PrintMissingPaths();
  command.PrintSummary(arguments.is_dry_run ? "would be removed" : "removed");
  return exit_status;
}

}  // namespace

void AddRemoveCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<RemoveArguments>();
  CLI::App& command = *app.add_subcommand("rm", "Remove files and trees with batched server calls");
  AddPathOptions(command, arguments->paths);
  command.add_flag("-n,--dry-run", arguments->is_dry_run, "Print what would be removed, and change nothing");
  command.add_flag("-f,--force", arguments->is_forced,
                   "Do not report missing paths of --files-from; they are never an error");
  command.footer(R"(With -r, gives the same result as `rm -rf`. Does not follow symbolic links.
Refuses `.`, `..` and the root of a mount. A mount point inside a tree is a failure, and the directories above it stay.
--dry-run checks the permissions of directories, but not the sticky bit.

Example:
  firn rm -r --dry-run /mnt/firn/scratch/run42
  firn rm -r /mnt/firn/scratch/run42)");
  command.callback([arguments, &exit_status] { exit_status = RunRemove(*arguments); });
}

}  // namespace firn
