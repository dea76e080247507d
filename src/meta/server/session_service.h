#pragma once

#include "meta/server/leader_core.h"

namespace firn::meta {

// Opens and closes sessions, and serves their long polls.
class SessionService {
 public:
  explicit SessionService(LeaderCore& core) : core_(core) {}

  Task<Result<pb::OpenSessionResponse>> Open(const CallContext& context, const pb::OpenSessionRequest& request);
  Task<Result<pb::Empty>> Close(const CallContext& context, const pb::CloseSessionRequest& request);
  Task<Result<pb::PollResponse>> Poll(const CallContext& context, pb::PollRequest& request);
  Task<Result<pb::Empty>> WaitForTruncation(const CallContext& context, const pb::WaitForTruncationRequest& request);

 private:
  LeaderCore& core_;
};

}  // namespace firn::meta
