#include "meta/server/release_service.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "io/notifier.h"

namespace firn::meta {
namespace {

// The kernel reports a close some time after close(2) has returned, so a release waits this long for open files.
constexpr Duration kCloseTimeout = 700ms;
constexpr Duration kHandleQueryInterval = 250ms;
// The first query ends a client's poll within this time. One that has not polled since may have closed its file.
constexpr Duration kMaxQueryDelay = 200ms;
// A release waits this much longer for such a client, which may only be looking for the leader.
constexpr Duration kSilentHolderDelay = 1800ms;

}  // namespace

Task<Result<LeaderCore::Applied>> ReleaseService::CheckAndPropose(const pb::Hsm& request, Checks& output_checks,
                                                                  pb::Command& command, Duration request_age) {
  const bool are_handles_known = co_await core_.GetSessions().WaitUntilHandlesAreKnown(GetNow() + kRequestTimeout / 2);
  std::vector<pb::ReleaseCheck> checks = co_await coordinator_.ConfirmArchiveCopies(request);
  const TimePoint query_time = GetNow();
  co_await WaitUntilClosed(request, checks, std::max(kCloseTimeout - request_age, kHandleQueryInterval));

  HandleTable& handles = core_.GetSessions().GetHandles();
  for (int index = 0; index < request.files_size(); ++index) {
    const Fid fid = request.files(index).fid();
    if (checks[index].error() == pb::OK && handles.IsOpen(fid)) {
      // A holder that has opened the file during a short wait has had no time to answer.
      const bool is_unknown = GetNow() >= query_time + kSilentHolderDelay &&
                              core_.GetSessions().AreHoldersSilentSince(fid, query_time + kMaxQueryDelay);
      checks[index].set_error(is_unknown ? pb::UNAVAILABLE : pb::BUSY);
    }
    if (checks[index].error() == pb::OK && !are_handles_known) checks[index].set_error(pb::UNAVAILABLE);
    *output_checks.Add() = std::move(checks[index]);
    handles.Reserve(fid);
  }
  const absl::Cleanup unreserve = [&] {
    for (const pb::HsmFile& file : request.files()) handles.Unreserve(file.fid());
  };
  co_return co_await core_.Propose(command, kNoDeadline);
}

Task<Result<LeaderCore::Applied>> ReleaseService::ProposeArchive(const pb::Hsm& request, pb::Command& command) {
  Checks& checks = *command.mutable_mutate()->mutable_release_checks();
  for (pb::ReleaseCheck& check : co_await coordinator_.ConfirmAnyArchiveCopy(request)) *checks.Add() = std::move(check);
  co_return co_await core_.Propose(command, GetNow() + kRequestTimeout);
}

Task<> ReleaseService::WaitUntilClosed(const pb::Hsm& request, const std::vector<pb::ReleaseCheck>& checks,
                                       Duration timeout) {
  SessionTable& sessions = core_.GetSessions();
  std::vector<Fid> open_fids;
  for (int index = 0; index < request.files_size(); ++index) {
    if (checks[index].error() == pb::OK) open_fids.push_back(request.files(index).fid());
  }
  const TimePoint start_time = GetNow();
  const auto is_silent = [&](Fid fid) { return sessions.AreHoldersSilentSince(fid, start_time + kMaxQueryDelay); };
  TimePoint next_query_time = GetNow();
  while (true) {
    std::erase_if(open_fids, [&sessions](Fid fid) { return !sessions.GetHandles().IsOpen(fid); });
    TimePoint deadline = start_time + timeout;
    if (GetNow() >= deadline && std::ranges::any_of(open_fids, is_silent)) deadline += kSilentHolderDelay;
    if (open_fids.empty() || GetNow() >= deadline) co_return;
    if (GetNow() >= next_query_time) {
      for (const Fid fid : open_fids) sessions.QueryHandles(fid);
      next_query_time = GetNow() + kHandleQueryInterval;
    }
    co_await sessions.GetHandles().GetChangeNotifier().Wait(std::min(deadline, next_query_time));
  }
}

}  // namespace firn::meta
