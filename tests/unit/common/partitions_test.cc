#include "common/partitions.h"

#include <map>

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace firn {
namespace {

TEST(PartitionsTest, EachPartitionNamesItsDirectory) {
  for (const ShardId shard_count : {2, 8, 32, 33, 256, 65535}) {
    for (const ShardId shard : {ShardId{1}, ShardId{2}, shard_count / 2, shard_count}) {
      const Fid directory = MakeFid(shard, kSplittableSequenceMask);
      const pb::PartitionRange range = ChoosePartitionRange(directory, shard_count);
      ASSERT_TRUE(IsValidRange(directory, range));
      EXPECT_LE(GetLastShard(range), shard_count);
      const std::vector<Fid> partitions = ListHiddenPartitions(directory, range);
      EXPECT_EQ(partitions.size() + 1, std::min(shard_count, kMaxPartitionCount));
      for (const Fid partition : partitions) {
        EXPECT_TRUE(IsHiddenPartition(partition));
        EXPECT_EQ(GetDirectoryFid(partition), directory);
      }
    }
  }
  EXPECT_FALSE(IsSplittable(MakeFid(1, kSplittableSequenceMask + 1)));
}

TEST(PartitionsTest, OldNamesStayAndNewOnesSpreadEvenly) {
  constexpr int kNameCount = 8000;
  const Fid directory = MakeFid(3, 7);
  std::vector<uint64_t> hashes;
  hashes.reserve(kNameCount);
  for (int index = 0; index < kNameCount; ++index) hashes.push_back(HashFilteredName(fmt::format("old.{}", index)));
  pb::DirectoryLayout layout;
  *layout.mutable_partitions() = ChoosePartitionRange(directory, 8);
  layout.set_filter(BuildNameFilter(hashes));
  std::map<Fid, int> counts;
  for (int index = 0; index < kNameCount; ++index) {
    ASSERT_EQ(GetNameOwner(directory, layout, fmt::format("old.{}", index)), directory);
    ++counts[GetNameOwner(directory, layout, fmt::format("rank.{:06}", index))];
  }
  EXPECT_EQ(counts.size(), 8);
  for (const auto& [partition, count] : counts) EXPECT_NEAR(count, 1000, 250);
}

TEST(PartitionsTest, TemporaryNameHasTheStemOfItsFinalName) {
  for (const std::string_view name :
       {"tas.nc", "tas.nc.tmp", "tas.nc.part", "tas.nc~", ".tas.nc.Xy12zQ", ".tas.nc.tmp"})
    EXPECT_EQ(GetNameStem(name), "tas.nc");
  EXPECT_EQ(GetNameStem("rank.000017"), "rank.000017");
}

// A stored name would be lost if its owner changed.
TEST(PartitionsTest, OwnersAreThoseOfTheStoredFormat) {
  pb::DirectoryLayout layout;
  *layout.mutable_partitions() = ChoosePartitionRange(kRootFid, 32);
  layout.set_filter(BuildNameFilter({HashFilteredName("old")}));
  EXPECT_EQ(HashFilteredName(layout.filter()), 1050001208190826420U);
  EXPECT_EQ(GetNameOwner(kRootFid, layout, "new"), 0x19900000000001U);
}

}  // namespace
}  // namespace firn
