#include "meta/lease/outdated_page_waiter.h"

#include <absl/cleanup/cleanup.h>

#include "common/lease_terms.h"

namespace firn::meta {

OutdatedPageWaiter::Change::Change(OutdatedPageWaiter& waiter, uint64_t session_id, Fid fid)
    : waiter_(waiter), session_id_(session_id), fid_(fid) {
  File& file = waiter_.files_[fid_];
  ++file.change_counts[session_id_];
  file.RemoveAwaitedHolder(session_id_);
}

OutdatedPageWaiter::Change::~Change() {
  auto& change_counts = waiter_.files_.at(fid_).change_counts;
  if (--change_counts.at(session_id_) == 0) change_counts.erase(session_id_);
  if (change_counts.empty()) waiter_.files_.erase(fid_);
}

Task<> OutdatedPageWaiter::Change::WaitForOutdatedPages(bool is_extension, TimePoint deadline) {
  if (!co_await waiter_.WaitForEachHolder(session_id_, fid_, is_extension, deadline))
    co_await waiter_.WaitForNextRound(fid_, deadline);
}

void OutdatedPageWaiter::File::RemoveAwaitedHolder(uint64_t session_id) {
  if (awaited_holders.erase(session_id) > 0 && awaited_holders.empty()) holders_removed.NotifyAll();
}

// To avoid a cycle, it waits for no session whose own change of the file is waiting for other sessions. An extension
// goes first, because that change may be the writeback behind which the session's size stays too low.
Task<bool> OutdatedPageWaiter::WaitForEachHolder(uint64_t session_id, Fid fid, bool is_extension, TimePoint deadline) {
  File& file = files_.at(fid);
  if (file.IsCrowded()) co_return false;
  const HandleTable& handles = sessions_.GetHandles();
  std::vector<uint64_t> holders = handles.GetOutdatedHolders(fid);
  std::erase_if(holders, [&](uint64_t holder) {
    return holder == session_id || file.delayed_extensions.contains(holder) ||
           (!is_extension && file.delayed_overwrites.contains(holder));
  });
  if (holders.empty()) co_return true;
  Sessions& delayed_sessions = is_extension ? file.delayed_extensions : file.delayed_overwrites;
  delayed_sessions.insert(session_id);
  const absl::Cleanup end_delay = [&] { delayed_sessions.erase(delayed_sessions.find(session_id)); };
  const auto must_yield = [&](uint64_t holder) {
    return blocked_changes_.contains({fid, holder}) || (!is_extension && file.delayed_extensions.contains(holder));
  };
  for (const uint64_t holder : holders) {
    while (handles.HasOutdatedPages(holder, fid) && !must_yield(holder) && GetNow() < deadline) {
      if (file.IsCrowded()) co_return false;
      co_await QueryHolder(holder, fid);
    }
  }
  co_return true;
}

// A running round may have had its answers before the change.
Task<> OutdatedPageWaiter::WaitForNextRound(Fid fid, TimePoint deadline) {
  File& file = files_.at(fid);
  const uint64_t round = file.requested_round = file.started_round + 1;
  if (file.rounds.GetTaskCount() == 0) file.rounds.Spawn(RunRounds(fid));
  while (file.finished_round < round && GetNow() < deadline) co_await file.round_finished.Wait(deadline);
}

// Each write to a part of a page makes its session outdated until the reply. If the writers waited for each other, they
// would return one at a time, and each would query all the others.
Task<> OutdatedPageWaiter::RunRounds(Fid fid) {
  File& file = files_.at(fid);
  while (file.started_round < file.requested_round) {
    ++file.started_round;
    TaskScope queries;
    for (const uint64_t holder : sessions_.GetHandles().GetOutdatedHolders(fid)) {
      if (file.change_counts.contains(holder)) continue;
      file.awaited_holders.insert(holder);
      queries.Spawn(QueryUntilCurrent(holder, fid));
    }
    const TimePoint deadline = GetNow() + kOutdatedPagesTimeout;
    while (!file.awaited_holders.empty() && GetNow() < deadline) co_await file.holders_removed.Wait(deadline);
    file.awaited_holders.clear();
    file.finished_round = file.started_round;
    file.round_finished.NotifyAll();
  }
}

Task<> OutdatedPageWaiter::QueryUntilCurrent(uint64_t holder, Fid fid) {
  File& file = files_.at(fid);
  while (file.awaited_holders.contains(holder) && sessions_.GetHandles().HasOutdatedPages(holder, fid))
    co_await QueryHolder(holder, fid);
  file.RemoveAwaitedHolder(holder);
}

// A session that does not answer stops counting as outdated.
Task<> OutdatedPageWaiter::QueryHolder(uint64_t holder, Fid fid) {
  if (co_await sessions_.QueryPages(holder, fid)) co_return;
  pb::PageState state;
  state.set_fid(fid);
  sessions_.GetHandles().RecordPageState(holder, state);
}

}  // namespace firn::meta
