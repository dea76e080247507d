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
