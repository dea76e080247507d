#include "meta/coordinator/recall_tracker.h"

#include <algorithm>

#include "archive/archive_methods.h"
#include "archive/imported_volume.h"
#include "cluster/cluster_map.h"
#include "common/checksum.h"
#include "meta/hsm/records.h"

namespace firn::meta::hsm {
namespace {

constexpr Duration kCallTimeout = 2s;
constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kPollIntervalPerVolume = 200us;  // Keeps the listing at about 1% of the shard's time.
constexpr Duration kRecallPollInterval = 100ms;
constexpr Duration kMaxPollInterval = 1s;

bool HasBackend(const ClusterConfig& config) {
  return std::ranges::any_of(
      config.nodes, [](const NodeConfig& node) { return node.archive.kind != ArchiveBackendConfig::Kind::kSimulated; });
}

}  // namespace

RecallTracker::RecallTracker(LeaderContext& context, const ActionIndex& index, Notifier& index_changed)
    : context_(context), index_(index), index_changed_(index_changed), is_enabled_(HasBackend(context.GetConfig())) {
  if (is_enabled_) tasks_.Spawn(FollowMap());
}

std::optional<pb::RecallState> RecallTracker::FindState(NodeId node, uint64_t volume) const {
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end()) return std::nullopt;
  const auto state = entry->second.states.find(volume);
  return state == entry->second.states.end() ? std::nullopt : std::optional(state->second);
}

bool RecallTracker::IsOnline(NodeId node, uint64_t volume) const {
  return !is_enabled_ || FindState(node, volume) == pb::RECALL_ONLINE;
}

bool RecallTracker::IsOnline(const pb::Demand& demand) const {
  return std::ranges::any_of(demand.volumes(),
                             [this](const pb::Volume& volume) { return IsOnline(volume.node(), volume.id()); });
}

bool RecallTracker::AddSuspendedDemand(const pb::Demand& demand) {
  if (suspended_demands_.size() >= kMaxDemandCount) return false;
  suspended_demands_.push_back(demand);
  return true;
}

bool RecallTracker::IsSuspendedDemandOnline() const {
  return std::ranges::any_of(suspended_demands_, [this](const pb::Demand& demand) { return IsOnline(demand); });
}

Task<> RecallTracker::FollowMap() {
  MapClient& maps = context_.GetRouter().GetMapClient();
  while (true) {
    const SharedMap map = maps.GetSharedMap();
    for (const pb::MapNode& node : map->nodes()) {
      if (node.role() == kArchiveRole && nodes_.try_emplace(node.id()).second) tasks_.Spawn(PollNode(node.id()));
    }
    co_await maps.WaitForNewerMap(map->version());
  }
}

// Each node has its own loop, so that a silent one delays no other.
Task<> RecallTracker::PollNode(NodeId node) {
  Node& state = nodes_.at(node);
  while (true) {
    const std::pair versions(index_.GetDemandVersion(), version_);
    const pb::RecallVolumesRequest request = BuildRequest(node);
    Node next_state;
    if (!request.volumes().empty()) {
      const Result<pb::RecallVolumesResponse> response =
          co_await CallNode(context_.GetNetwork(), {node}, methods::kRecallVolumes, request, kCallTimeout);
      next_state.is_silent = !response.ok() || response->states_size() != request.volumes_size();
      for (int index = 0; !next_state.is_silent && index < request.volumes_size(); ++index) {
        next_state.states[request.volumes(index).id()] = response->states(index);
        next_state.recall_latency_ms = response->recall_latency_ms();
      }
    }
    if (next_state.states != state.states || next_state.is_silent != state.is_silent) {
      state = std::move(next_state);
      ++version_;
      index_changed_.NotifyAll();
    }
    const bool is_recalling = std::ranges::any_of(request.volumes(), &pb::RecallVolumesRequest::Volume::starts_recall);
    const TimePoint deadline =
        request.volumes().empty() ? kNoDeadline : GetNow() + (is_recalling ? kRecallPollInterval : kMaxPollInterval);
    co_await Sleep(std::min(kMinPollInterval + request.volumes_size() * kPollIntervalPerVolume, kMaxPollInterval));
    while (versions == std::pair(index_.GetDemandVersion(), version_) && co_await index_changed_.Wait(deadline)) {
    }
  }
}

pb::RecallVolumesRequest RecallTracker::BuildRequest(NodeId node) const {
  pb::DemandReport report;
  index_.ListDemands(GetNow(), kMaxDemandCount, report);
  report.mutable_demands()->Add(suspended_demands_.begin(), suspended_demands_.end());
  pb::RecallVolumesRequest request;
  for (const pb::Demand& demand : report.demands()) {
    for (const pb::Volume& volume : demand.volumes()) {
      if (volume.node() != node) continue;
      pb::RecallVolumesRequest::Volume& entry = *request.add_volumes();
      entry.set_id(volume.id());
      entry.set_starts_recall(ShouldRecall(demand, volume));
      // Only the inode has the key if the node has lost its catalog, or if the importer has died.
      if (!IsSiteVolume(volume.id()) || FindState(node, volume.id()) != pb::RECALL_OVERDUE) continue;
      const std::optional<pb::Inode> inode = context_.GetState().GetInode(GetSiteVolumeFid(volume.id()));
      if (inode && inode->hsm().has_object()) *request.add_objects() = GetObject(*inode);
    }
  }
  return request;
}

// One copy is recalled, and the other only once that is overdue or its node is silent. All shards choose the same.
bool RecallTracker::ShouldRecall(const pb::Demand& demand, const pb::Volume& volume) const {
  const std::optional<pb::RecallState> own_state = FindState(volume.node(), volume.id());
  if (!own_state || IsOnline(demand)) return false;
  if (own_state != pb::RECALL_OFFLINE) return true;
  const auto get_cost = [this](const pb::Volume& candidate) {
    return std::tuple(nodes_.at(candidate.node()).recall_latency_ms, MixBits(candidate.id()), candidate.node());
  };
  return std::ranges::none_of(demand.volumes(), [&](const pb::Volume& other) {
    if (!nodes_.contains(other.node()) || nodes_.at(other.node()).is_silent) return false;
    const std::optional<pb::RecallState> state = FindState(other.node(), other.id());
    return !state || state == pb::RECALL_RUNNING || (state == pb::RECALL_OFFLINE && get_cost(other) < get_cost(volume));
  });
}

}  // namespace firn::meta::hsm
