#include "meta/membership/archive_probe.h"

#include <algorithm>
#include <vector>

#include "cluster/cluster_map.h"
#include "cluster/reachability.h"

namespace firn::meta {
namespace {

// Two nodes notice the failure or the return of an archive node within the sum of these, which is too short for an
// impairment.
constexpr Duration kProbeInterval = 500ms;
constexpr Duration kProbeTimeout = 1s;

}  // namespace

Task<> ArchiveProbe::RunProbes() {
  while (true) {
    co_await Sleep(kProbeInterval);
    std::vector<Task<bool>> probes;
    for (const NodeId node : GetArchiveSources(*network_.GetClusterMap()))
      probes.push_back(SendProbe(network_, node, kProbeTimeout));
    silent_count_ = std::ranges::count(co_await WhenAll(std::move(probes)), false);
  }
}

}  // namespace firn::meta
