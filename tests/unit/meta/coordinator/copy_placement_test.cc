#include "meta/coordinator/copy_placement.h"

#include <gmock/gmock.h>

#include "common/limits.h"

namespace firn::meta::hsm {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Four nodes with equal space and one free drive each.
class CopyPlacementTest : public testing::Test {
 protected:
  CopyPlacementTest() {
    for (NodeId node = 0; node < 4; ++node)
      targets.push_back({.node = node, .available_bytes = 100 * kGiB, .drive_cost = -1});
  }

  std::vector<CopyTarget> targets;
};

TEST_F(CopyPlacementTest, WaitsForADriveOfANodeWithSpace) {
  targets[0].available_bytes = targets[1].available_bytes = 5 * kGiB;
  targets[0].drive_cost = targets[1].drive_cost = -4;
  EXPECT_THAT(ChooseCopyNodes(targets, kMiB), ElementsAre(0, 1));
  EXPECT_THAT(ChooseCopyNodes(targets, 5 * kGiB), ElementsAre(2, 3));
  targets[3].drive_cost.reset();
  EXPECT_THAT(ChooseCopyNodes(targets, 5 * kGiB), IsEmpty());
}

TEST_F(CopyPlacementTest, UsesTheMostSpaceIfNoneIsEnough) {
  for (CopyTarget& target : targets) target.available_bytes = target.node % 2 * kMiB;
  EXPECT_THAT(ChooseCopyNodes(targets, kGiB), ElementsAre(1, 3));
}

TEST_F(CopyPlacementTest, SharesADomainOnlyIfThereIsNoOther) {
  for (CopyTarget& target : targets) target.domain = "first";
  EXPECT_THAT(ChooseCopyNodes(targets, kMiB), ElementsAre(0, 1));
  targets[3].domain = "second";
  targets[3].available_bytes = 0;
  EXPECT_THAT(ChooseCopyNodes(targets, kMiB), ElementsAre(0, 3));
  targets[3].is_reachable = false;
  EXPECT_THAT(ChooseCopyNodes(targets, kMiB), IsEmpty());
}

}  // namespace
}  // namespace firn::meta::hsm
