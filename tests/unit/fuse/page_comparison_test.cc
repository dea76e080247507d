#include "fuse/handlers/page_comparison.h"

#include <gmock/gmock.h>

namespace firn {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kOffset = 4096;
constexpr uint64_t kFillVersion = 10;

class PageComparisonTest : public testing::Test {
 protected:
  // An exact change of the page's first `length` bytes by another mount, whose call is running.
  pb::RecentChanges::Change& AddChange(uint64_t length) {
    pb::RecentChanges::Change& change = *changes_.add_changes();
    change.set_data_version(kFillVersion + changes_.changes_size());
    change.mutable_range()->set_offset(kOffset);
    change.mutable_range()->set_length(length);
    change.set_is_exact(true);
    return change;
  }
  PageComparison CompareStores(std::string_view data, std::string_view content) {
    page_.data = data;
    return ComparePage(page_, content, changes_, ignored_ranges_);
  }

  DirtyPage page_ = {.offset = kOffset, .data = "....", .snapshot = "....", .data_version = kFillVersion};
  pb::RecentChanges changes_;
  std::vector<ByteInterval> ignored_ranges_;
};

TEST_F(PageComparisonTest, RunningWriteReplacesStoresEvenWithTheFormerBytes) {
  AddChange(2);
  const PageComparison comparison = CompareStores("AAAA", "B...");
  EXPECT_THAT(comparison.replaced_ranges, ElementsAre(ByteInterval{kOffset, kOffset + 2}));
  EXPECT_FALSE(comparison.may_lose_store);
}

TEST_F(PageComparisonTest, ReturnedWriteMayHideAStoreUnlessThePageHasItsBytes) {
  AddChange(2).set_has_returned(true);
  EXPECT_TRUE(CompareStores("....", "BB..").may_lose_store);
  EXPECT_FALSE(CompareStores("BB.A", "BB..").may_lose_store);
}

TEST_F(PageComparisonTest, RunningWriteSupersedesAReturnedOne) {
  AddChange(2).set_has_returned(true);
  AddChange(2);
  EXPECT_FALSE(CompareStores("AAAA", "CC..").may_lose_store);
}

TEST_F(PageComparisonTest, OwnWriteSupersedesThatOfAnotherMount) {
  AddChange(2).set_has_returned(true);
  AddChange(2).set_is_own(true);
  EXPECT_THAT(CompareStores("AAAA", "....").replaced_ranges, IsEmpty());
}

TEST_F(PageComparisonTest, WritebackConflictsOnlyWhereItHasChangedAStoredByte) {
  AddChange(4).set_is_exact(false);
  const PageComparison interleaved = CompareStores("A.A.", ".B..");
  EXPECT_THAT(interleaved.replaced_ranges, ElementsAre(ByteInterval{kOffset + 1, kOffset + 2}));
  EXPECT_FALSE(interleaved.may_lose_store);
  EXPECT_TRUE(CompareStores("AA..", ".B..").may_lose_store);
}

TEST_F(PageComparisonTest, WriteReplacesStoresBesideAnOwnRunningWrite) {
  AddChange(2);
  ignored_ranges_.push_back({kOffset, kOffset + 4});
  EXPECT_THAT(CompareStores("AAAA", "....").replaced_ranges, ElementsAre(ByteInterval{kOffset, kOffset + 2}));
}

TEST_F(PageComparisonTest, ChangeBeforeTheFillDoesNotCount) {
  AddChange(4).set_data_version(kFillVersion);
  EXPECT_FALSE(MayBeOutdated(page_, changes_));
}

TEST_F(PageComparisonTest, UnknownChangeMayHideAStore) {
  changes_.set_start_data_version(kFillVersion + 1);
  EXPECT_TRUE(MayBeOutdated(page_, changes_));
  EXPECT_FALSE(CompareStores("A...", "....").may_lose_store);
  EXPECT_TRUE(CompareStores("A...", "...B").may_lose_store);
  ignored_ranges_.push_back({kOffset + 3, kOffset + 4});
  EXPECT_FALSE(CompareStores("A...", "...B").may_lose_store);
}

}  // namespace
}  // namespace firn
