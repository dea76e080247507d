#pragma once

#include <string>

#include <absl/container/flat_hash_map.h>

#include "fuse/kernel/fuse_api.h"
#include "fuse/kernel/node_table.h"

namespace firn {

// Has the kernel check the capabilities of a uid 0 that /proc does not show. A probe is a file that exists only in the
// kernel, under a random name longer than kMaxNameLength. It has mode 0 and the highest ids of the mount's user
// namespace, so an open with O_NOATIME reaches the mount only if the caller can override both ownership and permissions
// there. See journal/bug-commands-without-capabilities.md.
class CapabilityProbes {
 public:
  explicit CapabilityProbes(NodeTable& nodes) : nodes_(nodes) {}

  // Returns the name of the probe for the open directory `handle`, or an empty string if it has one already.
  std::string AddProbe(uint64_t handle);
  void RemoveProbe(uint64_t handle) { probes_.erase(handle); }
  bool HasPassed(uint64_t handle) const { return probes_.at(handle).has_passed; }

  // Each replies and returns true if the request is for a probe.
  bool ServeLookup(fuse_req_t request, std::string_view name);
  bool ServeOpen(fuse_req_t request, Node node, int flags);

 private:
  struct Probe {
    std::string name;
    Node node = 0;  // Of the last lookup.
    bool has_passed = false;
  };

  NodeTable& nodes_;
  absl::flat_hash_map<uint64_t, Probe> probes_;
};

}  // namespace firn
