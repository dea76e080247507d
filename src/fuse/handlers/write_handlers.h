#pragma once

#include "fuse/handlers/append_detector.h"
#include "fuse/handlers/mapped_page_writer.h"
#include "fuse/handlers/open_file.h"
#include "fuse/handlers/write_call_tracker.h"
#include "fuse/handlers/write_limiter.h"

namespace firn {

// Serves the requests that write and commit data. The parameters are those of fuse_lowlevel_ops.
class WriteHandlers {
 public:
  WriteHandlers(const ClusterConfig& config, Client& client, PageCache& page_cache, MappedPageWriter& mapped_pages,
                OpenFileTable& files, WritebackErrors& writeback_errors, WriteCallTracker& write_calls,
                AppendDetector& appends, WriteLimiter& limiter)
      : config_(config),
        client_(client),
        page_cache_(page_cache),
        mapped_pages_(mapped_pages),
        files_(files),
        writeback_errors_(writeback_errors),
        write_calls_(write_calls),
        appends_(appends),
        limiter_(limiter) {}

  // `data` is valid until the task first suspends.
  Task<> Write(fuse_req_t handle, fuse_file_info info, uint64_t offset, std::string_view data);
  // Serves close(2), which also ends the fcntl locks of `lock_owner`.
  Task<> Flush(fuse_req_t handle, FileHandle file, uint64_t lock_owner);
  Task<> Sync(fuse_req_t handle, FileHandle file);
  // Makes the kernel send the dirty pages of all mappings.
  Task<Status> WriteBackAllFiles();

 private:
  Task<Status> WriteData(const Request& request, const fuse_file_info& info, uint64_t offset, std::string_view data,
                         bool may_be_delayed);
  Task<> RecordLostRead(Fid fid, bool holds_inode_lock);
  Task<Status> CommitWrites(const Request& request, FileHandle file, FlushMode mode);

  const ClusterConfig& config_;
  Client& client_;
  PageCache& page_cache_;
  MappedPageWriter& mapped_pages_;
  OpenFileTable& files_;
  WritebackErrors& writeback_errors_;
  WriteCallTracker& write_calls_;
  AppendDetector& appends_;
  WriteLimiter& limiter_;
};

}  // namespace firn
