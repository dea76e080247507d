#include <iostream>

#include "admin/fsck.h"
#include "cli/commands.h"
#include "cli/control_client.h"

namespace firn {
namespace {

struct FsckArguments {
  std::string mount;
  bool verify_content = false;
  bool is_json = false;
};

Json FormatCounts(const pb::FsckReport& report) {
  return {{"leaked_temporary_files", report.leaked_temporary_files()},
          {"leaked_chunks", report.leaked_chunks()},
          {"missing_chunks", report.missing_chunks()},
          {"leaked_archive_objects", report.leaked_archive_objects()},
          {"missing_archive_objects", report.missing_archive_objects()}};
}

// Every field is empty or zero for a clean cluster, so the scanned counts are left out.
void PrintReportAsJson(const pb::FsckReport& report) {
  Json output = {{"errors", report.errors()}};
  output.update(FormatCounts(report));
  output["details"] = report.details();
  PrintJson(output);
}

void PrintReportAsText(const pb::FsckReport& report) {
  std::cout << fmt::format("Checked {} inodes, {} chunks and {} archive objects.\n", report.scanned_inodes(),
                           report.scanned_chunks(), report.scanned_archive_objects());
  for (const std::string& error : report.errors()) std::cout << "error: " << error << '\n';
  for (const std::string& detail : report.details()) std::cout << detail << '\n';
  const Json counts = FormatCounts(report);
  for (const auto& [name, count] : counts.items()) {
    if (count != 0) std::cout << name << ": " << count << '\n';
  }
  if (report.quarantined_chunks() + report.quarantined_archive_objects() != 0) {
    std::cout << fmt::format(
        "{} chunk replicas and {} archive copies are in quarantine until purge_delay has passed.\n",
        report.quarantined_chunks(), report.quarantined_archive_objects());
  }
  if (IsClean(report)) std::cout << "No fault found.\n";
}

ExitStatus RunFsckCommand(const FsckArguments& arguments) {
  pb::JobOptions options;
  options.mutable_fsck()->set_verify_content(arguments.verify_content);
  const Result<pb::JobEvent> event = RunReportJob(arguments.mount, options);
  if (!event.ok()) return ReportStatus(event.status());
  (arguments.is_json ? PrintReportAsJson : PrintReportAsText)(event->fsck());
  return IsClean(event->fsck()) ? ExitStatus::kSuccess : ExitStatus::kFailure;
}

}  // namespace

void AddFsckCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<FsckArguments>();
  CLI::App& command = *app.add_subcommand("fsck", "Compare the namespace, the data nodes and the archive");
  command.add_option("MOUNT", arguments->mount, "Any directory of a Firn mount")->required();
  command.add_flag("--verify-content", arguments->verify_content, "Also read every chunk and check its checksums");
  command.add_flag("--json", arguments->is_json, "Print one JSON object");
  command.footer(R"(For root. Scans the whole cluster while it is in use, and changes nothing. Exits with 0 only if it
finds no fault. Servers repair missing replicas and collect leaks by themselves. What changes during the scan is not
judged, and what awaits its purge or is in quarantine is no leak.

JSON fields:
  errors                                   Up to 1,000 faults of the metadata, and what could not be scanned
  missing_chunks, missing_archive_objects  Replicas and copies that are absent or bad, and second copies in one domain
  leaked_chunks, leaked_archive_objects    Those that nothing can refer to, and that are still there after 20 s
  leaked_temporary_files                   Those that no running restore owns
  details                                  Up to 1,000 of the chunks and objects behind those counts

Example:
  firn fsck /mnt/firn)");
  command.callback([arguments, &exit_status] { exit_status = RunFsckCommand(*arguments); });
}

}  // namespace firn
