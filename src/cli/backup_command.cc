#include <iostream>

#include <fmt/chrono.h>

#include "backup/confirm.h"
#include "backup/create.h"
#include "backup/restore.h"
#include "cli/arguments.h"
#include "cli/cluster_operator.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/control_client.h"
#include "cli/finding_format.h"
#include "cli/progress_bar.h"
#include "cluster/units.h"
#include "common/escape.h"

namespace firn {
namespace {

using backup::BackupDirectory;

struct BackupOptions {
  ClusterFiles files;
  std::string directory;
  std::string rate = FormatSize(backup::CreateOptions().bytes_per_second);
  size_t kept_count = backup::CreateOptions().kept_count;
  std::optional<uint64_t> number;
  bool prints_json = false;
};

// A bar on a terminal, and otherwise a line every 10 s.
class ProgressPrinter {
 public:
  void Update(std::string_view step, uint64_t done_count, uint64_t total_count) {
    if (bar_.IsEnabled()) {
      if (std::exchange(step_, step) != step) PrintLine(fmt::format("{}...", step));
      bar_.Update(done_count, total_count);
    } else if (GetNow() >= next_line_time_) {
      next_line_time_ = GetNow() + kLineInterval;
      PrintLine(fmt::format("{}: {}{}", step, done_count, total_count == 0 ? "" : fmt::format(" of {}", total_count)));
    }
  }
  void Erase() { bar_.Erase(); }

 private:
  static constexpr Duration kLineInterval = 10s;

  void PrintLine(std::string_view line) {
    bar_.Erase();
    std::cerr << line << '\n';
  }

  ProgressBar bar_{true};
  std::string_view step_;
  TimePoint next_line_time_ = GetNow() + kLineInterval;
};

// One line for each file that differs from the backup, and then the totals.
class PrintedReport final : public backup::Report {
 public:
  PrintedReport(bool prints_json, Duration purge_delay, ProgressPrinter& progress)
      : prints_json_(prints_json), purge_delay_(purge_delay), progress_(progress) {
    for (const char* kind :
         {"adopted", "updated", "older_version", "lost", "damaged", "unreadable", "not_imported", "deleted", "moved"})
      totals_[kind] = 0;
  }

