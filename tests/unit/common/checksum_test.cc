#include "common/checksum.h"

#include <gtest/gtest.h>

namespace firn {
namespace {

TEST(ChecksumTest, Crc32cMatchesTheStandardCheckValue) {
  EXPECT_EQ(ComputeCrc32c("123456789"), 0xe3069283);
  EXPECT_EQ(ComputeCrc32c("6789", ComputeCrc32c("12345")), 0xe3069283);
}

TEST(ChecksumTest, StreamingChecksumEqualsHashOfAllBytes) {
  FileChecksum checksum;
  checksum.Update("climate ");
  checksum.Update("data");
  EXPECT_EQ(checksum.GetDigest(), ComputeHash("climate data"));
}

}  // namespace
}  // namespace firn
