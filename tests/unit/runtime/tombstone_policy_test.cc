#include "runtime/tombstone_policy.h"

#include <gtest/gtest.h>

namespace firn {
namespace {

bool IsFileMarked(TombstonePolicy& policy, int level, rocksdb::EntryType entry_type) {
  const std::unique_ptr<rocksdb::TablePropertiesCollector> collector(
      policy.CreateTablePropertiesCollector({.level_at_creation = level}));
  for (int index = 0; index < 4096; ++index) EXPECT_TRUE(collector->AddUserKey("key", "", entry_type, 0, 0).ok());
  return collector->NeedCompact();
}

TEST(TombstonePolicyTest, TombstonesMarkAllFilesButTheFlushesOfALargeStore) {
  TombstonePolicy policy;
  EXPECT_TRUE(IsFileMarked(policy, 0, rocksdb::kEntryDelete));
  EXPECT_FALSE(IsFileMarked(policy, 0, rocksdb::kEntryPut));
  policy.SetStoreIsLarge(true);
  EXPECT_FALSE(IsFileMarked(policy, 0, rocksdb::kEntryDelete));
  EXPECT_TRUE(IsFileMarked(policy, 5, rocksdb::kEntryDelete));
}

TEST(TombstonePolicyTest, MarkNextFlushMarksOneFlush) {
  TombstonePolicy policy;
  policy.SetStoreIsLarge(true);
  policy.MarkNextFlush();
  EXPECT_FALSE(IsFileMarked(policy, 5, rocksdb::kEntryPut));
  EXPECT_TRUE(IsFileMarked(policy, 0, rocksdb::kEntryPut));
  EXPECT_FALSE(IsFileMarked(policy, 0, rocksdb::kEntryPut));
}

}  // namespace
}  // namespace firn
