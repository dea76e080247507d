#include <sys/stat.h>

#include <array>
#include <ctime>
#include <iostream>

#include <fmt/chrono.h>

#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/path_list.h"
#include "cli/user_names.h"
#include "cluster/units.h"
#include "common/escape.h"
#include "common/ids.h"

namespace firn {
namespace {

struct UndeleteArguments {
  PathArguments paths;
  bool is_listing = false;
  bool is_json = false;
  bool accepts_outdated = false;
  std::string fid = "0";
  std::string max_pause = "1m";
};

std::string_view GetTypeName(const pb::DeletedName& name) {
  const uint32_t mode = name.attributes().mode();
  if (S_ISREG(mode)) return "file";
  if (S_ISDIR(mode)) return "directory";
  return S_ISLNK(mode) ? "symlink" : "special";
}

std::string_view GetContentName(const pb::DeletedName& name) {
  // In the order of pb::DeletedContent.
  constexpr auto kNames = std::to_array<std::string_view>({"recoverable", "outdated", "not-archived", "hard-link"});
  return kNames.at(name.content());
}

std::time_t GetDeletionSecond(const pb::DeletedName& name) { return Duration(name.time()) / 1s; }

void PrintAsJson(const std::string& path, const pb::FileEvent& event) {
  const pb::DeletedName& name = event.deleted();
  Json object = {{"path", nullptr},
                 {"fid", name.id().fid()},
                 {"type", GetTypeName(name)},
                 {"size", name.attributes().size()},
                 {"uid", name.attributes().uid()},
                 {"deleted", GetDeletionSecond(name)},
                 {"renamed_over", name.kind() == pb::DELETION_RENAME_OVER},
                 {"state", GetContentName(name)}};
  SetJsonPath(object, path);
  PrintJson(object);
}

void PrintAsText(const std::string& path, const pb::FileEvent& event) {
  const pb::DeletedName& name = event.deleted();
  std::cout << fmt::format("{:%F %T}  {:#x}  {:<12} {:<9} {:<8} {:>12}  {}\n", fmt::localtime(GetDeletionSecond(name)),
                           name.id().fid(), GetContentName(name), GetTypeName(name),
                           GetUserName(name.attributes().uid()), name.attributes().size(), EscapeName(path));
}

void PrintOutdatedWarning(const std::string& path, const pb::FileEvent& /*event*/) {
  PrintError(fmt::format("{}: Brought back as last archived; its later changes are lost", EscapeName(path)));
}

ExitStatus RunUndelete(const UndeleteArguments& arguments) {
  Result<std::vector<std::string>> paths = CollectPaths(arguments.paths);
  if (!paths.ok()) return ReportUsageError(paths.status());
  const Result<Duration> max_pause = ParseDuration(arguments.max_pause);
  if (!max_pause.ok()) return ReportUsageError(max_pause.status());
  const Result<Fid> fid = ParseFid(arguments.fid);
  if (!fid.ok()) return ReportUsageError(fid.status());
  pb::FileJobOptions options;
  options.set_is_recursive(arguments.paths.is_recursive);
  pb::FileJobOptions::Undeletion& undeletion = *options.mutable_undelete();
  undeletion.set_is_listing(arguments.is_listing);
  undeletion.set_accepts_outdated(arguments.accepts_outdated);
  undeletion.set_fid(*fid);
  undeletion.set_max_pause_ms(ToMilliseconds(*max_pause));

  FileCommand::Printer print;
  if (arguments.accepts_outdated) print = PrintOutdatedWarning;
  if (arguments.is_listing) print = arguments.is_json ? PrintAsJson : PrintAsText;
  FileCommand command(options, *std::move(paths), print);
  ExitStatus exit_status = command.Run();
  if (const uint64_t omitted_count = command.GetProgress().omitted_count(); omitted_count != 0) {
    PrintError(
        fmt::format("entries left out, because they were deleted over {} before their tree: {}; a longer "
                    "--max-pause includes them",
                    FormatDuration(*max_pause), omitted_count));
  }
  if (const uint64_t unrecorded_count = command.GetProgress().unrecorded_count(); unrecorded_count != 0) {
    PrintError(
        fmt::format("files brought back, but not yet recorded by an archive node: {}; until one answers, the "
                    "restore of an earlier backup would delete them again. Run the command again",
                    unrecorded_count));
    if (exit_status == ExitStatus::kSuccess) exit_status = ExitStatus::kRetryLater;
  }
  if (!arguments.is_listing) command.PrintSummary("undeleted");
  return exit_status;
}

}  // namespace

void AddUndeleteCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<UndeleteArguments>();
  CLI::App& command =
      *app.add_subcommand("undelete", "Bring back deleted files whose archive copies are not yet purged");
  AddPathOptions(command, arguments->paths);
  CLI::Option* list = command.add_flag("-l,--list", arguments->is_listing, "List what was deleted, and change nothing");
  command.add_flag("--json", arguments->is_json, "With --list, print one JSON object a line")->needs(list);
  command.add_option("--fid", arguments->fid, "Choose the generation with this FID instead of the newest")
      ->type_name("FID");
  command.add_flag("--outdated", arguments->accepts_outdated,
                   "Accept the last archived version of a file that was modified later");
  command
      .add_option("--max-pause", arguments->max_pause,
                  "Deletions before a longer pause are not part of a tree's removal")
      ->type_name("DURATION")
      ->capture_default_str();
  command.footer(R"(Files come back released, with a new FID, at the paths that they had when they were deleted. Missing
directories come back too. Never replaces an existing name, and names each file that had no archive copy.
--list prints the time of the deletion, the old FID, the state, type, owner, size and path. Its JSON fields are `path`,
`fid`, `type`, `size`, `uid`, `deleted`, `renamed_over` and `state`.

Example:
  firn undelete -r --list /mnt/firn/results
  firn undelete -r /mnt/firn/results/run42)");
  command.callback([arguments, &exit_status] { exit_status = RunUndelete(*arguments); });
}

}  // namespace firn
