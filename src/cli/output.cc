#include "cli/output.h"

#include <algorithm>
#include <iostream>
#include <system_error>

#include <absl/strings/escaping.h>

#include "common/escape.h"
#include "common/transient_errors.h"

namespace firn {

void PrintJson(const Json& value) { std::cout << value.dump(-1, ' ', false, Json::error_handler_t::replace) << '\n'; }

void SetJsonBytes(Json& object, const std::string& key, const std::string& bytes) {
  const bool is_text = IsValidUtf8(bytes);
  object[key] = is_text ? bytes : EscapeName(bytes);
  if (!is_text) object[key + "_base64"] = absl::Base64Escape(bytes);
}

Json FormatErrorAsJson(ErrorCode error) { return error == pb::OK ? Json() : Json(DescribeError(error)); }

void PrintTable(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  for (const auto& row : rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) line += fmt::format("{:{}}  ", row[column], widths[column]);
    std::cout << line.substr(0, line.find_last_not_of(' ') + 1) << '\n';
  }
}

void PrintError(std::string_view message) { std::cerr << fmt::format("firn: {}\n", message); }

std::string DescribeError(const Status& status) {
  if (!status.message().empty()) return status.message();
  switch (status.code()) {
    case pb::NOT_ARCHIVED:
      return "No verified archive copy of the current content; run `firn hsm archive --wait` first";
    case pb::BUSY:
      return "Device or resource busy: the file is open or has a request in progress";
    case pb::PIN_LIMIT_EXCEEDED:
      return "The pin or flag exceeds the limit for one user or for all; see `firn status` and `firn hsm unpin`";
    case pb::STAGED:
      return "A staging request keeps the file resident; see `firn stage list`";
    case pb::CORRUPTED:
      return "Checksum mismatch";
    default:
      const int error_number = ToErrno(status.code());
      const bool has_errno = error_number != EIO || status.code() == pb::IO_ERROR;
      return has_errno ? std::generic_category().message(error_number) : status.ToString();
  }
}

Status PrefixError(std::string_view path, const Status& status) {
  if (status.ok()) return status;
  return {status.code(), fmt::format("{}: {}", EscapeName(path), DescribeError(status))};
}

ExitStatus ReportStatus(const Status& status) {
  if (status.ok()) return ExitStatus::kSuccess;
  PrintError(DescribeError(status));
  return IsRetryable(status.code()) ? ExitStatus::kRetryLater : ExitStatus::kFailure;
}

ExitStatus ReportUsageError(const Status& status) {
  PrintError(DescribeError(status));
  return ExitStatus::kUsageError;
}

ExitStatus CombineExitStatuses(ExitStatus previous, ExitStatus error) {
  return previous == ExitStatus::kFailure ? previous : error;
}

}  // namespace firn
