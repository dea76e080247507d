#pragma once

#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json.hpp>

#include "common/result.h"

namespace firn {

enum class ExitStatus { kSuccess = 0, kFailure = 1, kUsageError = 2, kRetryLater = 75 };

// Keeps keys in the order of insertion.
using Json = nlohmann::ordered_json;

// Prints `value` as one line of standard output.
void PrintJson(const Json& value);

// Prints left-aligned columns. The first row is the header.
void PrintTable(const std::vector<std::vector<std::string>>& rows);

// Prints "firn: MESSAGE" to standard error.
void PrintError(std::string_view message);

// Whether the operation may succeed if it is repeated unchanged.
bool IsRetryable(ErrorCode code);

// The message of `status`, or a description of its code if it has none.
std::string DescribeError(const Status& status);

// Prints an error, if `status` is one, and returns the exit status for it.
ExitStatus ReportStatus(const Status& status);
ExitStatus ReportUsageError(const Status& status);

}  // namespace firn
