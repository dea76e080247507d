#include <google/protobuf/text_format.h>

#include "state_machine_fixture.h"

namespace firn::meta {
namespace {

constexpr uint32_t kOtherUid = 7;

class ContentChangeTest : public StateMachineFixture {
 protected:
  pb::Attributes Write(Fid fid, std::optional<WallTime> write_time) {
    pb::Command command = MakeRequest(kOtherUid);
    pb::CommitWrite& commit = *command.mutable_mutate()->mutable_mutation()->mutable_commit_write();
    commit.set_fid(fid);
    if (write_time) commit.set_write_time(*write_time);
    commit.add_extents()->set_length(1);
    commit.mutable_extents(0)->set_inline_data("x");
    EXPECT_EQ(Apply(command).error(), pb::OK);
    return GetInode(fid).attributes();
  }

  pb::Attributes AllocateWithinSize(Fid fid) {
    pb::Command command = MakeRequest(kOtherUid);
    pb::Allocate& request = *command.mutable_mutate()->mutable_mutation()->mutable_allocate();
    request.set_fid(fid);
    request.set_length(1);
    request.set_keep_size(true);
    EXPECT_EQ(Apply(command).error(), pb::OK);
    return GetInode(fid).attributes();
  }
};

TEST_F(ContentChangeTest, WriteTimeIsBoundedByEarlierWritesAndTheShardsClock) {
  const Fid fid = Create(kRootFid, "file");
  EXPECT_EQ(Write(fid, 5000).mtime(), 5000);
  EXPECT_EQ(Write(fid, 10).mtime(), 5001);
  const WallTime one_day = std::chrono::nanoseconds(24h).count();
  EXPECT_LT(Write(fid, one_day).ctime(), std::chrono::nanoseconds(2s).count());
}

TEST_F(ContentChangeTest, CommitFailsIfAnUnwrittenRangeHasData) {
  const Fid fid = Create(kRootFid, "file");
  const auto commit_byte = [&](const std::string& fields) {
    pb::Command command = MakeRequest(0);
    pb::CommitWrite& commit = *command.mutable_mutate()->mutable_mutation()->mutable_commit_write();
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(
        fields + " extents {offset: 5 length: 1 inline_data: 'x'}", &commit));
    commit.set_fid(fid);
    return Apply(command).error();
  };
  EXPECT_EQ(commit_byte("unwritten_ranges {offset: 5 length: 1}"), pb::OK);
  EXPECT_EQ(commit_byte("unwritten_ranges {offset: 5 length: 1}"), pb::STALE);
  EXPECT_EQ(commit_byte("unwritten_ranges {offset: 6 length: 1} unwritten_ranges {length: 6}"), pb::STALE);
  EXPECT_EQ(commit_byte("unwritten_ranges {offset: 6 length: 1} unwritten_ranges {length: 5}"), pb::OK);
}

TEST_F(ContentChangeTest, EntriesOfTheInitialVersionKeepTheirEffect) {
  const Fid fid = Create(kRootFid, "file", S_IFREG | 06666);
  const pb::Attributes created = GetInode(fid).attributes();
  command_version = pb::COMMAND_VERSION_INITIAL;
  EXPECT_EQ(AllocateWithinSize(fid).SerializeAsString(), created.SerializeAsString());
  const pb::Attributes written = Write(fid, std::nullopt);
  EXPECT_EQ(written.mode(), S_IFREG | 02666);
  EXPECT_EQ(written.mtime(), machine.GetState().entry_time());
  command_version = pb::CommandVersion_MAX;
  EXPECT_EQ(AllocateWithinSize(fid).mode(), S_IFREG | 0666);
}

}  // namespace
}  // namespace firn::meta
