#pragma once

#include <cstdint>
#include <optional>

namespace firn {

// What a data or archive node lacks of the copies that it should hold. It is unknown until the node has compared its
// inventory with every shard's: pending_repairs has only what that comparison has found so far.
std::optional<uint64_t> CountRepairs(const auto& node_status) {
  return node_status.is_reconciling() ? std::nullopt : std::optional(node_status.pending_repairs());
}

}  // namespace firn
