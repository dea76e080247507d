#include "runtime/write_buffer.h"

#include <algorithm>

namespace firn {
namespace {

constexpr uint64_t kEntryOverheadBytes = 96;

size_t GetTable(std::string_view key) { return key.empty() ? 0 : static_cast<uint8_t>(key.front()); }

}  // namespace

uint64_t WriteBuffer::GetEntryBytes(std::string_view key, const Value& value) {
  return kEntryOverheadBytes + key.size() + (value ? value->size() : 0);
}

const WriteBuffer::Value& WriteBuffer::Apply(const WriteBatch::Operation& operation) {
  const auto [change, is_new] = changes_.try_emplace(operation.key);
  auto& [key, value] = *change;
  if (is_new) {
    unordered_by_table_[GetTable(key)].push_back(&*change);
  } else {
    byte_count_ -= GetEntryBytes(key, value);
  }
  if (operation.kind == WriteBatch::Kind::kPut) {
    value = operation.value;
  } else {
    value.reset();
  }
  byte_count_ += GetEntryBytes(key, value);
  return value;
}

const WriteBuffer::Value* WriteBuffer::Find(std::string_view key) const {
  const auto change = changes_.find(ToOverlayKey(key));
  return change == changes_.end() ? nullptr : &change->second;
}

void WriteBuffer::Scan(std::string_view begin, std::string_view end, KeyValueReader::Visitor visitor,
                       FunctionRef<void(KeyValueReader::Visitor)> scan_base) const {
  // An `end` of one byte excludes its own table.
  const size_t end_table = end.empty() ? unordered_by_table_.size() : GetTable(end) + (end.size() > 1 ? 1 : 0);
  for (size_t table = GetTable(begin); table < std::max<size_t>(end_table, 1); ++table) {
    for (const auto* change : unordered_by_table_[table]) ordered_.emplace(change->first, change->second);
    unordered_by_table_[table].clear();
  }
  ScanWithChanges(ordered_.lower_bound(begin), ordered_.end(), end, visitor, scan_base);
}

WriteBatch WriteBuffer::MakeBatch() const {
  std::vector<const Changes::value_type*> changes;
  changes.reserve(changes_.size());
  for (const auto& change : changes_) changes.push_back(&change);
  std::ranges::sort(changes, {}, &Changes::value_type::first);
  WriteBatch batch;
  batch.operations.reserve(changes.size());
  for (const auto* change : changes) {
    change->second ? batch.Put(change->first, *change->second) : batch.Delete(change->first);
  }
  return batch;
}

}  // namespace firn
