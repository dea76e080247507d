#include "cluster/reachability.h"

#include <limits>

#include "cluster/map_methods.h"

namespace firn {
namespace {

constexpr Duration kProbeTimeout = 1s;
constexpr Duration kMinProbeInterval = 500ms;
// An older failure says nothing about the node's present state.
constexpr Duration kEntryLifetime = 30s;

}  // namespace

Task<bool> SendProbe(Network& network, NodeId node, Duration timeout) {
  pb::GetClusterMapRequest request;
  request.set_known_version(std::numeric_limits<uint64_t>::max());  // The response then has no map.
  co_return (co_await CallNode(network, {node, 0}, methods::kGetClusterMap, request, timeout)).ok();
}

void ReachabilityTable::MarkUnreachable(NodeId node) {
  Entry& entry = entries_[node];
  entry.failure_time = GetNow();
  if (!entry.is_probing) probes_.Spawn(ProbeNode(node));
}

bool ReachabilityTable::CheckEntry(NodeId node) {
  const auto entry = entries_.find(node);
  if (entry == entries_.end()) return true;
  if (entry->second.is_probing) return false;
  if (GetNow() - entry->second.failure_time > kEntryLifetime) {
    entries_.erase(entry);
    return true;
  }
  probes_.Spawn(ProbeNode(node));
  return false;
}

Task<> ReachabilityTable::ProbeNode(NodeId node) {
  entries_.at(node).is_probing = true;
  const TimePoint start_time = GetNow();
  const Duration timeout = kProbeTimeout + congestion_.GetExtraTimeout(start_time);
  if (co_await SendProbe(network_, node, timeout)) {
    congestion_.RecordAnswer(GetNow() - start_time, GetNow());
    entries_.erase(node);
    co_return;
  }
  co_await SleepUntil(start_time + kMinProbeInterval);
  entries_.at(node) = {.failure_time = GetNow()};
}

}  // namespace firn
