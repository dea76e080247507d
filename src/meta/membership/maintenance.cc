#include "meta/membership/maintenance.h"

#include <set>

#include <fmt/format.h>

#include "cluster/units.h"

namespace firn::meta {
namespace {

using Window = pb::MaintenanceSettings::Window;

constexpr Duration kMaxWindowDuration = 365 * 24h;
// A lower limit is more likely a missing unit than intended.
constexpr uint64_t kMinRebuildBandwidth = 64 * kKiB;

const std::string& GetDomainName(const pb::MapNode& node) {
  return node.domain().empty() ? node.name() : node.domain();
}

bool HasWindow(const pb::ClusterMap& map, const std::string& domain) {
  return std::ranges::count(map.maintenance().windows(), domain, &Window::domain) > 0;
}

void EraseWindows(pb::ClusterMap& map, FunctionRef<bool(const Window&)> predicate) {
  if (map.maintenance().windows().empty()) return;
  auto& windows = *map.mutable_maintenance()->mutable_windows();
  windows.erase(std::remove_if(windows.begin(), windows.end(), predicate), windows.end());
}

Status CheckRequest(const pb::MaintenanceRequest& request, const pb::ClusterMap& map) {
  if (request.rebuild_bandwidth() != 0 && request.rebuild_bandwidth() < kMinRebuildBandwidth) {
    return {pb::INVALID_ARGUMENT,
            fmt::format("the rebuild bandwidth {} must be 0 or at least {}", FormatSize(request.rebuild_bandwidth()),
                        FormatSize(kMinRebuildBandwidth))};
  }
  if (request.duration_ms() > static_cast<uint64_t>(ToMilliseconds(kMaxWindowDuration)))
    return {pb::INVALID_ARGUMENT, "a maintenance window lasts at most " + FormatDuration(kMaxWindowDuration)};
  std::set<std::string> domains;
  for (const NodeId node : GetServers(map)) domains.insert(GetDomainName(*FindNode(map, node)));
  if (!request.has_domain() || domains.contains(request.domain()) || HasWindow(map, request.domain())) return {};
  return {pb::INVALID_ARGUMENT, fmt::format("no failure domain is named {:?}; the cluster has {}", request.domain(),
                                            fmt::join(domains, ", "))};
}

}  // namespace

Status ApplyMaintenanceRequest(const pb::MaintenanceRequest& request, WallTime now, pb::ClusterMap& map) {
  FIRN_RETURN_IF_ERROR(CheckRequest(request, map));
  if (request.has_rebuild_bandwidth()) map.mutable_maintenance()->set_rebuild_bandwidth(request.rebuild_bandwidth());
  if (request.has_allows_degraded_release())
    map.mutable_maintenance()->set_allows_degraded_release(request.allows_degraded_release());
  if (!request.has_domain()) return {};
  EraseWindows(map, [&request](const Window& window) { return window.domain() == request.domain(); });
  if (request.duration_ms() == 0) return {};
  Window& window = *map.mutable_maintenance()->add_windows();
  window.set_domain(request.domain());
  window.set_end_time(now + Duration(std::chrono::milliseconds(request.duration_ms())).count());
  return {};
}

void EndExpiredWindows(WallTime now, pb::ClusterMap& map) {
  EraseWindows(map, [now](const Window& window) { return window.end_time() <= now; });
}

bool IsInMaintenance(const pb::ClusterMap& map, const pb::MapNode& node) { return HasWindow(map, GetDomainName(node)); }

}  // namespace firn::meta
