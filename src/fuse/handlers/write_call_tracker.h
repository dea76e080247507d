#pragma once

#include "fuse/handlers/mapped_page_writer.h"
#include "fuse/handlers/open_file.h"

namespace firn {

// Joins the requests of one writing system call, so that no other mount's change lands between them.
class WriteCallTracker {
 public:
  WriteCallTracker(Client& client, PageCache& page_cache, MappedPageWriter& mapped_pages, OpenFileTable& files)
      : client_(client), page_cache_(page_cache), mapped_pages_(mapped_pages), files_(files) {
    client.SetRecallCallback([this](Fid fid, TimePoint deadline) { return PrepareRecall(fid, deadline); });
  }
  ~WriteCallTracker() { client_.SetRecallCallback(nullptr); }

  // Whether another request of the same write(2) may follow, unless its buffer is a vector or is being paged in.
  static bool MayBeSplit(bool is_direct, uint64_t offset, size_t length);
  static bool MayBeSplitEarly(bool is_direct, size_t length);
  bool ContinuesAppend(FileHandle file, const PageWrite& write) const;
  Task<Status> WriteCallPart(FileHandle file, PageWrite write, std::string_view data, WriteOptions options);
  Task<Status> WriteAtOffset(FileHandle file, uint64_t offset, std::string_view data, WriteOptions options);
  void EndAppend(FileHandle file);
  void EndUnreservedCall(Fid fid);
  // For a sole writer's request that further ones may follow. RecordReply follows each successful request.
  void BeginUnreservedCall(Fid fid, FileHandle file) { unreserved_calls_[fid] = {.file = file}; }
  void RecordReply(Fid fid);
  void RecordClose(Fid fid, FileHandle file);
  // For a call that has got the inode's lock.
  void EndCalls(Fid fid);

  // Whether a call on `fid`, or on any file, has further parts that must follow before a commit.
  bool IsJoiningCall(Fid fid) const { return appending_files_.contains(fid); }
  bool IsIdle() const { return tasks_.GetTaskCount() == 0; }
  void Transfer(auto& archive) { archive(unreserved_calls_); }

 private:
  // A file's last write request, if it may have further parts and has no reservation because it was a sole writer's.
  struct UnreservedCall {
    FileHandle file = 0;
    bool is_request_running = true;

    void Transfer(auto& archive) { archive(file, is_request_running); }
  };

  // Whether `write` may be the next request of the incomplete call, or of one that is an append.
  bool ContinuesCall(FileHandle file, const PageWrite& write) const;
  Task<std::optional<WriteCall>> FindAppendingCall(FileHandle file, PageWrite write, std::string_view data);
  // Ends each incomplete append to `fid` when its call has returned.
  Task<> WatchAppends(Fid fid);
  Task<bool> PrepareRecall(Fid fid, TimePoint deadline);
  Task<> ProbeUnreservedCall(Fid fid);

  Client& client_;
  PageCache& page_cache_;
  MappedPageWriter& mapped_pages_;
  OpenFileTable& files_;
  // For each running WatchAppends: the handle that has made the latest append.
  absl::flat_hash_map<Fid, FileHandle> appending_files_;
  absl::flat_hash_map<Fid, UnreservedCall> unreserved_calls_;
  Notifier unreserved_call_ended_;
  TaskScope tasks_;
};

}  // namespace firn
