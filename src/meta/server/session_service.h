#pragma once

#include "meta/server/use_recorder.h"

namespace firn::meta {

// Opens and closes sessions, and serves their long polls.
class SessionService {
 public:
  SessionService(LeaderCore& core, const UseRecorder& uses) : core_(core), uses_(uses) {}

  Task<Result<pb::OpenSessionResponse>> Open(const CallContext& context, const pb::OpenSessionRequest& request);
  Task<Result<pb::Empty>> Close(const CallContext& context, const pb::CloseSessionRequest& request);
  Task<Result<pb::PollResponse>> Poll(const CallContext& context, pb::PollRequest& request);
  Task<Result<pb::Empty>> WaitForTruncation(const CallContext& context, const pb::WaitForTruncationRequest& request);

 private:
  LeaderCore& core_;
  const UseRecorder& uses_;
};

}  // namespace firn::meta
