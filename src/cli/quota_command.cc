#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "cli/commands.h"
#include "cli/control_client.h"
#include "cli/user_names.h"
#include "cluster/units.h"
#include "common/escape.h"
#include "common/usage.h"

namespace firn {
namespace {

struct QuotaArguments {
  std::optional<std::string> user;
  std::optional<std::string> group;
  std::optional<std::string> project;
  std::optional<std::string> bytes;
  std::optional<std::string> resident_bytes;
  std::optional<std::string> files;
  std::string mount;
  bool is_json = false;
};

Result<MountDirectory> OpenDirectory(const std::string& path) {
  Result<MountDirectory> directory = OpenMountDirectory(path);
  if (directory.ok()) return directory;
  return PrefixError(path, directory.status());
}

Result<std::vector<pb::QuotaEvent>> RunJob(const QuotaArguments& arguments, const pb::JobOptions& options) {
  const Result<MountDirectory> mount = OpenDirectory(arguments.mount);
  FIRN_RETURN_IF_ERROR(mount);
  const Result<MountDirectory> directory = OpenDirectory(arguments.project.value_or(arguments.mount));
  FIRN_RETURN_IF_ERROR(directory);
  if (directory->device != mount->device) return Status(pb::INVALID_ARGUMENT, "--project is not a directory of MOUNT");
  if (options.quota().has_change() && directory->is_read_only)
    return Status(pb::NOT_PERMITTED, "Read-only file system");
  Result<ControlJob> job = ControlJob::Start(*directory, options);
  FIRN_RETURN_IF_ERROR(job);
  std::vector<pb::QuotaEvent> events;
  FIRN_RETURN_IF_ERROR(job->PollUntilIdle([&](const pb::JobEvent& event) { events.push_back(event.quota()); }));
  if (events.empty() || events.back().error() == pb::OK) return events;
  return Status(static_cast<ErrorCode>(events.back().error()), events.back().error_message());
}

Result<pb::Account> ParseAccount(const QuotaArguments& arguments) {
  if (arguments.project) return Account{pb::ACCOUNT_PROJECT}.ToProto();
  if (!arguments.user && !arguments.group) return Status(pb::INVALID_ARGUMENT, "give --user, --group or --project");
  const pb::AccountKind kind = arguments.user ? pb::ACCOUNT_USER : pb::ACCOUNT_GROUP;
  const std::string name = arguments.user.value_or(arguments.group.value_or(""));
  const std::optional<uint32_t> id = arguments.user ? FindUserId(name) : FindGroupId(name);
  if (id) return Account{kind, *id}.ToProto();
  return Status(pb::INVALID_ARGUMENT, fmt::format("there is no {} \"{}\"", GetKindName(kind), EscapeName(name)));
}

Result<uint64_t> ParseCount(std::string_view text) {
  uint64_t count = 0;
  if (absl::SimpleAtoi(std::string(text), &count)) return count;
  return Status(pb::INVALID_ARGUMENT, fmt::format("\"{}\" is not a count", EscapeName(text)));
}

Result<uint64_t> ParseLimit(std::string_view option, const std::string& text,
                            Result<uint64_t> (*parse)(std::string_view)) {
  Result<uint64_t> limit = absl::AsciiStrToLower(text) == "none" ? Result<uint64_t>(uint64_t{0}) : parse(text);
  if (limit.ok()) return limit;
  return Status(pb::INVALID_ARGUMENT, fmt::format("{}: {}", option, limit.status().message()));
}

Result<pb::SetQuota> ParseChange(const QuotaArguments& arguments) {
  const Result<pb::Account> account = ParseAccount(arguments);
  FIRN_RETURN_IF_ERROR(account);
  if (!arguments.project && !arguments.bytes && !arguments.resident_bytes && !arguments.files)
    return Status(pb::INVALID_ARGUMENT, "give --bytes, --resident-bytes or --files");
  const Result<uint64_t> bytes = ParseLimit("--bytes", arguments.bytes.value_or("none"), ParseSize);
  FIRN_RETURN_IF_ERROR(bytes);
  const Result<uint64_t> resident_bytes =
      ParseLimit("--resident-bytes", arguments.resident_bytes.value_or("none"), ParseSize);
  FIRN_RETURN_IF_ERROR(resident_bytes);
  const Result<uint64_t> files = ParseLimit("--files", arguments.files.value_or("none"), ParseCount);
  FIRN_RETURN_IF_ERROR(files);
  pb::SetQuota change;
  *change.mutable_account() = *account;
  if (arguments.bytes) change.set_bytes(*bytes);
  if (arguments.resident_bytes) change.set_resident_bytes(*resident_bytes);
  if (arguments.files) change.set_files(*files);
  return change;
}

ExitStatus RunChange(QuotaArguments arguments, bool is_removal) {
  if (is_removal) arguments.bytes = arguments.resident_bytes = arguments.files = "none";
  const Result<pb::SetQuota> change = ParseChange(arguments);
  if (!change.ok()) return ReportUsageError(change.status());
  pb::JobOptions options;
  *options.mutable_quota()->mutable_change() = *change;
  options.mutable_quota()->set_removes_project(is_removal);
  return ReportStatus(RunJob(arguments, options).status());
}

std::string GetAccountName(const pb::QuotaEvent& event) {
  const pb::Account& account = event.account().account();
  if (account.kind() == pb::ACCOUNT_USER) return GetUserName(account.id());
  if (account.kind() == pb::ACCOUNT_GROUP) return GetGroupName(account.id());
  return event.project_path().empty() ? std::to_string(account.id()) : EscapeName(event.project_path());
}

Json FormatAsJson(const pb::QuotaEvent& event) {
  const pb::AccountUsage& item = event.account();
  const auto format_limit = [](uint64_t limit) { return limit == 0 ? Json() : Json(limit); };
  const absl::int128 byte_count = Usage::FromProto(item.usage()).bytes;
  return {{"kind", GetKindName(item.account().kind())},
          {"id", item.account().id()},
          {"name", GetAccountName(event)},
          {"files", item.usage().files()},
          {"bytes",
           byte_count <= UINT64_MAX ? Json(static_cast<uint64_t>(byte_count)) : Json(static_cast<double>(byte_count))},
          {"resident_bytes", item.usage().resident_bytes()},
          {"files_limit", format_limit(item.limits().files())},
          {"bytes_limit", format_limit(item.limits().bytes())},
          {"resident_bytes_limit", format_limit(item.limits().resident_bytes())}};
}

std::vector<std::string> FormatAsRow(const pb::QuotaEvent& event) {
  const Usage usage = Usage::FromProto(event.account().usage());
  const pb::QuotaLimits& limits = event.account().limits();
  const auto mark_if_full = [](absl::int128 used, uint64_t limit) { return limit != 0 && used >= limit ? "*" : ""; };
  return {std::string(GetKindName(event.account().account().kind())),
          GetAccountName(event),
          std::to_string(usage.files) + mark_if_full(usage.files, limits.files()),
          limits.files() == 0 ? "-" : std::to_string(limits.files()),
          FormatApproximateSize(usage.bytes) + mark_if_full(usage.bytes, limits.bytes()),
          limits.bytes() == 0 ? "-" : FormatApproximateSize(limits.bytes()),
          FormatApproximateSize(usage.resident_bytes) + mark_if_full(usage.resident_bytes, limits.resident_bytes()),
          limits.resident_bytes() == 0 ? "-" : FormatApproximateSize(limits.resident_bytes())};
}

ExitStatus RunReport(const QuotaArguments& arguments) {
  pb::JobOptions options;
  options.mutable_quota();
  Result<std::vector<pb::QuotaEvent>> events = RunJob(arguments, options);
  if (!events.ok()) return ReportStatus(events.status());
  if (arguments.is_json) {
    for (const pb::QuotaEvent& event : *events) PrintJson(FormatAsJson(event));
    return ExitStatus::kSuccess;
  }
  std::ranges::sort(*events, {}, [](const pb::QuotaEvent& event) {
    const pb::AccountUsage& item = event.account();
    return std::tuple(item.account().kind(), -Usage::FromProto(item.usage()).bytes, item.account().id());
  });
  std::vector<std::vector<std::string>> rows = {
      {"KIND", "NAME", "FILES", "LIMIT", "BYTES", "LIMIT", "RESIDENT", "LIMIT"}};
  std::ranges::transform(*events, std::back_inserter(rows), FormatAsRow);
  PrintTable(rows);
  return ExitStatus::kSuccess;
}

CLI::App& AddSubcommand(CLI::App& parent, const std::string& name, const std::string& description,
                        QuotaArguments& arguments) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.add_option("MOUNT", arguments.mount, "Any directory of a Firn mount")->required();
  return command;
}

void AddAccountOptions(CLI::App& command, QuotaArguments& arguments) {
  CLI::Option* user = command.add_option("--user", arguments.user, "A user's name or uid")->type_name("NAME");
  CLI::Option* group =
      command.add_option("--group", arguments.group, "A group's name or gid")->type_name("NAME")->excludes(user);
  command.add_option("--project", arguments.project, "A directory, with all that is below it")
      ->type_name("PATH")
      ->excludes(user, group);
}

}  // namespace

void AddQuotaCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<QuotaArguments>();
  CLI::App& quota = *app.add_subcommand("quota", "Show and limit the usage of users, groups and projects");
  quota.footer("Example:\n  firn quota report /mnt/firn");

  CLI::App& set = AddSubcommand(quota, "set", "Set limits, or make a directory a project", *arguments);
  AddAccountOptions(set, *arguments);
  set.add_option("--bytes", arguments->bytes, "Limit on the files' sizes, released or not; 0 or none for no limit")
      ->type_name("SIZE");
  set.add_option("--resident-bytes", arguments->resident_bytes,
                 "Limit on the data on the fast tier; 0 or none for no limit")
      ->type_name("SIZE");
  set.add_option("--files", arguments->files, "Limit on files, directories and symbolic links; 0 or none for no limit")
      ->type_name("COUNT");
  set.footer(
      R"(Only root may set limits. A limit that is not given keeps its value. Beyond a limit, calls fail with EDQUOT.
With --project, the command returns once the whole tree is counted; the servers go on if it is interrupted.

Examples:
  firn quota set --user alice --bytes 10TiB --files 1000000 /mnt/firn
  firn quota set --project /mnt/firn/climate --bytes 2PiB /mnt/firn)");
  set.callback([arguments, &exit_status] { exit_status = RunChange(*arguments, /*is_removal=*/false); });

  CLI::App& remove = AddSubcommand(
      quota, "remove", "Remove all limits, and return a project's tree to its parent's project", *arguments);
  AddAccountOptions(remove, *arguments);
  remove.footer("Example:\n  firn quota remove --user alice /mnt/firn");
  remove.callback([arguments, &exit_status] { exit_status = RunChange(*arguments, /*is_removal=*/true); });

  CLI::App& report = AddSubcommand(quota, "report", "Show usage and limits", *arguments);
  report.add_flag("--json", arguments->is_json, "Print one JSON object a line");
  report.footer(
      R"(Root sees all accounts. Other users see their own, their groups' and those of the projects that they can reach.
A * marks a limit that has been reached. The JSON fields are `kind`, `id`, `name`, `files`, `bytes`, `resident_bytes`,
and `files_limit`, `bytes_limit` and `resident_bytes_limit`, which are null without a limit.

Example:
  firn quota report /mnt/firn)");
  report.callback([arguments, &exit_status] { exit_status = RunReport(*arguments); });
}

}  // namespace firn
