#pragma once

#include <span>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "common/ids.h"
#include "common/time.h"

namespace firn::meta {

// Which sessions must be told of each name that is added to a directory, and until when.
class SubscriptionTable {
 public:
  struct Subscriber {
    uint64_t session_id = 0;
    uint64_t id = 0;  // The client itself records the names that its requests with higher ids add.
    TimePoint expiry;
  };

  // Bounds the announcements of one change.
  static constexpr size_t kMaxSubscriberCount = 8;

  // False at a cap, and for a while after RecordTooLarge.
  bool CanAdd(Fid directory, uint64_t session_id, TimePoint now);
  void RecordTooLarge(Fid directory, TimePoint now);

  // Starts or renews a subscription for which CanAdd holds.
  void Add(Fid directory, Subscriber subscriber);
  void Cancel(Fid directory, uint64_t session_id, uint64_t id);

  // The result is valid until the table next changes.
  std::span<const Subscriber> FindSubscribers(Fid directory, TimePoint now);

  void RemoveExpired(TimePoint now);

 private:
  struct Directory {
    absl::InlinedVector<Subscriber, 1> subscribers;
    TimePoint refusal_end;
  };

  static void RemoveExpiredSubscribers(Directory& directory, TimePoint now);

  absl::flat_hash_map<Fid, Directory> directories_;
  TimePoint next_sweep_time_;
};

}  // namespace firn::meta
