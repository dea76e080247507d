#pragma once

#include <algorithm>

#include "cluster/map_client.h"
#include "proto/meta.pb.h"

namespace firn::meta {

// Keeps imports from naming an archive node whose evacuation may not see them.
class ImportGuard {
 public:
  explicit ImportGuard(MapClient& maps) : maps_(maps) {}

  // False if a location of `request` is on a node that takes no copies, or is a site object below its feature
  // level. Fails if the map is not known.
  Task<Result<bool>> AreNodesInUse(const pb::Import& request) {
    if (const TimePoint start = GetNow(); start >= map_expiry_) {
      if (!co_await maps_.FetchLatestMap()) co_return Status(pb::UNAVAILABLE, "the cluster map has no leader");
      map_expiry_ = start + kMapLifetime;
    }
    const auto is_usable = [&map = maps_.GetMap()](const pb::ArchiveLocation& location) {
      return Contains(map.archive_nodes(), location.node()) &&
             (!location.has_site_object() || GetFeatureLevel(map) >= kSiteObjectsLevel);
    };
    co_return std::ranges::all_of(request.files(), [&](const pb::Import::File& file) {
      return std::ranges::all_of(file.locations(), is_usable);
    });
  }

 private:
  // Well below the time for which an evacuation waits before it lists the objects.
  static constexpr Duration kMapLifetime = 1s;

  MapClient& maps_;
  TimePoint map_expiry_;
};

}  // namespace firn::meta
