#pragma once

#include <set>

#include "common/ids.h"

namespace firn::meta {

// What the lanes of a metadata node need to know of its health and that of its peers.
struct HealthView {
  bool is_impaired = false;
  std::set<NodeId> healthy_peers;    // They answer, and report no impairment.
  std::set<NodeId> available_peers;  // They are also not busy.
  std::set<NodeId> silent_peers;     // They have stopped answering.

  bool operator==(const HealthView&) const = default;
};

}  // namespace firn::meta
