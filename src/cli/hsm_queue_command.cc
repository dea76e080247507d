#include "cli/hsm_queue_command.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <iostream>

#include <absl/strings/numbers.h>

#include "cli/control_client.h"
#include "cli/mount_table.h"
#include "cli/user_names.h"
#include "cluster/units.h"
#include "common/escape.h"
#include "control/queue_report.h"

namespace firn {
namespace {

constexpr std::string_view kRowFormat = "{:>8} {:7} {:17} {:10} {:>8} {:>10} {:>16} {:10} {:>7}  {}\n";

constexpr std::string_view kTotalFormat = "{:10} {:7} {:17} {:>10} {:>10} {:>8}\n";

// By pb::QueueState.
const std::vector<std::string>& GetStateNames() {
  static const std::vector<std::string> names = {"running", "queued", "waiting_for_space"};
  return names;
}

struct QueueArguments {
  std::string mount;
  std::optional<std::string> user;
  std::string action;
  std::string state;
  std::optional<std::string> volume;
  bool is_summary = false;
  bool is_json = false;
};

const std::string& GetStatusName(const pb::HsmFileStatus& status) { return GetStateNames()[GetQueueState(status)]; }

Result<pb::QueueJobOptions> ParseOptions(const QueueArguments& arguments) {
  pb::QueueJobOptions options;
  options.set_is_summary(arguments.is_summary);
  if (arguments.user) {
    const Result<uint32_t> uid = ParseUserOption(*arguments.user);
    FIRN_RETURN_IF_ERROR(uid);
    options.set_uid(*uid);
  }
  if (!arguments.action.empty())
    options.set_action(arguments.action == "archive" ? pb::ACTION_ARCHIVE : pb::ACTION_RESTORE);
  if (const auto name = std::ranges::find(GetStateNames(), arguments.state); name != GetStateNames().end())
    options.set_state(static_cast<pb::QueueState>(name - GetStateNames().begin()));
  if (arguments.volume) {
    uint64_t volume = 0;
    if (!absl::SimpleAtoi(*arguments.volume, &volume)) {
      return Status(pb::INVALID_ARGUMENT, fmt::format("--volume is \"{}\"; expected a number from the column VOLUME",
                                                      EscapeName(*arguments.volume)));
    }
    options.set_volume(volume);
  }
  return options;
}

void PrintTotal(const pb::QueueTotal& total, bool is_json) {
  const std::string& state = GetStateNames().at(total.state());
  if (is_json) {
    return PrintJson({{"user", GetUserName(total.uid())},
                      {"uid", total.uid()},
                      {"action", GetActionName(total.action())},
                      {"status", state},
                      {"requests", total.request_count()},
                      {"bytes", total.byte_count()},
                      {"oldest_age_seconds", static_cast<double>(total.max_age_ms()) / 1000}});
  }
  std::cout << fmt::format(kTotalFormat, GetUserName(total.uid()), GetActionName(total.action()), state,
                           total.request_count(), FormatApproximateSize(total.byte_count()),
                           fmt::format("{}s", total.max_age_ms() / 1000));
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

Status PrintQueue(const QueueArguments& arguments, pb::QueueJobOptions queue_options) {
  pb::JobOptions options;
  *options.mutable_queue() = std::move(queue_options);
  const Result<MountDirectory> directory = OpenMountDirectory(arguments.mount);
  FIRN_RETURN_IF_ERROR(directory);
  Result<ControlJob> job = ControlJob::Start(*directory, options);
  FIRN_RETURN_IF_ERROR(job);
  if (!arguments.is_json && arguments.is_summary) {
    std::cout << fmt::format(kTotalFormat, "USER", "ACTION", "STATUS", "REQUESTS", "SIZE", "OLDEST");
  } else if (!arguments.is_json) {
    std::cout << fmt::format(kRowFormat, "POSITION", "ACTION", "STATUS", "USER", "AGE", "SIZE", "VOLUME", "MOVER",
                             "ATTEMPT", "PATH");
  }
  QueuePrinter printer(directory->mount_id);
  Status status;
  const bool is_terminal = isatty(STDOUT_FILENO) == 1;
  ProgressBar progress_bar(/*is_enabled=*/true);
  const auto handle_event = [&](const pb::JobEvent& event) {
    if (is_terminal) progress_bar.Erase();
    if (event.has_queue_total()) {
      PrintTotal(event.queue_total(), arguments.is_json);
    } else if (!event.has_queue_entry()) {
      status = Status(event.file().error(), event.file().error_message() + ", so the list is incomplete");
    } else if (arguments.is_json) {
      printer.PrintAsJson(event.queue_entry());
    } else {
      printer.PrintAsText(event.queue_entry());
    }
  };
  FIRN_RETURN_IF_ERROR(job->PollUntilIdle(handle_event, &progress_bar));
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
  command.add_option("--user", arguments->user, "Only the requests of this user")->type_name("NAME");
  command.add_option("--action", arguments->action, "Only archives, or only restores")
      ->transform(CLI::IsMember({"archive", "restore"}, CLI::ignore_case));
  command.add_option("--status", arguments->state, "Only the requests with this status")
      ->transform(CLI::IsMember(GetStateNames(), CLI::ignore_case));
  command.add_option("--volume", arguments->volume, "Only the restores that may read this volume")->type_name("NUMBER");
  command.add_flag("--summary", arguments->is_summary, "Print totals by user, action and status");
  command.add_flag("--json", arguments->is_json, "Print one JSON object a line");
  command.footer(R"(Shows your own requests, and those for files in directories that you may list.
A summary counts only your own, unless you are root.
POSITION is the rank among all users' queued requests, by priority and then by age.

JSON fields, besides path, fid, size, action, status and age_seconds:
  user, uid, by_policy                 The requester; the policy archives for the owner
  blocked_reader, position             Whether a read waits for it, and its rank
  volume                               Of the first copy that a restore may use
  mover, attempt, last_error           Who runs it, how often it has started, and why it last failed
  requests, bytes, oldest_age_seconds  The totals of --summary

Examples:
  firn hsm queue --user alice --action restore /mnt/firn
  firn hsm queue --summary /mnt/firn)");
  command.callback([arguments, &exit_status] {
    const Result<pb::QueueJobOptions> options = ParseOptions(*arguments);
    exit_status = options.ok() ? ReportStatus(PrefixError(arguments->mount, PrintQueue(*arguments, *options)))
                               : ReportUsageError(options.status());
  });
}

}  // namespace firn
