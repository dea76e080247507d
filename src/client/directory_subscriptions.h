#pragma once

#include <string_view>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "client/expiring_map.h"
#include "client/types.h"

namespace firn {

// The directories of one shard in which this client knows every name that can exist, so that the lookup before a create
// or a rename needs no request. It has the names from the start of the subscription, records those that it adds, and is
// told of those that others add. proto/meta.proto describes the protocol.
//
// The client subscribes to a directory that it has created or in which it looks up many absent names, for as long as
// the saved lookups pay for the announcements. See journal/directory-subscriptions.md.
class DirectorySubscriptions {
 public:
  DirectorySubscriptions(const ClientOptions& options, Duration lease_duration);

  void RecordOwnDirectory(Fid directory) { candidates_.Update(directory).miss_count = min_miss_count_; }
  // For a lookup request that has found a name absent.
  void RecordMiss(Fid directory);
  // Precedes the sending of a request that adds `name`.
  void RecordName(Fid directory, std::string_view name);
  void RecordAnnouncement(Fid directory, std::string_view name);

  // False also if the subscription is about to end, so that a lookup request renews it.
  bool IsAbsent(Fid directory, std::string_view name);

  // Adds to `request` what starts or renews a subscription. A new one takes its id from the client's request ids.
  void PrepareLookup(pb::LookupRequest& request, uint64_t& last_request_id);
  void RecordResponse(const pb::LookupRequest& request, const pb::LookupResponse& response, bool is_granted,
                      TimePoint expiry);

  void MoveCancellationsTo(pb::PollRequest& request);
  void EvictExpired();
  void Clear();

 private:
  struct Subscription {
    uint64_t id = 0;
    TimePoint expiry;
    TimePoint next_request_time;  // So that concurrent lookups do not all fetch the names.
    int balance = 0;              // Saved lookups less the cost of the announcements.
    absl::flat_hash_set<uint32_t> name_hashes;
  };
  struct Candidate {
    TimePoint period_end;
    uint32_t miss_count = 0;  // In the period.
  };

  void Cancel(Fid directory, const Subscription& subscription);

  const uint32_t min_miss_count_;
  const Duration renewal_margin_;
  ExpiringMap<Fid, Subscription> subscriptions_;
  ExpiringMap<Fid, Candidate> candidates_;
  ExpiringMap<Fid, bool> rejected_directories_;
  std::vector<pb::Subscription> cancellations_;
};

}  // namespace firn
