#include "runtime/network_context.h"

#include <fmt/format.h>

#include "cluster/config_file.h"
#include "cluster/placement.h"
#include "runtime/data_directory.h"

namespace firn {

SharedMap ProcessMap::Get() const {
  const std::lock_guard lock(mutex_);
  return map_;
}

void ProcessMap::Update(SharedMap map) {
  const std::lock_guard lock(mutex_);
  if (map_ == nullptr || map_->version() < map->version()) map_ = std::move(map);
}

Result<std::shared_ptr<const NetworkContext>> NetworkContext::Create(const ClusterConfig& config,
                                                                     const CredentialPaths& credentials) {
  const Result<std::shared_ptr<const CredentialStore>> store = CredentialStore::Open(credentials);
  FIRN_RETURN_IF_ERROR(store);
  NetworkContext context{.config = config,
                         .credentials = *store,
                         .identity = (*store)->GetCredentials()->identity,
                         .membership_hash = HashInitialMembership(config)};
  if (const Status status = context.CheckIdentity(context.identity); !status.ok()) {
    return Status(status.code(), fmt::format("{}: {}", credentials.certificate.native(), status.message()));
  }
  return std::make_shared<const NetworkContext>(std::move(context));
}

Status NetworkContext::CheckIdentity(const Result<Identity>& holder) const {
  FIRN_RETURN_IF_ERROR(holder);
  if (holder->cluster_id != config.cluster_id) {
    return {pb::NOT_PERMITTED,
            fmt::format("the certificate is for cluster {:?}, not {:?}", holder->cluster_id, config.cluster_id)};
  }
  if (holder->role == kClientRole && holder->node == 0) return {};
  if (const SharedMap latest = map->Get()) {
    const pb::MapNode* entry = FindNode(*latest, holder->node);
    if (entry != nullptr && entry->state() == pb::NODE_REMOVED) {
      return {pb::NOT_PERMITTED, fmt::format("{} has been removed from the cluster", entry->name())};
    }
  }
  const std::optional<NodeConfig> node = LookUpNode(holder->node);
  if (node && node->role == holder->role) return {};
  return {pb::NOT_PERMITTED, fmt::format("the certificate is for {} node {}, which is not in the configuration",
                                         GetRoleName(holder->role), holder->node)};
}

std::optional<NodeConfig> NetworkContext::LookUpNode(NodeId id, uint32_t failure_count) const {
  const SharedMap latest = map->Get();
  const pb::MapNode* node = latest == nullptr ? nullptr : FindNode(*latest, id);
  const NodeConfig* configured = FindNode(config, id);
  if (node != nullptr && (configured == nullptr || (node->has_moved() && failure_count % 2 == 0)))
    return ToNodeConfig(*node);
  return configured == nullptr ? std::nullopt : std::optional(*configured);
}

Result<Hello> NetworkContext::CheckHello(Role peer_role, const FrameHeader& header, std::string_view payload) const {
  const bool is_node = peer_role != kClientRole;
  if (header.kind == FrameKind::kError) {
    const Status refusal = DecodeError(payload);
    if (is_node && refusal.code() == pb::NOT_SUPPORTED && refusal.detail() > GetHighestFeatureLevel())
      FIRN_RETURN_IF_ERROR(levels->Require(refusal.detail()));
    return refusal;
  }
  if (header.kind != FrameKind::kHello) return Status(pb::CORRUPTED, "the first frame is not a hello");
  Result<Hello> hello = DecodeHello(payload);
  FIRN_RETURN_IF_ERROR(hello);
  if (hello->cluster_id != config.cluster_id) {
    return Status(pb::NOT_PERMITTED,
                  fmt::format("the hello is for cluster {:?}, not {:?}", hello->cluster_id, config.cluster_id));
  }
  // Such a process would place chunks where no other looks for them, or leave shards out of a backup.
  if (hello->membership_hash != membership_hash) {
    return Status(pb::NOT_PERMITTED,
                  "the configurations of the caller and the server differ in shard_count, feature_level, "
                  "meta_replica_count, or in the ids, order or domains of the initial servers; copy the server's file");
  }
  FIRN_RETURN_IF_ERROR(levels->CheckPeer(hello->highest_level));
  if (is_node) FIRN_RETURN_IF_ERROR(levels->Require(hello->required_level));
  return hello;
}

}  // namespace firn
