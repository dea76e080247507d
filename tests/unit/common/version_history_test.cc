#include "common/version_history.h"

#include <gtest/gtest.h>

namespace firn {
namespace {

constexpr uint64_t MakeVersion(uint64_t generation, uint64_t change_count) {
  return (generation << kChangeCountBits) + change_count;
}

void ChangeContent(uint64_t previous_version, uint64_t version, pb::Attributes& attributes) {
  attributes.set_data_version(version);
  RecordGenerationEnd(previous_version, attributes);
}

TEST(VersionHistoryTest, SkippedVersionsAreNoAncestors) {
  pb::Attributes file;
  ChangeContent(5, MakeVersion(1, 0), file);
  ChangeContent(MakeVersion(1, 2), MakeVersion(3, 0), file);
  for (const uint64_t version : {MakeVersion(0, 5), MakeVersion(1, 2), MakeVersion(3, 0)})
    EXPECT_TRUE(DescendsFromVersion(file, version)) << version;
  for (const uint64_t version : {MakeVersion(0, 6), MakeVersion(1, 3), MakeVersion(2, 0), MakeVersion(3, 1)})
    EXPECT_FALSE(DescendsFromVersion(file, version)) << version;
}

TEST(VersionHistoryTest, OlderArchiveCopyReplacesTheLaterAncestors) {
  pb::Attributes file;
  ChangeContent(5, MakeVersion(1, 0), file);
  ChangeContent(3, MakeVersion(2, 0), file);
  EXPECT_TRUE(DescendsFromVersion(file, 3));
  EXPECT_FALSE(DescendsFromVersion(file, 4));
  EXPECT_FALSE(DescendsFromVersion(file, MakeVersion(1, 0)));
}

}  // namespace
}  // namespace firn
