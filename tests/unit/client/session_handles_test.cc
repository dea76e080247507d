#include "client/session_handles.h"

#include <gtest/gtest.h>

namespace firn {
namespace {

pb::PollRequest AnswerQuery(SessionHandles& handles) {
  handles.Query(kRootFid);
  pb::PollRequest request;
  if (handles.HasUrgentCloses()) handles.MoveClosesTo(request);
  return request;
}

TEST(ClientSessionHandlesTest, ReaderClosesTheRegistrationOfACancelledCreateOnce) {
  SessionHandles handles;
  const uint64_t create_sequence = handles.BeginCreate();
  handles.Acquire(kRootFid);
  const uint64_t read_sequence = handles.BeginRegistration(kRootFid);
  EXPECT_LT(AnswerQuery(handles).closed_handles(0).sequence(), create_sequence);

  handles.EndCreate(create_sequence);
  const pb::PollRequest request = AnswerQuery(handles);
  ASSERT_EQ(request.closed_handles_size(), 1);
  EXPECT_GE(request.closed_handles(0).sequence(), create_sequence);
  EXPECT_LT(request.closed_handles(0).sequence(), read_sequence);
  EXPECT_EQ(AnswerQuery(handles).closed_handles_size(), 0);
}

}  // namespace
}  // namespace firn
