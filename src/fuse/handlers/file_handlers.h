#pragma once

#include <absl/container/btree_set.h>

#include "client/write_errors.h"
#include "fuse/callers/fault_suspender.h"
#include "fuse/callers/submissions.h"
#include "fuse/callers/write_call.h"
#include "fuse/handlers/inode_replier.h"
#include "fuse/handlers/mapped_page_writer.h"
#include "fuse/handlers/writeback_errors.h"
#include "fuse/kernel/failed_fills.h"
#include "fuse/kernel/mapping_registry.h"
#include "runtime/worker_pool.h"

namespace firn {

// Serves the requests on open files. The parameters are those of fuse_lowlevel_ops.
//
// A file that is released when it is opened for reading gets a direct-I/O handle, whose reads hold no kernel lock and
// so may wait for a restore. A read of released data into the page cache starts the restore and fails at once, and
// FaultSuspender turns that failure into a wait. That needs ptrace, so a caller that the mount may not trace waits in
// its open instead.
class FileHandlers {
 public:
  FileHandlers(const ClusterConfig& config, Client& client, const NodeTable& nodes, PageCache& page_cache,
               MappedPageWriter& mapped_pages, InodeReplier& replier, FaultSuspender& faults)
      : config_(config),
        client_(client),
        nodes_(nodes),
        page_cache_(page_cache),
        mapped_pages_(mapped_pages),
        replier_(replier),
        faults_(faults) {
    replier.SetLockCallback([this](Fid fid, bool is_probe) { return HandleInodeLock(fid, is_probe); });
    client.SetRecallCallback([this](Fid fid, TimePoint deadline) { return PrepareRecall(fid, deadline); });
  }
  ~FileHandlers() {
    client_.SetTruncationCallback(nullptr);
    client_.SetRecallCallback(nullptr);
  }

  Task<> Create(fuse_req_t handle, EntryKey key, mode_t mode, fuse_file_info info);
  Task<> Open(fuse_req_t handle, Fid fid, fuse_file_info info);
  Task<> Read(fuse_req_t handle, fuse_file_info info, uint64_t offset, size_t length);
  // `data` is valid until the task first suspends.
  Task<> Write(fuse_req_t handle, fuse_file_info info, uint64_t offset, std::string_view data);
  // Serves close(2), which also ends the fcntl locks of `lock_owner`.
  Task<> Flush(fuse_req_t handle, FileHandle file, uint64_t lock_owner);
  Task<> Sync(fuse_req_t handle, FileHandle file);
  Task<> RefuseCopy(fuse_req_t handle, FileHandle source);
  Task<> Release(fuse_req_t handle, FileHandle file);

  // Makes the kernel send the dirty pages of all mappings.
  Task<Status> WriteBackAllFiles();

 private:
  static constexpr Duration kAppendCheckInterval = 1s;
  // After kMaxWriteRestartCount restarts a thread is exempt for this time, so that waiters cannot starve it.
  static constexpr Duration kWriteRestartInterval = 3s;
  // A restarted thread can take the lock again before the woken waiter has a CPU.
  static constexpr int kMaxWriteRestartCount = 8;
  static constexpr size_t kMaxRestartedThreadCount = 16384;

  enum class WriteKind {
    kPositioned,
    kAppend,
    // The others begin at the kernel's size. They are stored there, but replace no data.
    kUninspected,   // This mount is the sole writer, so both readings give the same result.
    kUnidentified,  // The inspection has not shown whether it has RWF_APPEND.
    kContinuation,  // It has RWF_APPEND, and may be the rest of a system call that began as kUninspected.
  };

