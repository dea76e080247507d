#include "meta/lease/recent_change_table.h"

#include <gtest/gtest.h>

#include "io/task_scope.h"
#include "sim/runtime/world.h"

namespace firn::meta {
namespace {

constexpr uint64_t kOwnClient = 1;
constexpr uint64_t kOtherClient = 2;

class RecentChangeTableTest : public testing::Test {
 protected:
  pb::MutateCommand MakeWrite(uint64_t offset, uint64_t length) {
    pb::MutateCommand command;
    command.set_request_id(++request_count_);
    pb::Extent& extent = *command.mutable_mutation()->mutable_commit_write()->add_extents();
    extent.set_offset(offset);
    extent.set_length(length);
    return command;
  }
  void ApplyChange(const pb::MutateCommand& command, uint64_t client_id = kOtherClient) {
    pb::MutateResponse response;
    response.set_previous_data_version(file_.data_version());
    file_.set_data_version(file_.data_version() + 1);
    *response.mutable_attributes() = file_;
    table_.RecordChange(command, client_id, response);
  }
  // Those of the first 100 bytes.
  pb::RecentChanges ListChangesAfter(uint64_t data_version, Duration age = 0s) const {
    pb::ChangeQuery query;
    query.set_data_version(data_version);
    query.set_age_us(age / 1us);
    query.mutable_range()->set_length(100);
    return table_.ListChanges(file_, query, kOwnClient);
  }

  sim::World world_;
  RecentChangeTable table_;
  pb::Attributes file_;
  uint64_t request_count_ = 0;
};

TEST_F(RecentChangeTableTest, ListsOverlappingChangesAfterAVersionInOrder) {
  ApplyChange(MakeWrite(0, 10));
  ApplyChange(MakeWrite(90, 20), kOwnClient);
  ApplyChange(MakeWrite(100, 10));
  pb::MutateCommand writeback = MakeWrite(5, 10);
  writeback.mutable_mutation()->mutable_commit_write()->set_is_writeback(true);
  ApplyChange(writeback);
  const pb::RecentChanges result = ListChangesAfter(1);
  EXPECT_EQ(result.start_data_version(), 1);
  ASSERT_EQ(result.changes_size(), 2);
  EXPECT_TRUE(result.changes(0).is_own() && result.changes(0).is_exact());
  EXPECT_EQ(result.changes(0).range().length(), 10);
  EXPECT_FALSE(result.changes(1).is_own() || result.changes(1).is_exact());
}

TEST_F(RecentChangeTableTest, ChangeReturnsWithTheEndOfItsRequest) {
  const pb::MutateCommand command = MakeWrite(0, 10);
  {
    const RecentChangeTable::RunningRequest request(table_, command);
    ApplyChange(command);
    EXPECT_FALSE(ListChangesAfter(0).changes(0).has_returned());
  }
  EXPECT_TRUE(ListChangesAfter(0).changes(0).has_returned());
  EXPECT_FALSE(ListChangesAfter(0, /*age=*/1ms).changes(0).has_returned());
}

TEST_F(RecentChangeTableTest, WritebackLosesTheBytesOfAWriteThatIsBeingProposed) {
  ApplyChange(MakeWrite(0, 10));
  std::optional<RecentChangeTable::Proposal> proposal(std::in_place, table_, file_.fid());
  pb::CommitWrite writeback = MakeWrite(0, 100).mutation().commit_write();
  writeback.set_compared_data_version(1);
  TaskScope removal;
  removal.Spawn(table_.RemoveReplacedBytes(writeback, kOwnClient));
  world_.RunFor(1s);
  ApplyChange(MakeWrite(40, 10));
  proposal.reset();
  world_.Run(removal.WaitUntilAtMost(0));
  ASSERT_EQ(writeback.extents_size(), 2);
  EXPECT_EQ(writeback.extents(0).length(), 40);
  EXPECT_EQ(writeback.extents(1).offset(), 50);
}

TEST_F(RecentChangeTableTest, UnrecordedVersionRaisesTheStart) {
  ApplyChange(MakeWrite(0, 10));
  file_.set_data_version(5);
  EXPECT_EQ(ListChangesAfter(0).start_data_version(), 5);
  ApplyChange(MakeWrite(0, 10));
  EXPECT_EQ(ListChangesAfter(0).start_data_version(), 5);
}

TEST_F(RecentChangeTableTest, EvictsTheOldestChangeOfAnyFile) {
  ApplyChange(MakeWrite(0, 10));
  file_.set_fid(1);
  for (size_t index = 1; index < RecentChangeTable::kMaxChangeCount; ++index) ApplyChange(MakeWrite(0, 10));
  EXPECT_TRUE(table_.HasChanges(0));
  ApplyChange(MakeWrite(0, 10));
  EXPECT_FALSE(table_.HasChanges(0));
}

}  // namespace
}  // namespace firn::meta