  void AddBackup(uint64_t number, WallTime time) override {
    has_backup_ = number != 0;
    const std::string time_text = fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<time_t>(time / 1'000'000'000)));
    PrintRecord({{"kind", "backup"}, {"number", number}, {"time", number == 0 ? Json() : Json(time_text)}},
                number == 0 ? "The directory is empty: restoring from the volumes alone."
                            : fmt::format("Restoring backup {} of {}.", number, time_text));
  }

  void AddFile(const pb::RecoveryFinding& finding) override {
    const std::string kind = GetKindName(finding);
    Json line = {{"kind", kind},
                 {"fid", finding.fid()},
                 {"uid", finding.uid()},
                 {"size", finding.size()},
                 {finding.path().empty() ? "name" : "path", FormatLocation(finding)}};
    if (!finding.lost_found_path().empty()) line["lost_found_path"] = EscapeName(finding.lost_found_path());
    if (finding.archived_parent() != 0)
      line[finding.archived_path().empty() ? "archived_name" : "archived_path"] = FormatArchivedLocation(finding);
    if (finding.has_name_conflict()) line["has_name_conflict"] = true;
    if (finding.is_given_to_root()) line["is_given_to_root"] = true;
    PrintRecord(line, FormatFinding(finding));
    totals_[kind] = totals_[kind].get<uint64_t>() + 1;
  }

  void AddUnreadableObject(const pb::ArchiveObject& object) override {
    const pb::ArchiveLocation& location = object.locations(0);
    PrintRecord({{"kind", "unreadable"},
                 {"fid", object.id().fid()},
                 {"size", object.size()},
                 {"volume", location.volume()},
                 {"offset", location.offset()}},
                FormatUnreadableObject(object));
  }

  Status Finish(const pb::RecoveryTotals& totals) override {
    totals_["unreadable"] = totals.unreadable_object_count();
    totals_["not_imported"] = totals.imported_file_count();
    totals_["deleted"] = totals.deleted_file_count();
    Json line = {{"kind", "totals"}};
    std::vector<std::string> counts;
    for (const auto& [kind, count] : totals_.items()) {
      line[kind] = count;
      counts.push_back(fmt::format("{} {}", count.get<uint64_t>(), kind));
    }
    std::string text = fmt::format("Files: {}.", fmt::join(counts, ", "));
    // Also with a count of 0, which leaves out directories, links and empty files.
    if (has_backup_) {
      const std::string warning = fmt::format(
          "An undelete after the backup is repeated only if an archive node has recorded it, which takes a moment and "
          "needs an archive copy. The files that stay deleted, {} of them with a copy, can be recovered for "
          "purge_delay ({}) from now: `firn undelete -r --list MOUNT` lists them, "
          "and `firn undelete PATH` recovers one.",
          totals_["deleted"].get<uint64_t>(), FormatDuration(purge_delay_));
      line["warning"] = warning;
      text += "\n" + warning;
    }
    PrintRecord(line, text);
    const Status status = FlushReport();
    uint64_t loss_count = 0;
    for (const char* kind : {"older_version", "lost", "damaged", "unreadable"})
      loss_count += totals_[kind].get<uint64_t>();
    if (loss_count != 0) PrintError(fmt::format("files that have lost content: {}; the report names each", loss_count));
    return status;
  }

 private:
  void PrintRecord(const Json& line, std::string_view text) {
    progress_.Erase();
    prints_json_ ? PrintJson(line) : void(std::cout << text << '\n');
  }

  const bool prints_json_;
  const Duration purge_delay_;
  ProgressPrinter& progress_;
  Json totals_;
  bool has_backup_ = false;
};

using Operation = Function<Task<Status>(backup::Context&, std::shared_ptr<BackupDirectory>, ProgressPrinter&)>;

// Such a backup would be lost together with the metadata.
Status CheckIsOutsideCluster(const std::string& directory, const ClusterConfig& config) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::absolute(directory, error);
  while (!std::filesystem::exists(path, error) && path.has_relative_path()) path = path.parent_path();
  pb::JobOptions options;
  options.mutable_status();
  const Result<pb::JobEvent> event = RunReportJob(path, options);
  if (!event.ok() || event->status().cluster_id() != config.cluster_id) return {};
  return {pb::NOT_PERMITTED,
          fmt::format("{} is in this cluster's own file system; keep backups outside it", EscapeName(directory))};
}

ExitStatus RunOperation(const BackupOptions& options, BackupDirectory::Mode mode, Operation operation) {
  const auto cluster = ClusterOperator::Connect(options.files);
  if (!cluster.ok()) return ReportOperatorError(cluster.status());
  const Result<Network*> network = (*cluster)->GetPrivilegedNetwork();
  if (!network.ok()) return ReportStatus(network.status());
  if (mode == BackupDirectory::Mode::kWrite) {
    if (const Status status = CheckIsOutsideCluster(options.directory, (*cluster)->GetConfig()); !status.ok())
      return ReportStatus(status);
  }
  Result<BackupDirectory> directory = BackupDirectory::Open(options.directory, mode);
  if (!directory.ok()) return ReportStatus(directory.status());
  ProgressPrinter progress;
  backup::Context context(**network, (*cluster)->GetConfig(), std::bind_front(&ProgressPrinter::Update, &progress));
  const Status status =
      (*cluster)->Run(operation(context, std::make_shared<BackupDirectory>(*std::move(directory)), progress));
  progress.Erase();
  return ReportStatus(status);
}

void PrintSummary(const backup::CreateSummary& summary, bool prints_json) {
  if (prints_json) {
    return PrintJson({{"number", summary.number},
                      {"files", summary.file_count},
                      {"directories", summary.directory_count},
                      {"pages", summary.page_count},
                      {"new_pages", summary.new_page_count},
                      {"scanned_bytes", summary.scanned_bytes},
                      {"written_bytes", summary.written_bytes}});
  }
  std::cout << fmt::format("Backup {} has {} files and {} directories. {} of its {} pages are new, with {}.\n",
                           summary.number, summary.file_count, summary.directory_count, summary.new_page_count,
                           summary.page_count, FormatApproximateSize(summary.written_bytes));
}

Task<Status> CreateAndPrint(const BackupOptions& options, uint64_t rate, backup::Context& context,
                            std::shared_ptr<BackupDirectory> directory, ProgressPrinter& progress) {
  const Result<backup::CreateSummary> summary =
      co_await backup::CreateBackup(context, std::move(directory), {rate, options.kept_count});
  progress.Erase();
  if (summary.ok()) PrintSummary(*summary, options.prints_json);
  co_return summary.status();
}

Task<Status> RestoreAndPrint(const BackupOptions& options, backup::Context& context,
                             std::shared_ptr<BackupDirectory> directory, ProgressPrinter& progress) {
  PrintedReport report(options.prints_json, context.GetConfig().purge_delay, progress);
  co_return co_await backup::RestoreBackup(context, std::move(directory), options.number, report);
}

ExitStatus RunCreate(const BackupOptions& options) {
  const Result<uint64_t> rate = ParseSize(options.rate);
  if (!rate.ok()) return ReportUsageError({rate.code(), "--rate: " + rate.status().message()});
  if (*rate == 0) return ReportUsageError({pb::INVALID_ARGUMENT, "--rate must be positive"});
  return RunOperation(options, BackupDirectory::Mode::kWrite, std::bind_front(CreateAndPrint, options, *rate));
}

ExitStatus RunRestore(const BackupOptions& options) {
  return RunOperation(options, BackupDirectory::Mode::kRead, std::bind_front(RestoreAndPrint, options));
}

ExitStatus RunConfirm(const ClusterFiles& files) {
  const auto cluster = ClusterOperator::Connect(files);
  if (!cluster.ok()) return ReportOperatorError(cluster.status());
  const Result<Network*> network = (*cluster)->GetPrivilegedNetwork();
  if (!network.ok()) return ReportStatus(network.status());
  const Result<bool> has_recovery = (*cluster)->Run(backup::ConfirmRecovery(**network, (*cluster)->GetConfig()));
  if (!has_recovery.ok()) return ReportStatus(has_recovery.status());
  std::cout << (*has_recovery ? "The metadata is confirmed. The storage nodes delete what has been removed since.\n"
                              : "The metadata has never been restored or rolled back.\n");
  return ExitStatus::kSuccess;
}

CLI::App& AddSubcommand(CLI::App& group, const std::string& name, const std::string& description,
                        BackupOptions& options) {
  CLI::App& command = *group.add_subcommand(name, description);
  AddConfigOptions(command, options.files)->required();
  command.add_option("DIRECTORY", options.directory, "The directory of the backups, outside this file system")
      ->required();
  command.add_flag("--json", options.prints_json, "Print JSON, one object a line");
  return command;
}

}  // namespace

void AddBackupCommand(CLI::App& app, ExitStatus& exit_status) {
  auto options = std::make_shared<BackupOptions>();
  CLI::App& group = *app.add_subcommand("backup", "Back up the metadata, or rebuild it after its loss");
  group.require_subcommand(1);
  group.footer(R"(These commands need a metadata node's key.

Example:
  firn backup create --config /etc/firn/firn.toml /backup/firn)");

  CLI::App& create = AddSubcommand(group, "create", "Write a consistent backup while the cluster is in use", *options);
  create.add_option("--rate", options->rate, "Bytes of records that all shards together read per second")
      ->type_name("SIZE")
      ->capture_default_str();
  create.add_option("--keep", options->kept_count, "Backups to keep in DIRECTORY")
      ->transform(RemoveLeadingZeros)
      ->type_name("COUNT")
      ->check(CLI::Range(1, std::numeric_limits<int>::max()))
      ->capture_default_str();
  create.footer(R"(After the first backup in DIRECTORY, only what has changed is transferred and stored.

Example:
  firn backup create --config /etc/firn/firn.toml /backup/firn)");
  create.callback([options, &exit_status] { exit_status = RunCreate(*options); });

  CLI::App& restore =
      AddSubcommand(group, "restore", "Rebuild lost metadata from a backup and the archive's volumes", *options);
  restore.add_option("--number", options->number, "The backup to load, instead of the latest")
      ->transform(RemoveLeadingZeros)
      ->type_name("N");
  restore.footer(
      R"(All nodes must be running, the metadata nodes on empty data directories. With an empty DIRECTORY, the files
come from the volumes alone. The report on standard output lists each file that differs from the backup. If the command
is interrupted, run it again.

Example:
  firn backup restore --config /etc/firn/firn.toml /backup/firn | tee report.txt)");
  restore.callback([options, &exit_status] { exit_status = RunRestore(*options); });

  CLI::App& confirm = *group.add_subcommand("confirm", "Declare the last restore or rollback to be right");
  AddConfigOptions(confirm, options->files)->required();
  confirm.footer(
      R"(For purge_delay after `firn backup restore` or `firn accept-history`, the deletion or release of an earlier file
frees no space, so that another backup can still be restored. This command ends that period. It cannot be undone.

Example:
  firn backup confirm --config /etc/firn/firn.toml)");
  confirm.callback([options, &exit_status] { exit_status = RunConfirm(options->files); });
}

}  // namespace firn
