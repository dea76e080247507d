#pragma once

#include <concepts>
#include <optional>
#include <string>
#include <string_view>

#include "common/coding.h"
#include "io/key_value_store.h"

// Protobuf records in a KeyValueStore, under keys of one prefix byte and big-endian integers.
namespace firn {

std::string MakeRecordKey(char prefix, std::unsigned_integral auto... fields) {
  std::string key(1, prefix);
  (AppendBigEndian(key, fields), ...);
  return key;
}

template <typename Record>
std::optional<Record> FindRecord(const KeyValueReader& store, std::string_view key) {
  const std::optional<std::string> value = store.Get(key);
  if (!value) return std::nullopt;
  return ParseStored<Record>(*value);
}

// The key of the one record that holds a store's format version and its totals.
inline constexpr std::string_view kSummaryKey = "v";

// Returns an empty summary of `version` for a new store, and fails with NOT_SUPPORTED for another version.
template <typename Summary>
Result<Summary> LoadSummary(const KeyValueReader& store, uint32_t version, std::string_view store_name) {
  Summary summary;
  summary.set_format_version(version);
  summary = FindRecord<Summary>(store, kSummaryKey).value_or(summary);
  if (summary.format_version() == version) return summary;
  return Status(pb::NOT_SUPPORTED, fmt::format("the store '{}' has format version {}, but this build reads only {}",
                                               store_name, summary.format_version(), version));
}

// Visits at most `limit` keys that are above `after` and have its prefix byte. `visitor` gets them without that byte.
inline void ScanAfter(const KeyValueReader& store, const std::string& after, size_t limit,
                      FunctionRef<void(std::string_view key, std::string_view value)> visitor) {
  size_t count = 0;
  store.Scan(after + '\0', std::string(1, static_cast<char>(after.front() + 1)),
             [&](std::string_view key, std::string_view value) {
               visitor(key.substr(1), value);
               return ++count < limit;
             });
}

}  // namespace firn
