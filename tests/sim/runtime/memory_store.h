#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/key_value_store.h"

namespace firn::sim {

// A KeyValueStore in memory. It needs no World, and its Sync never suspends.
class MemoryStore final : public KeyValueStore {
 public:
  using Entries = std::map<std::string, std::string, std::less<>>;

  std::optional<std::string> Get(std::string_view key) const override;
  void Scan(std::string_view begin, std::string_view end, Visitor visitor) const override;
  void Write(const WriteBatch& batch) override;
  Task<Status> Sync() override;
  std::unique_ptr<KeyValueReader> CreateSnapshot() override;

  const Entries& GetEntries() const { return entries_; }

  uint64_t GetBatchCount() const { return synced_batch_count_ + undo_log_.size(); }
  uint64_t GetUnsyncedBatchCount() const { return undo_log_.size(); }

  // Makes the first `batch_count` batches durable.
  void MarkSynced(uint64_t batch_count);

  // Models a crash: reverts all but the first `kept_count` unsynced batches.
  void DropUnsyncedBatches(uint64_t kept_count = 0);

 private:
  struct UndoRecord {
    std::string key;
    std::optional<std::string> value;
  };

  Entries entries_;
  std::vector<std::vector<UndoRecord>> undo_log_;  // One element for each unsynced batch.
  uint64_t synced_batch_count_ = 0;
};

}  // namespace firn::sim
