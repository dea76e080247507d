#pragma once

#include <algorithm>

#include "cluster/map_client.h"
#include "proto/meta.pb.h"

namespace firn::meta {

// Keeps imports from naming an archive node whose evacuation may not see them.
class ImportGuard {
 public:
  explicit ImportGuard(MapClient& maps) : maps_(maps) {}

  // False if a location of `request` is on a node that takes no copies. Fails if the map is not known.
  Task<Result<bool>> AreNodesInUse(const pb::Import& request) {
    if (const TimePoint start = GetNow(); start >= map_expiry_) {
      if (!co_await maps_.FetchLatestMap()) co_return Status(pb::UNAVAILABLE, "the cluster map has no leader");
      map_expiry_ = start + kMapLifetime;
    }
    const auto is_in_use = [this](NodeId node) { return Contains(maps_.GetMap().archive_nodes(), node); };
    co_return std::ranges::all_of(request.files(), [&](const pb::Import::File& file) {
      return std::ranges::all_of(file.locations(), is_in_use, &pb::ArchiveLocation::node);
    });
  }

 private:
  // Well below the time for which an evacuation waits before it lists the objects.
  static constexpr Duration kMapLifetime = 1s;

  MapClient& maps_;
  TimePoint map_expiry_;
};

}  // namespace firn::meta
