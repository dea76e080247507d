#include "common/sparse_map.h"

#include <gmock/gmock.h>

namespace firn {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

class SparseMapTest : public testing::Test {
 protected:
  // Data in [10, 30) and [100, 105) of 200 bytes.
  SparseMapTest() {
    map.AddRange(10, 10);
    map.AddRange(15, 15);
    map.AddRange(100, 5);
    encoding.set_file_size(200);
    encoding.set_data_size(25);
  }

  static pb::Extent MakeExtent(uint64_t offset, uint64_t length) {
    pb::Extent extent;
    extent.set_offset(offset);
    extent.set_length(length);
    extent.mutable_chunk()->set_nonce(1);
    return extent;
  }

  // The offset, length and chunk offset of each.
  static std::vector<std::tuple<uint64_t, uint64_t, uint64_t>> ListFields(const std::vector<pb::Extent>& extents) {
    std::vector<std::tuple<uint64_t, uint64_t, uint64_t>> fields;
    fields.reserve(extents.size());
    for (const pb::Extent& extent : extents)
      fields.emplace_back(extent.offset(), extent.length(), extent.chunk_offset());
    return fields;
  }

  SparseMap map;
  pb::SparseEncoding encoding;
};

TEST_F(SparseMapTest, ConvertsExtentsInBothDirections) {
  EXPECT_THAT(ListFields(map.PackExtents({MakeExtent(20, 82)})),
              ElementsAre(FieldsAre(10, 10, 0), FieldsAre(20, 2, 80)));
  EXPECT_THAT(ListFields(map.UnpackExtents({MakeExtent(0, 16), MakeExtent(16, 9)})),
              ElementsAre(FieldsAre(10, 16, 0), FieldsAre(26, 4, 0), FieldsAre(100, 5, 4)));
  EXPECT_EQ(map.GetFileOffset(19), 29);
  EXPECT_EQ(map.GetFileOffset(20), 100);
}

TEST_F(SparseMapTest, DecodesOnlyLengthsThatMatchTheEncoding) {
  pb::RangeLengths lengths = map.Encode(200);
  EXPECT_THAT(lengths.lengths(), ElementsAre(10, 20, 70, 5, 95));
  EXPECT_EQ(SparseMap::Decode(lengths, encoding).value_or(SparseMap()).GetRangeCount(), 2);
  lengths.set_lengths(3, 6);
  EXPECT_FALSE(SparseMap::Decode(lengths, encoding));
  lengths.set_lengths(4, 94);
  EXPECT_FALSE(SparseMap::Decode(lengths, encoding));
  lengths.set_lengths(2, ~uint64_t{0});
  EXPECT_FALSE(SparseMap::Decode(lengths, encoding));
}

}  // namespace
}  // namespace firn
