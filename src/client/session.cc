#include "client/session.h"

#include <absl/cleanup/cleanup.h>

#include "common/checksum.h"
#include "common/lease_terms.h"
#include "common/partitions.h"
#include "common/retry_delays.h"
#include "common/transient_errors.h"

namespace firn {
namespace {

// A paused leader holds a poll until this timeout, and the new leader waits for this session meanwhile.
constexpr Duration kPollMargin = 400ms;
// If a link's latency takes over half of that margin, a short queue would make polls time out. A repeat through a
// follower then needs a handshake, and arrives after the session has counted as silent.
constexpr Duration kHighLatencyPollMargin = 600ms;
constexpr int kMinLatePollCount = 2;
constexpr Duration kPollAttemptTimeout = kLongPollDuration + kPollMargin;
constexpr Duration kPollTimeout = 2 * kPollAttemptTimeout;
constexpr int kMaxOutstandingPolls = 8;

// A revocation that came with the response to a mutation is normally acknowledged by the next request. If another
// client waits for it, the shard delivers it again at once.
constexpr Duration kOwnAcknowledgementDelay = 200ms;

// After a read or an attach, the shard may ignore one filter as too early, and keeps that read with the next.
constexpr int kFiltersAfterRead = 3;

constexpr Duration kMaxFailFastGap = 100ms;
constexpr Duration kMaxFailFastDuration = 2s;
// A request with a short timeout can open the window too, and a starved host can miss one poll of a healthy shard.
constexpr Duration kMinFailFastSilence = kRequestTimeout * 4 / 5;

bool IsProbeOrAnnouncement(const pb::Revocation& revocation) {
  return (revocation.lease().bits() & ~pb::LEASE_NAMES) == 0;
}

// A CacheObserver knows no partitions.
pb::Lease GetObservedLease(pb::Lease lease) {
  lease.set_fid(GetDirectoryFid(lease.fid()));
  return lease;
}

}  // namespace

void FailFastWindow::Open() {
  end_ = GetNow() + kMaxFailFastGap;
  latest_end_ = GetNow() + kMaxFailFastDuration;
}

bool FailFastWindow::ExtendIfOpen() {
  if (GetNow() >= end_) return false;
  end_ = std::min(latest_end_, GetNow() + kMaxFailFastGap);
  return true;
}

Session::Session(SessionContext& context, ShardId shard)
    : context_(context), shard_(shard), cache_(context.options, context.config.lease_duration) {}

template <typename Request, typename Response>
Task<Result<Response>> Session::Call(Method<Request, Response> method, Request& request, TimePoint deadline,
                                     const Caller* caller) {
  const Usage usage(*this);
  constexpr bool kIsMutation = std::is_same_v<Request, pb::MutateRequest>;
  SendTimes send_times;
  [[maybe_unused]] AttemptStamper::Attempts attempts{.deadline = deadline};
  const auto record_attempt = [&] {
    send_times.latest = GetNow();
    if constexpr (kIsMutation) stamper_.StampAttempt(request, attempts);
  };
  const auto accept_response = [&](const Response& response) {
    if constexpr (kIsMutation) return stamper_.AcceptResponse(request, response, attempts);
    return true;
  };
  while (true) {
    if (caller != nullptr) *request.mutable_caller() = caller->GetLoadedCredentials();
    Status error;
    if (MustWait(kIsMutation, deadline)) error = co_await WaitUntilReady(kIsMutation, deadline);
    if (error.ok()) {
      BeginAttempt(*request.mutable_session());
      Result<Response> response =
          co_await context_.router.Call(shard_, method, request, deadline, ShardRouter::kDefaultAttemptTimeout,
                                        std::cref(record_attempt), std::cref(accept_response));
      if (response.ok()) {
        EndSilence();
        const uint64_t session_id = request.session().session_id();
        if constexpr (std::is_same_v<Response, pb::GetInodeResponse>)
          write_epoch_ = std::max(write_epoch_, response->write_epoch());
        if constexpr (kIsMutation) {
          RenewSessionLease(session_id, response->term(), send_times.latest, response->session_duration_ms());
        } else {
          cache_.Store(request, *response, AcceptGrant(session_id, *response->mutable_grant(), send_times));
        }
        co_return response;
      }
      error = response.status();
    }
    // The permissions may have changed since SessionPool::PrepareCredentials.
    if (caller != nullptr && caller->LoadGroupsIfDenied(error.code())) continue;
    // A stall of this process must not turn the short timeout of a prefetch into a long wait for the shard.
    const Duration wait_time = std::min(GetNow(), deadline) - send_times.first;
    if (!HandleFailure(request.session().session_id(), error, kIsMutation, wait_time)) co_return error;
  }
}

template Task<Result<pb::LookupResponse>> Session::Call(Method<pb::LookupRequest, pb::LookupResponse>,
                                                        pb::LookupRequest&, TimePoint, const Caller*);
template Task<Result<pb::GetInodeResponse>> Session::Call(Method<pb::GetInodeRequest, pb::GetInodeResponse>,
                                                          pb::GetInodeRequest&, TimePoint, const Caller*);
template Task<Result<pb::ReadDirectoryResponse>> Session::Call(
    Method<pb::ReadDirectoryRequest, pb::ReadDirectoryResponse>, pb::ReadDirectoryRequest&, TimePoint, const Caller*);

Task<Result<pb::MutateResponse>> Session::Mutate(pb::MutateRequest& request, uint64_t kernel_call_id,
                                                 TimePoint deadline) {
  const uint64_t request_id = ++context_.last_request_id;
  live_requests_[request_id] = request.mutation().create().handle_sequence();
  context_.kernel_call_ids[request_id] = kernel_call_id;
  const absl::Cleanup end_request = [&] {
    live_requests_.erase(request_id);
    context_.kernel_call_ids.erase(request_id);
  };
  request.set_request_id(request_id);
  request.set_lowest_live_request_id(live_requests_.begin()->first);

  Result<pb::MutateResponse> response = co_await Call(methods::kMutate, request, deadline);
  if (!response.ok()) co_return response;
  write_epoch_ = std::max(write_epoch_, response->write_epoch());
  positions_.AddPosition(response->position());
  max_inline_file_size_ = response->max_inline_file_size();
  LayoutWatch::NotifyFile(layout_watches_, response->attributes().fid());
  if (response->term() != term_ || request.session().session_id() != id_) co_return response;

  // The invalidations belong to the session, so that they are acknowledged even if this task is cancelled.
  const size_t unrelated_count = revocations_.GetTaskCount();
  for (const pb::Revocation& revocation : response->revocations()) {
    revocations_.Spawn(Revoke(revocation, kOwnAcknowledgementDelay));
  }
  if (kernel_call_id != 0 || revocations_.GetTaskCount() == unrelated_count) co_return response;
  for (const pb::Revocation& revocation : response->revocations()) {
    co_await context_.options.observer->InvalidateLease(GetObservedLease(revocation.lease()), /*kernel_call_id=*/0);
  }
  co_return response;
}

void Session::Start() {
  last_use_time_ = GetNow();
  if (!std::exchange(is_running_, true)) tasks_.Spawn(Run());
}

bool Session::MustWait(bool is_mutation, TimePoint deadline) const {
  return id_ == 0 || !is_running_ || silence_start_time_ != kNoDeadline || (is_mutation && MayHaveExpired()) ||
         GetNow() >= deadline;
}

Task<Status> Session::WaitUntilReady(bool is_mutation, TimePoint deadline) {
  if (!context_.router.HasShard(shard_)) FIRN_CO_RETURN_IF_ERROR(co_await context_.router.FindShard(shard_, deadline));
  if (!is_running_) context_.session_demanded.NotifyAll();
  Start();
  if (silence_start_time_ <= GetNow() - kMinFailFastSilence && deadline != kNoDeadline &&
      context_.fail_fast_window.ExtendIfOpen()) {
    co_return Status(pb::UNAVAILABLE, fmt::format("shard {} is out of reach", shard_));
  }
  // In an expired session, an attempt that gets no response would leave the outcome of a mutation unknown.
  while ((id_ == 0 || (is_mutation && MayHaveExpired())) && GetNow() < deadline) co_await contacted_.Wait(deadline);
  if (GetNow() >= deadline) co_return Status(pb::UNAVAILABLE, fmt::format("no time left to call shard {}", shard_));
  co_return Status();
}

void Session::BeginAttempt(pb::SessionHeader& header) {
  last_use_time_ = GetNow();
  FillHeader(header);
  required_filter_count_ = kFiltersAfterRead;
}

bool Session::MayHaveExpired() const { return GetNow() >= contact_time_ + ShortenByClockDrift(kMinSessionTimeout); }

void Session::RecordContact(TimePoint send_time) {
  contact_time_ = std::max(contact_time_, send_time);
  contacted_.NotifyAll();
}

void Session::EndSilence() {
  if (std::exchange(silence_start_time_, kNoDeadline) != kNoDeadline) context_.recovery_time = GetNow();
}

bool Session::HandleFailure(uint64_t session_id, Status& error, bool is_mutation, Duration wait_time) {
  if (error.code() == pb::SESSION_EXPIRED) {
    MarkExpired(session_id);
    if (!is_mutation || error.detail() == 0) return true;
    error = Status(pb::TIMED_OUT, fmt::format("the session with shard {} expired during a request", shard_));
  } else if (IsTransient(error.code())) {
    if (wait_time >= kMaxFailFastDuration) context_.fail_fast_window.Open();
    if (!is_mutation) error = Status(pb::UNAVAILABLE, error.message());
  }
  return false;
}

bool Session::RenewSessionLease(uint64_t session_id, uint64_t term, TimePoint send_time, uint64_t duration_ms) {
  ObserveTerm(term);
  if (session_id == id_) RecordContact(send_time);
  if (session_id != id_ || term != term_ || term_ != announced_term_) return false;
  cache_.RenewSessionLease(send_time + std::chrono::milliseconds(duration_ms));
  return true;
}

TimePoint Session::AcceptGrant(uint64_t session_id, pb::LeaseGrant& grant, SendTimes send_times) {
  if (!RenewSessionLease(session_id, grant.term(), send_times.latest, grant.session_duration_ms()))
    grant.clear_leases();
  cache_.RemoveRevokedLeases(grant, send_times.first);
  // Without a lease on the attributes, the kernel asks for them before each cached read, which can then fail.
  for (pb::Lease& lease : *grant.mutable_leases()) {
    if (HasLostLocks(lease.fid())) lease.set_bits(lease.bits() & ~pb::LEASE_ATTR);
    if (IsHiddenPartition(lease.fid())) split_directory_shards_.insert(GetShard(GetDirectoryFid(lease.fid())));
  }
  return send_times.first + std::chrono::milliseconds(grant.duration_ms());
}

bool Session::HasLostLocks(Fid fid) const {
  const auto lock_session = context_.lock_session_ids.find(fid);
  return lock_session != context_.lock_session_ids.end() && lock_session->second != id_;
}

void Session::FillHeader(pb::SessionHeader& header) {
  header.set_session_id(id_);
  header.set_term(term_);
  header.set_has_hidden_writers(static_cast<bool>(context_.report_truncation));
  header.mutable_acknowledged_sequences()->Assign(acknowledged_sequences_.begin(), acknowledged_sequences_.end());
  acknowledged_sequences_.clear();
  for (pb::PageState& state : std::exchange(page_states_, {})) *header.add_page_states() = std::move(state);
}

void Session::ObserveTerm(uint64_t term) {
  if (term <= announced_term_) return;
  announced_term_ = term;
  state_changed_.NotifyAll();
}

void Session::MarkExpired(uint64_t session_id) {
  if (session_id != id_) return;
  id_ = term_ = 0;
  has_expired_ = true;
  cache_.Clear();
  state_changed_.NotifyAll();
}

void Session::ReleaseHandle(Fid fid) {
  handles_.Release(fid);
  if (handles_.HasUrgentCloses()) state_changed_.NotifyAll();
}

void Session::EndReservation(Fid fid, uint64_t reservation) {
  handles_.EndReservation(fid, reservation);
  state_changed_.NotifyAll();
}

void Session::RecordBufferedWrite() {
  short_polls_end_time_ = GetNow() + kMaxSessionPollDuration;
  if (IsPollTooLong()) state_changed_.NotifyAll();
}

void Session::RecordWritableFile(Fid fid) {
  handles_.RecordWritableFile(fid);
  if (IsPollTooLong()) state_changed_.NotifyAll();
}

void Session::ReportKnownInodes(const FidFilter& filter) {
  const uint64_t hash = ComputeHash(filter.GetBytes());
  if (std::exchange(filter_hash_, hash) == hash && required_filter_count_ == 0) return;
  required_filter_count_ = std::max(required_filter_count_ - 1, 0);
  unsent_filter_.emplace().set_bits(filter.GetBytes());
  *unsent_filter_->mutable_time() = leader_clock_.ConvertTime(GetNow());
}

Duration Session::GetPollDuration() const {
  if (GetNow() < short_polls_end_time_ || MayHaveExpired()) return kMinPollDuration;
  return handles_.HasWritableFile() ? kLongPollDuration : poll_duration_;
}

Duration Session::GetPollMargin() const {
  return late_poll_count_ >= kMinLatePollCount ? kHighLatencyPollMargin : kPollMargin;
}

bool Session::IsPollTooLong() const {
  // A long poll may have been lost with a recall, and its repeat would then come after that recall's timeout.
  if (GetNow() < short_polls_end_time_ && !is_poll_short_) return true;
  const bool needs_short_polls = GetNow() < short_polls_end_time_ || handles_.HasWritableFile();
  return needs_short_polls && poll_timeout_time_ > GetNow() + GetPollDuration() + GetPollMargin();
}

Task<> Session::ReportPendingUnlock(Fid fid) {
  const auto schedule_poll = [this] {
    have_pending_unlocks_changed_ = true;
    state_changed_.NotifyAll();
  };
  pending_unlocks_.insert(fid);
  schedule_poll();
  const absl::Cleanup remove = [&] {
    pending_unlocks_.erase(pending_unlocks_.find(fid));
    schedule_poll();
  };
  Notifier never_notified;
  co_await never_notified.Wait();
}

Task<> Session::Run() {
  while (!IsIdle() || id_ != 0) {
    if (IsIdle()) {
      co_await Close();
    } else if (id_ == 0) {
      co_await Open();
    } else if (term_ != announced_term_) {
      co_await Attach();
    } else {
      if (acknowledged_sequences_.empty()) next_poll_time_ = kNoDeadline;
      const bool can_poll = poll_count_ < kMaxOutstandingPolls;
      const bool is_urgent = handles_.HasUrgentCloses() || have_pending_unlocks_changed_ || IsPollTooLong();
      if (poll_count_ == 0 || (can_poll && (next_poll_time_ <= GetNow() || is_urgent))) {
        pb::PollRequest request = MakePollRequest();
        handles_.MoveClosesTo(request);
        cache_.GetSubscriptions().MoveCancellationsTo(request);
        polls_.Spawn(Poll(std::move(request)));
      } else {
        co_await state_changed_.Wait(can_poll ? next_poll_time_ : kNoDeadline);
      }
    }
  }
  is_running_ = false;
}

bool Session::IsIdle() const {
  return call_count_ == 0 && handles_.IsEmpty() && GetNow() - last_use_time_ >= context_.options.idle_session_timeout;
}

Task<> Session::Open() {
  polls_.CancelAll();
  pb::OpenSessionRequest request;
  request.set_client_id(context_.client_id);
  request.set_client_name(context_.options.name);
  request.set_client_scope(context_.options.scope);
  request.set_highest_feature_level(GetHighestFeatureLevel());
  if (open_request_id_ == 0) open_request_id_ = ++context_.last_request_id;
  request.set_request_id(open_request_id_);
  const TimePoint send_time = GetNow();
  const auto response =
      co_await context_.router.Call(shard_, methods::kOpenSession, request,
                                    GetNow() + kPollTimeout + context_.router.GetExtraTimeout(), kPollAttemptTimeout);
  if (!response.ok()) {
    silence_start_time_ = std::min(silence_start_time_, send_time);
    co_await Sleep(kForegroundRetryDelay);
    co_return;
  }
  EndSilence();
  leader_clock_.AddSample(response->leader_time());
  // The shard thus measures the round trip before the first upload can fill the link.
  unechoed_time_ = response->leader_time();
  poll_response_time_ = GetNow();
  id_ = response->session_id();
  open_request_id_ = 0;
  announced_term_ = std::max(announced_term_, response->term());
  acknowledged_sequences_.clear();
  // The successor of an expired session attaches, to reassert its handles. A repeat may be from an earlier term.
  term_ = std::exchange(has_expired_, false) || response->is_repeat() ? 0 : response->term();
  RecordContact(send_time);
}

Task<> Session::Shutdown() {
  tasks_.CancelAll();
  is_running_ = false;
  has_expired_ = true;
  return Close();
}

Task<> Session::Close() {
  if (id_ == 0) co_return;
  positions_.StartReports();
  pb::CloseSessionRequest request;
  request.set_session_id(std::exchange(id_, 0));
  co_await DropLeases();
  // If this fails, the session expires by itself.
  std::ignore = co_await context_.router.Call(shard_, methods::kCloseSession, request, GetNow() + kPollTimeout);
}

Task<> Session::DropLeases() {
  term_ = 0;
  polls_.CancelAll();
  cache_.Clear();
  acknowledged_sequences_.clear();
  if (context_.options.observer == nullptr) co_return;
  TaskScope invalidations;
  for (const ShardId shard : std::exchange(split_directory_shards_, {}))
    invalidations.Spawn(context_.options.observer->InvalidateShard(shard));
  co_await context_.options.observer->InvalidateShard(shard_);
  co_await invalidations.WaitUntilAtMost(0);
}

Task<> Session::Attach() {
  positions_.StartReports();
  co_await DropLeases();
  if (id_ == 0) co_return;
  term_ = announced_term_;
  reports_succession_ = is_successor_;
  pb::PollRequest request = MakePollRequest();
  request.set_is_attach(true);
  required_filter_count_ = kFiltersAfterRead;
  handles_.ListOpenHandles(request);
  for (const auto& [request_id, handle_sequence] : live_requests_) {
    if (handle_sequence == 0) continue;
    pb::PollRequest::PendingCreate& create = *request.add_pending_creates();
    create.set_request_id(request_id);
    create.set_handle_sequence(handle_sequence);
  }
  co_await Poll(std::move(request));
  for (const auto& [fid, watch] : layout_watches_) watch->Notify();
  if (context_.options.observer != nullptr) context_.options.observer->RecordAttach(shard_);
}

pb::PollRequest Session::MakePollRequest() {
  pb::PollRequest request;
  FillHeader(*request.mutable_session());
  if (std::exchange(reports_succession_, false)) request.set_successor_feature_level(GetHighestFeatureLevel());
  request.mutable_pending_unlocks()->Assign(pending_unlocks_.begin(), pending_unlocks_.end());
  have_pending_unlocks_changed_ = false;
  if (std::optional<pb::LeaderTime> time = std::exchange(unechoed_time_, std::nullopt)) {
    time->set_time_ns(time->time_ns() + (GetNow() - poll_response_time_).count());
    *request.mutable_echoed_time() = std::move(*time);
  }
  if (context_.options.observer == nullptr) unsent_filter_.emplace();
  if (unsent_filter_) *request.mutable_known_inodes() = *std::exchange(unsent_filter_, std::nullopt);
  for (auto& [fid, report] : std::exchange(buffer_reports_, {})) *request.add_buffer_reports() = std::move(report);
  return request;
}

Task<> Session::Poll(pb::PollRequest request) {
  ++poll_count_;
  const absl::Cleanup end_poll = [this] {
    --poll_count_;
    state_changed_.NotifyAll();
  };
  const auto is_current = [&] { return request.session().session_id() == id_ && term_ == announced_term_; };
  bool is_retry = false;
  const auto report_on_retry = [&] {
    if (!std::exchange(is_retry, true)) return;
    request.clear_echoed_time();
    positions_.ReportSession(request.session().session_id());
  };
  while (is_current()) {
    const Duration duration = GetPollDuration();
    request.set_wait_ms(ToMilliseconds(duration));
    const Duration timeout = duration + GetPollMargin();
    poll_timeout_time_ = GetNow() + timeout;
    is_poll_short_ = duration == kMinPollDuration;
    const TimePoint deadline = GetNow() + timeout + kPollAttemptTimeout + context_.router.GetExtraTimeout();
    const TimePoint send_time = poll_send_time_ = GetNow();
    auto response = co_await context_.router.Call(shard_, methods::kPoll, request, deadline, timeout, report_on_retry);
    if (response.ok()) positions_.CancelSessionReport();
    if (response.code() == pb::SESSION_EXPIRED) {
      MarkExpired(request.session().session_id());
    } else if (!response.ok() || response->term() < term_) {  // A deposed leader may still answer.
      silence_start_time_ = std::min(silence_start_time_, send_time);
      poll_duration_ = kLongPollDuration;  // Keeps the search for a leader fast.
      co_await Sleep(kForegroundRetryDelay);
    } else {
      EndSilence();
      // Only an event or a later poll ends a poll before `duration`.
      if (GetNow() - send_time > duration + kPollMargin / 2) {
        if (GetNow() - send_time < timeout) late_poll_count_ = std::min(late_poll_count_ + 1, kMinLatePollCount);
      } else if (poll_count_ == 1 && response->revocations().empty() && response->queried_handles().empty()) {
        late_poll_count_ = 0;
      }
      poll_duration_ = std::clamp<Duration>(std::chrono::milliseconds(response->next_wait_ms()), kLongPollDuration,
                                            kMaxSessionPollDuration);
      leader_clock_.AddSample(response->leader_time());
      unechoed_time_ = response->leader_time();
      poll_response_time_ = GetNow();
      if (request.session().session_id() == id_) RecordContact(send_time);
      ObserveTerm(response->term());
      generation_ = std::max(generation_, response->generation());
      if (response->use_resolution_ms() != 0 && context_.options.observer != nullptr)
        context_.options.observer->ReportUses(std::chrono::milliseconds(response->use_resolution_ms()));
      if (!is_current()) break;
      for (const pb::Revocation& revocation : response->revocations()) revocations_.Spawn(Revoke(revocation, 0s));
      for (const Fid fid : response->queried_handles()) {
        handles_.Query(fid);
        if (context_.report_query) context_.report_query(fid);
      }
      for (const Fid fid : response->truncated_files()) {
        if (context_.report_truncation) context_.report_truncation(fid);
      }
      if (response->revocations().empty()) cache_.EvictExpired();
      break;
    }
  }
}

Task<> Session::Revoke(pb::Revocation revocation, Duration acknowledgement_delay) {
  const uint64_t session_id = id_;
  const uint64_t term = term_;
  cache_.Revoke(revocation);
  CacheObserver* observer = context_.options.observer;
  const Fid fid = revocation.lease().fid();
  if ((revocation.lease().bits() & pb::LEASE_LAYOUT) != 0) LayoutWatch::NotifyFile(layout_watches_, fid);
  const FileVersion version = {revocation.file_size(), revocation.data_version()};
  pb::PageState page_state;
  if (observer != nullptr && revocation.lease().bits() == pb::LEASE_OWNER) {
    co_await observer->RefreshOwner(revocation.lease().fid());
  } else if (observer != nullptr && revocation.is_page_query()) {
    page_state = co_await observer->WaitForContent(fid);
  } else if (observer != nullptr && !IsProbeOrAnnouncement(revocation)) {
    if ((revocation.lease().bits() & pb::LEASE_LAYOUT) != 0 && revocation.own_request_id() == 0) {
      std::vector<pb::ByteRange> ranges(revocation.changed_ranges().begin(), revocation.changed_ranges().end());
      page_state = co_await observer->InvalidateContent(fid, version, std::move(ranges));
    }
    const auto call = context_.kernel_call_ids.find(revocation.own_request_id());
    co_await observer->InvalidateLease(GetObservedLease(std::move(*revocation.mutable_lease())),
                                       call == context_.kernel_call_ids.end() ? 0 : call->second);
  }
  if (session_id != id_ || term != term_) co_return;
  page_state.set_fid(fid);
  if (page_state.has_pages() || page_state.is_outdated() || revocation.is_page_query())
    page_states_.push_back(std::move(page_state));
  acknowledged_sequences_.push_back(revocation.sequence());
  SchedulePoll(acknowledgement_delay);
}

void Session::SchedulePoll(Duration delay) {
  const TimePoint poll_time = GetNow() + delay;
  if (acknowledged_sequences_.size() > 1 && poll_time >= next_poll_time_) return;
  next_poll_time_ = poll_time;
  state_changed_.NotifyAll();
}

}  // namespace firn
