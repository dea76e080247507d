#pragma once

#include "fuse/callers/fault_suspender.h"
#include "fuse/callers/position_waiters.h"
#include "fuse/handlers/mapped_page_writer.h"
#include "fuse/handlers/open_file.h"
#include "fuse/kernel/failed_fills.h"
#include "runtime/worker_pool.h"

namespace firn {

// Serves the requests that read data. The parameters are those of fuse_lowlevel_ops.
//
// A direct read holds no kernel lock, and so may wait for a restore. A read of released data into the page cache starts
// the restore and fails at once, and FaultSuspender turns that failure into a wait.
class ReadHandlers {
 public:
  ReadHandlers(const ClusterConfig& config, Client& client, PageCache& page_cache, MappedPageWriter& mapped_pages,
               FaultSuspender& faults, OpenFileTable& files, std::filesystem::path mount_point)
      : config_(config),
        client_(client),
        page_cache_(page_cache),
        mapped_pages_(mapped_pages),
        faults_(faults),
        files_(files),
        position_waiters_(std::move(mount_point)) {}

  Task<> Read(fuse_req_t handle, fuse_file_info info, uint64_t offset, size_t length);
  Task<> RefuseCopy(fuse_req_t handle, FileHandle source);

  bool HasUnsentReplies() const { return unsent_reply_count_ > 0; }
  FailedFills& GetFailedFills() { return failed_fills_; }

 private:
  Task<> FillPages(Request& request, FileHandle file, uint64_t offset, size_t length);
  // As Client::Read, but it also times out for the sake of the calls that wait for the pages.
  Task<Result<std::string>> ReadPages(const Request& request, FileHandle file, uint64_t offset, size_t length,
                                      uint64_t& data_version);
  Task<> ReadDirectly(Request& request, FileHandle file, uint64_t offset, size_t length);
  // Waits for the restore of the range. Fails with NOT_RESIDENT if another call needs the position that `thread` has
  // locked, and the thread has been suspended instead.
  Task<Result<std::string>> ReadAfterRestore(pid_t thread, FileHandle file, uint64_t offset, size_t length,
                                             bool holds_position);
  Task<> SuspendForWaiter(pid_t thread, FileHandle file, Future<Result<std::string>> result);
  void SendReadReply(fuse_req_t handle, std::string data);

  const ClusterConfig& config_;
  Client& client_;
  PageCache& page_cache_;
  MappedPageWriter& mapped_pages_;
  FaultSuspender& faults_;
  OpenFileTable& files_;
  PositionWaiters position_waiters_;
  FailedFills failed_fills_;
  std::atomic<size_t> unsent_reply_count_ = 0;
  WorkerPool reply_threads_{"firn-reply", 8};
};

}  // namespace firn
