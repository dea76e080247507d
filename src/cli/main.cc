#include <iostream>

#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/arguments.h"
#include "cli/commands.h"

// jemalloc's options. By default each thread has its own arena, and the workers that take turns at a store each keep
// the memory that they have freed: a third of a metadata server's. See journal/server-memory.md.
// Huge pages save 4 to 9% of a busy shard's CPU time, but are off because they add a third to the resident memory. Set
// MALLOC_CONF=thp:always,metadata_thp:always for a metadata node with memory to spare. See journal/shard-thread.md.
extern "C" {
const char* malloc_conf = "narenas:4";  // NOLINT: jemalloc defines the name and the type.
}

int main(int argument_count, char** arguments) {
  using namespace firn;
  std::ios::sync_with_stdio(false);
  // The default logger writes to standard output, which holds the results of commands.
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stderr_color_sink_mt>()));
  CLI::App app("Firn: a networked file system whose cold files live in an archive and come back on demand.", "firn");
  app.set_version_flag("--version", "firn " FIRN_VERSION);
  app.require_subcommand(0, 1);
  app.get_formatter()->column_width(38);

  ExitStatus exit_status = ExitStatus::kSuccess;
  for (const auto add_command :
       {AddHsmCommand,    AddStageCommand,         AddRemoveCommand,       AddUndeleteCommand,  AddFindCommand,
        AddDuCommand,     AddChangeLogCommand,     AddPathCommand,         AddDirectoryCommand, AddImportCommand,
        AddQuotaCommand,  AddClassCommand,         AddStatusCommand,       AddFsckCommand,      AddClusterCommand,
        AddMountCommand,  AddServerCommands,       AddCertificatesCommand, AddNodeCommand,      AddDiskCommand,
        AddShardCommand,  AddUpgradeCommand,       AddVolumeCommand,       AddBackendCommand,   AddForceElectionCommand,
        AddBackupCommand, AddAcceptHistoryCommand, AddMaintenanceCommand,  AddCompletionCommand}) {
    add_command(app, exit_status);
  }
  app.footer(R"(Commands that act through a mount work with your own permissions, and need no key.
A DURATION ends in ms, s, m, h or d, and a SIZE in B, KiB, MiB, GiB, TiB or PiB.
Text output escapes unusual bytes in names. In JSON, a path that is not UTF-8 also has its exact bytes in `path_base64`,
and times are seconds since 1970.

Exit status:
  0   Success
  1   A path failed, `fsck` found a fault, or a shard is halted
  2   An option, path list or configuration is wrong; nothing was changed
  75  Every failure was temporary; retry later

Example:
  firn cluster up --dir /tmp/firn-demo
  cp -r results /tmp/firn-demo/mnt/0/
  firn hsm archive -r --wait /tmp/firn-demo/mnt/0/results
  firn hsm release -r /tmp/firn-demo/mnt/0/results
  firn cluster down --dir /tmp/firn-demo)");

  try {
    ParseArguments(app, std::span(arguments, argument_count).subspan(1));
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : static_cast<int>(ExitStatus::kUsageError);
  }
  // Checked here instead of by require_subcommand, whose error would not name a misspelled subcommand.
  const CLI::App* selected = &app;
  while (!selected->get_subcommands().empty()) selected = selected->get_subcommands().front();
  if (!selected->get_subcommands({}).empty()) {
    std::cerr << app.help();
    exit_status = ExitStatus::kUsageError;
  }
  if (!std::cout.flush()) exit_status = ReportStatus(Status(pb::IO_ERROR, "cannot write to standard output"));
  return static_cast<int>(exit_status);
}
