// `firn find` and `firn du`.
#include <sys/stat.h>

#include <filesystem>
#include <iostream>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "archive/imported_volume.h"
#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/file_state_format.h"
#include "cli/user_names.h"
#include "cluster/units.h"
#include "common/escape.h"
#include "common/file_totals.h"
#include "common/name_pattern.h"

namespace firn {
namespace {

struct QueryArguments {
  std::vector<std::string> paths;
  pb::TreeQuery query;
  bool is_json = false;
  bool is_nul_separated = false;
};

// Adds an option that may be given once. `apply` gets its value, and returns why that is invalid.
template <typename Function>
void AddFilterOption(CLI::App& command, const std::string& name, const char* type_name, const char* description,
                     Function apply) {
  const auto callback = [name, apply](const std::string& text) {
    if (const Status status = apply(text); !status.ok()) throw CLI::ValidationError(name, status.message());
  };
  command.add_option_function<std::string>(name, callback, description)->type_name(type_name);
}

template <typename Value>
Result<Value> ParseChoice(const std::string& text, std::initializer_list<std::pair<std::string_view, Value>> choices) {
  std::vector<std::string_view> names;
  for (const auto& [name, value] : choices) {
    if (name == absl::AsciiStrToLower(text)) return value;
    names.push_back(name);
  }
  return Status(pb::INVALID_ARGUMENT, fmt::format("\"{}\" is not one of {}", EscapeName(text), fmt::join(names, ", ")));
}

// The wall time that lies `text` in the past.
Result<int64_t> ParseAge(const std::string& text) {
  const Result<Duration> age = ParseDuration(text);
  FIRN_RETURN_IF_ERROR(age);
  return (std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch()) - *age).count();
}

Result<std::string> ParsePattern(const std::string& text) {
  FIRN_RETURN_IF_ERROR(CheckNamePattern(text));
  return text;
}

Result<uint32_t> RequireId(std::optional<uint32_t> id, const char* kind, const std::string& name) {
  if (id) return *id;
  return Status(pb::INVALID_ARGUMENT, fmt::format("there is no {} \"{}\"", kind, EscapeName(name)));
}

Result<uint64_t> ParseVolume(const std::string& text) {
  if (uint64_t volume = 0; absl::SimpleAtoi(text, &volume)) return volume;
  return Status(pb::INVALID_ARGUMENT,
                fmt::format("\"{}\" is not a number of the column VOLUME of `firn volume list`", EscapeName(text)));
}

void AddFilterOptions(CLI::App& command, pb::FileFilter& filter) {
  const auto add = [&](const char* name, const char* type_name, const char* description, auto parse, auto set_field) {
    AddFilterOption(command, name, type_name, description, [&filter, parse, set_field](const std::string& text) {
      const auto value = parse(text);
      if (value.ok()) std::invoke(set_field, filter, *value);
      return value.status();
    });
  };
  using Filter = pb::FileFilter;
  const auto parse_type = [](const std::string& text) {
    return ParseChoice<uint32_t>(text, {{"f", S_IFREG}, {"d", S_IFDIR}, {"l", S_IFLNK}});
  };
  const auto parse_state = [](const std::string& text) {
    return ParseChoice<Filter::State>(text, {{"resident", Filter::RESIDENT},
                                             {"released", Filter::RELEASED},
                                             {"dirty", Filter::DIRTY},
                                             {"unarchived", Filter::UNARCHIVED}});
  };
  if (!filter.has_type())
    add("--type", "f|d|l", "Regular files, directories or symbolic links", parse_type, &Filter::set_type);
  add("--name", "GLOB", "The last component matches this shell pattern", ParsePattern,
      [](Filter& target, const std::string& pattern) { target.set_name_pattern(pattern); });
  add(
      "--user", "NAME", "Owned by this user or uid",
      [](const std::string& name) { return RequireId(FindUserId(name), "user", name); }, &Filter::set_uid);
  add(
      "--group", "NAME", "Owned by this group or gid",
      [](const std::string& name) { return RequireId(FindGroupId(name), "group", name); }, &Filter::set_gid);
  add("--min-size", "SIZE", "Files of at least this size", ParseSize, &Filter::set_min_size);
  add("--unused-for", "DURATION", "Files that were neither read nor written for this long", ParseAge,
      &Filter::set_unused_since);
  add("--unmodified-for", "DURATION", "The mtime is at least this old", ParseAge, &Filter::set_unmodified_since);
  add("--modified-within", "DURATION", "The mtime is less than this old", ParseAge, &Filter::set_modified_since);
  add("--state", "STATE", "Files that are resident, released, dirty or unarchived", parse_state, &Filter::set_state);
  add("--volume", "ID", "Files with a copy on this archive volume", ParseVolume, &Filter::set_volume);
}

int64_t ToSeconds(int64_t time_ns) { return std::chrono::floor<std::chrono::seconds>(Duration(time_ns)).count(); }

const char* GetTypeName(uint32_t mode) {
  if (S_ISREG(mode)) return "file";
  if (S_ISDIR(mode)) return "directory";
  return S_ISLNK(mode) ? "symlink" : "special";
}

void PrintMatchAsJson(const std::string& path, const pb::QueryEntry& match) {
  const pb::Attributes& attributes = match.attributes();
  Json object = FormatFileState(path, attributes, match.hsm_status());
  object["type"] = GetTypeName(attributes.mode());
  object["mtime"] = ToSeconds(attributes.mtime());
  object["atime"] = ToSeconds(attributes.atime());
  object["ctime"] = ToSeconds(attributes.ctime());
  object["checksum"] = match.has_checksum() ? Json(fmt::format("{:016x}", match.checksum())) : Json();
  PrintJson(object);
}

void PrintMatches(const QueryArguments& arguments, const std::string& directory, const pb::FileEvent& event) {
  const size_t prefix_size = directory.size() + (directory.ends_with('/') ? 0 : 1);
  std::string path = directory + "/";
  for (const pb::QueryEntry& match : event.matches().entries()) {
    path.resize(match.name().empty() ? directory.size() : prefix_size);
    path += match.name();
    if (arguments.is_json) {
      PrintMatchAsJson(path, match);
    } else if (arguments.is_nul_separated) {
      std::cout.write(path.c_str(), std::ssize(path) + 1);
    } else {
      std::cout << EscapeName(path) << '\n';
    }
  }
}

// The mount sums the files with one name. The others are counted here, so that their FIDs take none of its memory.
class TotalsPrinter {
 public:
  explicit TotalsPrinter(bool is_json) : is_json_(is_json) {}

