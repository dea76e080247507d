#include "meta/lease/handle_table.h"

#include <gmock/gmock.h>

namespace firn::meta {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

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

TEST(HandleTableTest, ChangeVisitsNoneOfThePlainWritersOfASharedFile) {
  HandleTable handles;
  for (uint64_t session_id = 1; session_id <= 100; ++session_id) {
    handles.Open(session_id, kRootFid, 1, pb::WRITE_SOLE);
    handles.Open(session_id, kRootFid, 2, pb::WRITE_SHARED);
    handles.ExtendWrite(session_id, kRootFid, {.number = 1});
    if (session_id != kOtherSessionId) handles.EndWrite(session_id, kRootFid, 1);
  }
  EXPECT_THAT(handles.FindOverlappingWrites(kRootFid, {}), ElementsAre(Pair(kOtherSessionId, 1)));
  handles.VisitPageHolders(kSessionId, kRootFid, 1, [](const HandleTable::PageHolder&) { ADD_FAILURE(); });
  handles.CloseAll(kOtherSessionId);
  EXPECT_THAT(handles.FindOverlappingWrites(kRootFid, {}), IsEmpty());
}

TEST(HandleTableTest, ReservationOverlapsOnlyTheRangeOfItsParts) {
  HandleTable handles;
  handles.Open(kSessionId, kRootFid, 1, pb::WRITE_SHARED);
  handles.ExtendWrite(kSessionId, kRootFid, {.number = 7, .begin = 10, .end = 20});
  handles.ExtendWrite(kSessionId, kRootFid, {.number = 7, .begin = 20, .end = 30});
  EXPECT_THAT(handles.FindOverlappingWrites(kRootFid, {.begin = 0, .end = 10}), IsEmpty());
  EXPECT_THAT(handles.FindOverlappingWrites(kRootFid, {.begin = 29, .end = 40}), ElementsAre(Pair(kSessionId, 7)));
  EXPECT_THAT(handles.FindOverlappingWrites(kRootFid, {.begin = 30, .end = 40}), IsEmpty());
  handles.InterruptWrite(kSessionId, kRootFid, 7);
  EXPECT_THAT(handles.FindOverlappingWrites(kRootFid, {}), IsEmpty());
}

}  // namespace
}  // namespace firn::meta
