#include "cli/output.h"

#include <algorithm>
#include <iostream>
#include <system_error>

namespace firn {

void PrintJson(const Json& value) { std::cout << value.dump(-1, ' ', false, Json::error_handler_t::replace) << '\n'; }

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

bool IsRetryable(ErrorCode code) { return code == pb::UNAVAILABLE || code == pb::TIMED_OUT || code == pb::UNREACHABLE; }

std::string DescribeError(const Status& status) {
  if (!status.message().empty()) return status.message();
  switch (status.code()) {
    case pb::NOT_ARCHIVED:
      return "No verified archive copy of the current content; run `firn hsm archive --wait` first";
    case pb::BUSY:
      return "Device or resource busy: the file is open or has a request in progress";
    case pb::PIN_LIMIT_EXCEEDED:
      return "The pin exceeds the limit for one user or for all; see `firn status` and `firn hsm unpin`";
    case pb::CORRUPTED:
      return "Checksum mismatch";
    default:
      const int error_number = ToErrno(status.code());
      const bool has_errno = error_number != EIO || status.code() == pb::IO_ERROR;
      return has_errno ? std::generic_category().message(error_number) : status.ToString();
  }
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

}  // namespace firn
