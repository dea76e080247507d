#include <array>
#include <iostream>

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/path_list.h"
#include "cluster/units.h"
#include "common/escape.h"

namespace firn {
namespace {

struct HsmArguments {
  PathArguments paths;
  bool wait = false;
  bool is_json = false;
};

struct VerbCommand {
  pb::HsmVerb verb;
  const char* name;
  const char* description;
  const char* notes;
  const char* summary;       // Follows the number of files.
  const char* wait_summary;  // Null if the command has no --wait.
};

constexpr auto kVerbCommands = std::to_array<VerbCommand>({
    {pb::HSM_ARCHIVE, "archive", "Copy files to the archive",
     "Returns once the requests are durable. Skips files whose current content is archived.", "archived or queued",
     "archived"},
    {pb::HSM_RELEASE, "release", "Free the fast copies of archived files",
     "Refuses a file that is open, or that has no verified archive copy of its current content.", "released", nullptr},
    {pb::HSM_RESTORE, "restore", "Bring released files back from the archive",
     "Returns once the requests are durable. Skips resident files. A file that is deleted meanwhile is no failure.",
     "resident or queued", "resident"},
    {pb::HSM_CANCEL, "cancel", "Cancel queued and running requests",
     "Waiting readers fail with ECANCELED. A later read starts a new restore.", "without a request now", nullptr},
});

const char* GetActionName(pb::ActionKind action) {
  if (action == pb::ACTION_NONE) return "none";
  return action == pb::ACTION_ARCHIVE ? "archive" : "restore";
}

void PrintStateAsJson(const std::string& path, const pb::FileEvent& event) {
  const pb::Attributes& state = event.state();
  const bool is_text = IsValidUtf8(path);
  Json object = {{"path", is_text ? path : EscapeName(path)},
                 {"fid", state.fid()},
                 {"size", state.size()},
                 {"archived", state.is_archived()},
                 {"released", state.is_released()},
                 {"dirty", state.is_dirty()},
                 {"action", GetActionName(state.action())}};
  if (state.archive_volume() != 0) object["volume"] = state.archive_volume();
  if (!is_text) object["path_base64"] = absl::Base64Escape(path);
  PrintJson(object);
}

void PrintStateAsText(const std::string& path, const pb::FileEvent& event) {
  const pb::Attributes& state = event.state();
  std::vector<std::string> flags = {state.is_released() ? "released" : "resident"};
  if (state.is_archived()) flags.emplace_back(state.is_dirty() ? "dirty" : "archived");
  if (state.action() != pb::ACTION_NONE)
    flags.emplace_back(state.action() == pb::ACTION_ARCHIVE ? "archiving" : "restoring");
  std::cout << fmt::format("{:27} {:>10}  {}\n", absl::StrJoin(flags, ","), FormatApproximateSize(state.size()),
                           EscapeName(path));
}

ExitStatus RunState(const HsmArguments& arguments) {
  Result<std::vector<std::string>> paths = CollectPaths(arguments.paths);
  if (!paths.ok()) return ReportUsageError(paths.status());
  pb::FileJobOptions options;
  options.mutable_state();
  options.set_is_recursive(arguments.paths.is_recursive);
  return FileCommand(options, *std::move(paths), arguments.is_json ? PrintStateAsJson : PrintStateAsText).Run();
}

ExitStatus RunVerb(const VerbCommand& verb, const HsmArguments& arguments) {
  Result<std::vector<std::string>> paths = CollectPaths(arguments.paths);
  if (!paths.ok()) return ReportUsageError(paths.status());
  pb::FileJobOptions options;
  options.set_hsm(verb.verb);
  options.set_is_recursive(arguments.paths.is_recursive);
  options.set_wait(arguments.wait);
  FileCommand command(options, *std::move(paths));
  const ExitStatus exit_status = command.Run();
  command.PrintSummary(arguments.wait ? verb.wait_summary : verb.summary);
  return exit_status;
}

}  // namespace

void AddHsmCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<HsmArguments>();
  CLI::App& hsm = *app.add_subcommand("hsm", "Move files between fast storage and the archive");
  for (const VerbCommand& verb : kVerbCommands) {
    CLI::App& command = *hsm.add_subcommand(verb.name, verb.description);
    AddPathOptions(command, arguments->paths);
    if (verb.wait_summary != nullptr)
      command.add_flag("--wait", arguments->wait, "Return once all requests have ended");
    command.footer(fmt::format(R"({0}

Examples:
  firn hsm {1} -r /mnt/firn/run42
  find /mnt/firn/run42 -name '*.nc' -print0 | firn hsm {1} -0 --files-from -)",
                               verb.notes, verb.name));
    command.callback([&verb, arguments, &exit_status] { exit_status = RunVerb(verb, *arguments); });
  }

  CLI::App& state = *hsm.add_subcommand("state", "Show whether files are archived and released");
  AddPathOptions(state, arguments->paths);
  state.add_flag("--json", arguments->is_json, "Print one JSON object a line");
  state.footer(R"(Never starts a restore. `dirty` means that the file has changed since it was archived.

Example:
  firn hsm state -r /mnt/firn/run42)");
  state.callback([arguments, &exit_status] { exit_status = RunState(*arguments); });
}

}  // namespace firn