  // An append, or a write(2) to a file with other writers, of which further requests may follow.
  struct IncompleteAppend {
    TimePoint request_time;  // Of its latest request.
    bool is_append = false;
    pid_t thread = 0;
    uint64_t next_offset = 0;
    std::optional<WriteCall> call;  // Unset if it is unknown.
    uint64_t remaining_length = 0;  // Of `call`.
  };
  // A write(2) that the throttle has delayed, and of which further requests follow.
  struct ThrottledCall {
    pid_t thread = 0;
    uint64_t next_offset = 0;
    uint64_t end_offset = 0;
  };
  struct OpenFile {
    Fid fid = 0;
    PageCache::Handle cache;
    bool was_released = false;
    bool is_executed = false;
    WritebackErrors::Descriptor writeback_errors;
    bool has_written = false;
    bool has_unsynced_write = false;  // Without O_DSYNC, since the last fsync.
    // The kernel ends a cached synchronous write with an FSYNC, whose error it returns instead of the count.
    absl::btree_set<pid_t> syncing_threads;
    WriteErrors sync_write_errors;  // The timeouts of those requests, after which the write may still be stored.
    std::optional<IncompleteAppend> append;
    ThrottledCall throttled_call;
    // From this time on, a write that cannot be inspected checks whether another mount has extended the file.
    TimePoint append_check_time;
    std::optional<Future<int>> append_resize;  // For which RestartStaleAppend has restarted the last write.
    bool uses_append_flag = false;
    uint64_t submitted_length = 0;  // Of the append that InspectWrite has just found among the submissions, or 0.
    // The end and the time of the last write, if that was uninspected and the kernel may have split it there.
    std::pair<uint64_t, TimePoint> uninspected_split;
  };

  // Checks access, and truncates for O_TRUNC. Only a CREATE request has that flag; a SETATTR follows an OPEN instead.
  Task<Result<OpenedFile>> OpenExisting(const Caller& caller, Fid fid, int flags);
  Task<Result<OpenedFile>> CreateOrOpen(const Caller& caller, Fid parent, const std::string& name, mode_t mode,
                                        int flags);
  // `kind` is that of PageCache::PrepareOpen. Closes `file` if it fails.
  Task<Status> AddFile(const Request& request, OpenedFile& file, fuse_file_info& info, ReplyKind kind);
  Task<bool> RestoresAtOpen(const Request& request) const;
  // For an open of a released file with `flags`. Fails only if a restore does. Returns nothing if it has answered
  // `request`.
  Task<std::optional<Status>> WaitAtOpen(Request& request, OpenedFile& file, int flags);
  Task<> FillPages(Request& request, FileHandle file, uint64_t offset, size_t length);
  // As Client::Read, but it also times out for the sake of the calls that wait for the pages.
  Task<Result<std::string>> ReadPages(const Request& request, FileHandle file, uint64_t offset, size_t length);
  Task<> ReadDirectly(Request& request, FileHandle file, uint64_t offset, size_t length);
  // For a direct-I/O handle. Fails with INVALID_ARGUMENT for io_uring; see HasIoUringDefect.
  static Task<Status> CheckDirectTransfer(const Request& request);
  // The kernel holds the inode's lock for all requests of a write(2). These limit what the whole call may take.
  // Whether the throttle may delay this request.
  Task<bool> MayDelayWrite(const Request& request, fuse_file_info info, uint64_t offset, size_t length);
  // Whether a short count is to end the system call, for another call that waits for the lock.
  Task<bool> ShouldEndWriteCall(const Request& request, fuse_file_info info, size_t length);
  // Moves the system call to the end of the lock's queue, for another call that has waited too long in it. If it
  // returns true, the request must fail with ESTALE. With `may_end_call`, the result may be a short count instead.
  Task<bool> RestartWriteCall(const Request& request, fuse_file_info info, size_t length, bool may_end_call);
  Task<Status> WriteData(const Request& request, const fuse_file_info& info, uint64_t offset, std::string_view data,
                         bool may_be_delayed);
  void ScheduleAppendCheck(FileHandle file, bool has_failed);
  // The shard's attributes, if they show that the file does not end at `kernel_size`. Sets append_check_time.
  Task<Result<std::optional<pb::Attributes>>> FindOtherSize(FileHandle file, uint64_t kernel_size);
  // Returns true if the caller is going to repeat its O_APPEND write, after the kernel's size has been corrected.
  Task<bool> RestartStaleAppend(const Request& request, FileHandle file, uint64_t offset);
  // Unset if the caller has to be inspected.
  std::optional<WriteKind> ClassifyWrite(FileHandle file, const PageCache::Write& write);
  Task<WriteKind> InspectWrite(FileHandle file, PageCache::Write write, std::string_view data);
  // Whether `write` may be the next request of the incomplete call, or of one that is an append.
  bool ContinuesCall(FileHandle file, const PageCache::Write& write) const;
  bool ContinuesAppend(FileHandle file, const PageCache::Write& write) const;
  // Fails an unidentified write with STALE if another mount has committed data there, and raises the kernel's size.
  Task<Status> CheckUnidentifiedWrite(FileHandle file, uint64_t offset, size_t length);
  Task<Status> WriteAtOffset(FileHandle file, uint64_t offset, std::string_view data, WriteOptions options);
  // Whether another request of the same write(2) may follow, unless its buffer is a vector or is being paged in.
  static bool MayBeSplit(bool is_direct, uint64_t offset, size_t length);
  static bool MayBeSplitEarly(bool is_direct, size_t length);
  Task<Status> WriteCallPart(FileHandle file, PageCache::Write write, std::string_view data, WriteOptions options);
  Task<std::optional<WriteCall>> FindAppendingCall(FileHandle file, PageCache::Write write, std::string_view data);
  // Ends each incomplete append to `fid` when its call has returned.
  Task<> WatchAppends(Fid fid);
  void EndAppend(FileHandle file);
  Task<> HandleInodeLock(Fid fid, bool is_probe);
  Task<bool> PrepareRecall(Fid fid, TimePoint deadline);
  Task<> ProbeUnreservedCall(Fid fid);
  void EndUnreservedCall(Fid fid);
  // Precedes an open. The writes of a caller that the mount may not trace are all kUnidentified at the kernel's size,
  // so that size must follow other mounts closely. See journal/untraceable-callers.md.
  void RecordOpener(Request& request, int flags);
  // Keeps the inode locked during another mount's truncation, and then sets the kernel's size.
  Task<> FollowTruncation(Fid fid);
  void SendReadReply(fuse_req_t handle, std::string data);
  Task<Status> CommitWrites(const Request& request, FileHandle file, FlushMode mode);
  Task<> CloseFile(FileHandle file);