  void HandleEvent(const std::string& path, const pb::FileEvent& event) {
    if (event.has_linked_files()) return AddLinkedFiles(event);
    pb::FileTotals totals = event.totals();
    if (const auto node = linked_files_.extract({event.target_index(), event.relative_path()}))
      AddTotals(node.mapped().totals, totals);
    if (is_json_) {
      Json object = {{"path", nullptr},
                     {"files", totals.file_count()},
                     {"bytes", totals.bytes()},
                     {"resident_bytes", totals.resident_bytes()}};
      SetJsonPath(object, path);
      return PrintJson(object);
    }
    constexpr std::string_view kRowFormat = "{:>12} {:>11} {:>11}  {}\n";
    if (!std::exchange(has_header_, true)) std::cout << fmt::format(kRowFormat, "FILES", "SIZE", "RESIDENT", "PATH");
    std::cout << fmt::format(kRowFormat, totals.file_count(), FormatApproximateSize(totals.bytes()),
                             FormatApproximateSize(totals.resident_bytes()), EscapeName(path));
  }

 private:
  struct LinkedFiles {
    absl::flat_hash_set<Fid> fids;
    pb::FileTotals totals;
  };

  // To the event's directory and to each of its ancestors.
  void AddLinkedFiles(const pb::FileEvent& event) {
    for (std::filesystem::path path = event.relative_path();; path = path.parent_path()) {
      LinkedFiles& known = linked_files_[{event.target_index(), path.string()}];
      for (const pb::LinkedFiles::File& file : event.linked_files().files()) {
        if (known.fids.insert(file.fid()).second) AddFile(file.bytes(), file.resident_bytes(), known.totals);
      }
      if (path.empty()) break;
    }
  }

