#pragma once

#include <array>
#include <map>
#include <vector>

#include <absl/container/node_hash_map.h>

#include "io/overlay.h"

namespace firn {

// The last change of each key, on top of an ordered map. Writes and point reads use a hash table. The keys with one
// first byte, a table, are ordered only when a scan needs them, since most tables are rarely scanned.
class WriteBuffer {
 public:
  using Value = std::optional<std::string>;  // Absent for a deleted key.

  static uint64_t GetEntryBytes(std::string_view key, const Value& value);

  explicit WriteBuffer(size_t expected_key_count = 0) { changes_.reserve(expected_key_count); }
  WriteBuffer(WriteBuffer&&) = default;
  WriteBuffer& operator=(WriteBuffer&&) = default;

  size_t key_count() const { return changes_.size(); }
  uint64_t byte_count() const { return byte_count_; }

  // `operation` is a put or a delete. Returns the key's new value.
  const Value& Apply(const WriteBatch::Operation& operation);

  // Returns null if `key` has not changed.
  const Value* Find(std::string_view key) const;

  // Like ScanWithOverlay. `visitor` may read and scan this buffer.
  void Scan(std::string_view begin, std::string_view end, KeyValueReader::Visitor visitor,
            FunctionRef<void(KeyValueReader::Visitor)> scan_base) const;

  // The changes in key order. Another thread may call this beside Find and Scan.
  WriteBatch MakeBatch() const;

 private:
  using Changes = absl::node_hash_map<std::string, Value>;

  Changes changes_;
  uint64_t byte_count_ = 0;
  // Each change is in one of these. A nested scan inserts into ordered_, which therefore needs stable iterators.
  mutable std::array<std::vector<const Changes::value_type*>, 256> unordered_by_table_;
  mutable std::map<std::string_view, const Value&> ordered_;
};

}  // namespace firn
