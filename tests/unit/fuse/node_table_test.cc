#include "fuse/kernel/node_table.h"

#include <gtest/gtest.h>

namespace firn {
namespace {

class NodeTableTest : public testing::Test {
 protected:
  const Fid directory_ = MakeFid(3, 10);
  const EntryKey old_key_{kRootFid, "old"};
  const EntryKey new_key_{kRootFid, "new"};
  NodeTable nodes_;
};

TEST_F(NodeTableTest, DirectoryGetsAnAliasUnderASecondName) {
  EXPECT_EQ(nodes_.AddDirectory(old_key_, directory_), directory_);
  const Node alias = nodes_.AddDirectory(new_key_, directory_);
  EXPECT_TRUE(NodeTable::IsAlias(alias));
  EXPECT_EQ(GetShard(alias), GetShard(directory_));
  EXPECT_EQ(nodes_.GetFid(alias), directory_);
  EXPECT_EQ(nodes_.ListNodes(directory_).size(), 2);
  EXPECT_EQ(nodes_.AddDirectory(new_key_, directory_), alias);
  EXPECT_EQ(nodes_.AddDirectory(old_key_, directory_), directory_);
}

TEST_F(NodeTableTest, NodeFollowsTheKernelsOwnRename) {
  nodes_.RecordRename(nodes_.AddDirectory(old_key_, directory_), old_key_, new_key_);
  EXPECT_EQ(nodes_.AddDirectory(new_key_, directory_), directory_);
  EXPECT_NE(nodes_.AddDirectory(old_key_, directory_), directory_);
}

TEST_F(NodeTableTest, MovingNodeIsReturnedOnlyAfterTheMove) {
  const Node node = nodes_.AddDirectory(old_key_, directory_);
  nodes_.BeginMove(node, new_key_);
  EXPECT_NE(nodes_.AddDirectory(old_key_, directory_), node);
  const Node alias = nodes_.AddDirectory(new_key_, directory_);
  EXPECT_NE(alias, node);
  nodes_.EndMove(node, new_key_);
  nodes_.Forget(alias, 1);
  EXPECT_EQ(nodes_.AddDirectory(new_key_, directory_), node);
}

TEST_F(NodeTableTest, RemovedNodeIsNeverReturnedAgain) {
  const Node node = nodes_.AddDirectory(old_key_, directory_);
  nodes_.RecordRemoval(old_key_);
  EXPECT_NE(nodes_.AddDirectory(old_key_, directory_), node);
}

TEST_F(NodeTableTest, StateEndsWithTheLastLookup) {
  nodes_.AddDirectory(old_key_, directory_);
  nodes_.AddDirectory(old_key_, directory_);
  nodes_.Forget(nodes_.AddPlaceholder(directory_), 1);
  nodes_.Forget(directory_, 1);
  EXPECT_EQ(nodes_.GetSize(), 1);
  nodes_.Forget(directory_, 1);
  EXPECT_EQ(nodes_.GetSize(), 0);
  EXPECT_EQ(nodes_.ListNodes(directory_).size(), 1);
  EXPECT_EQ(nodes_.AddDirectory(new_key_, directory_), directory_);
}

}  // namespace
}  // namespace firn
