#include "runtime/tombstone_policy.h"

#include <rocksdb/utilities/table_properties_collectors.h>

namespace firn {
namespace {

// A file is marked if half of any kWindowSize consecutive entries are tombstones.
constexpr size_t kWindowSize = 2048;

class ConstantCollector final : public rocksdb::TablePropertiesCollector {
 public:
  explicit ConstantCollector(bool needs_compaction) : needs_compaction_(needs_compaction) {}

  rocksdb::Status Add(const rocksdb::Slice& /*key*/, const rocksdb::Slice& /*value*/) override { return {}; }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* /*properties*/) override { return {}; }
  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  bool NeedCompact() const override { return needs_compaction_; }
  const char* Name() const override { return "firn.ConstantCollector"; }

 private:
  const bool needs_compaction_;
};

}  // namespace

rocksdb::TablePropertiesCollector* TombstonePolicy::CreateTablePropertiesCollector(Context context) {
  const bool is_flush = context.level_at_creation == 0;
  if (is_flush && should_mark_next_flush_.exchange(false)) return new ConstantCollector(true);
  if (is_flush && is_store_large_) return new ConstantCollector(false);
  return rocksdb::NewCompactOnDeletionCollectorFactory(kWindowSize, kWindowSize / 2)
      ->CreateTablePropertiesCollector(context);
}

}  // namespace firn
