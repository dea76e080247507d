#include <array>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/file_state_format.h"
#include "cli/hsm_queue_command.h"
#include "cli/path_list.h"
#include "cli/restore_dry_run.h"
#include "cluster/units.h"
#include "common/limits.h"

namespace firn {
namespace {

struct HsmArguments {
  PathArguments paths;
  bool follows_symlinks = false;
  bool wait = false;
  bool is_dry_run = false;
  bool is_json = false;
  std::string pin_duration = "0";
  uint32_t flags = 0;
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
     R"(Returns once the requests are durable. Skips resident files. A file that is deleted meanwhile is no failure.
The estimate of --dry-run assumes that the restore gets all drives, and is too low for many files of a few KiB.

JSON fields:
  files, bytes, volumes  What would be read
  queued_files           Those of the files that have a restore already
  resident_files         Files that need none
  estimated_seconds      Null, with exit status 75, if no reachable archive node has one of the files
  other_requests         Requests that compete for the drives)",
     "resident or queued", "resident"},
    {pb::HSM_CANCEL, "cancel", "Cancel queued and running requests",
     "Needs write access, except for a restore that only the caller has requested. Waiting readers fail with "
     "ECANCELED. "
     "A later read starts a new restore.",
     "without a request now", nullptr},
    {pb::HSM_UNPIN, "unpin", "Remove the pins of `firn hsm restore --pin`",
     "Removes the caller's own pins; root removes those of all users. Queued restores go on.", "unpinned", nullptr},
});

void AddFollowOption(CLI::App& command, HsmArguments& arguments) {
  command.add_flag("-L,--dereference", arguments.follows_symlinks, "With -r, follow the symbolic links in the trees");
}

ExitStatus RunState(const HsmArguments& arguments, const FileCommand::Printer& print, bool includes_directories) {
  Result<std::vector<std::string>> paths = CollectPaths(arguments.paths);
  if (!paths.ok()) return ReportUsageError(paths.status());
  pb::FileJobOptions options;
  options.mutable_state();
  options.set_includes_directories(includes_directories);
  options.set_is_recursive(arguments.paths.is_recursive);
  FileCommand command(options, *std::move(paths), print);
  if (arguments.follows_symlinks) command.FollowSymlinks();
  return command.Run();
}

ExitStatus RunFlagChange(const HsmArguments& arguments, bool is_set) {
  Result<std::vector<std::string>> paths = CollectPaths(arguments.paths);
  if (!paths.ok()) return ReportUsageError(paths.status());
  if (arguments.flags == 0) return ReportUsageError({pb::INVALID_ARGUMENT, "give --noarchive, --norelease or both"});
  pb::FileJobOptions options;
  options.set_hsm(pb::HSM_CHANGE_FLAGS);
  options.set_is_recursive(arguments.paths.is_recursive);
  options.set_includes_directories(true);
  options.mutable_hsm_parameters()->set_set_flags(is_set ? arguments.flags : 0);
  options.mutable_hsm_parameters()->set_clear_flags(is_set ? 0 : arguments.flags);
  return FileCommand(options, *std::move(paths)).Run();
}

void AddFlagCommands(CLI::App& hsm, const std::shared_ptr<HsmArguments>& arguments, ExitStatus& exit_status) {
  for (const bool is_set : {true, false}) {
    CLI::App& command = *hsm.add_subcommand(is_set ? "set" : "clear", is_set ? "Set flags of files and directories"
                                                                             : "Clear flags of files and directories");
    AddPathOptions(command, arguments->paths);
    command.add_flag_callback(
        "--noarchive", [arguments] { arguments->flags |= pb::HSM_NO_ARCHIVE; }, "The flag that refuses archives");
    command.add_flag_callback(
        "--norelease", [arguments] { arguments->flags |= pb::HSM_NO_RELEASE; }, "The flag that refuses releases");
    command.footer(fmt::format(
        R"(New files and directories inherit the flags of their directory. -r also changes the existing ones.
Unless root has set the flag, such a file counts toward its owner's limit on pins.

Example:
  firn hsm {} -r --noarchive /mnt/firn/scratch)",
        command.get_name()));
    command.callback([arguments, is_set, &exit_status] { exit_status = RunFlagChange(*arguments, is_set); });
  }
  CLI::App& flags = *hsm.add_subcommand("flags", "Show the flags of files and directories");
  AddPathOptions(flags, arguments->paths);
  flags.footer("Example:\n  firn hsm flags /mnt/firn/scratch");
  flags.callback(
      [arguments, &exit_status] { exit_status = RunState(*arguments, PrintFlags, /*includes_directories=*/true); });
}

