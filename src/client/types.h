#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/function.h"
#include "common/ids.h"
#include "common/limits.h"
#include "common/result.h"
#include "io/task.h"
#include "proto/meta.pb.h"

// Parameters and results of client/client.h.
namespace firn {

class ChunkClient;

struct FileVersion {
  uint64_t size = 0;
  uint64_t data_version = 0;

  void Transfer(auto& archive) { archive(size, data_version); }
};

// A cache above the client, such as the kernel's, that holds metadata under the client's leases. The client has
// dropped its own copy when it calls a method, and acknowledges once the task has ended. The task must end in bounded
// time without any request to a server.
class CacheObserver {
 public:
  virtual ~CacheObserver() = default;

  // `kernel_call_id` is that of the Caller whose running call caused the revocation, or 0.
  virtual Task<> InvalidateLease(pb::Lease lease, uint64_t kernel_call_id) = 0;
  virtual Task<> InvalidateShard(ShardId shard) = 0;
  // Another client may have changed the content of `fid`. `version` is set if the size is new to this reader.
  virtual Task<pb::PageState> InvalidateContent(Fid /*fid*/, FileVersion /*version*/,
                                                std::vector<pb::ByteRange> /*changed_ranges*/) {
    co_return pb::PageState();
  }
  // See Revocation.is_page_query.
  virtual Task<pb::PageState> WaitForContent(Fid /*fid*/) { co_return pb::PageState(); }
  // This client is about to remove or rename the file `fid`. The shard does not revoke its brief lease for that.
  virtual void RecordOwnRemoval(Fid /*fid*/) {}
  // The shard knows this client's handles again. It may not have reported earlier changes of their content.
  virtual void RecordAttach(ShardId /*shard*/) {}
  // Another client has changed the owner or the group of `fid`. Unlike the others, this task may read the inode.
  virtual Task<> RefreshOwner(Fid /*fid*/) { co_return; }
  // Visits the inodes for which it needs that call.
  virtual void VisitInodes(FunctionRef<void(Fid)> /*visit*/) {}
  // At each poll while files expire: the shards need the uses that have no handle, at this resolution.
  virtual void ReportUses(Duration /*resolution*/) {}
};

struct ClientOptions {
  std::string name;                         // See OpenSessionRequest.client_name.
  std::string scope;                        // See OpenSessionRequest.client_scope.
  size_t cache_capacity = 32768;            // Names, and inodes, for each shard.
  uint64_t write_buffer_size = 256 * kMiB;  // Uncommitted bytes of all files.
  uint64_t read_ahead_size = 256 * kMiB;    // Prefetched bytes of all files.
  Duration idle_session_timeout = 60s;
  // Keeps the directories of a parallel job on their parent's shard. Shell loops of mkdir and mv then take about a
  // quarter less time. Off, because one shard then serves the whole job. Turn it on where no parallel job runs; see
  // journal/directory-placement.md.
  bool colocate_directories = false;
  // Lookups of absent names in one directory and second, after which the client subscribes to it.
  uint32_t misses_before_subscription = 8;
  // The first request to a shard opens the sessions and connections that the next calls are likely to need, all at
  // once. That saves a tree walk about 10 ms. Off, because each session costs a log entry and a poll a second. Turn it
  // on for a client that uses the whole tree, as a mount does; see journal/ordinary-programs.md.
  bool connect_eagerly = false;
  // Reads update the atime by the rule of `relatime`. Off, because a tool's reads are no use of a file; a mount sets
  // it.
  bool updates_access_times = false;
  bool is_successor = false;          // It opens no session before Client::ResumeSessions.
  CacheObserver* observer = nullptr;  // Must outlive the client.
  ChunkClient* chunks = nullptr;      // Replaces the default one. Must outlive the client.
};

// A cache above the client must treat a lease as expired this long before the client does. The margin covers the delay
// until that cache starts its own timer.
inline constexpr Duration kLeaseMargin = 100ms;

// An inode as a read found it. The times say until when a CacheObserver may keep a part; they are in the past if no
// lease covers that part.
struct InodeInfo {
  pb::Attributes attributes;
  TimePoint attributes_expiry;
  TimePoint name_expiry;  // Set by lookups, if every user may search the parent or the observer checks that.
  // Set if the size in `attributes` includes a write that began after the read and is uncommitted. Another client may
  // have changed the size between the two, so the file may never have that one.
  std::optional<uint64_t> size_before_write;
};

struct DirectoryPage {
  struct Entry {
    std::string name;
    Fid fid = 0;
    uint32_t type = 0;          // The S_IFMT bits of the mode.
    pb::Attributes attributes;  // fid() is 0 if they were not requested, or if the inode is gone.
  };
  std::vector<Entry> entries;  // In byte order of the names, without "." and "..".
  bool is_last_page = false;
  Fid parent = 0;
  pb::PartitionRange partitions;  // Of a split directory.
};

struct FileSystemStatistics {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t inode_count = 0;
};

// An open file of one Client. Never 0.
using FileHandle = uint64_t;

struct OpenedFile {
  FileHandle handle = 0;
  pb::Attributes attributes;
  // They include another client's buffered writes, so their data version does not show that cached data is current.
  bool has_buffered_attributes = false;
};

struct WriteOptions {
  // See Client::Append. A synchronous write at an offset keeps other clients from changing its bytes in the same way.
  bool is_incomplete = false;
  uint64_t remaining_length = 0;  // Of an incomplete append after this part; 0 if it is unknown.
  // It repeats a synchronous write at an offset that was refused as the next part of a call, but may be a new call. It
  // fails with STALE only if another client has changed its own range since the previous part.
  bool may_continue_call = false;
  // The write succeeds only once it is committed. Ignored with a `remaining_length`.
  bool is_synchronous = false;
  // Other clients see the write once it has returned, and it replaces none of their later ones. So it is synchronous
  // unless this client has pb::WRITE_EXCLUSIVE.
  bool is_coherent = false;
  // The dirty pages of a mapping. Nobody can repeat this write, so no earlier failure refuses it.
  bool is_writeback = false;
  // The writeback also has bytes that the mapping has not changed. Its commit fails with STALE if another client has
  // changed its range since Client::RecordCurrentPages.
  bool has_unchanged_bytes = false;
  // The same for bytes that were read from this version of the file.
  std::optional<uint64_t> read_data_version;
  // The write may be an append at an outdated size. Its commit fails with STALE instead of replacing any data.
  bool must_not_replace = false;
  // The same, and the file must reach its offset. Only checked for a write that waits for its commit.
  bool must_not_leave_gap = false;
  // Whether the throttle of a nearly full tier may delay it.
  bool may_be_delayed = true;
};

// How long another call has waited for a kernel lock that the writes and flushes of a file hold.
enum class LockContention {
  kNone,
  kWaiting,  // The throttle delays no write.
  kUrgent,   // A write may exceed the buffer's limit, and does not wait for space in the fast tier.
  kOverdue,  // Their waits time out at once.
};

// What a flush does with the failure of earlier writes that it returns.
enum class FlushMode {
  kSync,   // Clears it, as fsync(2) does.
  kClose,  // Keeps it: the kernel ignores the result of the closes that execve and exit make.
};

// Set by SetLock, for use after its task has been cancelled. Returns true if the change takes effect nevertheless, as
// one does that is on its way and gives up rights only. Otherwise it withdraws or reverses the change.
using LockCanceller = std::function<bool()>;

struct LockResult {
  bool is_granted = true;
  bool is_conflict_remote = false;  // Another client holds the lock.
  pb::Attributes attributes;        // The file's, when the lock was taken.
  // The change has ended an exclusive lock, but writes to the file were discarded while that was held.
  Status write_error;
};

enum class RangeKind { kData, kHole };

// What a read does when it meets released data.
enum class RestoreMode {
  kWait,  // Requests the restore and waits for it.
  kFail,  // Requests the restore and fails with NOT_RESIDENT.
  kSkip,  // Only fails with NOT_RESIDENT.
};

}  // namespace firn
