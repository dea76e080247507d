#include "fuse/takeover/predecessor.h"

#include <poll.h>
#include <unistd.h>

#include <google/protobuf/io/zero_copy_stream_impl.h>

#include "client/state_archive.h"
#include "cluster/map_client.h"
#include "common/versions.h"
#include "fuse/mount_point.h"
#include "fuse/takeover/handover.h"
#include "proto/takeover.pb.h"

namespace firn {
namespace {

constexpr Duration kResponseTimeout = 10s;
// Above the time for which the mount tries to pause.
constexpr Duration kPauseTimeout = 40s;
constexpr Duration kReloadTimeout = 90s;
constexpr Duration kClusterTimeout = 5s;
constexpr Duration kClusterRetryDelay = 200ms;

Result<dev_t> FindDevice(const std::filesystem::path& mount_point) {
  const std::optional<MountInfo> mount = FindTopmostMount(mount_point);
  if (!mount || !mount->IsFirn())
    return Status(pb::INVALID_ARGUMENT, "it is not the mount point of a Firn file system");
  if (mount->root != "/") return Status(pb::INVALID_ARGUMENT, "it is a bind mount of a subdirectory");
  return mount->device;
}

Result<TakeoverSocket> ConnectToMount(const std::filesystem::path& mount_point) {
  const Result<dev_t> device = FindDevice(mount_point);
  FIRN_RETURN_IF_ERROR(device);
  return TakeoverSocket::Connect(*device);
}

// Also gives `network` the current map, which the sessions need.
Task<Status> CheckClusterIsReachable(Network& network, const ClusterConfig& config) {
  MapClient maps(network, config);
  const TimePoint deadline = GetNow() + kClusterTimeout;
  while (!co_await maps.FetchLatestMap()) {
    if (GetNow() >= deadline)
      co_return Status(pb::UNAVAILABLE,
                       "this process cannot reach the cluster; check its configuration and certificate");
    co_await Sleep(kClusterRetryDelay);
  }
  co_return Status();
}

}  // namespace

Task<Result<Predecessor>> Predecessor::Connect(const MountOptions& options, Network& network) {
  const Result<dev_t> device = FindDevice(options.mount_point);
  FIRN_CO_RETURN_IF_ERROR(device);
  FIRN_CO_RETURN_IF_ERROR(TakeoverSocket::Connect(*device));
  FIRN_CO_RETURN_IF_ERROR(co_await CheckClusterIsReachable(network, options.config));
  Result<TakeoverSocket> socket = TakeoverSocket::Connect(*device);
  FIRN_CO_RETURN_IF_ERROR(socket);
  socket->SetTimeout(kResponseTimeout);

  pb::TakeoverRequest request;
  request.set_lowest_version(GetHandoverVersions().lowest);
  request.set_highest_version(GetHandoverVersions().highest);
  request.set_cluster_id(options.config.cluster_id);
  request.set_updates_access_times(options.client.updates_access_times);
  request.set_has_parallel_lookups(kHasParallelLookups);
  request.set_mount_point(options.mount_point);
  request.set_is_read_only(FindTopmostMount(options.mount_point).value_or(MountInfo()).is_read_only);
  std::ignore = socket->SendMessage(request);  // A refusal can precede it.
  pb::TakeoverResponse response;
  UniqueDescriptor fuse_device;
  FIRN_CO_RETURN_IF_ERROR(socket->ReceiveMessage(response, &fuse_device));
  FIRN_CO_RETURN_IF_ERROR(Status(response.error(), response.error_message()));
  if (response.version() < request.lowest_version() || response.version() > request.highest_version() ||
      !fuse_device.IsOpen() || response.init_request().size() < sizeof(fuse_in_header)) {
    co_return Status(
        pb::NOT_SUPPORTED,
        fmt::format("its process has sent an unusable response, with handover version {}", response.version()));
  }
  co_return Predecessor{.socket = *std::move(socket),
                        .device = *device,
                        .fuse_device = std::move(fuse_device),
                        .version = response.version(),
                        .init_request = response.init_request(),
                        .root_node_id = response.root_node_id()};
}

Status Predecessor::TakeOver(Handover& handover, int signal_descriptor) const {
  std::array<pollfd, 2> events = {
      {{.fd = signal_descriptor, .events = POLLIN}, {.fd = socket.GetDescriptor(), .events = POLLIN}}};
  const auto check_signals = [&](Duration timeout) {
    const int count = TEMP_FAILURE_RETRY(poll(events.data(), events.size(), static_cast<int>(ToMilliseconds(timeout))));
    if (events[0].revents != 0) return Status(pb::UNAVAILABLE, "a signal has ended this process first");
    return count == 0 && timeout > 0s ? socket.MakeError(EAGAIN) : Status();
  };
  FIRN_RETURN_IF_ERROR(socket.SendStep());
  FIRN_RETURN_IF_ERROR(check_signals(kPauseTimeout));
  FIRN_RETURN_IF_ERROR(socket.ReceiveStep());
  google::protobuf::io::FileInputStream stream(socket.GetDescriptor(), TakeoverSocket::kBufferSize);
  google::protobuf::io::CodedInputStream input(&stream);
  StateArchive archive(input, version);
  handover.Transfer(archive);
  if (archive.HasFailed()) {
    return {pb::UNAVAILABLE, fmt::format("the state from process {} is incomplete, or is not of handover version {}",
                                         socket.GetPeer().pid, version)};
  }
  FIRN_RETURN_IF_ERROR(check_signals(0s));
  FIRN_RETURN_IF_ERROR(socket.SendStep());
  // The mount may now exit at any time, so this process must not give up.
  socket.SetTimeout(Duration::zero());
  return socket.ReceiveStep();
}

std::optional<pid_t> FindMountProcess(const std::filesystem::path& mount_point) {
  const Result<TakeoverSocket> socket = ConnectToMount(mount_point);
  return socket.ok() ? std::optional(socket->GetPeer().pid) : std::nullopt;
}

Status ReloadMount(const std::filesystem::path& mount_point, const std::filesystem::path& program) {
  const Result<TakeoverSocket> socket = ConnectToMount(mount_point);
  FIRN_RETURN_IF_ERROR(socket);
  socket->SetTimeout(kReloadTimeout);
  pb::TakeoverRequest request;
  request.set_successor_program(program);
  std::ignore = socket->SendMessage(request);
  pb::TakeoverResponse response;
  FIRN_RETURN_IF_ERROR(socket->ReceiveMessage(response));
  return {response.error(), response.error_message()};
}

}  // namespace firn
