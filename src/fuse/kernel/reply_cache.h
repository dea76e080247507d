#pragma once

#include <linux/fuse.h>
#include <sys/stat.h>

#include <array>
#include <atomic>
#include <optional>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "fuse/callers/check_detector.h"
#include "fuse/kernel/call_record.h"

namespace firn {

// Replies to the two requests of a permission check, and to the GETATTR that follows the lookup of a file, which any
// thread can make without the event loop. It holds only what the kernel would be allowed to cache itself, so the
// handlers need not learn of these requests.
//
// An entry is erased before the invalidation that ends it. A reply that was found earlier may be written at any later
// time: its request is older than that invalidation, so the kernel keeps nothing of it. See journal/reader-threads.md.
class ReplyCache {
 public:
  struct Reply {
    int error_number = 0;
    absl::InlinedVector<std::byte, sizeof(fuse_attr_out)> body;
  };

  // ---- For any thread. The body of `request` follows it in memory.

  static bool IsCacheable(const fuse_in_header& request) {
    return request.opcode == FUSE_GETATTR || request.opcode == FUSE_GETXATTR;
  }
  // `now` is later than the arrival of `request`. May inspect its thread, and again while that has yet to sleep.
  std::optional<Reply> FindReply(const fuse_in_header& request, TimePoint now, int max_inspection_count);

  // ---- For the event loop.

  // No later than the last reply from this cache to `thread`.
  TimePoint GetReplyTime(pid_t thread) const;
  CheckDetector& GetCheckDetector() { return check_detector_; }

  // For up to `max_use_count` permission checks of the directory `node`. The times in `status` may be outdated.
  void StoreCheckStatus(Node node, const struct stat& status, TimePoint expiry, uint32_t max_use_count);
  // Returns how often the status has been used.
  uint32_t EraseCheckStatus(Node node);
  // For the one GETATTR with which the thread of `call` may follow its lookup of the regular file `fid`. A collision
  // evicts it.
  void StoreFileStatus(Fid fid, CallRecord& call, const struct stat& status, TimePoint expiry);
  void EraseFileStatus(Fid fid);
  // `acl` is unset if `node` has no access ACL.
  void StoreAcl(Node node, std::optional<std::string_view> acl, TimePoint expiry);
  void ExtendAcl(Node node, TimePoint expiry);
  void EraseAcl(Node node);
  void Clear();

 private:
  struct Entry {
    Reply reply;
    TimePoint expiry;
    uint32_t max_use_count = UINT32_MAX;
    uint32_t use_count = 0;
  };
  using EntryMap = absl::flat_hash_map<Node, Entry>;
  struct FileStatus {
    Fid fid = 0;
    std::shared_ptr<CallRecord> call;
    bool is_used = false;
    TimePoint expiry;
    fuse_attr_out body = {};
  };

  std::optional<Reply> FindAttributes(const fuse_in_header& request, TimePoint now, int max_inspection_count);
  std::optional<Reply> FindAcl(const fuse_in_header& request, TimePoint now);
  // Null until the first file is stored.
  FileStatus* FindFileSlot(Fid fid);
  std::optional<Reply> UseFileStatus(const fuse_in_header& request, TimePoint now);
  std::optional<Reply> UseEntry(EntryMap& entries, const fuse_in_header& request, TimePoint now);

  CheckDetector check_detector_;
  TimePoint next_sweep_time_;
  // Indexed by the low bits of a thread's id. Each has that id and the milliseconds of a time.
  std::array<std::atomic<uint64_t>, 1024> reply_times_ = {};
  // Only the loop adds and erases entries, so it reads their keys without the lock.
  SpinningMutex mutex_;
  EntryMap check_statuses_;
  EntryMap acls_;
  std::vector<FileStatus> file_statuses_;
};

}  // namespace firn
