#pragma once

#include "meta/server/read_service.h"

namespace firn::meta {

// Opens and closes sessions, and serves their long polls.
class SessionService {
 public:
  SessionService(LeaderCore& core, ReadService& reads) : core_(core), reads_(reads) {}

  Task<Result<pb::OpenSessionResponse>> Open(const CallContext& context, const pb::OpenSessionRequest& request);
  Task<Result<pb::Empty>> Close(const CallContext& context, const pb::CloseSessionRequest& request);
  Task<Result<pb::PollResponse>> Poll(const CallContext& context, pb::PollRequest& request);
  Task<Result<pb::Empty>> WaitForTruncation(const CallContext& context, const pb::WaitForTruncationRequest& request);

 private:
  LeaderCore& core_;
  ReadService& reads_;
};

}  // namespace firn::meta
