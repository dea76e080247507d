#pragma once

#include "fuse/handlers/append_detector.h"
#include "fuse/handlers/inode_replier.h"
#include "fuse/handlers/mapped_page_writer.h"
#include "fuse/handlers/open_file.h"
#include "fuse/handlers/write_call_tracker.h"
#include "fuse/kernel/mapping_registry.h"

namespace firn {

// Serves the requests that open and release regular files. The parameters are those of fuse_lowlevel_ops.
//
// A file that is released when it is opened for reading gets a direct-I/O handle; see ReadHandlers. A caller whose
// reads could not wait does so in its open instead.
class OpenHandlers {
 public:
  OpenHandlers(const ClusterConfig& config, Client& client, const NodeTable& nodes, PageCache& page_cache,
               MappedPageWriter& mapped_pages, InodeReplier& replier, OpenFileTable& files,
               WritebackErrors& writeback_errors, WriteCallTracker& write_calls, AppendDetector& appends)
      : config_(config),
        client_(client),
        nodes_(nodes),
        page_cache_(page_cache),
        mapped_pages_(mapped_pages),
        replier_(replier),
        files_(files),
        writeback_errors_(writeback_errors),
        write_calls_(write_calls),
        appends_(appends) {}

  Task<> Create(fuse_req_t handle, EntryKey key, mode_t mode, fuse_file_info info);
  Task<> Open(fuse_req_t handle, Fid fid, fuse_file_info info);
  Task<> Release(fuse_req_t handle, FileHandle file);

  void Transfer(auto& archive) { archive(files_, writeback_errors_, mapping_registry_); }

 private:
  // Checks access, and truncates for O_TRUNC. Only a CREATE request has that flag; a SETATTR follows an OPEN instead.
  Task<Result<OpenedFile>> OpenExisting(const Caller& caller, Fid fid, int flags);
  Task<Result<OpenedFile>> CreateOrOpen(const Caller& caller, Fid parent, const std::string& name, mode_t mode,
                                        int flags);
  // `kind` is that of ReplyPreparer::PrepareOpen. Closes `file` if it fails.
  Task<Status> AddFile(const Request& request, OpenedFile& file, fuse_file_info& info, ReplyKind kind);
  Task<> CloseFile(FileHandle file);
  Task<bool> RestoresAtOpen(const Request& request) const;
  // For an open of a released file with `flags`. Fails only if a restore does. Returns nothing if it has answered
  // `request`.
  Task<std::optional<Status>> WaitAtOpen(Request& request, OpenedFile& file, int flags);

  const ClusterConfig& config_;
  Client& client_;
  const NodeTable& nodes_;
  PageCache& page_cache_;
  MappedPageWriter& mapped_pages_;
  InodeReplier& replier_;
  OpenFileTable& files_;
  WritebackErrors& writeback_errors_;
  WriteCallTracker& write_calls_;
  AppendDetector& appends_;
  MappingRegistry mapping_registry_{page_cache_.device};
};

}  // namespace firn
