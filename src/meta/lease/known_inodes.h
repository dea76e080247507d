#pragma once

#include <utility>

#include "common/fid_filter.h"
#include "proto/meta.pb.h"

namespace firn::meta {

// A superset of the inodes of this shard that one client's kernel has; see pb::InodeFilter.
class KnownInodes {
 public:
  bool MayContain(Fid fid) const {
    return has_kernel_ &&
           (has_earlier_reads_ || fid == kRootFid || reported_.MayContain(fid) || recent_.MayContain(fid));
  }

  void RecordRead(Fid fid) {
    if (has_kernel_) recent_.Add(fid);
  }

  // The client may still get responses that were sent in another term or session.
  void RecordEarlierReads(TimePoint now) {
    has_earlier_reads_ = true;
    recent_start_time_ = now;
  }

  // `filter` is of this term. It lacks the responses of the last `max_attribute_age` that the kernel has yet to get.
  void RecordFilter(const pb::InodeFilter& filter, Duration max_attribute_age, TimePoint now) {
    has_kernel_ = filter.has_time();
    if (TimePoint(Duration(filter.time().time_ns())) < recent_start_time_ + max_attribute_age) return;
    reported_ = FidFilter(filter.bits());
    reported_.Merge(std::exchange(recent_, {}));
    has_earlier_reads_ = false;
    recent_start_time_ = now;
  }

 private:
  FidFilter reported_;  // Covers the reads before recent_start_time_, unless has_earlier_reads_.
  FidFilter recent_;
  TimePoint recent_start_time_;
  bool has_earlier_reads_ = false;
  bool has_kernel_ = true;
};

}  // namespace firn::meta
