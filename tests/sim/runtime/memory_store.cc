#include "sim/runtime/memory_store.h"

#include <utility>

namespace firn::sim {

std::optional<std::string> MemoryStore::Get(std::string_view key) const {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return std::nullopt;
  return entry->second;
}

void MemoryStore::Scan(std::string_view begin, std::string_view end, Visitor visitor) const {
  for (auto entry = entries_.lower_bound(begin); entry != entries_.end(); ++entry) {
    if ((!end.empty() && entry->first >= end) || !visitor(entry->first, entry->second)) return;
  }
}

void MemoryStore::Write(const WriteBatch& batch) {
  std::vector<UndoRecord>& undo = undo_log_.emplace_back();
  undo.reserve(batch.operations.size());
  for (const WriteBatch::Operation& operation : batch.operations) {
    auto entry = entries_.lower_bound(operation.key);
    const bool exists = entry != entries_.end() && entry->first == operation.key;
    const auto erase_entry = [&] {
      auto node = entries_.extract(entry++);
      undo.push_back({std::move(node.key()), std::move(node.mapped())});
    };
    if (operation.kind == WriteBatch::Kind::kDeleteRange) {
      while (entry != entries_.end() && entry->first < operation.value) erase_entry();
    } else if (operation.kind == WriteBatch::Kind::kDelete) {
      if (exists) erase_entry();
    } else if (exists) {
      undo.push_back({operation.key, std::exchange(entry->second, operation.value)});
    } else {
      undo.push_back({operation.key, std::nullopt});
      entries_.emplace_hint(entry, operation.key, operation.value);
    }
  }
}

Task<Status> MemoryStore::Sync() {
  MarkSynced(GetBatchCount());
  co_return Status();
}

std::unique_ptr<KeyValueReader> MemoryStore::CreateSnapshot() {
  auto snapshot = std::make_unique<MemoryStore>();
  snapshot->entries_ = entries_;
  return snapshot;
}

void MemoryStore::MarkSynced(uint64_t batch_count) {
  if (batch_count <= synced_batch_count_) return;
  undo_log_.erase(undo_log_.begin(), undo_log_.begin() + (batch_count - synced_batch_count_));
  synced_batch_count_ = batch_count;
}

void MemoryStore::DropUnsyncedBatches(uint64_t kept_count) {
  for (; undo_log_.size() > kept_count; undo_log_.pop_back()) {
    for (auto record = undo_log_.back().rbegin(); record != undo_log_.back().rend(); ++record) {
      if (record->value) {
        entries_.insert_or_assign(std::move(record->key), std::move(*record->value));
      } else {
        entries_.erase(record->key);
      }
    }
  }
  MarkSynced(GetBatchCount());
}

}  // namespace firn::sim