  const ClusterConfig& config_;
  Client& client_;
  const NodeTable& nodes_;
  PageCache& page_cache_;
  MappedPageWriter& mapped_pages_;
  InodeReplier& replier_;
  FaultSuspender& faults_;
  absl::flat_hash_map<FileHandle, OpenFile> files_;
  MappingRegistry mapping_registry_{page_cache_.GetMountDevice()};
  WritebackErrors writeback_errors_;
  // The running truncations of creates, during which the kernel lets writes run. No data version is known for those.
  absl::btree_multiset<Fid> truncated_fids_;
  ExpiringMap<pid_t, int> restarted_writers_{kMaxRestartedThreadCount, kWriteRestartInterval};
  FailedFills failed_fills_;
  // For each running WatchAppends: the handle that has made the latest append.
  absl::flat_hash_map<Fid, FileHandle> appending_files_;
  // A file's last write request, if it may have further parts and has no reservation because it was a sole writer's.
  struct UnreservedCall {
    FileHandle file = 0;
    bool is_request_running = true;
  };
  absl::flat_hash_map<Fid, UnreservedCall> unreserved_calls_;
  Notifier unreserved_call_ended_;
  // For each running FollowTruncation: whether its ResizeCall has yet to get the lock.
  absl::flat_hash_map<Fid, bool> followed_truncations_;
  TaskScope tasks_;
  WorkerPool reply_threads_{"firn-reply", 8};
};

}  // namespace firn
