#pragma once

#include <list>
#include <vector>

#include "fuse/handlers/page_comparison.h"

namespace firn {

// The writes and holes of this mount in one file, from their requests until their replies. A read during that time may
// lack their bytes.
class RunningWrites {
 public:
  using Position = std::list<ByteInterval>::iterator;

  // Collects the writes that overlap `range` and run at any time while it exists.
  class Observer {
   public:
    Observer(RunningWrites& writes, ByteInterval range)
        : observers_(writes.observers_), position_(observers_.insert(observers_.end(), this)), range_(range) {
      for (const ByteInterval& write : writes.ranges_) RecordWrite(write);
    }
    Observer(const Observer&) = delete;
    Observer& operator=(const Observer&) = delete;
    ~Observer() { observers_.erase(position_); }

    void RecordWrite(const ByteInterval& write) {
      if (write.Overlaps(range_)) writes_.push_back(write);
    }
    const std::vector<ByteInterval>& GetWrites() const { return writes_; }

   private:
    std::list<Observer*>& observers_;
    const std::list<Observer*>::iterator position_;
    const ByteInterval range_;
    std::vector<ByteInterval> writes_;
  };

  Position BeginWrite(ByteInterval range) {
    for (Observer* observer : observers_) observer->RecordWrite(range);
    return ranges_.insert(ranges_.end(), range);
  }
  void EndWrite(Position position) { ranges_.erase(position); }

 private:
  std::list<ByteInterval> ranges_;
  std::list<Observer*> observers_;
};

}  // namespace firn
