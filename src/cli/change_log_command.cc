// `firn changelog`.
#include <unistd.h>

#include <iostream>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/chrono.h>

#include "cli/commands.h"
#include "cli/control_client.h"
#include "cli/mount_table.h"
#include "cluster/units.h"
#include "common/checksum.h"
#include "common/coding.h"
#include "common/escape.h"
#include "common/limits.h"

namespace firn {
namespace {

constexpr size_t kMaxConsumerNameLength = 64;
constexpr uint64_t kMinLimitBytes = 64 * kKiB;
// So that no cursor looks like an option.
constexpr char kCursorPrefix = 'c';

struct ChangeLogArguments {
  std::string name;
  std::string cursor;
  std::string mount;
  std::optional<std::string> limit;
  bool is_json = false;
};

std::string FormatCursor(const pb::ChangeCursor& cursor) {
  std::string bytes = cursor.SerializeAsString();
  AppendBigEndian(bytes, ComputeCrc32c(bytes));
  return kCursorPrefix + absl::WebSafeBase64Escape(bytes);
}

Result<pb::ChangeCursor> ParseCursor(const std::string& argument) {
  const std::string text(absl::StripAsciiWhitespace(argument));
  std::string bytes;
  pb::ChangeCursor cursor;
  if (!text.empty() && absl::WebSafeBase64Unescape(text.substr(1), &bytes) && bytes.size() > sizeof(uint32_t) &&
      cursor.ParseFromString(bytes.substr(0, bytes.size() - sizeof(uint32_t))) && FormatCursor(cursor) == text) {
    return cursor;
  }
  return Status(pb::INVALID_ARGUMENT,
                fmt::format("\"{}\" is not a cursor that `firn changelog read` has printed", EscapeName(argument)));
}

std::string CheckConsumerName(const std::string& name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' || character == '.';
  };
  if (!name.empty() && name.size() <= kMaxConsumerNameLength && std::ranges::all_of(name, is_allowed)) return {};
  return fmt::format("must have 1 to {} letters, digits, dots, hyphens and underscores", kMaxConsumerNameLength);
}

class EventPrinter {
 public:
  EventPrinter(bool is_json, std::string root) : is_json_(is_json), root_(std::move(root)) {}

  void PrintChange(const pb::ChangeLogEvent::Change& change) const {
    const pb::ChangeRecord& record = change.record();
    const std::string type = absl::AsciiStrToLower(pb::ChangeRecord::Type_Name(record.type()));
    if (!is_json_) {
      const auto time = std::chrono::floor<std::chrono::seconds>(Duration(record.time()));
      std::cout << fmt::format("{} {:%FT%TZ} {:7} {} {} {}{}\n", FormatCursor(change.cursor()),
                               fmt::gmtime(time.count()), type, record.uid(),
                               record.client().empty() ? "-" : EscapeName(record.client()),
                               change.has_old_path() ? EscapeName(GetPath(change.old_path())) + " -> " : "",
                               change.has_path() ? EscapeName(GetPath(change.path())) : "-");
      return;
    }
    Json object = {{"cursor", FormatCursor(change.cursor())},
                   {"type", type},
                   {"fid", record.fid()},
                   {"path", nullptr},
                   {"old_path", nullptr},
                   {"uid", record.uid()},
                   {"client", record.client()},
                   {"time", std::chrono::duration<double>(Duration(record.time())).count()}};
    if (change.has_path()) SetJsonBytes(object, "path", GetPath(change.path()));
    if (change.has_old_path()) SetJsonBytes(object, "old_path", GetPath(change.old_path()));
    if (record.is_replaced()) object["replaced"] = true;
    PrintJson(object);
  }

  void PrintConsumer(const pb::ChangeLogEvent::Consumer& consumer) const {
    const char* state = consumer.has_gap() ? "gap" : "registered";
    if (!consumer.is_registered()) state = "incomplete";
    if (is_json_) {
      return PrintJson({{"name", consumer.name()},
                        {"state", state},
                        {"records", consumer.record_count()},
                        {"limit_bytes", consumer.limit_bytes()}});
    }
    std::cout << fmt::format("{}: {}, {} records, limit {}\n", consumer.name(), state, consumer.record_count(),
                             FormatSize(consumer.limit_bytes()));
  }

 private:
  std::string GetPath(const std::string& relative_path) const {
    return relative_path.empty() ? root_ : (std::filesystem::path(root_) / relative_path).string();
  }

