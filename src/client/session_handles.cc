#include "client/session_handles.h"

#include "common/clock_drift.h"
#include "common/lease_terms.h"
#include "common/limits.h"

namespace firn {
namespace {

constexpr size_t kCloseBatchSize = 512;

}  // namespace

void SessionHandles::Handle::ReportUses(Fid fid, pb::Handle& report) {
  report.set_fid(fid);
  report.set_sequence(sequence);
  for (const pb::HandleUse use : {pb::USE_WRITE, pb::USE_EXECUTE}) {
    if (use_counts.at(use) != 0) report.set_use_bits(report.use_bits() | use);
  }
  registered_use_bits &= report.use_bits();
}

void SessionHandles::Acquire(Fid fid) {
  if (handles_[fid].reference_count++ == 0) closed_fids_.erase(fid);
}

void SessionHandles::Release(Fid fid) {
  Handle& handle = handles_.at(fid);
  if (--handle.reference_count > 0) return;
  writable_fids_.erase(fid);
  if (handle.sequence == 0) {
    handles_.erase(fid);
    return;
  }
  closed_fids_.insert(fid);
  has_urgent_close_ |= handle.is_queried || handle.write_mode == pb::WRITE_SHARED;
}

// If this client falls silent, the shard refuses writes for an execution whose end it has not heard of.
void SessionHandles::EndUse(Fid fid, pb::HandleUse use) {
  if (--handles_.at(fid).use_counts.at(use) == 0 && use == pb::USE_EXECUTE) queried_fids_.insert(fid);
}

uint64_t SessionHandles::BeginRegistration(Fid fid) {
  Adopt(fid, ++last_sequence_);
  return last_sequence_;
}

void SessionHandles::SetWriteMode(Fid fid, pb::WriteMode write_mode, TimePoint request_time) {
  Handle& handle = handles_.at(fid);
  handle.write_mode = write_mode;
  handle.write_mode_expiry = request_time + ShortenByClockDrift(kWriteModeDuration);
}

uint64_t SessionHandles::BeginCreate() {
  create_sequences_.insert(++last_sequence_);
  return last_sequence_;
}

void SessionHandles::Adopt(Fid fid, uint64_t sequence) {
  Handle& handle = handles_.at(fid);
  handle.sequence = std::max(handle.sequence, sequence);
  handle.first_sequence = std::min(handle.first_sequence, sequence);
}

void SessionHandles::ConfirmReservation(Fid fid, uint64_t reservation, uint64_t begin, uint64_t end) {
  Handle& handle = handles_.at(fid);
  if (std::exchange(handle.reservation, reservation) != reservation) handle.reserved_begin = begin;
  handle.reserved_end = end;
}

void SessionHandles::EndReservation(Fid fid, uint64_t reservation) {
  const auto handle = handles_.find(fid);
  if (handle != handles_.end() && handle->second.reservation <= reservation) handle->second.reservation = 0;
  ended_reservations_[fid] = reservation;
  has_urgent_close_ = true;
}

void SessionHandles::Query(Fid fid) {
  Handle& handle = handles_[fid];
  handle.is_queried = true;
  // An unknown handle may be that of a create whose response is on its way, and the close must not remove that one.
  const uint64_t settled_sequence = create_sequences_.empty() ? last_sequence_ : *create_sequences_.begin() - 1;
  if (handle.sequence == 0) handle.sequence = settled_sequence;
  if (handle.reference_count == 0) {
    closed_fids_.insert(fid);
    has_urgent_close_ = true;
    return;
  }
  queried_fids_.insert(fid);
  // A cancelled create leaves this client as the sole writer of a file that it may since have opened for reading.
  const uint64_t earlier_sequence = std::min(settled_sequence, handle.first_sequence - 1);
  if (handle.write_mode != pb::WRITE_NONE || earlier_sequence <= handle.closed_sequence) return;
  handle.closed_sequence = earlier_sequence;
  pb::Handle& closed = earlier_closes_.emplace_back();
  closed.set_fid(fid);
  closed.set_sequence(earlier_sequence);
  has_urgent_close_ = true;
}

bool SessionHandles::HasUrgentCloses() const { return has_urgent_close_ || closed_fids_.size() >= kCloseBatchSize; }

void SessionHandles::MoveClosesTo(pb::PollRequest& request) {
  for (const Fid fid : std::exchange(queried_fids_, {})) {
    if (const auto handle = handles_.find(fid); handle != handles_.end() && handle->second.reference_count != 0)
      handle->second.ReportUses(fid, *request.add_remaining_uses());
  }
  for (const auto& [fid, reservation] : std::exchange(ended_reservations_, {})) {
    pb::Handle& ended = *request.add_ended_reservations();
    ended.set_fid(fid);
    ended.set_reservation(reservation);
  }
  for (; !earlier_closes_.empty() && request.closed_handles_size() < kMaxBatchSize; earlier_closes_.pop_back()) {
    *request.add_closed_handles() = earlier_closes_.back();
  }
  while (!closed_fids_.empty() && request.closed_handles_size() < kMaxBatchSize) {
    const auto node = handles_.extract(*closed_fids_.begin());
    closed_fids_.erase(closed_fids_.begin());
    pb::Handle& closed = *request.add_closed_handles();
    closed.set_fid(node.key());
    closed.set_sequence(node.mapped().sequence);
  }
  if (closed_fids_.empty() && earlier_closes_.empty()) has_urgent_close_ = false;
}

void SessionHandles::ListOpenHandles(pb::PollRequest& request) {
  for (auto& [fid, handle] : handles_) {
    if (handle.reference_count == 0) {
      handle.is_registered = false;
      handle.registered_use_bits = 0;
      handle.write_mode = pb::WRITE_NONE;
    } else if (handle.sequence != 0) {
      pb::Handle& open = *request.add_open_handles();
      handle.ReportUses(fid, open);
      open.set_write_mode(handle.write_mode);
      open.set_reservation(handle.reservation);
      if (handle.reservation != 0) {
        open.mutable_reserved_range()->set_offset(handle.reserved_begin);
        open.mutable_reserved_range()->set_length(handle.reserved_end - handle.reserved_begin);
      }
      open.set_has_late_writes(handle.has_late_writes);
    }
  }
}

}  // namespace firn
