#include "fuse/takeover/takeover_service.h"

#include <poll.h>
#include <sys/wait.h>
#include <sysexits.h>
#include <unistd.h>

#include <absl/cleanup/cleanup.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <spdlog/spdlog.h>

#include "client/state_archive.h"
#include "common/escape.h"
#include "common/versions.h"
#include "fuse/mount_point.h"
#include "runtime/proc_files.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr Duration kPreparationTimeout = 10s;
// No request is answered meanwhile.
constexpr Duration kPausedTimeout = 1200ms;
constexpr Duration kExitPollInterval = 20ms;

// Unlike the links in /proc/PID/ns, these files can be read without the right to trace the process.
std::map<std::string_view, std::string> DescribeNamespaces(pid_t process) {
  const std::string status = ReadProcFile(process, "status");
  const size_t start = std::min(status.find("\nNSpid:"), status.size());
  const std::string_view process_ids = std::string_view(status).substr(start, status.find('\n', start + 1) - start);
  return {{"PID", std::to_string(std::ranges::count(process_ids, '\t'))},
          {"time", ReadProcFile(process, "timens_offsets")},
          {"user", ReadProcFile(process, "uid_map")}};
}

// A successor gets all that this process can do to the mount's callers, and needs their thread ids and its clock.
Status CheckPeer(const ucred& peer) {
  if (peer.uid != geteuid())
    return {pb::NOT_PERMITTED, fmt::format("its process has uid {}, and this one {}", geteuid(), peer.uid)};
  const auto peer_namespaces = DescribeNamespaces(peer.pid);
  for (const auto& [name, description] : DescribeNamespaces(getpid())) {
    if (peer_namespaces.at(name) != description)
      return {pb::NOT_PERMITTED, fmt::format("its process is in another {} namespace", name)};
  }
  const auto read_capabilities = [](pid_t process) {
    return ParseStatusMask(ReadProcFile(process, "status"), "CapEff").value_or(0);
  };
  if (const uint64_t missing = read_capabilities(getpid()) & ~read_capabilities(peer.pid))
    return {pb::NOT_PERMITTED, fmt::format("its process has the capabilities {:#x}, which this one lacks", missing)};
  return {};
}

// The successor's own calls, which keep the kernel's caches coherent, would fail or reach another file system.
Status CheckMountPoint(const pb::TakeoverRequest& request, const std::filesystem::path& own_path) {
  const std::optional<MountInfo> own_mount = FindTopmostMount(own_path);
  if (!own_mount || !own_mount->IsFirn()) return {};  // It has been moved.
  if (!request.mount_point().empty() && request.mount_point() != own_path.native())
    return {pb::INVALID_ARGUMENT, fmt::format("it is a bind mount of {}", EscapeName(own_path.native()))};
  if (request.is_read_only() && !own_mount->is_read_only)
    return {pb::INVALID_ARGUMENT, "it is read-only for this process, and writable for the running one"};
  return {};
}

Task<> StoreOutcome(Task<Status> task, Future<Status> outcome) { outcome.Set(co_await task); }

void SendRefusal(const TakeoverSocket& socket, const Status& error) {
  pb::TakeoverResponse response;
  response.set_error(error.code());
  response.set_error_message(error.message());
  std::ignore = socket.SendMessage(response);
}

}  // namespace

TakeoverService::TakeoverService(Mount mount, DeviceReader& reader, UniqueDescriptor listener)
    : mount_(mount), reader_(reader), listener_(std::move(listener)) {}

// Closing the listener closes the connections in its backlog; see RefuseConnection.
TakeoverService::~TakeoverService() {
  watch_.reset();
  shutdown(listener_.Get(), SHUT_RDWR);
  GetSharedWorkerPool().Submit([listener = std::move(listener_)] {});
}

