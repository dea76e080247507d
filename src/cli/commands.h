#pragma once

#include <CLI/CLI.hpp>

#include "cli/output.h"

namespace firn {

// Each function adds subcommands to `app`. The selected one runs at the end of parsing and sets `exit_status`.
void AddClusterCommand(CLI::App& app, ExitStatus& exit_status);
void AddServerCommands(CLI::App& app, ExitStatus& exit_status);
void AddMountCommand(CLI::App& app, ExitStatus& exit_status);
void AddCertificatesCommand(CLI::App& app, ExitStatus& exit_status);
void AddCompletionCommand(CLI::App& app, ExitStatus& exit_status);
void AddHsmCommand(CLI::App& app, ExitStatus& exit_status);
void AddStageCommand(CLI::App& app, ExitStatus& exit_status);
void AddRemoveCommand(CLI::App& app, ExitStatus& exit_status);
void AddFindCommand(CLI::App& app, ExitStatus& exit_status);
void AddDuCommand(CLI::App& app, ExitStatus& exit_status);
void AddChangeLogCommand(CLI::App& app, ExitStatus& exit_status);
void AddClassCommand(CLI::App& app, ExitStatus& exit_status);
void AddPathCommand(CLI::App& app, ExitStatus& exit_status);
void AddDirectoryCommand(CLI::App& app, ExitStatus& exit_status);
void AddUndeleteCommand(CLI::App& app, ExitStatus& exit_status);
void AddImportCommand(CLI::App& app, ExitStatus& exit_status);
void AddQuotaCommand(CLI::App& app, ExitStatus& exit_status);
void AddStatusCommand(CLI::App& app, ExitStatus& exit_status);
void AddFsckCommand(CLI::App& app, ExitStatus& exit_status);
void AddVolumeCommand(CLI::App& app, ExitStatus& exit_status);
void AddBackendCommand(CLI::App& app, ExitStatus& exit_status);
void AddNodeCommand(CLI::App& app, ExitStatus& exit_status);
void AddDiskCommand(CLI::App& app, ExitStatus& exit_status);
void AddUpgradeCommand(CLI::App& app, ExitStatus& exit_status);
void AddMaintenanceCommand(CLI::App& app, ExitStatus& exit_status);
void AddShardCommand(CLI::App& app, ExitStatus& exit_status);
void AddBackupCommand(CLI::App& app, ExitStatus& exit_status);
void AddAcceptHistoryCommand(CLI::App& app, ExitStatus& exit_status);
void AddForceElectionCommand(CLI::App& app, ExitStatus& exit_status);

}  // namespace firn
