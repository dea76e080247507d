#include "meta/server/write_admission.h"

#include <absl/cleanup/cleanup.h>

#include "common/limits.h"

namespace firn::meta {
namespace {

constexpr Duration kRefusalLifetime = 500ms;  // Exceeds the interval at which a client repeats a commit.
constexpr Duration kWriterWindow = 3s;
// Exceeds the time in which an idle shard returns its share. After it, a commit that fits by the reported usage passes.
constexpr Duration kWriteLimitTimeout = 2s;

}  // namespace

Task<ErrorCode> WriteAdmission::Reserve(uint64_t session_id, uint64_t byte_count,
                                        std::optional<Reservation>& output_reservation) {
  writer_sessions_.insert(session_id);
  if (capacity_ == 0) co_return pb::OK;
  for (const TimePoint deadline = GetNow() + kWriteLimitTimeout;;) {
    if (const ErrorCode error = CheckCapacity(byte_count); error != pb::OK) co_return error;
    if (!write_limit_ || byte_count == 0 || GetNow() >= deadline) break;
    if (get_used_bytes_() + reserved_bytes_ + byte_count <= *write_limit_) break;
    const auto position = waiting_sizes_.insert(waiting_sizes_.end(), byte_count);
    const absl::Cleanup end_wait = [&] { waiting_sizes_.erase(position); };
    report_needed_.NotifyAll();
    co_await response_received_.Wait(deadline);
  }
  output_reservation.emplace(*this, byte_count);
  co_return pb::OK;
}

ErrorCode WriteAdmission::CheckCapacity(uint64_t byte_count) {
  const uint64_t required_bytes = directive_.other_used_bytes() + get_used_bytes_() + byte_count;
  if (required_bytes + reserved_bytes_ <= capacity_) return pb::OK;
  // The reserved commits may only overwrite data, or fail.
  if (required_bytes <= capacity_) return pb::SPACE_PENDING;
  if (byte_count > capacity_) return pb::NO_SPACE;
  refused_bytes_ = std::max(refused_bytes_, byte_count);
  refusal_expiry_ = GetNow() + kRefusalLifetime;
  report_needed_.NotifyAll();
  return CanFreeSpace() ? pb::SPACE_PENDING : pb::NO_SPACE;
}

void WriteAdmission::FillReport(pb::SpaceReport& report) {
  if (GetNow() >= writer_window_start_ + kWriterWindow) {
    previous_writer_count_ = std::exchange(writer_sessions_, {}).size();
    writer_window_start_ = GetNow();
  }
  report.set_writer_count(std::max(previous_writer_count_, writer_sessions_.size()));
  if (GetNow() >= refusal_expiry_) refused_bytes_ = 0;
  report.set_refused_write_bytes(refused_bytes_);
  report.set_write_limit(write_limit_.value_or(0));
  report.set_pending_write_bytes(reserved_bytes_);
  for (const uint64_t size : waiting_sizes_) {
    if (report.waiting_write_sizes_size() < kMaxBatchSize) report.add_waiting_write_sizes(size);
  }
}

void WriteAdmission::HandleResponse(bool is_answered) {
  has_returned_space_ = is_answered && write_limit_ > directive_.write_limit() + capacity_ / 1000;
  write_limit_ = is_answered ? std::optional(directive_.write_limit()) : std::nullopt;
  response_received_.NotifyAll();
}

}  // namespace firn::meta