  bool is_json_;
  std::string root_;
};

Status RunJob(const ChangeLogArguments& arguments, const pb::ChangeLogJob& request) {
  const Result<MountDirectory> directory = OpenMountDirectory(arguments.mount);
  FIRN_RETURN_IF_ERROR(PrefixError(arguments.mount, directory.status()));
  const std::optional<std::filesystem::path> root = FindNamespacePath(directory->mount_id, "");
  if (request.has_read() && !root)
    return {pb::NOT_FOUND, "no mount of this mount namespace shows the root of the file system"};
  const EventPrinter printer(arguments.is_json, root.value_or("").string());
  pb::JobOptions options;
  *options.mutable_change_log() = request;
  Result<ControlJob> job = ControlJob::Start(*directory, options);
  FIRN_RETURN_IF_ERROR(PrefixError(arguments.mount, job.status()));

  Status outcome;
  const auto handle_event = [&](const pb::JobEvent& event) {
    if (event.change_log().has_change()) printer.PrintChange(event.change_log().change());
    if (event.change_log().has_consumer()) printer.PrintConsumer(event.change_log().consumer());
    if (event.has_file()) outcome = Status(event.file().error(), event.file().error_message());
  };
  ProgressBar progress_bar(isatty(STDOUT_FILENO) != 1);
  FIRN_RETURN_IF_ERROR(PrefixError(arguments.mount, job->PollUntilIdle(handle_event, &progress_bar)));
  return PrefixError(arguments.name.empty() ? arguments.mount : arguments.name, outcome);
}

Result<pb::ChangeLogJob> BuildRegistration(const ChangeLogArguments& arguments) {
  pb::ChangeLogJob job;
  job.mutable_add()->set_name(arguments.name);
  if (!arguments.limit) return job;
  const Result<uint64_t> limit = ParseSize(*arguments.limit);
  FIRN_RETURN_IF_ERROR(PrefixError("--limit", limit.status()));
  if (*limit < kMinLimitBytes)
    return Status(pb::INVALID_ARGUMENT, fmt::format("--limit: must be at least {}", FormatSize(kMinLimitBytes)));
  job.mutable_add()->set_limit_bytes(*limit);
  return job;
}

Result<pb::ChangeLogJob> BuildJob(const std::string& verb, const ChangeLogArguments& arguments) {
  if (verb == "register") return BuildRegistration(arguments);
  pb::ChangeLogJob job;
  if (verb == "deregister") job.set_remove(arguments.name);
  if (verb == "read") job.set_read(arguments.name);
  if (verb == "list") job.set_lists_consumers(true);
  if (verb == "clear") {
    Result<pb::ChangeCursor> cursor = ParseCursor(arguments.cursor);
    FIRN_RETURN_IF_ERROR(cursor);
    job.mutable_clear()->set_name(arguments.name);
    *job.mutable_clear()->mutable_cursor() = *std::move(cursor);
  }
  return job;
}

}  // namespace

void AddChangeLogCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<ChangeLogArguments>();
  CLI::App& change_log = *app.add_subcommand("changelog", "Follow all changes of files and names");
  change_log.footer(R"text(Only root may run these commands. Without a consumer, nothing is recorded.

Example:
  firn changelog register nightly /mnt/firn
  firn changelog read nightly --json /mnt/firn >changes
  firn changelog clear nightly "$(tail -n 1 changes | jq -r .cursor)" /mnt/firn)text");
  const auto add_command = [&](const std::string& verb, const char* description, const char* example) -> CLI::App& {
    CLI::App& command = *change_log.add_subcommand(verb, description);
    if (verb != "list")
      command.add_option("NAME", arguments->name, "The consumer")->required()->check(CheckConsumerName);
    if (verb == "clear") command.add_option("CURSOR", arguments->cursor, "Of the last record to drop")->required();
    command.add_option("MOUNT", arguments->mount, "Any directory of a Firn mount")->required();
    command.footer(fmt::format("Example:\n  firn changelog {} {}/mnt/firn", verb, example));
    command.callback([arguments, verb, &exit_status] {
      const Result<pb::ChangeLogJob> job = BuildJob(verb, *arguments);
      exit_status = job.ok() ? ReportStatus(RunJob(*arguments, *job)) : ReportUsageError(job.status());
    });
    return command;
  };
  add_command("register", "Keep all changes from now on until this consumer clears them", "nightly ")
      .add_option("--limit", arguments->limit, "Each shard drops the oldest records above this size; default 4GiB")
      ->type_name("SIZE");
  add_command("deregister", "Remove a consumer, and the records that only it needs", "nightly ");
  for (CLI::App* command :
       {&add_command("read", "Print the changes that a consumer has not cleared", "nightly --json "),
        &add_command("list", "Show the consumers", "")}) {
    command->add_flag("--json", arguments->is_json, "Print one JSON object a line");
  }
  add_command("clear", "Drop a consumer's records up to and including one", "nightly \"$cursor\" ");
}

}  // namespace firn
