#include <iostream>

#include "archive/imported_volume.h"
#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/control_client.h"
#include "cli/progress_bar.h"
#include "cluster/units.h"

namespace firn {
namespace {

constexpr std::string_view kRowFormat = "{:12} {:>17} {:9} {:>9} {:>5} {:>10} {:>10} {:>5}{}\n";

struct VolumeArguments {
  std::string mount;
  uint64_t volume = 0;
  uint32_t max_live_percent = 80;
  bool is_json = false;
  bool wait = false;
};

const char* GetStateName(const pb::VolumeInfo& volume) {
  if (volume.record().repack_reason() == pb::REPACK_RETIRED) return "retiring";
  if (volume.record().repack_reason() == pb::REPACK_SPARSE) return "repacking";
  if (IsImportedVolume(volume.id())) return "imported";
  if (volume.record().has_stored()) return "stored";
  return volume.record().is_open() ? "open" : "closed";
}

void PrintVolume(const std::string& node_name, const pb::VolumeInfo& volume, bool is_json) {
  const pb::VolumeRecord& record = volume.record();
  const std::string& error = volume.repack_error();
  if (is_json) {
    PrintJson({{"node", node_name},
               {"volume", volume.id()},
               {"state", GetStateName(volume)},
               {"copies", record.copy_count()},
               {"bad_copies", record.bad_copy_count()},
               {"live_bytes", record.live_bytes()},
               {"total_bytes", record.size()},
               {"error", error.empty() ? Json() : Json(error)}});
    return;
  }
  std::cout << fmt::format(kRowFormat, node_name, volume.id(), GetStateName(volume), record.copy_count(),
                           record.bad_copy_count(), FormatApproximateSize(record.live_bytes()),
                           FormatApproximateSize(record.size()),
                           record.size() == 0 ? "-" : fmt::format("{}%", record.live_bytes() * 100 / record.size()),
                           error.empty() ? "" : "  " + error);
}

// Sets `exit_status` for the errors of single nodes.
Status RunJob(const VolumeArguments& arguments, const pb::VolumeJobOptions& volume_options, ExitStatus& exit_status) {
  pb::JobOptions options;
  *options.mutable_volumes() = volume_options;
  options.mutable_volumes()->set_wait(arguments.wait);
  Result<ControlJob> job = ControlJob::Start(arguments.mount, options);
  FIRN_RETURN_IF_ERROR(job);
  if (volume_options.has_list() && !arguments.is_json) {
    std::cout << fmt::format(kRowFormat, "NODE", "VOLUME", "STATE", "COPIES", "BAD", "LIVE", "TOTAL", "LIVE%", "");
  }
  ProgressBar progress_bar(arguments.wait);
  const auto handle_event = [&](const pb::JobEvent& job_event) {
    progress_bar.Erase();
    const pb::VolumeEvent& event = job_event.volume();
    if (event.has_volume()) {
      PrintVolume(event.node_name(), event.volume(), arguments.is_json);
    } else if (event.has_queued()) {
      std::cout << fmt::format("{}: {} volumes queued, {} to move\n", event.node_name(), event.queued().volume_count(),
                               FormatApproximateSize(event.queued().live_bytes()))
                << std::flush;
    } else {
      const ExitStatus error_status = ReportStatus(Status(job_event.file().error(), job_event.file().error_message()));
      exit_status = CombineExitStatuses(exit_status, error_status);
    }
  };
  return job->PollUntilIdle(handle_event, &progress_bar);
}

ExitStatus RunVolumeCommand(const VolumeArguments& arguments, const pb::VolumeJobOptions& options) {
  ExitStatus exit_status = ExitStatus::kSuccess;
  const Status status = RunJob(arguments, options, exit_status);
  return status.ok() ? exit_status : ReportStatus(PrefixError(arguments.mount, status));
}

}  // namespace

void AddVolumeCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<VolumeArguments>();
  CLI::App& volume = *app.add_subcommand("volume", "List, repack and retire the archive's volumes");
  volume.footer("Example:\n  firn volume list /mnt/firn");
  volume.require_subcommand(0, 1);
  const auto add_command = [&](const char* name, const char* description, auto set_operation) -> CLI::App& {
    CLI::App& command = *volume.add_subcommand(name, description);
    command.add_option("MOUNT", arguments->mount, "Any directory of a Firn mount")->required();
    command.callback([arguments, set_operation, &exit_status] {
      pb::VolumeJobOptions options;
      set_operation(options);
      exit_status = RunVolumeCommand(*arguments, options);
    });
    return command;
  };

  CLI::App& list = add_command("list", "List the volumes with their live and total bytes",
                               [](pb::VolumeJobOptions& options) { options.mutable_list(); });
  list.add_flag("--json", arguments->is_json, "Print one JSON object a line");
  list.footer(R"(Reads the archive nodes' counters, and mounts no volume. Exits with 75 if a node does not answer.

Example:
  firn volume list /mnt/firn)");

  CLI::App& repack = add_command(
      "repack", "Rewrite sparse volumes now, and erase them",
      [arguments](pb::VolumeJobOptions& options) { options.set_max_live_percent(arguments->max_live_percent); });
  repack
      .add_option("--live-percent", arguments->max_live_percent, "Select volumes with at most this share of live bytes")
      ->transform(RemoveLeadingZeros)
      ->check(CLI::Range(1, 100))
      ->capture_default_str();
  repack.add_flag("--wait", arguments->wait, "Return once the volumes have been erased");
  repack.footer(
      R"(For root. The request survives restarts. A repack uses only idle drives, and yields them to restores and archives.

Example:
  firn volume repack --wait /mnt/firn)");

  CLI::App& retire =
      add_command("retire", "Move all copies off a bad volume, and erase it",
                  [arguments](pb::VolumeJobOptions& options) { options.set_retired_volume(arguments->volume); });
  retire.add_option("VOLUME", arguments->volume, "An id from `firn volume list`")
      ->transform(RemoveLeadingZeros)
      ->required()
      ->check(CLI::Range(uint64_t{1}, 2 * kImportedVolumeFlag - 1));
  retire.add_flag("--wait", arguments->wait, "Return once the volume has been erased");
  retire.footer(
      R"(For root. The request survives restarts. A copy that cannot be read is taken from another archive node.
An imported volume is emptied in the same way, but never changed or erased.

Example:
  firn volume retire --wait /mnt/firn 2251799813685249)");
}

}  // namespace firn
