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

// Sets object[key], and also the key with the suffix "_base64" if `bytes` are not UTF-8.
void SetJsonBytes(Json& object, const std::string& key, const std::string& bytes);
inline void SetJsonPath(Json& object, const std::string& path) { SetJsonBytes(object, "path", path); }

// The description of `error`, or null for OK.
Json FormatErrorAsJson(ErrorCode error);

// Prints left-aligned columns. The first row is the header.
void PrintTable(const std::vector<std::vector<std::string>>& rows);

// Prints "firn: MESSAGE" to standard error.
void PrintError(std::string_view message);

// The message of `status`, or a description of its code if it has none.
std::string DescribeError(const Status& status);

// Gives an error the message "PATH: DESCRIPTION", with `path` escaped. Returns success unchanged.
Status PrefixError(std::string_view path, const Status& status);

// Prints an error, if `status` is one, and returns the exit status for it.
ExitStatus ReportStatus(const Status& status);
ExitStatus ReportUsageError(const Status& status);

// The exit status after one more error. A permanent failure takes precedence over a retryable one.
ExitStatus CombineExitStatuses(ExitStatus previous, ExitStatus error);

}  // namespace firn
