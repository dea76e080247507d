#include "storage/scrub_schedule.h"

#include <algorithm>

#include "common/coding.h"

namespace firn {
namespace {

constexpr std::string_view kScheduleKey = "S";
// Fractions of the period.
constexpr double kMaxPassPause = 0.05;
constexpr double kTargetDuration = 0.8;
constexpr double kLagTolerance = 0.1;  // A pass that has not begun after this is late.

Duration Scale(Duration duration, double factor) { return std::chrono::duration_cast<Duration>(duration * factor); }

}  // namespace

ScrubSchedule::ScrubSchedule(KeyValueStore& store, Duration period) : store_(store), period_(period) {
  const std::optional<std::string> record = store_.Get(kScheduleKey);
  if (!record) {
    Save();
    return;
  }
  std::string_view bytes = *record;
  start_time_ = static_cast<WallTime>(ConsumeBigEndian<uint64_t>(bytes));
  progress_ = ConsumeBigEndian<uint64_t>(bytes);
}

void ScrubSchedule::AddProgress(uint64_t work) {
  progress_ += work;
  start_time_ = std::min(start_time_, GetWallTime());  // The clock may have been ahead.
  Save();
}

void ScrubSchedule::FinishPass() {
  start_time_ = GetWallTime();
  progress_ = 0;
  Save();
}

Duration ScrubSchedule::LimitPassPause(Duration pause) const { return std::min(pause, Scale(period_, kMaxPassPause)); }

Duration ScrubSchedule::GetSlack(uint64_t total_work) const {
  return std::max(Scale(period_, kMaxPassPause + kTargetDuration * GetFraction(total_work)) - GetElapsedTime(),
                  Duration(0));
}

double ScrubSchedule::GetTargetRate(uint64_t total_work) const {
  return static_cast<double>(total_work) / std::chrono::duration<double>(period_ * kTargetDuration).count();
}

Duration ScrubSchedule::GetLag(uint64_t total_work) const {
  if (total_work == 0) return 0s;
  const Duration allowed_time = Scale(period_, kLagTolerance + (1 - kLagTolerance) * GetFraction(total_work));
  return std::max(GetElapsedTime() - allowed_time, Duration(0));
}

Duration ScrubSchedule::GetElapsedTime() const { return std::max(Duration(GetWallTime() - start_time_), Duration(0)); }

double ScrubSchedule::GetFraction(uint64_t total_work) const {
  return progress_ >= total_work ? 1 : static_cast<double>(progress_) / static_cast<double>(total_work);
}

void ScrubSchedule::Save() {
  std::string record;
  AppendBigEndian(record, static_cast<uint64_t>(start_time_));
  AppendBigEndian(record, progress_);
  WriteBatch batch;
  batch.Put(std::string(kScheduleKey), std::move(record));
  store_.Write(batch);
}

}  // namespace firn
