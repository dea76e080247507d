#include "cli/hsm_queue_command.h"

#include <filesystem>
#include <iostream>

#include "cli/control_client.h"
#include "cli/mount_table.h"
#include "cli/user_names.h"
#include "cluster/units.h"
#include "common/escape.h"

namespace firn {
namespace {

constexpr std::string_view kRowFormat = "{:>8} {:7} {:17} {:10} {:>8} {:>10} {:>16} {:10} {:>7}  {}\n";

struct QueueArguments {
  std::string mount;
  bool is_json = false;
};

const char* GetStatusName(const pb::HsmFileStatus& status) {
  if (status.mover() != 0) return "running";
  return status.is_waiting_for_space() ? "waiting_for_space" : "queued";
}

class QueuePrinter {
 public:
  explicit QueuePrinter(uint64_t mount_id) : mount_id_(mount_id) {}

  void PrintAsJson(const pb::QueueEntry& entry) {
    const pb::HsmFileStatus& status = entry.status();
    const bool is_running = status.mover() != 0;
    Json object = {{"path", nullptr},
                   {"fid", status.fid()},
                   {"action", GetActionName(status.action())},
                   {"status", GetStatusName(status)},
                   {"user", GetUserName(status.uid())},
                   {"uid", status.uid()},
                   {"age_seconds", static_cast<double>(status.age_ms()) / 1000},
                   {"position", is_running ? Json() : Json(entry.position())},
                   {"size", status.size()},
                   {"volume", status.locations().empty() ? Json() : Json(status.locations(0).volume())},
                   {"mover", is_running ? Json(entry.mover_name()) : Json()},
                   {"attempt", status.attempt()},
                   {"last_error", FormatErrorAsJson(status.error())},
                   {"blocked_reader", status.has_blocked_reader()},
                   {"by_policy", status.is_by_policy()}};
    if (const auto path = FindPath(entry)) SetJsonPath(object, *path);
    PrintJson(object);
  }

  void PrintAsText(const pb::QueueEntry& entry) {
    const pb::HsmFileStatus& status = entry.status();
    const bool is_running = status.mover() != 0;
    const std::optional<std::filesystem::path> reachable = FindPath(entry);
    std::string path = reachable ? EscapeName(reachable->string()) : fmt::format("(fid {})", status.fid());
    if (status.error() != pb::OK) path += fmt::format("  (last error: {})", DescribeError(status.error()));
    std::cout << fmt::format(kRowFormat, is_running ? "-" : std::to_string(entry.position()),
                             GetActionName(status.action()), GetStatusName(status), GetUserName(status.uid()),
                             fmt::format("{}s", status.age_ms() / 1000), FormatApproximateSize(status.size()),
                             status.locations().empty() ? "-" : std::to_string(status.locations(0).volume()),
                             is_running ? entry.mover_name() : "-", status.attempt(), path);
  }

 private:
  std::optional<std::filesystem::path> FindPath(const pb::QueueEntry& entry) const {
    return entry.path().empty() ? std::nullopt : FindNamespacePath(mount_id_, entry.path());
  }

  const uint64_t mount_id_;
};

Status PrintQueue(const QueueArguments& arguments) {
  pb::JobOptions options;
  options.mutable_queue();
  const Result<MountDirectory> directory = OpenMountDirectory(arguments.mount);
  FIRN_RETURN_IF_ERROR(directory);
  Result<ControlJob> job = ControlJob::Start(*directory, options);
  FIRN_RETURN_IF_ERROR(job);
  if (!arguments.is_json) {
    std::cout << fmt::format(kRowFormat, "POSITION", "ACTION", "STATUS", "USER", "AGE", "SIZE", "VOLUME", "MOVER",
                             "ATTEMPT", "PATH");
  }
  QueuePrinter printer(directory->mount_id);
  Status status;
  const auto handle_event = [&](const pb::JobEvent& event) {
    if (!event.has_queue_entry()) {
      status = Status(event.file().error(), event.file().error_message() + ", so the list is incomplete");
    } else if (arguments.is_json) {
      printer.PrintAsJson(event.queue_entry());
    } else {
      printer.PrintAsText(event.queue_entry());
    }
  };
  FIRN_RETURN_IF_ERROR(job->PollUntilIdle(handle_event));
  return status;
}

}  // namespace

const char* GetActionName(pb::ActionKind action) {
  if (action == pb::ACTION_NONE) return "none";
  return action == pb::ACTION_ARCHIVE ? "archive" : "restore";
}

void AddHsmQueueCommand(CLI::App& hsm, ExitStatus& exit_status) {
  auto arguments = std::make_shared<QueueArguments>();
  CLI::App& command = *hsm.add_subcommand("queue", "List the running and queued requests");
  command.add_option("MOUNT", arguments->mount, "Any directory of a Firn mount")->required();
  command.add_flag("--json", arguments->is_json, "Print one JSON object a line");
  command.footer(R"(Shows your own requests, and those for files in directories that you may list.
POSITION is the rank among all users' queued requests, by priority and then by age.

Example:
  firn hsm queue /mnt/firn)");
  command.callback(
      [arguments, &exit_status] { exit_status = ReportStatus(PrefixError(arguments->mount, PrintQueue(*arguments))); });
}

}  // namespace firn
