#include "meta/lease/handle_table.h"

#include <gtest/gtest.h>

namespace firn::meta {
namespace {

constexpr uint64_t kSessionId = 1;
constexpr uint64_t kOtherSessionId = 2;

pb::Handle MakeHandle(uint64_t sequence) {
  pb::Handle handle;
  handle.set_fid(kRootFid);
  handle.set_sequence(sequence);
  return handle;
}

TEST(HandleTableTest, CloseThatAReaderHasOvertakenEndsTheWriteMode) {
  HandleTable handles;
  handles.Open(kSessionId, kRootFid, 1, pb::WRITE_SOLE);
  handles.Open(kSessionId, kRootFid, 2);
  handles.Close(kSessionId, MakeHandle(1));
  EXPECT_TRUE(handles.IsOpen(kRootFid));
  EXPECT_FALSE(handles.HasOtherWriter(kOtherSessionId, kRootFid));
}

TEST(HandleTableTest, CloseThatAWriterHasOvertakenChangesNothing) {
  HandleTable handles;
  handles.Open(kSessionId, kRootFid, 1, pb::WRITE_SOLE);
  handles.Open(kSessionId, kRootFid, 2, pb::WRITE_SOLE);
  handles.Close(kSessionId, MakeHandle(1));
  EXPECT_TRUE(handles.HasOtherWriter(kOtherSessionId, kRootFid));
}

TEST(HandleTableTest, SharingThatAReaderHasOvertakenEndsTheRecall) {
  HandleTable handles;
  handles.Open(kSessionId, kRootFid, 1, pb::WRITE_SOLE);
  handles.Open(kSessionId, kRootFid, 3);
  handles.Open(kSessionId, kRootFid, 2, pb::WRITE_SHARED);
  EXPECT_EQ(handles.FindOtherWriter(kOtherSessionId, kRootFid, pb::WRITE_SOLE), 0);
}

}  // namespace
}  // namespace firn::meta