ExitStatus RunVerb(const VerbCommand& verb, const HsmArguments& arguments) {
  const Result<Duration> pin_duration = ParseDuration(arguments.pin_duration);
  if (!pin_duration.ok()) return ReportUsageError({pb::INVALID_ARGUMENT, "--pin: " + pin_duration.status().message()});
  if (*pin_duration > kMaxPinDuration) {
    return ReportUsageError({pb::INVALID_ARGUMENT, fmt::format("--pin {}: the limit is {}", arguments.pin_duration,
                                                               FormatDuration(kMaxPinDuration))});
  }
  Result<std::vector<std::string>> paths = CollectPaths(arguments.paths);
  if (!paths.ok()) return ReportUsageError(paths.status());
  if (arguments.is_dry_run) {
    return RunRestoreDryRun(*std::move(paths),
                            {.is_recursive = arguments.paths.is_recursive,
                             .follows_symlinks = arguments.follows_symlinks,
                             .is_json = arguments.is_json,
                             .pin_duration_ms = static_cast<uint64_t>(ToMilliseconds(*pin_duration))});
  }
  pb::FileJobOptions options;
  options.set_hsm(verb.verb);
  options.set_is_recursive(arguments.paths.is_recursive);
  options.set_wait(arguments.wait);
  options.mutable_hsm_parameters()->set_pin_duration_ms(ToMilliseconds(*pin_duration));
  FileCommand command(options, *std::move(paths));
  if (arguments.follows_symlinks) command.FollowSymlinks();
  const ExitStatus exit_status = command.Run();
  command.PrintSkippedSymlinks();
  command.PrintSummary(arguments.wait ? verb.wait_summary : verb.summary);
  return exit_status;
}

}  // namespace

void AddHsmCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<HsmArguments>();
  CLI::App& hsm = *app.add_subcommand("hsm", "Move files between fast storage and the archive");
  hsm.footer(
      R"(These commands act on regular files, and never open them. -r descends up to 8,192 levels, skips mount points,
and ignores files that vanish. Requests that are queued go on if the command is interrupted. With --wait, a file that is
deleted is no failure, but a request that is cancelled is one.

Example:
  firn hsm restore -r --wait /mnt/firn/run42)");
  for (const VerbCommand& verb : kVerbCommands) {
    CLI::App& command = *hsm.add_subcommand(verb.name, verb.description);
    AddPathOptions(command, arguments->paths);
    AddFollowOption(command, *arguments);
    if (verb.wait_summary != nullptr)
      command.add_flag("--wait", arguments->wait, "Return once all requests have ended");
    if (verb.verb == pb::HSM_RESTORE) {
      command
          .add_option("--pin", arguments->pin_duration,
                      "Keep the policy from releasing the files for this long from now")
          ->type_name("DURATION");
      CLI::Option* dry_run = command.add_flag("-n,--dry-run", arguments->is_dry_run,
                                              "Print the files, bytes, volumes and estimated time; restore nothing");
      command.add_flag("--json", arguments->is_json, "With --dry-run, print one JSON object")->needs(dry_run);
    }
    command.footer(fmt::format(R"({0}

Examples:
  firn hsm {1} -r /mnt/firn/run42
  find /mnt/firn/run42 -name '*.nc' -print0 | firn hsm {1} -0 --files-from -)",
                               verb.notes, verb.name));
    command.callback([&verb, arguments, &exit_status] { exit_status = RunVerb(verb, *arguments); });
  }

  CLI::App& state = *hsm.add_subcommand("state", "Show whether files are archived and released");
  AddPathOptions(state, arguments->paths);
  AddFollowOption(state, *arguments);
  state.add_flag("--json", arguments->is_json, "Print one JSON object a line");
  state.footer(R"(Never starts a restore. `dirty` means that the file has changed since it was archived.
Without -r, the output follows the order of the paths.

JSON fields, besides path, fid, size, user, uid and gid:
  archived, dirty  An archive copy exists; it has an earlier content
  released         Some of the content is only in the archive
  action           none, archive or restore
  status           queued or running; otherwise failed, cancelled or none for the last request
  last_error       Of that request or its previous attempt, or null
  flags            noarchive and norelease
  last_use         The last write, restore or recorded open; without one, the later of atime and mtime
  pinned_until     Until when the policy keeps the file, if it does
  pins             The user, uid and end (until) of each pin, if there is one
  volume           Of the first archive copy, if there is one

Example:
  firn hsm state -r /mnt/firn/run42)");
  state.callback([arguments, &exit_status] {
    exit_status =
        RunState(*arguments, arguments->is_json ? PrintStateAsJson : PrintStateAsText, /*includes_directories=*/false);
  });
  AddFlagCommands(hsm, arguments, exit_status);
  AddHsmQueueCommand(hsm, exit_status);
}

}  // namespace firn