void TakeoverService::AcceptConnection() {
  UniqueDescriptor descriptor(accept4(listener_.Get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!descriptor.IsOpen()) return;
  Socket socket = std::make_shared<TakeoverSocket>(std::move(descriptor));
  socket->SetTimeout(kPreparationTimeout);
  const Status status = CheckPeer(socket->GetPeer());
  tasks_.Spawn(status.ok() ? ServeConnection(std::move(socket)) : RefuseConnection(std::move(socket), status));
}

// Any user can connect. Closing the socket also closes the descriptors in its unread messages, which can block without
// a bound. So a worker does it, for one connection at a time.
Task<> TakeoverService::RefuseConnection(Socket socket, Status error) {
  watch_->SetInterest(/*is_readable=*/false, /*is_writable=*/false);
  co_await RunBlocking([socket = std::move(socket), error]() mutable {
    SendRefusal(*std::exchange(socket, nullptr), error);
    return true;
  });
  watch_->SetInterest(/*is_readable=*/true, /*is_writable=*/false);
}

Task<> TakeoverService::ServeConnection(Socket socket) {
  const auto request = std::make_shared<pb::TakeoverRequest>();
  if (!(co_await RunBlocking([socket, request] { return socket->ReceiveMessage(*request); })).ok()) co_return;
  if (successor_) {
    co_return SendRefusal(*socket, {pb::UNAVAILABLE, fmt::format("process {} is already taking it over", *successor_)});
  }
  if (!request->successor_program().empty())
    co_return SendRefusal(*socket, co_await RunSuccessor(socket, request->successor_program()));

  const Result<uint32_t> version = CheckRequest(*request);
  if (!version.ok()) co_return SendRefusal(*socket, version.status());
  successor_ = socket->GetPeer().pid;
  const Status error = co_await RunTakeover(socket, *version);
  spdlog::warn("the takeover by process {} has failed, and this one goes on: {}", socket->GetPeer().pid,
               error.message());
  successor_.reset();
}

Result<uint32_t> TakeoverService::CheckRequest(const pb::TakeoverRequest& request) const {
  const MountOptions& options = mount_.options;
  const WireVersionRange own = GetHandoverVersions();
  const uint32_t version = std::min(own.highest, request.highest_version());
  if (version < std::max(own.lowest, request.lowest_version())) {
    return Status(pb::NOT_SUPPORTED,
                  fmt::format("its process has handover versions {} to {}, and this one {} to {}; go through the "
                              "releases between them, or mount again",
                              own.lowest, own.highest, request.lowest_version(), request.highest_version()));
  }
  if (request.cluster_id() != options.config.cluster_id) {
    return Status(pb::INVALID_ARGUMENT, fmt::format("it belongs to cluster {}, and --config names cluster {}",
                                                    options.config.cluster_id, request.cluster_id()));
  }
  if (request.updates_access_times() != options.client.updates_access_times) {
    return Status(pb::INVALID_ARGUMENT, fmt::format("it was mounted {} --noatime, which a takeover cannot change",
                                                    request.updates_access_times() ? "with" : "without"));
  }
  FIRN_RETURN_IF_ERROR(CheckMountPoint(request, options.mount_point));
  if (request.has_parallel_lookups() != kHasParallelLookups)
    return Status(pb::NOT_SUPPORTED, "only one of the two programs has libfuse 3.17 or later; mount again");
  return version;
}

Task<Status> TakeoverService::RunSuccessor(Socket socket, std::string program) {
  const Result<pid_t> process = mount_.options.start_successor(program);
  FIRN_CO_RETURN_IF_ERROR(process);
  reload_sockets_[*process] = std::move(socket);
  int wait_status = 0;
  while (waitpid(*process, &wait_status, WNOHANG) == 0) co_await Sleep(kExitPollInterval);
  reload_sockets_.erase(*process);
  const bool may_retry = WIFEXITED(wait_status) && WEXITSTATUS(wait_status) == EX_TEMPFAIL;
  co_return Status(
      may_retry ? pb::UNAVAILABLE : pb::IO_ERROR,
      fmt::format("the new process has exited, and the mount's log has the cause; process {} goes on", getpid()));
}

Task<Status> TakeoverService::RunTakeover(Socket socket, uint32_t version) {
  spdlog::info("process {} begins a takeover, with handover version {}", socket->GetPeer().pid, version);
  pb::TakeoverResponse response;
  response.set_version(version);
  response.set_init_request(mount_.dispatcher.init_request);
  response.set_root_node_id(root_node_id);
  FIRN_CO_RETURN_IF_ERROR(socket->SendMessage(response, fuse_session_fd(mount_.session)));
  FIRN_CO_RETURN_IF_ERROR(co_await RunBlocking([socket] { return socket->ReceiveStep(); }));

  // Only the event loop reads requests from here on, so none is read while HandOver blocks it.
  reader_.SetCacheEnabled(false);
  const absl::Cleanup enable_cache = [this] { reader_.SetCacheEnabled(true); };
  bool has_paused = false;
  const auto hand_over = [&] {
    has_paused = true;
    const Status status = HandOver(*socket, version);
    DiscardClockReading();
    return status;
  };
  // The successor sends nothing meanwhile, so an event means that it has exited.
  const Future<Status> outcome;
  const DescriptorWatch watch(socket->GetDescriptor(), [&] { outcome.Set(socket->MakeError(0)); });
  TaskScope pause;
  pause.Spawn(StoreOutcome(mount_.handover.RunWhilePaused(hand_over), outcome));
  const Status error = co_await outcome.Take();
  // Otherwise the successor may be reading the state.
  if (!has_paused) std::ignore = socket->SendStep(error);
  co_return error;
}

Status TakeoverService::HandOver(const TakeoverSocket& socket, uint32_t version) {
  socket.SetTimeout(kPausedTimeout);
  FIRN_RETURN_IF_ERROR(socket.SendStep());
  google::protobuf::io::FileOutputStream stream(socket.GetDescriptor(), TakeoverSocket::kBufferSize);
  {
    google::protobuf::io::CodedOutputStream output(&stream);
    StateArchive archive(output, version);
    mount_.handover.Transfer(archive);
  }
  if (!stream.Flush()) return socket.MakeError(stream.GetErrno());
  FIRN_RETURN_IF_ERROR(socket.ReceiveStep());
  // The exit would discard the signal, and leave the file system mounted.
  if (pollfd signal = {.fd = mount_.signal_descriptor, .events = POLLIN, .revents = 0}; poll(&signal, 1, 0) == 1) {
    const Status error(pb::UNAVAILABLE, fmt::format("a signal is ending process {}", getpid()));
    std::ignore = socket.SendStep(error);
    return error;
  }

  mount_.watchdog.SetArmed(false);
  if (const Status status = socket.SendStep(); !status.ok()) {
    mount_.watchdog.SetArmed(true);
    return status;
  }
  shutdown(listener_.Get(), SHUT_RDWR);  // The exit of a large process is slow.
  if (mount_.options.on_handed_over) mount_.options.on_handed_over(socket.GetPeer().pid);
  spdlog::info("process {} has taken the mount over, with {} bytes of state", socket.GetPeer().pid, stream.ByteCount());
  if (const auto reload = reload_sockets_.find(socket.GetPeer().pid); reload != reload_sockets_.end())
    std::ignore = reload->second->SendMessage(pb::TakeoverResponse());
  _exit(EXIT_SUCCESS);  // Destructors would answer the waiting requests and close the handles.
}

}  // namespace firn
