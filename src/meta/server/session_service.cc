#include "meta/server/session_service.h"

#include "common/generation.h"
#include "meta/state/history.h"

namespace firn::meta {

Task<Result<pb::OpenSessionResponse>> SessionService::Open(const CallContext& /*context*/,
                                                           const pb::OpenSessionRequest& request) {
  pb::Command command;
  *command.mutable_open_session() = request;
  command.mutable_open_session()->set_session_lease_ms(ToMilliseconds(core_.GetSessions().GetSessionLeaseDuration()));
  const Result<LeaderCore::Applied> applied = co_await core_.Propose(command, kNoDeadline);
  if (!applied.ok()) co_return applied.status();
  pb::OpenSessionResponse response;
  const SessionStore& sessions = core_.GetStoredSessions();
  const uint64_t new_id = MakeSessionId(core_.GetState(), applied->index);
  response.set_is_repeat(!sessions.GetSessions().contains(new_id));
  response.set_session_id(response.is_repeat() ? sessions.FindOpenedSession(request) : new_id);
  if (response.session_id() == 0) co_return Status(pb::UNAVAILABLE, "the session was closed while it was opened");
  response.set_term(core_.GetTerm());
  *response.mutable_leader_time() = core_.GetLeaderTime();
  co_return response;
}

Task<Result<pb::Empty>> SessionService::Close(const CallContext& /*context*/, const pb::CloseSessionRequest& request) {
  pb::Command command;
  command.set_close_session(request.session_id());
  FIRN_CO_RETURN_IF_ERROR(co_await core_.Execute(std::move(command)));
  co_return pb::Empty();
}

Task<Result<pb::PollResponse>> SessionService::Poll(const CallContext& /*context*/, pb::PollRequest& request) {
  // A deposed leader must not call a newer session expired, or make its client attach to an older term.
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  for (const pb::PollRequest::PendingCreate& create : request.pending_creates()) {
    const auto result =
        core_.GetStoredSessions().FindEarlierResult(request.session().session_id(), create.request_id());
    if (!result || !result->mutate().has_attributes()) continue;
    pb::Handle& handle = *request.add_open_handles();
    handle.set_fid(result->mutate().attributes().fid());
    handle.set_sequence(create.handle_sequence());
    handle.set_use_bits(pb::USE_WRITE);
  }
  Result<pb::PollResponse> response = co_await core_.GetSessions().Poll(request);
  FIRN_CO_RETURN_IF_ERROR(response);
  *response->mutable_leader_time() = core_.GetLeaderTime();
  response->set_generation(GetEntryGeneration(core_.GetAppliedIndex()));
  response->set_use_resolution_ms(ToMilliseconds(uses_.GetReportInterval()));
  co_return response;
}

Task<Result<pb::Empty>> SessionService::WaitForTruncation(const CallContext& /*context*/,
                                                          const pb::WaitForTruncationRequest& request) {
  co_await core_.GetSessions().WaitForTruncation(request.session_id(), request.fid());
  co_return pb::Empty();
}

}  // namespace firn::meta
