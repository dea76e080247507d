#include "meta/lease/session_table.h"

#include <algorithm>

#include "common/clock_drift.h"
#include "io/future.h"

namespace firn::meta {
namespace {

constexpr Duration kMinSessionTimeout = 30s;
constexpr Duration kRedeliveryInterval = 500ms;

// Polls get longer with the number of sessions, so that a shard answers about 250 a second without news. The price:
// clients notice a silent leader later, and the next one waits for their session leases to expire.
constexpr Duration kPollDurationPerSession = 4ms;

// A session that owes an acknowledgement for this long gets no further lease, so that a client that hears but cannot
// answer delays others for one lease duration at most.
constexpr Duration kOverdueAge = 1500ms;

// The requests that waited for the grace period resume in batches, each after the last has run. Otherwise the log's
// completions queue behind seconds of them, and all leaders of the process hand over as if the disk were stuck.
constexpr Duration kResumeInterval = 1ms;
constexpr size_t kResumeBatchSize = 128;

// How long a server must assume that a lease of `duration` is in use. The margin covers the granularity of timers.
Duration AddServerMargin(Duration duration) { return duration + 10ms; }

Duration ClampPollDuration(Duration duration) {
  return std::clamp(duration, kLongPollDuration, kMaxSessionPollDuration);
}

// After its own change to a directory, a client may go on using the names in it, or its knowledge of which are absent.
// So it must hear of the next change. Only the removal of an inode changes both bits.
uint32_t GetBitsKeptByRequester(const pb::Lease& changed) {
  constexpr uint32_t kBothBits = pb::LEASE_PERM | pb::LEASE_LIST;
  return (changed.bits() & kBothBits) == kBothBits ? 0 : kBothBits;
}

}  // namespace

SessionTable::SessionTable(uint64_t term, Duration lease_duration, Duration session_lease_duration,
                           const SessionStore& store)
    : term_(term),
      lease_duration_(lease_duration),
      session_lease_duration_(std::min(session_lease_duration, lease_duration)),
      grace_period_end_(GetNow() + AddServerMargin(session_lease_duration_)) {
  for (const auto& [session_id, stored] : store.GetSessions()) {
    Session& session = sessions_[session_id];
    session.record = stored.record;
    session.last_contact = GetNow();
  }
  detached_count_ = sessions_.size();
}

void SessionTable::AddSession(uint64_t session_id, const pb::SessionRecord& record) {
  if (!record.client_name().empty()) {
    for (auto& [other_id, other] : sessions_) {
      if (other.record.client_name() == record.client_name()) MarkProbablyDead(other);
    }
  }
  Session& session = sessions_[session_id];
  session.record = record;
  session.last_contact = GetNow();
  session.is_attached = true;
  session.is_probably_dead = true;  // The request may be a duplicate whose response nobody reads.
}

// Ends the session's poll, so that a client that is alive shows it by the next one.
void SessionTable::MarkProbablyDead(Session& session) {
  if (std::exchange(session.is_probably_dead, true)) return;
  session.last_contact = std::min(GetNow(), session.last_contact + session.poll_duration - kLongPollDuration);
  session.AnnounceNews();
}

void SessionTable::RemoveSession(uint64_t session_id) {
  const auto position = sessions_.find(session_id);
  if (position == sessions_.end()) return;
  Session& session = position->second;
  Attach(session);
  while (!session.revocations.empty()) FinishRevocation(session, session.revocations.begin()->first);
  handles_.CloseAll(session_id);
  leases_.RemoveSession(session_id, GetNow());
  sessions_.erase(position);
}

SessionTable::Session* SessionTable::FindSession(uint64_t session_id) {
  const auto session = sessions_.find(session_id);
  return session == sessions_.end() || session->second.is_expired ? nullptr : &session->second;
}

void SessionTable::Attach(Session& session) {
  if (!std::exchange(session.is_attached, true) && --detached_count_ == 0) all_attached_.NotifyAll();
}

bool SessionTable::Touch(const pb::SessionHeader& header) {
  Session* session = FindSession(header.session_id());
  if (session == nullptr) return false;
  session->last_contact = GetNow();
  session->is_probably_dead = false;
  if (header.term() == term_) {
    for (const uint64_t sequence : header.acknowledged_sequences()) FinishRevocation(*session, sequence);
  }
  return true;
}

Task<Result<pb::PollResponse>> SessionTable::Poll(const pb::PollRequest& request) {
  const uint64_t session_id = request.session().session_id();
  if (!Touch(request.session())) co_return pb::SESSION_EXPIRED;
  pb::PollResponse response;
  response.set_term(term_);
  response.set_next_wait_ms(
      ToMilliseconds(ClampPollDuration(static_cast<int64_t>(sessions_.size()) * kPollDurationPerSession)));
  if (request.session().term() != term_) co_return response;

  Session* session = FindSession(session_id);
  for (const pb::Handle& handle : request.open_handles()) handles_.Open(session_id, handle.fid(), handle.sequence());
  for (const pb::Handle& handle : request.closed_handles()) handles_.Close(session_id, handle);
  if (request.is_attach()) {
    Attach(*session);
    co_return response;
  }

  const uint64_t poll_number = ++session->poll_count;
  session->poll_wakeup.NotifyAll();
  session->poll_duration = ClampPollDuration(std::chrono::milliseconds(request.wait_ms()));
  const TimePoint deadline = GetNow() + session->poll_duration;
  while (!session->has_news && GetNow() < deadline) {
    co_await session->poll_wakeup.Wait(deadline);
    session = FindSession(session_id);
    if (session == nullptr) co_return pb::SESSION_EXPIRED;
    if (session->poll_count != poll_number) co_return response;
  }
  TakeNews(*session, response);
  co_return response;
}

void SessionTable::Session::AnnounceNews() {
  has_news = true;
  poll_wakeup.NotifyAll();
}

void SessionTable::TakeNews(Session& session, pb::PollResponse& response) {
  const TimePoint now = GetNow();
  for (auto& [sequence, revocation] : session.revocations) {
    if (revocation.next_delivery_time > now) continue;
    revocation.next_delivery_time = now + kRedeliveryInterval;
    *response.add_revocations() = revocation.message;
  }
  response.mutable_queried_handles()->Add(session.queried_handles.begin(), session.queried_handles.end());
  session.queried_handles.clear();
  session.has_news = false;
}

void SessionTable::Grant(const pb::SessionHeader& header, Duration wait_time, std::span<pb::Lease> offered,
                         pb::LeaseGrant& grant) {
  const Session* session = FindSession(header.session_id());
  if (session == nullptr) return;
  grant.set_term(term_);  // Also tells a client to attach whose poll is still with a silent leader.
  // Without wait_time, a shard that queues requests for a second would disable the caches that relieve it.
  grant.set_session_duration_ms(ToMilliseconds(ShortenByClockDrift(wait_time + session_lease_duration_)));
  if (!session->is_attached) return;
  const TimePoint now = GetNow();
  if (!session->revocations.empty() && now - session->revocations.begin()->second.issue_time > kOverdueAge) return;

  grant.set_revocation_sequence(session->last_sequence);
  grant.set_duration_ms(ToMilliseconds(ShortenByClockDrift(lease_duration_)));
  std::vector<std::shared_ptr<PendingChange>> changes;
  for (pb::Lease& lease : offered) {
    lease.set_bits(lease.bits() & header.requested_lease_bits());
    lease.set_bits(lease.bits() & ~barrier_.FindChanges(lease, changes));
    lease.set_bits(leases_.Add(header.session_id(), lease, now, now + AddServerMargin(lease_duration_)));
    if (lease.bits() != 0) *grant.add_leases() = std::move(lease);
  }
}

std::shared_ptr<PendingChange> SessionTable::Revoke(std::span<const pb::Lease> changed, std::span<const pb::Lease> read,
                                                    const Requester& requester) {
  const TimePoint now = GetNow();
  auto change = std::make_shared<PendingChange>();
  const Session* own_session = FindSession(requester.session_id);
  const uint64_t own_sequence_before = own_session != nullptr ? own_session->last_sequence : 0;

  for (const pb::Lease& lease : changed) {
    leases_.Revoke(lease, now, [&](uint64_t session_id, uint32_t bits, TimePoint expiry) -> uint32_t {
      if (session_id == requester.exempt_session_id) return bits;
      Session* session = FindSession(session_id);
      if (session == nullptr) return 0;  // It dropped its leases before it closed, or they ran out before it expired.
      PendingRevocation revocation{
          .issue_time = now, .lease_expiry = expiry, .is_in_reply = session == own_session, .change = change};
      *revocation.message.mutable_lease() = lease;
      revocation.message.mutable_lease()->set_bits(bits);
      const uint32_t kept_bits = session == own_session ? bits & GetBitsKeptByRequester(lease) : 0;
      revocation.message.set_kept_bits(kept_bits);
      AddRevocation(*session, std::move(revocation), requester);
      return kept_bits;
    });
  }

  if (own_session != nullptr && own_session->last_sequence != own_sequence_before) {
    change->SetExpediteCallback([this, session_id = requester.session_id, first = own_sequence_before + 1,
                                 last = own_session->last_sequence] { ExpediteRevocations(session_id, first, last); });
  }
  return barrier_.Add(change, changed, read) ? change : nullptr;
}

void SessionTable::AddRevocation(Session& session, PendingRevocation revocation, const Requester& requester) {
  revocation.message.set_sequence(++session.last_sequence);
  if (session.record.client_id() == requester.origin.client_id()) {
    revocation.message.set_own_request_id(requester.origin.request_id());
  }
  revocation.next_delivery_time = revocation.issue_time + (revocation.is_in_reply ? kRedeliveryInterval : 0ms);
  revocation.change->AddRevocation(revocation.is_in_reply);
  if (!revocation.is_in_reply) session.AnnounceNews();
  session.revocations.emplace(session.last_sequence, std::move(revocation));
  ++revocation_count_;
}

void SessionTable::ExpediteRevocations(uint64_t session_id, uint64_t first_sequence, uint64_t last_sequence) {
  Session* session = FindSession(session_id);
  if (session == nullptr) return;
  for (auto revocation = session->revocations.lower_bound(first_sequence);
       revocation != session->revocations.end() && revocation->first <= last_sequence; ++revocation) {
    revocation->second.next_delivery_time = GetNow();
    session->AnnounceNews();
  }
}

void SessionTable::AddOwnRevocations(uint64_t session_id, uint64_t request_id, pb::MutateResponse& response) {
  const auto session = sessions_.find(session_id);
  if (session == sessions_.end()) return;
  for (const auto& [sequence, revocation] : session->second.revocations) {
    if (revocation.message.own_request_id() == request_id) *response.add_revocations() = revocation.message;
  }
}

void SessionTable::FinishRevocation(Session& session, uint64_t sequence) {
  const auto revocation = session.revocations.find(sequence);
  if (revocation == session.revocations.end()) return;
  barrier_.FinishRevocation(revocation->second.change, revocation->second.is_in_reply);
  session.revocations.erase(revocation);
}

void SessionTable::QueryHandles(Fid fid) {
  for (const uint64_t session_id : handles_.GetHolders(fid)) {
    if (Session* session = FindSession(session_id)) {
      session->queried_handles.insert(fid);
      session->AnnounceNews();
    }
  }
}

std::vector<uint64_t> SessionTable::Expire() {
  const TimePoint now = GetNow();
  leases_.RemoveExpired(now);
  // Both timeouts exceed a lease, so a later leader need not wait for a session that has ended.
  const Duration short_timeout = AddServerMargin(lease_duration_) + kLongPollDuration;
  const Duration timeout = std::max(kMinSessionTimeout, 2 * lease_duration_);

  std::vector<uint64_t> expired_sessions;
  for (auto& [session_id, session] : sessions_) {
    std::vector<uint64_t> lapsed_sequences;
    for (const auto& [sequence, revocation] : session.revocations) {
      if (revocation.lease_expiry <= now) {
        lapsed_sequences.push_back(sequence);
      } else if (revocation.next_delivery_time <= now) {
        session.AnnounceNews();
      }
    }
    for (const uint64_t sequence : lapsed_sequences) FinishRevocation(session, sequence);

    if (!session.is_expired && now - session.last_contact > (session.is_probably_dead ? short_timeout : timeout)) {
      session.is_expired = true;
      expired_sessions.push_back(session_id);
    }
  }
  return expired_sessions;
}

Task<> SessionTable::WaitForGracePeriod() {
  if (IsGracePeriodOver()) co_return;
  if (waiter_count_++ % kResumeBatchSize == 0) waiter_batches_.push_back({.start_time = GetNow()});
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(ResumeWaiters());
  co_await waiter_batches_.back().resumed.Wait();
}

Task<> SessionTable::ResumeWaiters() {
  // It always suspends first, because the task that started it has yet to wait.
  do {
    co_await all_attached_.Wait(grace_period_end_);
  } while (!IsGracePeriodOver());
  while (!waiter_batches_.empty()) {
    waiter_batches_.pop_front();
    if (waiter_batches_.empty()) break;
    if (report_backlog_) report_backlog_(waiter_batches_.front().start_time);
    const Future<bool> has_resumed;
    EventLoop::GetCurrent().Post([has_resumed] { has_resumed.Set(true); });
    co_await has_resumed.Take();
    co_await Sleep(kResumeInterval);
  }
}

Task<bool> SessionTable::WaitUntilHandlesAreKnown(TimePoint deadline) {
  if (!AreHandlesKnown()) co_await all_attached_.Wait(deadline);
  co_return AreHandlesKnown();
}

bool SessionTable::AreAllSessionsPolling() const {
  const TimePoint cutoff = GetNow() - kLongPollDuration / 2;
  return detached_count_ == 0 && std::ranges::all_of(sessions_, [cutoff](const auto& item) {
           return item.second.last_contact + item.second.poll_duration > cutoff;
         });
}

void SessionTable::ReportStatus(pb::ShardStatus& status) const {
  status.set_leases_granted(leases_.GetLeaseCount());
  status.set_lease_limit(LeaseTable::kMaxLeaseCount);
  status.set_revocations_sent(revocation_count_);
  status.set_sessions(sessions_.size());
  status.set_open_handles(handles_.GetHandleCount());
}

}  // namespace firn::meta
