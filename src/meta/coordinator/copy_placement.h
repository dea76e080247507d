#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "common/ids.h"

namespace firn::meta::hsm {

// An archive node that takes new copies.
struct CopyTarget {
  NodeId node = 0;
  std::string_view domain;
  bool is_reachable = true;
  uint64_t available_bytes = 0;
  std::optional<int> drive_cost;  // No value if the work can get no drive of the node now.
  bool is_slow = false;
  bool is_failing_writes = false;
};

// The nodes for the copies of files of up to `max_file_size` bytes, or none if the work must wait. They are in
// different failure domains unless all `targets` share one. They have enough space or, if no pair has, the most.
// A node that fails its writes, or is slow, is used only if no pair without one remains.
std::vector<NodeId> ChooseCopyNodes(const std::vector<CopyTarget>& targets, uint64_t max_file_size);

}  // namespace firn::meta::hsm
