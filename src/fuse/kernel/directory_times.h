#pragma once

#include <string>

#include "client/expiring_map.h"
#include "fuse/kernel/kernel_notifier.h"
#include "fuse/kernel/node_table.h"

namespace firn {

// The kernel has one timeout for the permissions and the times of a directory, so it can cache the permissions only
// while the times are leased. Each change of a name revokes that lease. This class decides when another one is worth
// its requests, and invalidates only the times where the kernel can. See journal/path-walks.md.
class DirectoryTimes {
 public:
  explicit DirectoryTimes(KernelNotifier& notifier) : notifier_(notifier) {}

  // For a kernel that keeps a directory's permissions valid when one of its names changes or expires.
  void EnableInvalidation() { can_invalidate_ = true; }

  // Lets the kernel keep the times of a busy directory for up to 1 s after a change; see MountOptions.
  void AllowOutdatedTimes() { allows_outdated_times_ = true; }

  // Until when the kernel may have the times from the last response for `directory`, although they may have
  // changed. In the past unless outdated times are allowed.
  TimePoint GetOutdatedTimesExpiry(Fid directory);

  void RecordLookup(const EntryKey& key);

  // For a GETATTR of `directory` while only its permissions are leased. The caller must then send that request.
  bool ShouldRequestLease(Fid directory);

  // The checks of `directory` before which ShouldRequestLease would return false.
  struct CheckAllowance {
    uint32_t count = 0;
    TimePoint deadline = kNoDeadline;
  };
  CheckAllowance GetCheckAllowance(Fid directory);
  // For checks that were answered without ShouldRequestLease.
  void RecordChecks(Fid directory, uint32_t check_count);

  // The client has cached the attributes of `directory` from a request.
  void RecordResponse(Fid directory, TimePoint request_time);

  // Invalidates the times, size and link count of `directory`. A reply that the kernel has yet to process undoes that.
  // Returns false if it is impossible or would have to wait for the directory's lock. Does nothing if outdated times
  // are allowed.
  Task<bool> InvalidateTimes(Fid directory);

  void Transfer(auto& archive) { archive(can_invalidate_); }

 private:
  static constexpr size_t kMaxDirectoryCount = 16384;
  static constexpr Duration kRetention = 64s;

  struct Directory {
    std::string last_name;  // Of a dentry, which may be negative.
    TimePoint period_end;
    uint32_t lookup_count = 0;  // In the period that ends at `period_end`.
    uint32_t previous_lookup_count = 0;
    // Since the last request for a lease.
    uint32_t check_count = 0;
    uint32_t unchecked_lookup_count = 0;  // Before the first of these checks.
    TimePoint request_time;
    TimePoint response_expiry;
    // These double with each request, until a lease has been worth its requests.
    uint32_t max_check_count = 0;
    Duration request_interval{};

    void AdvancePeriod(TimePoint now);
  };

  // Whether the time since the last request decides on the next, and not the number of checks.
  bool IsRequestedPeriodically(const Directory& state) const;

  KernelNotifier& notifier_;
  bool can_invalidate_ = false;
  bool allows_outdated_times_ = false;
  ExpiringMap<Node, Directory> directories_{kMaxDirectoryCount, kRetention};
};

}  // namespace firn
