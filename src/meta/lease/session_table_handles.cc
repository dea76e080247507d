// The part of SessionTable that queries handles, grants and recalls their write modes, and orders their writers.
#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/lease_terms.h"
#include "meta/lease/session_table.h"
#include "meta/state/lease_keys.h"

namespace firn::meta {
namespace {

// A read waits this long if the writer is slow. Otherwise the delay is the cluster's, and it waits until it fails.
constexpr Duration kSlowWriterTimeout = kRequestTimeout * 4 / 5;
constexpr Duration kSlowWriterContentTimeout = 2 * kSlowWriterTimeout;
// A healthy writer repeats a lost poll only after 0.8 s, whatever the session lease.
constexpr Duration kMinSilenceTimeout = 1s;
// On a congested link, TCP needs about this many round trips to deliver a poll that is lost twice.
constexpr int kSilentRoundTripCount = 16;
// A writer that is silent for this long may have died with the buffer that it has reported.
constexpr Duration kBufferReportTimeout = 2s;

constexpr int kMaxChangedRangeCount = 8;

using ChangedRange = std::pair<uint64_t, uint64_t>;  // Its first byte and its end.

// The bytes that `mutation` has changed in a file that now has `size` bytes, in ascending order.
std::vector<ChangedRange> ListChangedRanges(const pb::Mutation& mutation, uint64_t size) {
  std::vector<ChangedRange> ranges;
  const pb::CommitWrite& commit = mutation.commit_write();
  if (mutation.set_attributes().has_size()) {
    ranges.emplace_back(size, kMaxFileSize);
  } else if (mutation.has_allocate()) {
    ranges.emplace_back(mutation.allocate().offset(), mutation.allocate().offset() + mutation.allocate().length());
  } else if (!commit.has_compacted_layout_generation()) {
    for (const pb::Extent& extent : commit.extents())
      ranges.emplace_back(extent.offset(), extent.offset() + extent.length());
  }
  std::ranges::sort(ranges);
  if (commit.is_append() && !ranges.empty()) ranges = {{size - std::min(size, ranges.back().second), size}};
  return ranges;
}

void AddChangedRanges(const std::vector<ChangedRange>& ranges, pb::Revocation& revocation) {
  auto& changed = *revocation.mutable_changed_ranges();
  for (const auto [begin, end] : ranges) {
    const auto get_end = [](const pb::ByteRange& range) { return range.offset() + range.length(); };
    if (changed.empty() || (changed.size() < kMaxChangedRangeCount &&
                            (get_end(*changed.rbegin()) < begin || end < changed.rbegin()->offset()))) {
      changed.Add()->set_offset(begin);
    }
    pb::ByteRange& last = *changed.rbegin();
    const uint64_t last_end = std::max(get_end(last), end);
    last.set_offset(std::min(last.offset(), begin));
    last.set_length(last_end - last.offset());
  }
}

}  // namespace

void SessionTable::Session::QueryHandle(Fid fid) {
  queried_handles.insert(fid);
  NotifyPendingEvents();
}

void SessionTable::QueryHandles(Fid fid) {
  for (const uint64_t session_id : handles_.GetHolders(fid)) {
    if (Session* session = FindSession(session_id)) session->QueryHandle(fid);
  }
}

bool SessionTable::AreHoldersSilentSince(Fid fid, TimePoint time) {
  return std::ranges::all_of(handles_.GetHolders(fid), [&](uint64_t session_id) {
    const Session* session = FindSession(session_id);
    return session == nullptr || session->poll_end_time < time;
  });
}

// Other sessions may have opened the file while this one was silent.
void SessionTable::ReassertHandle(uint64_t session_id, const pb::Handle& handle) {
  const Fid fid = handle.fid();
  if (handle.write_mode() > GetMaxWriteMode(session_id, fid)) FindSession(session_id)->QueryHandle(fid);
  const bool is_replaced = handles_.FindOtherWriter(session_id, fid, pb::WRITE_SOLE) != 0;
  handles_.Open(session_id, fid, handle.sequence(),
                is_replaced ? std::min(handle.write_mode(), pb::WRITE_SHARED) : handle.write_mode(),
                handle.has_late_writes() || (is_replaced && handle.write_mode() >= pb::WRITE_SOLE));
  handles_.AddUses(session_id, fid, handle.use_bits());
  const pb::ByteRange& range = handle.reserved_range();
  handles_.ExtendWrite(session_id, fid,
                       {.number = handle.reservation(),
                        .begin = range.offset(),
                        .end = handle.has_reserved_range() ? range.offset() + range.length() : UINT64_MAX});
  // The response to a first part may be lost, and the handle then has no reservation.
  if (handle.write_mode() == pb::WRITE_SHARED)
    handles_.ExpectUnreservedPart(session_id, fid, GetNow() + kRecallTimeout);
  if (handle.write_mode() == pb::WRITE_EXCLUSIVE) AdoptMissedReads(session_id, fid);
  handles_.RecordStaleReader(session_id, fid);
  handles_.RecordPageHolder(session_id, fid);
}

// While a session has yet to poll, all commits of a file share one revocation. Otherwise N writers would get N each.
void SessionTable::RevokePages(Fid fid, const Requester& requester, const std::shared_ptr<PendingChange>& change) {
  const TimePoint now = GetNow();
  const pb::Attributes* file = requester.attributes;
  const auto size = file != nullptr && file->fid() == fid ? std::optional(file->size()) : std::nullopt;
  const bool is_commit = size && requester.mutation != nullptr && requester.mutation->has_commit_write();
  std::optional<std::vector<ChangedRange>> ranges;
  handles_.VisitPageHolders(requester.session_id, fid, size, [&](const HandleTable::PageHolder& holder) {
    Session* session = FindSession(holder.session_id);
    if (session == nullptr) return;
    HandleTable::PageRevocations& sent = holder.revocations;
    const bool has_pages = holder.has_new_pages || holder.has_old_size;
    if (session->record.client_id() == requester.origin.client_id()) {
      // It gets no revocation for its own change, so it keeps its pages until the next one.
      if (has_pages) handles_.RecordPageHolder(holder.session_id, fid);
      return;
    }
    if (!has_pages && !session->revocations.Contains(sent.drop_sequence)) {
      sent.drop_sequence = 0;
      return;
    }
    const bool is_awaited = !session->probes.IsSlow() && !session->IsPollLate(now);
    if (is_awaited) session->revocations.ExtendWait(now + session_lease_duration_ / 2);
    // A layout that was read after the earlier revocation needs one with a later sequence.
    pb::Revocation* message = session->revocations.Extend(is_commit && !holder.has_new_pages ? sent.commit_sequence : 0,
                                                          now + lease_duration_, is_awaited ? change : nullptr);
    RevocationQueue::Revocation revocation{.lease_expiry = now + lease_duration_};
    const bool is_new = message == nullptr;
    if (is_new) message = &revocation.message;
    if (size) {
      message->set_file_size(*size);
      message->set_data_version(file->data_version());
    }
    if (size && requester.mutation != nullptr && holder.is_writer) {
      if (!ranges) ranges = ListChangedRanges(*requester.mutation, *size);
      AddChangedRanges(*ranges, *message);
    }
    if (!is_new) return;
    *message->mutable_lease() = MakeInodeLease(fid, pb::LEASE_LAYOUT);
    if (is_awaited) revocation.changes = {change};
    const uint64_t sequence = session->revocations.Add(std::move(revocation), now);
    sent.commit_sequence = is_commit ? sequence : 0;
    sent.query_sequence = 0;
    if (holder.has_new_pages && holder.is_writer) sent.drop_sequence = sequence;
    session->NotifyPendingEvents();
  });
}

pb::WriteMode SessionTable::GetMaxWriteMode(uint64_t session_id, Fid fid) const {
  const bool is_cached = leases_.HasOtherHolder(session_id, fid, kContentBits, GetNow());
  // The record of a missed read must not apply to later writes.
  const bool must_commit = is_cached || !GetMissedReads(session_id, fid).IsEmpty();
  return std::min(handles_.GetMaxWriteMode(session_id, fid), must_commit ? pb::WRITE_SOLE : pb::WRITE_EXCLUSIVE);
}

HandleTable::Recall& SessionTable::QueryWriter(uint64_t writer_id, Fid fid, pb::WriteMode mode) {
  handles_.RecordPageHolder(writer_id, fid);  // Its writes have cached pages without a read of the layout.
  HandleTable::Recall& recall = handles_.StartRecall(writer_id, fid, mode);
  const TimePoint now = GetNow();
  if (now < recall.next_query_time) return recall;
  if (now > recall.next_query_time + kWriteModeDuration / 2) recall.start_time = now;  // No request has been waiting.
  recall.next_query_time = now + kQueryInterval;
  FindSession(writer_id)->QueryHandle(fid);
  return recall;
}

Task<bool> SessionTable::QueryPages(uint64_t session_id, Fid fid) {
  const TimePoint now = GetNow();
  Session* session = FindSession(session_id);
  if (session == nullptr || session->probes.IsSlow() || session->IsPollLate(now)) co_return false;
  const auto answer = std::make_shared<PendingChange>();
  session->revocations.ExtendWait(now + session_lease_duration_ / 2);
  HandleTable::PageRevocations* sent = handles_.FindPageRevocations(session_id, fid);
  uint64_t sequence = sent != nullptr ? sent->query_sequence : 0;
  if (session->revocations.Extend(sequence, now + lease_duration_, answer) == nullptr) {
    RevocationQueue::Revocation query{.lease_expiry = now + lease_duration_, .changes = {answer}};
    query.message.mutable_lease()->set_fid(fid);
    query.message.set_is_page_query(true);
    sequence = session->revocations.Add(std::move(query), now);
    if (sent != nullptr) sent->query_sequence = sequence;
    session->NotifyPendingEvents();
  }
  co_await PendingChange::WaitUntilVisible(answer);
  session = FindSession(session_id);
  co_return session != nullptr && !session->revocations.Contains(sequence);
}

bool SessionTable::StartRecall(uint64_t session_id, Fid fid) {
  const uint64_t writer_id = handles_.FindOtherWriter(session_id, fid, pb::WRITE_EXCLUSIVE);
  const Session* writer = FindSession(writer_id);
  if (writer == nullptr) return false;
  if (writer->IsSilentSince(GetNow() - kBufferReportTimeout) && handles_.FindBufferReport(session_id, fid) != nullptr)
    handles_.StartRecall(writer_id, fid, pb::WRITE_EXCLUSIVE).report.reset();
  if (writer->IsPollLate(GetNow())) return false;
  return GetNow() < QueryWriter(writer_id, fid, pb::WRITE_EXCLUSIVE).start_time + kQueryInterval;
}

Duration SessionTable::GetSilenceTimeout(const Session& session) const {
  // Distance alone loses no poll, so it must not extend the wait for a paused client.
  const bool is_congested = kSilentRoundTripCount * session.round_trips.GetQueueDelay() > kMinSilenceTimeout;
  const Duration link_timeout =
      is_congested ? std::min(kSilentRoundTripCount * session.round_trips.GetPeakTime(), kSlowWriterTimeout) : 0s;
  return std::max({session_lease_duration_, kMinSilenceTimeout, link_timeout});
}

bool SessionTable::HasUncommittedWriter(uint64_t session_id, Fid fid) {
  const Session* writer = FindSession(handles_.FindOtherWriter(session_id, fid, pb::WRITE_EXCLUSIVE));
  return writer != nullptr && !writer->IsSilentSince(GetNow() - GetSilenceTimeout(*writer));
}

std::optional<TimePoint> SessionTable::RecallWriteMode(uint64_t session_id, Fid fid, pb::WriteMode mode,
                                                       RecallCause cause) {
  const TimePoint now = GetNow();
  const bool keeps_content = mode == pb::WRITE_EXCLUSIVE;
  const uint64_t writer_id = handles_.FindOtherWriter(session_id, fid, mode);
  Session* writer = FindSession(writer_id);
  if (writer == nullptr) {
    const bool may_be_detached = !AreHandlesKnown() && handles_.GetWriteMode(session_id, fid) < pb::WRITE_SOLE;
    const TimePoint deadline = start_time_ + std::max(keeps_content ? session_lease_duration_ : 0s, kWriteModeDuration);
    return may_be_detached && now < deadline ? std::optional(deadline) : std::nullopt;
  }
  const Duration silence_timeout = std::max(GetSilenceTimeout(*writer), keeps_content ? 0s : kWriteModeDuration);
  HandleTable::Recall& recall = QueryWriter(writer_id, fid, mode);
  if (writer->IsSilentSince(now - kBufferReportTimeout)) recall.report.reset();
  // A query ends the writer's poll. Only a probe shows that its messages arrive, but late.
  if (keeps_content && writer->probe_sequence == 0) writer->SendProbe();
  if (keeps_content) writer->recall_time = std::min(writer->recall_time, now);
  if (writer->IsSilentSince(now - std::max(silence_timeout, kWriteModeDuration))) recall.start_time = now;
  if (!writer->IsSilentSince(now - silence_timeout) && !(keeps_content && writer->IsProbeOverdue(silence_timeout))) {
    recall.has_timed_out |= now >= recall.start_time + kRecallTimeout;
    const Duration read_timeout = cause == RecallCause::kContentRead ? kSlowWriterContentTimeout : kSlowWriterTimeout;
    if (writer->probes.IsSlow()) recall.slow_duration = std::max(recall.slow_duration, now - recall.start_time);
    // Once a change has overtaken the buffer, no report can give the attributes.
    const bool waits_as_change =
        cause == RecallCause::kChange || (cause == RecallCause::kAttributeRead && recall.rejects_reports);
    if (waits_as_change ? !recall.has_timed_out : recall.slow_duration < read_timeout) return recall.next_query_time;
  } else if (keeps_content && !writer->IsSilentSince(now - kWriteModeDuration)) {
    // The writer may have lost a long poll before its first write, so the time before the recall does not count.
    const TimePoint deadline = writer->recall_time + kMinSilenceTimeout;
    if (now < deadline) return std::min(deadline, recall.next_query_time);
  }
  if (keeps_content && !handles_.MayHaveStaleReaders(writer_id, fid)) {
    spdlog::warn(
        "a request for FID {:#x} goes on without the buffer of client {}: last contact {} ms ago, timeout {} ms", fid,
        writer->GetClientName(), ToMilliseconds(now - writer->last_contact), ToMilliseconds(silence_timeout));
  }
  if (keeps_content || writer->is_probably_dead) handles_.RecordStaleReader(writer_id, fid);
  return std::nullopt;
}

std::optional<TimePoint> SessionTable::CheckLateWriters(uint64_t session_id, Fid fid) {
  const TimePoint now = GetNow();
  const std::vector<uint64_t> writers = handles_.GetLateWriters(fid);
  if (std::ranges::count(writers, session_id) > 0) return std::nullopt;  // Two would wait for each other.
  const auto is_answering = [&](uint64_t writer_id) {
    const Session* writer = FindSession(writer_id);
    return writer != nullptr && !writer->IsSilentSince(now - kWriteModeDuration);
  };
  return std::ranges::any_of(writers, is_answering) ? std::optional(now + kQueryInterval) : std::nullopt;
}

// The next part of a write waits only for a write that is ahead of it, so no cycle forms.
std::optional<TimePoint> SessionTable::CheckReservations(uint64_t session_id, Fid fid,
                                                         const HandleTable::WriteReservation& change,
                                                         TimePoint start_time) {
  const HandleTable::WriteReservation own = handles_.GetWriteReservation(session_id, fid);
  if (own.number != 0 && (own.number != change.number || own.end == UINT64_MAX)) return std::nullopt;
  const TimePoint now = GetNow();
  for (const auto& [holder_id, number] : handles_.FindOverlappingWrites(fid, change)) {
    if (holder_id == session_id) continue;
    const Session* holder = FindSession(holder_id);
    if (holder != nullptr && now < start_time + kRecallTimeout && !holder->IsSilentSince(now - kWriteModeDuration))
      return now + kQueryInterval;
    handles_.InterruptWrite(holder_id, fid, number);
    handles_.ExpectUnreservedPart(holder_id, fid, now + GetSessionTimeout());
  }
  return std::nullopt;
}

// The mount of a requester sets its kernel's size by the reply.
std::optional<TimePoint> SessionTable::LockHiddenWriters(Fid fid, TimePoint start_time) {
  const TimePoint now = GetNow();
  if (now >= start_time + kRecallTimeout) return std::nullopt;
  Truncations& truncations = truncations_.at(fid);
  std::optional<TimePoint> retry_time;
  for (const uint64_t writer_id : handles_.GetHolders(fid)) {
    Session* writer = FindSession(writer_id);
    if (writer == nullptr || !writer->has_hidden_writers || handles_.GetWriteMode(writer_id, fid) == pb::WRITE_NONE ||
        truncations.requesters.contains(writer_id) || truncations.locked_writers.contains(writer_id) ||
        writer->IsSilentSince(now - kWriteModeDuration)) {
      continue;
    }
    TimePoint& query_time = truncations.next_query_times[writer_id];
    if (now >= query_time) {
      query_time = now + kQueryInterval;
      writer->truncated_files.insert(fid);
      writer->NotifyPendingEvents();
    }
    retry_time = query_time;
  }
  return retry_time;
}

void SessionTable::BeginTruncation(uint64_t session_id, Fid fid) { truncations_[fid].requesters.insert(session_id); }

void SessionTable::EndTruncation(uint64_t session_id, Fid fid) {
  auto& requesters = truncations_.at(fid).requesters;
  requesters.erase(requesters.find(session_id));
  if (!requesters.empty()) return;
  if (!truncations_.extract(fid).mapped().locked_writers.empty()) handles_.GetChangeNotifier().NotifyAll();
}

Task<> SessionTable::WaitForTruncation(uint64_t session_id, Fid fid) {
  const TimePoint deadline = GetNow() + kRecallTimeout;
  while (truncations_.contains(fid)) {
    auto& locked_writers = truncations_.at(fid).locked_writers;
    if (GetNow() >= deadline) {
      locked_writers.erase(session_id);
      break;
    }
    if (locked_writers.insert(session_id).second) handles_.GetChangeNotifier().NotifyAll();
    co_await handles_.GetChangeNotifier().Wait(deadline);
  }
}

}  // namespace firn::meta
