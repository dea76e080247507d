// `firn class`.
#include <unistd.h>

#include <filesystem>
#include <iostream>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/control_client.h"
#include "cli/mount_table.h"
#include "cluster/units.h"
#include "common/escape.h"

namespace firn {
namespace {

constexpr size_t kMaxClassNameLength = 64;
constexpr Duration kMinExpiryPeriod = 1s;

struct ClassArguments {
  pb::ClassPolicy policy;
  std::string path;
  bool is_dry_run = false;
  bool is_json = false;
};

using EventPrinter = FunctionRef<void(const MountDirectory&, const pb::ClassEvent&)>;

Status RunJob(const std::string& path, const pb::ClassJob& request, EventPrinter print_event) {
  const Result<MountDirectory> directory = OpenMountDirectory(path);
  FIRN_RETURN_IF_ERROR(PrefixError(path, directory.status()));
  const bool is_change = !request.has_list() && !request.has_show() && !request.has_dry_run();
  if (is_change && directory->is_read_only) return PrefixError(path, {pb::NOT_PERMITTED, "Read-only file system"});
  pb::JobOptions options;
  *options.mutable_classes() = request;
  Result<ControlJob> job = ControlJob::Start(*directory, options);
  FIRN_RETURN_IF_ERROR(PrefixError(path, job.status()));
  Status outcome;
  const auto handle_event = [&](const pb::JobEvent& event) {
    if (event.has_classes()) print_event(*directory, event.classes());
    if (event.has_file()) outcome = Status(event.file().error(), event.file().error_message());
  };
  ProgressBar progress_bar(request.has_dry_run() && isatty(STDOUT_FILENO) != 1);
  FIRN_RETURN_IF_ERROR(PrefixError(path, job->PollUntilIdle(handle_event, &progress_bar)));
  return PrefixError(path, outcome);
}

Status RunChange(const std::string& path, const pb::ClassJob& request) {
  return RunJob(path, request, [](const MountDirectory&, const pb::ClassEvent&) {});
}

// As the options of `firn class set`.
std::string FormatPolicy(const pb::ClassPolicy& policy) {
  std::vector<std::string> options;
  const auto add_period = [&](std::string_view option, bool is_set, uint64_t period_ms) {
    if (is_set) options.push_back(fmt::format("{} {}", option, FormatDuration(std::chrono::milliseconds(period_ms))));
  };
  if (policy.no_archive()) options.emplace_back("--no-archive");
  add_period("--archive-after", policy.has_archive_after_ms(), policy.archive_after_ms());
  add_period("--release-after", policy.has_release_after_ms(), policy.release_after_ms());
  add_period("--delete-unused-after", policy.has_delete_unused_after_ms(), policy.delete_unused_after_ms());
  return options.empty() ? "(the cluster's policy)" : fmt::to_string(fmt::join(options, " "));
}

Json FormatPolicyAsJson(const pb::ClassPolicy& policy) {
  const auto format_period = [](bool is_set, uint64_t period_ms) {
    if (!is_set) return Json();
    return period_ms % 1000 == 0 ? Json(period_ms / 1000) : Json(static_cast<double>(period_ms) / 1000);
  };
  return {{"name", policy.name().empty() ? Json() : Json(policy.name())},
          {"no_archive", policy.no_archive()},
          {"archive_after_seconds", format_period(policy.has_archive_after_ms(), policy.archive_after_ms())},
          {"release_after_seconds", format_period(policy.has_release_after_ms(), policy.release_after_ms())},
          {"delete_unused_after_seconds",
           format_period(policy.has_delete_unused_after_ms(), policy.delete_unused_after_ms())}};
}

std::string GetTreePath(const MountDirectory& mount, const pb::ClassEvent::Tree& tree) {
  if (tree.path().empty()) return fmt::format("FID {:#x}", tree.root().directory());
  return FindNamespacePath(mount.mount_id, tree.path().substr(1)).value_or(tree.path()).string();
}

Status ListClasses(const ClassArguments& arguments) {
  pb::ClassJob job;
  job.mutable_list();
  std::vector<std::vector<std::string>> rows = {{"CLASS", "POLICY", "DIRECTORY"}};
  const auto print_class = [&](const MountDirectory& mount, const pb::ClassEvent& event) {
    Json object = FormatPolicyAsJson(event.policy());
    object["directories"] = Json::array();
    for (const pb::ClassEvent::Tree& tree : event.trees()) {
      const std::string path = GetTreePath(mount, tree);
      Json& directory = object["directories"].emplace_back();
      SetJsonPath(directory, path);
      directory["since"] = tree.root().change_time_ms() / 1000;
      rows.push_back({event.policy().name(), FormatPolicy(event.policy()), EscapeName(path)});
    }
    if (event.trees().empty()) rows.push_back({event.policy().name(), FormatPolicy(event.policy()), "-"});
    if (arguments.is_json) PrintJson(object);
  };
  FIRN_RETURN_IF_ERROR(RunJob(arguments.path, job, print_class));
  if (!arguments.is_json) PrintTable(rows);
  return {};
}

Status ShowClass(const ClassArguments& arguments) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::canonical(arguments.path, error);
  if (error) return PrefixError(arguments.path, MakeSystemError(error.value()));
  pb::ClassJob job;
  job.mutable_show();
  pb::ClassPolicy policy;
  FIRN_RETURN_IF_ERROR(RunJob(std::filesystem::is_directory(target, error) ? target : target.parent_path(), job,
                              [&](const MountDirectory&, const pb::ClassEvent& event) { policy = event.policy(); }));
  if (arguments.is_json) {
    Json object;
    SetJsonPath(object, arguments.path);
    object.update(FormatPolicyAsJson(policy));
    PrintJson(object);
  } else {
    std::cout << fmt::format("{}: {} {}\n", EscapeName(arguments.path),
                             policy.name().empty() ? "no class" : policy.name(), FormatPolicy(policy));
  }
  return {};
}

void PrintDueFile(const ClassArguments& arguments, const pb::DueFile& file) {
  const std::string path = std::filesystem::path(arguments.path) / file.path();
  const std::string action = absl::AsciiStrToLower(pb::DueFile::Action_Name(file.action()));
  if (!arguments.is_json) {
    std::cout << fmt::format("{:<8} {}\n", action, EscapeName(path));
    return;
  }
  Json object = {{"action", action}, {"path", nullptr}, {"size", file.size()}, {"uid", file.uid()}};
  SetJsonPath(object, path);
  PrintJson(object);
}

Status ApplyClass(const ClassArguments& arguments) {
  pb::ClassJob job;
  arguments.is_dry_run ? job.set_dry_run(arguments.policy.name()) : job.set_apply(arguments.policy.name());
  return RunJob(arguments.path, job,
                [&](const MountDirectory&, const pb::ClassEvent& event) { PrintDueFile(arguments, event.due_file()); });
}

Status SetClass(const ClassArguments& arguments) {
  pb::ClassJob job;
  *job.mutable_set() = arguments.policy;
  return RunChange(arguments.path, job);
}

Status UnapplyClass(const ClassArguments& arguments) {
  pb::ClassJob job;
  job.mutable_unapply();
  return RunChange(arguments.path, job);
}

Status RemoveClass(const ClassArguments& arguments) {
  pb::ClassJob job;
  job.set_remove(arguments.policy.name());
  return RunChange(arguments.path, job);
}

std::string CheckClassName(const std::string& name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("._-").find(character) != std::string_view::npos;
  };
  if (!name.empty() && name.size() <= kMaxClassNameLength && absl::ascii_isalnum(name[0]) &&
      std::ranges::all_of(name, is_allowed))
    return {};
  return fmt::format(R"("{}" is not 1 to {} letters, digits, ".", "_" or "-", starting with a letter or a digit)",
                     EscapeName(name), kMaxClassNameLength);
}

