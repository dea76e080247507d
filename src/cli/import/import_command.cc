#include <unistd.h>

#include <fstream>
#include <iostream>

#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/import/importer.h"
#include "common/escape.h"
#include "runtime/config_storage.h"
#include "runtime/runtime.h"

namespace firn {
namespace {

constexpr Duration kProgressInterval = 10s;

struct ImportArguments {
  ClusterFiles files;
  std::string manifest_path;
  uint64_t skipped_line_count = 0;
  size_t job_count = 16;
  bool is_check_only = false;
  bool skips_object_checks = false;
  bool reapplies = false;
  bool is_json = false;
};

Task<> PrintProgress(const Importer& importer) {
  for (uint64_t previous_count = 0;;) {
    co_await Sleep(kProgressInterval);
    const ImportProgress progress = importer.GetProgress();
    const uint64_t count = progress.created_count + progress.unchanged_count + progress.skipped_count;
    std::cerr << fmt::format("{} files, {} a second; complete up to line {}\n", count,
                             (count - std::exchange(previous_count, count)) / (kProgressInterval / 1s),
                             progress.finished_line_count);
  }
}

void PrintSummary(const ImportProgress& progress, bool is_json) {
  if (is_json) {
    PrintJson({{"imported", progress.created_count},
               {"imported_bytes", progress.created_bytes},
               {"already_imported", progress.unchanged_count},
               {"skipped", progress.skipped_count},
               {"conflicts", progress.conflict_count},
               {"complete_lines", progress.finished_line_count}});
    return;
  }
  std::cout << fmt::format("Imported {} files with {} bytes; {} were already imported, {} conflicts.\n",
                           progress.created_count, progress.created_bytes, progress.unchanged_count,
                           progress.conflict_count);
  if (progress.skipped_count == 0) return;
  std::cout << fmt::format(
      "Skipped {} lines of an earlier import whose paths were removed, renamed or changed since; --reapply applies "
      "them again.\n",
      progress.skipped_count);
}

Task<ExitStatus> ImportManifest(const ImportArguments& arguments, const ClusterConfig& config, Network& network,
                                std::istream& input) {
  const std::istream::pos_type start = input.tellg();
  const bool is_seekable = start != -1;
  const ManifestReader::Options options{
      .source_name = arguments.manifest_path == "-" ? "standard input" : EscapeName(arguments.manifest_path),
      .skipped_line_count = arguments.skipped_line_count,
      .requires_final_newline = !is_seekable};
  Importer importer(network, config, arguments.job_count, !arguments.skips_object_checks, arguments.reapplies);
  if (is_seekable || arguments.is_check_only) {
    ManifestReader reader(input, config, options);
    const Status status = co_await importer.Check(reader);
    if (!status.ok()) co_return ReportStatus({status.code(), status.message() + "; nothing was imported"});
    if (arguments.is_check_only) co_return ExitStatus::kSuccess;
    input.clear();
    input.seekg(start);
  }

  ManifestReader reader(input, config, options);
  TaskScope tasks;
  tasks.Spawn(PrintProgress(importer));
  const Status status = co_await importer.Import(reader);
  ImportProgress progress = importer.GetProgress();
  progress.finished_line_count = std::max(progress.finished_line_count, arguments.skipped_line_count);
  PrintSummary(progress, arguments.is_json);
  if (status.ok()) co_return progress.conflict_count == 0 ? ExitStatus::kSuccess : ExitStatus::kFailure;
  co_return ReportStatus({status.code(), fmt::format("{}; continue with --skip-lines {}", status.message(),
                                                     progress.finished_line_count)});
}

ExitStatus RunImportCommand(const ImportArguments& arguments) {
  if (geteuid() != 0) return ReportStatus({pb::NOT_PERMITTED, "only root may import, because a manifest sets owners"});
  const Result<ClusterConfig> config = LoadConfig(arguments.files.config_path);
  if (!config.ok()) return ReportUsageError(config.status());
  std::ifstream file;
  if (arguments.manifest_path != "-") {
    file.open(arguments.manifest_path, std::ios::binary);
    if (!file) return ReportUsageError(MakeErrnoStatus(errno, EscapeName(arguments.manifest_path)));
  }
  std::cin.tie(nullptr);  // A worker thread reads it.
  SystemLoop loop;
  const Result<std::unique_ptr<Network>> network = CreateClientNetwork(arguments.files, *config);
  if (!network.ok()) return ReportStatus(network.status());
  return loop.RunUntilComplete(ImportManifest(arguments, *config, **network, file.is_open() ? file : std::cin));
}

}  // namespace

void AddImportCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<ImportArguments>();
  CLI::App& command = *app.add_subcommand("import", "Create released files for objects that the archive already holds");
  command.add_option("MANIFEST", arguments->manifest_path, "A file, or - for standard input")->required();
  AddConfigOptions(command, arguments->files)->required();
  command.add_flag("--check", arguments->is_check_only, "Only check the manifest");
  command.add_flag("--skip-object-checks", arguments->skips_object_checks,
                   "Ask each back end only for the size of its first object");
  command.add_flag("--reapply", arguments->reapplies,
                   "Also recreate removed paths and reset directories that were imported before");
  command.add_option("--skip-lines", arguments->skipped_line_count, "Ignore this many lines at the start")
      ->transform(RemoveLeadingZeros);
  command.add_option("--jobs", arguments->job_count, "Batches of files in flight")
      ->transform(RemoveLeadingZeros)
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  command.add_flag("--json", arguments->is_json, "Print the summary as one JSON object");
  command.footer(R"(For root. Each line has these fields, separated by tabs; the second location is optional:
  path size uid gid mode mtime atime checksum node volume offset [node2 volume2 offset2]
  path size uid gid mode mtime atime checksum node object KEY [node2 object KEY2]
  path size uid gid mode mtime atime symlink TARGET
  path size uid gid mode mtime atime hardlink EARLIER_PATH
`volume` N is the file imported/N in the directory of the archive node `node`, and KEY names an object in that node's
back end. `checksum` is XXH3-64, for an object also md5:HEX or adler32:HEX, or - to compute it at the first restore. A
file is checked completely before anything is imported; a pipe is imported up to its first bad line. Running it again
skips the lines that it has applied, and several imports may run at once.

Example:
  firn import --config /etc/firn/firn.toml tapes.tsv)");
  command.callback([arguments, &exit_status] { exit_status = RunImportCommand(*arguments); });
}

}  // namespace firn
