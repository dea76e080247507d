#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "common/ids.h"
#include "io/notifier.h"
#include "io/task.h"
#include "proto/meta_state.pb.h"

namespace firn::meta {

// The leases that a mutation or a prepare may change.
std::vector<pb::Lease> ListChangedLeases(const pb::Command& command);

// The log entries that are still uncommitted when their callers are about to time out, or in a stalled log, where their
// mounts may die. Reads of what they change wait for them, so that a check after the call shows the final outcome.
class LateProposals {
 public:
  // Returns ListChangedLeases for `command`, the entry at `index`.
  const std::vector<pb::Lease>& Add(uint64_t index, const pb::Command& command);
  void Remove(uint64_t index);

  // 0 if there is no entry. A read need not wait for those after the last at its start, whose calls are concurrent with
  // it.
  uint64_t GetLastIndex() const { return changed_leases_.empty() ? 0 : changed_leases_.rbegin()->first; }
  bool HasOverlap(std::span<const pb::Lease> leases, uint64_t last_index = UINT64_MAX) const;
  // Returns false at `deadline`.
  Task<bool> WaitForRemoval(TimePoint deadline) { co_return co_await removed_.Wait(deadline); }
  // The same for all present entries, for a reader that cannot name what it reads.
  Task<bool> WaitForAll(TimePoint deadline);

 private:
  std::map<uint64_t, std::vector<pb::Lease>> changed_leases_;  // By log index.
  // The FID, the name and each single bit of those, with the index.
  std::set<std::pair<std::tuple<Fid, std::string, uint32_t>, uint64_t>> changed_bits_;
  Notifier removed_;
};

}  // namespace firn::meta
