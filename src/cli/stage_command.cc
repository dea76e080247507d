#include <iostream>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/path_list.h"
#include "cli/user_names.h"
#include "cluster/units.h"
#include "common/escape.h"
#include "common/limits.h"

namespace firn {
namespace {

constexpr std::string_view kRowFormat = "{:10} {:7} {:>17} {:>10} {:>10}  {}\n";

struct StageArguments {
  std::string name;
  std::string mount;
  std::optional<std::string> user;
  PathArguments paths;
  std::string duration = "7d";
  bool follows_symlinks = false;
  bool wait = false;
  bool is_json = false;
  bool ignores_missing = false;
};

using StatusHandler = FunctionRef<void(const pb::StageStatus& status)>;

const char* GetStateName(const pb::StageStatus& status) {
  if (status.state() == pb::StageStatus::STAGING) return "staging";
  return status.state() == pb::StageStatus::READY ? "ready" : "failed";
}

// Empty unless the request has failed.
std::string DescribeFailure(const pb::StageStatus& status) {
  if (status.failed_count() != 0) {
    return fmt::format("Files whose restore has failed: {}, among them FID {}: {}", status.failed_count(),
                       status.failed_fid(), DescribeError(status.error()));
  }
  if (status.unpinned_count() == 0) return {};
  return fmt::format("Files that are no longer pinned, as after growth beyond a limit on pins: {}",
                     status.unpinned_count());
}

void PrintAsJson(const pb::StageStatus& status) {
  const pb::StageRecord& record = status.record();
  const std::string failure = DescribeFailure(status);
  Json object;
  SetJsonBytes(object, "name", record.key().name());
  object.update({{"state", GetStateName(status)},
                 {"files", status.file_count()},
                 {"resident_files", status.resident_count()},
                 {"failed_files", status.failed_count() + status.unpinned_count()},
                 {"deleted_files", status.deleted_count()},
                 {"bytes", status.byte_count()},
                 {"resident_bytes", status.resident_byte_count()},
                 {"user", GetUserName(record.key().uid())},
                 {"uid", record.key().uid()},
                 {"created", record.creation_time_ms() / 1000},
                 {"expires", record.end_ms() / 1000},
                 {"error", failure.empty() ? Json() : Json(failure)}});
  PrintJson(object);
}

std::string FormatRemainingTime(uint64_t end_ms) {
  const Duration remaining =
      std::max<Duration>(0s, std::chrono::milliseconds(end_ms) - std::chrono::system_clock::now().time_since_epoch());
  if (remaining >= 3h) return FormatDuration(std::chrono::round<std::chrono::hours>(remaining));
  if (remaining >= 3min) return FormatDuration(std::chrono::round<std::chrono::minutes>(remaining));
  return FormatDuration(std::chrono::round<std::chrono::seconds>(remaining));
}

void PrintAsText(const pb::StageStatus& status) {
  const pb::StageRecord& record = status.record();
  const std::string failure = DescribeFailure(status);
  std::cout << fmt::format(kRowFormat, GetUserName(record.key().uid()), GetStateName(status),
                           fmt::format("{}/{}", status.resident_count(), status.file_count()),
                           FormatApproximateSize(status.byte_count()), FormatRemainingTime(record.end_ms()),
                           EscapeName(record.key().name()) + (failure.empty() ? "" : fmt::format("  ({})", failure)));
}

// Returns the job's error, if it has one.
Status PollStageJob(ControlJob& job, bool shows_progress, StatusHandler handle_status) {
  Status error;
  ProgressBar progress_bar(shows_progress);
  const auto handle_event = [&](const pb::JobEvent& event) {
    if (event.has_stage()) return handle_status(event.stage());
    error = Status(event.file().error(), event.file().error_message());
  };
  FIRN_RETURN_IF_ERROR(job.PollUntilIdle(handle_event, &progress_bar));
  return error;
}

// Also fails if the job reports a request that has failed.
Status WaitForStageJob(ControlJob& job) {
  std::string failure;
  FIRN_RETURN_IF_ERROR(PollStageJob(job, /*shows_progress=*/true,
                                    [&](const pb::StageStatus& status) { failure = DescribeFailure(status); }));
  return failure.empty() ? Status() : Status(pb::IO_ERROR, failure);
}

Status CheckName(const std::string& name) {
  if (!name.empty() && name.size() <= kMaxNameLength) return {};
  return {pb::INVALID_ARGUMENT, fmt::format("NAME has {} bytes, and must have 1 to {}", name.size(), kMaxNameLength)};
}

Result<Duration> ParseLifetime(const std::string& text) {
  Result<Duration> duration = ParseDuration(text);
  if (!duration.ok()) return Status(pb::INVALID_ARGUMENT, "--for: " + duration.status().message());
  if (*duration >= 1s && *duration <= kMaxPinDuration) return duration;
  return Status(pb::INVALID_ARGUMENT,
                fmt::format("--for {}: must be between 1s and {}", text, FormatDuration(kMaxPinDuration)));
}

ExitStatus RunCreate(const StageArguments& arguments) {
  if (const Status status = CheckName(arguments.name); !status.ok()) return ReportUsageError(status);
  const Result<Duration> duration = ParseLifetime(arguments.duration);
  if (!duration.ok()) return ReportUsageError(duration.status());
  Result<std::vector<std::string>> paths = CollectPaths(arguments.paths);
  if (!paths.ok()) return ReportUsageError(paths.status());
  if (paths->empty()) return ReportUsageError({pb::INVALID_ARGUMENT, "the list of paths is empty"});
  pb::FileJobOptions options;
  options.mutable_stage()->set_name(arguments.name);
  options.mutable_stage()->set_duration_ms(ToMilliseconds(*duration));
  options.set_is_recursive(arguments.paths.is_recursive);
  options.set_wait(arguments.wait);
  FileCommand command(options, *std::move(paths));
  if (arguments.follows_symlinks) command.FollowSymlinks();
  const ExitStatus walk_status = command.Run();
  command.PrintSkippedSymlinks();
  if (walk_status != ExitStatus::kSuccess) {
    PrintError(fmt::format("{}: The staging request was not created", EscapeName(arguments.name)));
    return walk_status;
  }
  ControlJob* job = command.FindOnlyJob();
  if (job == nullptr) return ReportUsageError({pb::INVALID_ARGUMENT, "all paths must be inside one mount"});
  job->EndTargets();
  const ExitStatus exit_status = ReportStatus(PrefixError(arguments.name, WaitForStageJob(*job)));
  if (exit_status == ExitStatus::kRetryLater) {
    PrintError(fmt::format("{}: The staging request may exist; if `firn stage status` shows it, use `firn stage wait`",
                           EscapeName(arguments.name)));
  }
  return exit_status;
}

ExitStatus RunVerb(pb::StageJobOptions::Verb verb, const StageArguments& arguments) {
  pb::JobOptions options;
  options.mutable_stage()->set_verb(verb);
  const bool is_list = verb == pb::StageJobOptions::LIST;
  if (!is_list) {
    if (const Status status = CheckName(arguments.name); !status.ok()) return ReportUsageError(status);
    options.mutable_stage()->mutable_filter()->set_name(arguments.name);
  }
  if (arguments.user) {
    const Result<uint32_t> uid = ParseUserOption(*arguments.user);
    if (!uid.ok()) return ReportUsageError(uid.status());
    options.mutable_stage()->mutable_filter()->set_uid(*uid);
  }
  Result<ControlJob> job = ControlJob::Start(arguments.mount, options);
  if (!job.ok()) return ReportStatus(PrefixError(arguments.mount, job.status()));
  bool needs_header = !arguments.is_json;
  const auto print_status = [&](const pb::StageStatus& status) {
    if (std::exchange(needs_header, false))
      std::cout << fmt::format(kRowFormat, "USER", "STATE", "RESIDENT/FILES", "SIZE", "EXPIRES IN", "NAME");
    arguments.is_json ? PrintAsJson(status) : PrintAsText(status);
  };
  const Status status = verb == pb::StageJobOptions::WAIT
                            ? WaitForStageJob(*job)
                            : PollStageJob(*job, verb == pb::StageJobOptions::RELEASE, print_status);
  if (arguments.ignores_missing && status.code() == pb::NOT_FOUND) return ExitStatus::kSuccess;
  return ReportStatus(PrefixError(is_list ? arguments.mount : arguments.name, status));
}

void AddCreateCommand(CLI::App& stage, const std::shared_ptr<StageArguments>& arguments, ExitStatus& exit_status) {
  CLI::App& command = *stage.add_subcommand("create", "Restore files and keep them resident, all or none");
  command.add_option("NAME", arguments->name, "A name that none of your other requests has")->required();
  AddPathOptions(command, arguments->paths);
  command.add_flag("-L,--dereference", arguments->follows_symlinks, "With -r, follow the symbolic links in the trees");
  command.add_option("--for", arguments->duration, "The request expires after this time from now; default 7d")
      ->type_name("DURATION");
  command.add_flag("--wait", arguments->wait, "Return once the request is ready or has failed");
  command.footer(
      R"(Needs read access to each file. If a path fails, or the files exceed a limit on pins, nothing is staged.
Interrupting the command releases the request, also during --wait. After exit status 75, ask `firn stage status`
whether it exists. A request holds up to 2,000,000 files inside one mount. A user can have 4,096 requests.

Example:
  firn stage create run42 -r --wait --for 3d /mnt/firn/cmip6/historical)");
  command.callback([arguments, &exit_status] { exit_status = RunCreate(*arguments); });
}

}  // namespace

void AddStageCommand(CLI::App& app, ExitStatus& exit_status) {
  using Job = pb::StageJobOptions;
  auto arguments = std::make_shared<StageArguments>();
  CLI::App& stage = *app.add_subcommand("stage", "Keep a job's input resident, as a named request");
  stage.footer(R"(Example:
  firn stage create run42 -r --wait /mnt/firn/cmip6/historical
  firn stage release run42 /mnt/firn)");
  AddCreateCommand(stage, arguments, exit_status);
  const auto add_verb = [&](Job::Verb verb, const char* name, const char* description, const char* notes) {
    CLI::App* command = stage.add_subcommand(name, description);
    if (verb != Job::LIST) command->add_option("NAME", arguments->name, "The request's name")->required();
    command->add_option("MOUNT", arguments->mount, "Any directory of a Firn mount")->required();
    command->add_option("--user", arguments->user, "For root: the owner of the request")->type_name("NAME");
    if (verb == Job::LIST || verb == Job::STATUS)
      command->add_flag("--json", arguments->is_json, "Print one JSON object a line");
    command->footer(
        fmt::format("{}\n\nExample:\n  firn stage {} {}/mnt/firn", notes, name, verb == Job::LIST ? "" : "run42 "));
    command->callback([verb, arguments, &exit_status] { exit_status = RunVerb(verb, *arguments); });
    return command;
  };
  add_verb(Job::STATUS, "status", "Show a request",
           R"(The state is staging, ready or failed. A failed request keeps its pins, and `firn hsm restore` of the
failed files continues it.

JSON fields, besides name, state, user, uid, created and expires:
  files, resident_files, failed_files  These exclude the deleted_files
  bytes, resident_bytes                The sizes of the pinned files
  error                                Why the request has failed, or null)");
  add_verb(Job::LIST, "list", "Show all your requests", "Root sees those of all users.");
  add_verb(Job::WAIT, "wait", "Wait until a request is ready",
           "Exits with 1 if the request fails or ends first. Interrupting the command keeps the request.");
  add_verb(
      Job::RELEASE, "release", "End a request",
      "The policy may then release the files that nothing else keeps. Cancels the restores that nobody else needs.")
      ->add_flag("-f,--force", arguments->ignores_missing, "Succeed if there is no such request");
}

}  // namespace firn