  bool is_json_;
  bool has_header_ = false;
  std::map<std::pair<uint64_t, std::string>, LinkedFiles> linked_files_;  // By target and relative path.
};

// True only if every archive node has listed its volumes, and none has `volume`.
bool IsUnknownVolume(const std::string& mount_directory, uint64_t volume) {
  if (IsSiteVolume(volume)) return false;  // Not listed.
  pb::JobOptions options;
  options.mutable_volumes()->mutable_list();
  Result<ControlJob> job = ControlJob::Start(mount_directory, options);
  if (!job.ok()) return false;
  bool may_exist = false;
  const Status status = job->PollUntilIdle([&](const pb::JobEvent& event) {
    if (!event.volume().has_volume() || event.volume().volume().id() == volume) may_exist = true;
  });
  return status.ok() && !may_exist;
}

ExitStatus RunQuery(const QueryArguments& arguments, const FileCommand::Printer& print) {
  pb::FileJobOptions options;
  *options.mutable_query() = arguments.query;
  options.set_is_recursive(true);
  options.set_includes_directories(true);
  bool has_match = false;
  FileCommand command(options, arguments.paths, [&](const std::string& path, const pb::FileEvent& event) {
    if (!event.matches().entries().empty() || event.totals().file_count() > 0 || event.has_linked_files())
      has_match = true;
    print(path, event);
  });
  const ExitStatus exit_status = command.Run();
  // The search comes first, because files can still refer to a volume that its node has lost.
  const pb::FileFilter& filter = arguments.query.filter();
  if (exit_status != ExitStatus::kSuccess || has_match || !filter.has_volume() || command.FindOnlyJob() == nullptr ||
      !IsUnknownVolume(command.GetMountDirectory(), filter.volume()))
    return exit_status;
  return ReportStatus(Status(
      pb::NOT_FOUND,
      fmt::format("no archive node has volume {}; --volume takes an id from `firn volume list`", filter.volume())));
}

CLI::App& AddQueryCommand(CLI::App& app, const char* name, const char* description, QueryArguments& arguments) {
  CLI::App& command = *app.add_subcommand(name, description);
  command.add_option("PATH", arguments.paths, "Directories or files on a mount")->required();
  AddFilterOptions(command, *arguments.query.mutable_filter());
  command.add_flag("--json", arguments.is_json, "Print one JSON object a line");
  return command;
}

}  // namespace

void AddFindCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<QueryArguments>();
  CLI::App& command = AddQueryCommand(app, "find", "Search trees on the servers", *arguments);
  command.add_flag("-0,--null", arguments->is_nul_separated, "Print unescaped paths, each followed by a NUL")
      ->excludes("--json");
  command.footer(
      R"(Prints the entries below each PATH that meet all conditions, in no particular order. Starts no restore.
Exits with 1 if you may not list a directory, and with 75 if the result is incomplete because a shard is unreachable.
--json has the fields of `firn hsm state`, with `type`, `mtime`, `atime`, `ctime` and `checksum`. That is the XXH3-64 of
the content, or null if you cannot read the file, or it is not archived, has holes, or was imported without one.

Example:
  firn find /mnt/firn/ocean --unused-for 90d --state resident -0 | firn hsm release -0 --files-from -)");
  command.callback([arguments, &exit_status] {
    if (arguments->is_json) arguments->query.set_output(pb::TreeQuery::DETAILS);
    exit_status = RunQuery(*arguments, std::bind_front(PrintMatches, std::cref(*arguments)));
  });
}

void AddDuCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<QueryArguments>();
  arguments->query.set_output(pb::TreeQuery::TOTALS);
  arguments->query.mutable_filter()->set_type(S_IFREG);
  CLI::App& command = AddQueryCommand(app, "du", "Sum the files of trees on the servers", *arguments);
  command
      .add_option_function<uint32_t>(
          "-d,--depth", [&query = arguments->query](uint32_t depth) { query.set_totals_depth(depth); },
          "Also print the directories down to this depth")
      ->transform(RemoveLeadingZeros)
      ->check(CLI::NonNegativeNumber);
  command.footer(
      R"(Sums the regular files that meet all conditions. A file with several names counts once in each directory
that contains it. A directory follows its subdirectories. Starts no restore.
The JSON fields are `path`, `files`, `bytes` and `resident_bytes`.

Example:
  firn du --depth 2 --unused-for 365d /mnt/firn)");
  command.callback([arguments, &exit_status] {
    TotalsPrinter printer(arguments->is_json);
    exit_status = RunQuery(*arguments, std::bind_front(&TotalsPrinter::HandleEvent, &printer));
  });
}

}  // namespace firn
