#pragma once

#include <atomic>

#include <rocksdb/table_properties.h>

namespace firn {

// Decides which new files of one RocksDB store are compacted early, to drop their tombstones. A flushed file spans all
// tables, so its compaction rewrites the whole next level. See journal/key_value_store.md. Thread-safe.
class TombstonePolicy final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  // In a large store, tombstones alone do not mark a flushed file.
  void SetStoreIsLarge(bool is_large) { is_store_large_ = is_large; }

  // Marks the next flushed file, whatever it holds. Its compaction includes the earlier ones that it overlaps.
  void MarkNextFlush() { should_mark_next_flush_ = true; }

  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context context) override;
  const char* Name() const override { return "firn.TombstonePolicy"; }

 private:
  std::atomic<bool> is_store_large_ = false;
  std::atomic<bool> should_mark_next_flush_ = false;
};

}  // namespace firn
