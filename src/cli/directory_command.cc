#include <iostream>

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "common/escape.h"

namespace firn {
namespace {

struct DirectoryArguments {
  std::vector<std::string> paths;
  bool is_json = false;
};

void PrintPartitionCount(bool is_json, const std::string& path, const pb::FileEvent& event) {
  const uint32_t count = std::max<uint32_t>(event.state().partitions().count(), 1);
  if (!is_json) {
    std::cout << fmt::format("{}: {} {}\n", EscapeName(path), count, count == 1 ? "partition" : "partitions");
    return;
  }
  Json object = {{"path", nullptr}, {"partitions", count}};
  SetJsonPath(object, path);
  PrintJson(object);
}

ExitStatus RunDirectoryCommand(const DirectoryArguments& arguments, bool splits_directories) {
  pb::FileJobOptions options;
  options.set_splits_directories(splits_directories);
  options.set_includes_directories(true);
  return FileCommand(options, arguments.paths, std::bind_front(PrintPartitionCount, arguments.is_json)).Run();
}

}  // namespace

void AddDirectoryCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<DirectoryArguments>();
  CLI::App& directory = *app.add_subcommand("directory", "Spread the names of a directory over shards");
  for (const bool is_split : {false, true}) {
    CLI::App& command = *directory.add_subcommand(
        is_split ? "split" : "info",
        is_split ? "Split directories before they become hot or large" : "Show how many partitions directories have");
    command.add_option("PATH", arguments->paths, "Directories on a mount")->required();
    command.add_flag("--json", arguments->is_json, "Print one JSON object for each directory");
    command.footer(fmt::format("Example:\n  firn directory {} /mnt/firn/checkpoints", command.get_name()));
    command.callback([arguments, is_split, &exit_status] { exit_status = RunDirectoryCommand(*arguments, is_split); });
  }
  directory.footer(
      R"(A whole directory has 1 partition. After a split, new names go to up to 32 shards, and existing ones stay.
A split cannot be undone. Only the owner and root may request one.

Example:
  firn directory split /mnt/firn/checkpoints
  firn directory info --json /mnt/firn/checkpoints)");
}

}  // namespace firn