CLI::Option* AddPeriodOption(CLI::App& command, const char* name, const char* description, Duration min_period,
                             pb::ClassPolicy& policy, void (pb::ClassPolicy::*set_field)(uint64_t)) {
  const auto parse = [name, min_period, &policy, set_field](const std::string& text) {
    const Result<Duration> period = ParseDuration(text);
    if (!period.ok()) throw CLI::ValidationError(name, period.status().message());
    if (absl::StripAsciiWhitespace(text).back() == 'M')
      throw CLI::ValidationError(name, "M could mean minutes or months; give the period with m or d");
    if (*period < min_period)
      throw CLI::ValidationError(name, fmt::format("\"{}\" is below {}", EscapeName(text), FormatDuration(min_period)));
    (policy.*set_field)(ToMilliseconds(*period));
  };
  return command.add_option_function<std::string>(name, parse, description)->type_name("DURATION");
}

void AddPolicyOptions(CLI::App& command, pb::ClassPolicy& policy) {
  CLI::Option* archive = AddPeriodOption(command, "--archive-after", "Archive files that are unchanged for this long",
                                         0s, policy, &pb::ClassPolicy::set_archive_after_ms);
  CLI::Option* release =
      AddPeriodOption(command, "--release-after", "Release archived files that are unused for this long", 0s, policy,
                      &pb::ClassPolicy::set_release_after_ms);
  command
      .add_flag_callback(
          "--no-archive", [&policy] { policy.set_no_archive(true); }, "Archive files only on request")
      ->excludes(archive, release);
  AddPeriodOption(command, "--delete-unused-after", "Delete files that nobody has opened or changed for this long",
                  kMinExpiryPeriod, policy, &pb::ClassPolicy::set_delete_unused_after_ms);
}

}  // namespace

void AddClassCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<ClassArguments>();
  CLI::App& classes = *app.add_subcommand("class", "Give a tree its own archive, release and expiry policy");
  classes.footer(
      R"(A file is in the class of the nearest directory above it that has one. All commands but show need root.

Example:
  firn class set scratch --no-archive --delete-unused-after 90d /mnt/firn
  firn class apply scratch /mnt/firn/scratch)");
  const auto add_command = [&](const char* verb, const char* description, Status (*run)(const ClassArguments&),
                               const char* footer) -> CLI::App& {
    CLI::App& command = *classes.add_subcommand(verb, description);
    command.footer(footer);
    command.callback([arguments, run, &exit_status] { exit_status = ReportStatus(run(*arguments)); });
    return command;
  };
  const auto add_name = [&](CLI::App& command) {
    command.add_option("NAME", *arguments->policy.mutable_name(), "The class")->required()->check(CheckClassName);
  };
  const auto add_mount = [&](CLI::App& command) {
    command.add_option("MOUNT", arguments->path, "Any directory of a Firn mount")->required();
  };
  const auto add_json_flag = [&](CLI::App& command) {
    return command.add_flag("--json", arguments->is_json, "Print one JSON object a line");
  };

  CLI::App& set = add_command(
      "set", "Define a class, or replace its whole policy", SetClass,
      R"(Without an option, that action follows the cluster's policy, which deletes nothing. Expiry spares files
that are open, pinned, staged or linked outside the tree. Its period restarts when the policy changes.

Example:
  firn class set cmip --archive-after 1h --release-after 30d /mnt/firn)");
  add_name(set);
  add_mount(set);
  AddPolicyOptions(set, arguments->policy);

  CLI::App& apply = add_command(
      "apply", "Put a directory's tree into a class", ApplyClass,
      R"(Nothing expires until a whole period after this command. --dry-run prints what would be due now if the
class had always applied. Its JSON has action (archive, release or delete), path, size and uid.

Example:
  firn class apply --dry-run scratch /mnt/firn/scratch)");
  add_name(apply);
  apply.add_option("PATH", arguments->path, "A directory")->required();
  CLI::Option* dry_run =
      apply.add_flag("-n,--dry-run", arguments->is_dry_run, "Print the due files, and change nothing");
  add_json_flag(apply)->needs(dry_run);

  add_command("unapply", "Return a tree to the class of its parent", UnapplyClass,
              "Example:\n  firn class unapply /mnt/firn/scratch")
      .add_option("PATH", arguments->path, "A directory to which a class is applied")
      ->required();

  CLI::App& remove = add_command("remove", "Remove a class that no directory has", RemoveClass,
                                 "Example:\n  firn class remove scratch /mnt/firn");
  add_name(remove);
  add_mount(remove);

  CLI::App& list = add_command("list", "Show the classes and their directories", ListClasses,
                               "Example:\n  firn class list /mnt/firn");
  add_mount(list);
  add_json_flag(list);

  CLI::App& show = add_command("show", "Show the class that a path is in", ShowClass,
                               "Example:\n  firn class show /mnt/firn/scratch/run42");
  show.add_option("PATH", arguments->path, "A file or a directory")->required();
  add_json_flag(show);
}

}  // namespace firn
