#include "cli/maintenance_format.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include "cluster/units.h"

namespace firn {
namespace {

std::string FormatEndTime(const pb::MaintenanceSettings::Window& window) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixNanos(window.end_time()), absl::UTCTimeZone());
}

}  // namespace

Json FormatMaintenanceAsJson(const pb::MaintenanceSettings& settings) {
  Json windows = Json::array();
  for (const pb::MaintenanceSettings::Window& window : settings.windows())
    windows.push_back({{"domain", window.domain()}, {"end_time", FormatEndTime(window)}});
  return {{"windows", windows},
          {"rebuild_bandwidth", settings.rebuild_bandwidth()},
          {"degraded_release", settings.allows_degraded_release()}};
}

std::vector<std::vector<std::string>> ListMaintenanceRows(const pb::MaintenanceSettings& settings) {
  std::vector<std::vector<std::string>> rows;
  for (const pb::MaintenanceSettings::Window& window : settings.windows())
    rows.push_back({"Maintenance", fmt::format("{} is not replaced until {}", window.domain(), FormatEndTime(window))});
  if (settings.rebuild_bandwidth() != 0)
    rows.push_back({"Rebuilds", fmt::format("at most {}/s for each node", FormatSize(settings.rebuild_bandwidth()))});
  if (settings.allows_degraded_release()) rows.push_back({"Releases", "allowed while one archive node is down"});
  return rows;
}

}  // namespace firn
