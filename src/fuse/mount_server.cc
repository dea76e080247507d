#include "fuse/mount_server.h"

#include <functional>

#include "fuse/kernel/raw_replies.h"
#include "fuse/request_router.h"

namespace firn {

MountServer::MountServer(MountOptions& options, Network& network, fuse_session* session, Dispatcher& dispatcher,
                         dev_t device)
    : options_(options),
      network_(network),
      session_(session),
      dispatcher_(dispatcher),
      notifier_(session),
      lock_prober_(session, notifier_, nodes_, absolute(options.mount_point)),
      kernel_cache_(notifier_, nodes_, options.cache_file_names),
      page_cache_(notifier_, options.mount_point, device),
      client_(network, options.config, AddObserver(options.client)) {
  references_.emplace(client_, device);
  dispatcher_.inode_locks = &inode_locks_;
  dispatcher_.lock_queues = &lock_queues_;
  dispatcher_.outages = &outages_;
  dispatcher_.on_initialized = [this] { startup_.Spawn(FinishStartup()); };
  if (options.allows_outdated_directory_times) kernel_cache_.GetDirectoryTimes().AllowOutdatedTimes();
  kernel_cache_.SetPermissionsExpirySource(std::bind_front(&Client::GetPermissionsExpiry, &client_));
  kernel_cache_.SetNameChecker(std::bind_front(&MountServer::CheckName, this));
  if (options.create_ioctl_handler) ioctl_handler_ = options.create_ioctl_handler(client_, network, options.config);
  network_.SetAgeSource([this] { return lock_queues_.GetBacklogAge(); });
  dispatcher_.handlers.emplace(options_.config, absolute(options_.mount_point), client_, nodes_, kernel_cache_,
                               page_cache_, ioctl_handler_.get());
  dispatcher_.permissions = &dispatcher_.handlers->refresher;
}

MountServer::~MountServer() {
  network_.SetAgeSource(nullptr);
  kernel_cache_.CancelTasks();
}

Task<Status> MountServer::Run() {
  if (options_.takes_over) {
    handover_.Resume();
    if (options_.on_ready) options_.on_ready();
  }
  co_await stop_requested_.Take();
  Status writeback;
  TaskScope requests;
  if (is_connected_) requests.Spawn(FinishRequests(writeback));
  co_await are_requests_over_.Take();
  requests.CancelAll();
  dispatcher_.handlers.reset();
  GetReplyCache().Clear();
  references_.reset();
  ioctl_handler_.reset();
  const Status commit = co_await client_.CommitAllFiles();
  co_await client_.Shutdown();
  co_await notifier_.WaitUntilIdle();
  FIRN_CO_RETURN_IF_ERROR(startup_status_);
  co_return commit.ok() ? writeback : commit;
}

Task<> MountServer::FinishRequests(Status& writeback) {
  writeback = co_await dispatcher_.handlers->writes.WriteBackAllFiles();
  co_await drain_.DrainChanges();
  are_requests_over_.Set(true);
}

ClientOptions MountServer::AddObserver(ClientOptions options) {
  options.observer = &observer_;
  options.is_successor = options_.takes_over;
  options.idle_session_timeout = Duration::max();  // OwnerTracker needs a session while the kernel has an inode.
  return options;
}

Task<bool> MountServer::CheckName(Fid parent, std::string name, Fid fid) {
  Caller superuser;
  superuser.kernel_call_id = reinterpret_cast<uintptr_t>(&superuser);  // Renews the session lease before its end.
  const Result<InodeInfo> inode = co_await client_.LookupForTraversal(superuser, parent, name);
  co_return inode.ok() ? inode->attributes.fid() == fid : inode.code() != pb::NOT_FOUND&& inode.code() != pb::STALE;
}

Task<> MountServer::FinishStartup() {
  startup_status_ = co_await lock_prober_.CheckKernel();
  if (!startup_status_.ok()) co_return stop_requested_.Set(true);
  if (options_.invalidates_only_times && co_await expiry_probe_.KeepsOnlyPermissions()) {
    kernel_cache_.GetDirectoryTimes().EnableInvalidation();
  } else {
    spdlog::info("each path through a changing directory will cost two more requests; see docs/design/kernel.md");
  }
  if (options_.on_ready) options_.on_ready();
}

void MountServer::ServeRequest(const fuse_buf& buffer) {
  if (!handover_.HoldRequest(buffer)) DispatchRequest(buffer);
}

void MountServer::DispatchRequest(const fuse_buf& buffer) {
  const auto& header = *static_cast<const fuse_in_header*>(buffer.mem);
  dispatcher_.raw_request = {static_cast<const char*>(buffer.mem), buffer.size};
  dispatcher_.opcode = header.opcode;
  if (header.opcode == FUSE_INIT) dispatcher_.init_request = dispatcher_.raw_request;
  if (lock_prober_.ServeRequest(header) || expiry_probe_.ServeRequest(header)) return;
  if (drain_.IsRefused(header)) return ReplyToRawRequest(session_, header, ENOTCONN);
  RouteRequest(session_, buffer);
}

void MountServer::RecordDisconnection() {
  is_connected_ = false;
  are_requests_over_.Set(true);
  RequestStop();
}

}  // namespace firn
