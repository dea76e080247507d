#pragma once

#include "io/event_loop.h"
#include "io/key_value_store.h"

namespace firn {

// Paces a scrubber so that each pass ends within `period`. The start and the progress of a pass are stored, and the
// time that the node is down counts. Work has any unit; `total_work` is that of a whole pass, and may change during it.
class ScrubSchedule {
 public:
  ScrubSchedule(KeyValueStore& store, Duration period);

  void AddProgress(uint64_t work);
  uint64_t GetProgress() const { return progress_; }
  // Begins the next pass.
  void FinishPass();
  // Shortens a pause before a pass to what the period allows.
  Duration LimitPassPause(Duration pause) const;

  // The time until the next step is due, if the pass is to take four fifths of the period.
  Duration GetSlack(uint64_t total_work) const;
  // The work per second of such a pass.
  double GetTargetRate(uint64_t total_work) const;
  // How far the pass is behind one that ends exactly with the period.
  Duration GetLag(uint64_t total_work) const;

 private:
  Duration GetElapsedTime() const;
  double GetFraction(uint64_t total_work) const;
  void Save();

  KeyValueStore& store_;
  const Duration period_;
  WallTime start_time_ = GetWallTime();
  uint64_t progress_ = 0;
};

}  // namespace firn
