#pragma once

#include "fuse/dispatcher.h"
#include "fuse/kernel/expiry_probe.h"
#include "fuse/kernel/lock_prober.h"
#include "fuse/kernel/path_reference_reporter.h"
#include "fuse/mount.h"
#include "fuse/stop_drain.h"
#include "fuse/takeover/handover.h"
#include "runtime/proc_files.h"

namespace firn {

// Passes the client's revocations to the kernel.
class KernelObserver : public CacheObserver {
 public:
  KernelObserver(KernelCache& kernel_cache, PageCache& page_cache, std::optional<RequestHandlers>& handlers,
                 std::optional<PathReferenceReporter>& references)
      : kernel_cache_(kernel_cache), page_cache_(page_cache), handlers_(handlers), references_(references) {}

  Task<> InvalidateLease(pb::Lease lease, uint64_t kernel_call_id) override {
    return kernel_cache_.InvalidateLease(std::move(lease), kernel_call_id);
  }
  Task<> InvalidateShard(ShardId shard) override {
    if (handlers_) handlers_->owners.StartShardRefresh(shard);
    return kernel_cache_.InvalidateShard(shard);
  }
  Task<pb::PageState> WaitForContent(Fid fid) override { return page_cache_.invalidator.WaitForContent(fid); }
  Task<pb::PageState> InvalidateContent(Fid fid, FileVersion version,
                                        std::vector<pb::ByteRange> changed_ranges) override {
    return page_cache_.invalidator.InvalidateContent(fid, version, std::move(changed_ranges));
  }
  void RecordOwnRemoval(Fid fid) override { kernel_cache_.EraseFileStatus(fid); }
  void RecordAttach(ShardId shard) override {
    if (handlers_) handlers_->contents.StartShardRefresh(shard);
  }
  Task<> RefreshOwner(Fid fid) override {
    if (handlers_) co_await handlers_->owners.RefreshOwner(fid);
  }
  void VisitInodes(FunctionRef<void(Fid)> visit) override {
    if (handlers_) handlers_->owners.VisitInodes(visit);
  }
  void ReportUses(Duration resolution) override {
    if (references_) references_->StartReportIfDue(resolution);
  }

 private:
  KernelCache& kernel_cache_;
  PageCache& page_cache_;
  std::optional<RequestHandlers>& handlers_;
  std::optional<PathReferenceReporter>& references_;
};

// Serves the requests of one FUSE session on the current loop. It reaches the kernel only through Kernel, so the
// simulator runs it too.
class MountServer {
 public:
  // The user data of `session` is `dispatcher`. `device` is that of the mounted file system. With
  // MountOptions::takes_over, Handover::Transfer precedes Run.
  MountServer(MountOptions& options, Network& network, fuse_session* session, Dispatcher& dispatcher, dev_t device);
  MountServer(const MountServer&) = delete;
  ~MountServer();

  // A request may be answered from this cache instead of by ServeRequest.
  ReplyCache& GetReplyCache() { return kernel_cache_.GetReplyCache(); }
  void ServeRequest(const fuse_buf& buffer);
  Handover& GetHandover() { return handover_; }

  // Run returns after these, and fails if it has to end without committing all writes. It needs further requests to be
  // served until then, unless the connection has ended.
  void RequestStop() { stop_requested_.Set(true); }
  void RecordDisconnection();
  Task<Status> Run();

 private:
  ClientOptions AddObserver(ClientOptions options);
  Task<bool> CheckName(Fid parent, std::string name, Fid fid);
  Task<> FinishStartup();
  // Sets `writeback` to the result of storing the kernel's dirty pages.
  Task<> FinishRequests(Status& writeback);
  void DispatchRequest(const fuse_buf& buffer);

  MountOptions& options_;
  Network& network_;
  fuse_session* session_;
  Dispatcher& dispatcher_;
  KernelNotifier notifier_;
  NodeTable nodes_;
  LockProber lock_prober_;
  ExpiryProbe expiry_probe_{session_, notifier_, absolute(options_.mount_point)};
  LockQueueMonitor lock_queues_{std::bind_front(&LockProber::ProbeLock, &lock_prober_),
                                [](pid_t thread) { return ParseSystemCall(ReadProcFile(thread, "syscall")); },
                                std::bind_front(&NodeTable::FindParentFid, &nodes_)};
  KernelCache kernel_cache_;
  PageCache page_cache_;
  KernelObserver observer_{kernel_cache_, page_cache_, dispatcher_.handlers, references_};
  Client client_;
  std::optional<PathReferenceReporter> references_;
  InodeLockMonitor inode_locks_{client_,     nodes_,       notifier_,         kernel_cache_,
                                page_cache_, lock_queues_, dispatcher_.calls, absolute(options_.mount_point)};
  OutageBudget outages_{std::bind_front(&Client::GetRecoveryTime, &client_),
                        std::bind_front(&Client::FailSilentShards, &client_),
                        std::bind_front(&LockQueueMonitor::GetOldestWaitStart, &lock_queues_)};
  std::unique_ptr<IoctlHandler> ioctl_handler_;
  Handover handover_{client_,     notifier_,   kernel_cache_,
                     page_cache_, dispatcher_, std::bind_front(&MountServer::DispatchRequest, this)};
  StopDrain drain_{dispatcher_};
  Future<bool> stop_requested_;
  Future<bool> are_requests_over_;
  bool is_connected_ = true;
  Status startup_status_;
  TaskScope startup_;
};

}  // namespace firn
