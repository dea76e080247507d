#include "cluster/map_follower.h"

#include <spdlog/spdlog.h>

#include "cluster/map_methods.h"
#include "common/checksum.h"
#include "common/coding.h"
#include "common/retry_delays.h"

namespace firn {
namespace {

constexpr const char* kMapPath = "cluster-map";
constexpr const char* kTemporaryPath = "cluster-map.new";
constexpr Duration kHeartbeatAttemptTimeout = kLongPollDuration + 500ms;

Task<Result<SharedMap>> ReadMap(Disk& disk) {
  const Result<std::shared_ptr<File>> file = co_await disk.OpenFile(kMapPath, Disk::OpenMode::kExisting);
  FIRN_CO_RETURN_IF_ERROR(file);
  const Result<uint64_t> size = co_await (*file)->GetSize();
  FIRN_CO_RETURN_IF_ERROR(size);
  const Result<std::string> content = co_await (*file)->Read(0, *size);
  FIRN_CO_RETURN_IF_ERROR(content);
  std::string_view body = *content;
  if (body.size() <= sizeof(uint32_t)) co_return Status(pb::CORRUPTED, "the file is truncated");
  const auto checksum = ConsumeBigEndian<uint32_t>(body);
  if (checksum != ComputeCrc32c(body)) co_return Status(pb::CORRUPTED, "the checksum does not match");
  co_return SharedMap(std::make_shared<pb::ClusterMap>(ParseStored<pb::ClusterMap>(body)));
}

}  // namespace

Task<Status> StoreMap(const Environment& environment, const pb::ClusterMap& map) {
  if (environment.require_feature_level)
    FIRN_CO_RETURN_IF_ERROR(environment.require_feature_level(GetRequiredFeatureLevel(map)));
  Disk& disk = *environment.disk;
  const std::string body = map.SerializeAsString();
  std::string content;
  AppendBigEndian(content, ComputeCrc32c(body));
  const Result<std::shared_ptr<File>> file = co_await disk.OpenFile(kTemporaryPath, Disk::OpenMode::kCreate);
  FIRN_CO_RETURN_IF_ERROR(file);
  FIRN_CO_RETURN_IF_ERROR(co_await (*file)->Truncate(0));
  FIRN_CO_RETURN_IF_ERROR(co_await (*file)->Write(0, content + body));
  FIRN_CO_RETURN_IF_ERROR(co_await (*file)->Sync());
  FIRN_CO_RETURN_IF_ERROR(co_await disk.RenameFile(kTemporaryPath, kMapPath));
  co_return co_await disk.SyncDirectory(".");
}

Task<Result<uint64_t>> LoadStoredMap(const Environment& environment) {
  const Result<SharedMap> map = co_await ReadMap(*environment.disk);
  if (!map.ok()) {
    if (map.code() != pb::NOT_FOUND) spdlog::warn("ignoring {}: {}", kMapPath, map.status().ToString());
    co_return uint64_t{0};
  }
  FIRN_CO_RETURN_IF_ERROR(CheckMapFormat(**map));
  // After a crash of only the process, the file's name may not be on disk yet.
  const Status synced = co_await environment.disk->SyncDirectory(".");
  AdoptMap(*environment.reactors.front().network, *map);
  co_return synced.ok() ? (*map)->version() : 0;
}

MapFollower::MapFollower(const Environment& environment, uint64_t stored_version, Hooks hooks)
    : environment_(environment),
      network_(*environment.reactors.front().network),
      hooks_(std::move(hooks)),
      router_(network_, environment.config),
      stored_version_(stored_version),
      server_(network_) {
  server_.Register(methods::kGetClusterMap, [this](const CallContext&, auto& request) { return GetMap(request); });
  tasks_.Spawn(StoreMaps());
  tasks_.Spawn(SendHeartbeats());
}

Task<Result<pb::GetClusterMapResponse>> MapFollower::GetMap(const pb::GetClusterMapRequest& request) {
  pb::GetClusterMapResponse response;
  response.set_is_latest(hooks_.has_latest_map && hooks_.has_latest_map());
  if (router_.GetMap().version() > request.known_version()) *response.mutable_map() = router_.GetMap();
  co_return response;
}

Task<> MapFollower::StoreMaps() {
  while (true) {
    co_await router_.GetMapClient().WaitForNewerMap(stored_version_);
    const SharedMap map = network_.GetClusterMap();
    if (const Status status = co_await StoreMap(environment_, *map); !status.ok()) {
      spdlog::warn("cannot store version {} of the cluster map: {}", map->version(), status.ToString());
      co_await Sleep(kBackgroundRetryDelay);
      continue;
    }
    stored_version_ = map->version();
    if (hooks_.handle_stored_map) hooks_.handle_stored_map(map);
    map_stored_.NotifyAll();
  }
}

Task<> MapFollower::SendHeartbeats() {
  while (true) {
    // The leader answers a heartbeat with an old version at once.
    if (stored_version_ < router_.GetMap().version()) co_await map_stored_.Wait(GetNow() + kBackgroundRetryDelay);
    pb::Heartbeat heartbeat;
    heartbeat.set_map_version(stored_version_);
    heartbeat.set_highest_feature_level(environment_.highest_feature_level);
    if (hooks_.fill_heartbeat) co_await hooks_.fill_heartbeat(heartbeat);
    auto response = co_await router_.Call(kMapGroup, methods::kHeartbeat, heartbeat,
                                          GetNow() + 2 * kHeartbeatAttemptTimeout, kHeartbeatAttemptTimeout);
    if (response.ok()) {
      AdoptMap(network_, *response);
    } else {
      co_await Sleep(kBackgroundRetryDelay);
    }
  }
}

}  // namespace firn
