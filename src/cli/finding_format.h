#pragma once

#include <iostream>
#include <string>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "common/escape.h"
#include "common/result.h"
#include "proto/recovery.pb.h"

// The report lines of `firn backup restore` and `firn accept-history`.
namespace firn {

inline std::string GetKindName(const pb::RecoveryFinding& finding) {
  return absl::AsciiStrToLower(pb::RecoveryFinding::Kind_Name(finding.kind()));
}

// The file's path, or its name if its directory is unknown.
inline std::string FormatLocation(const pb::RecoveryFinding& finding) {
  return EscapeName(finding.path().empty() ? finding.name() : finding.path());
}

// The same for the name in the header of the copy, if the restore has undone that name.
inline std::string FormatArchivedLocation(const pb::RecoveryFinding& finding) {
  return EscapeName(finding.archived_path().empty() ? finding.archived_name() : finding.archived_path());
}

inline std::string FormatFinding(const pb::RecoveryFinding& finding) {
  return fmt::format(
      "{:<13} {}{}{}{}{}", GetKindName(finding), FormatLocation(finding),
      finding.archived_parent() == 0 ? "" : fmt::format(" (archived as {})", FormatArchivedLocation(finding)),
      finding.lost_found_path().empty() ? "" : " -> " + EscapeName(finding.lost_found_path()),
      finding.has_name_conflict() ? " (several files have had this name)" : "",
      finding.is_given_to_root() ? fmt::format(" (owner changed from {} to 0)", finding.uid()) : "");
}

inline std::string FormatUnreadableObject(const pb::ArchiveObject& object) {
  return fmt::format("unreadable    the copy of FID {} in volume {:#x} at offset {}", object.id().fid(),
                     object.locations(0).volume(), object.locations(0).offset());
}

inline Status FlushReport() {
  return std::cout.flush() ? Status() : Status(pb::IO_ERROR, "cannot write the report to standard output");
}

}  // namespace firn
