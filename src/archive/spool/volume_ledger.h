#pragma once

#include <set>

#include "archive/catalog.h"
#include "archive/spool/remote_store.h"
#include "archive/task_limits.h"

namespace firn {

// Names the volumes that a back end may have, so that a node with a lost or old catalog does not depend on `list`.
// The entries are small objects, numbered from 1, that never change. Each has the first id of a block of consecutive
// volume ids, and a volume is uploaded only while the last entry has its block. See journal/archive-backend-faults.md.
class VolumeLedger {
 public:
  VolumeLedger(RemoteStore& remote, TransferDirectory& transfers, Catalog& catalog);

  // Call it before each upload of `volume`.
  Task<Status> AddVolume(VolumeId volume) { return updates_.Run(AppendEntry(volume)); }
  // Adds the objects that `listing` omits, of `volumes` and of those that the catalog may not know.
  Task<Status> CompleteListing(RemoteStore::Listing& listing, std::set<VolumeId> volumes) {
    return updates_.Run(ProbeVolumes(listing, std::move(volumes)));
  }
  // Call it once the catalog has the copies of each volume of the completed listings.
  void RecordProgress();
  // Whether the ledger has proved to be longer than the catalog knew, so that a listing must be completed again.
  bool HasUnprobedBlocks() const { return !unprobed_blocks_.empty(); }

 private:
  Task<Status> AppendEntry(VolumeId volume);
  // Reads on to the first absent entry above `min_entry_count`.
  Task<Status> ReadNewEntries(uint64_t min_entry_count);
  Task<Status> ProbeVolumes(RemoteStore::Listing& listing, std::set<VolumeId> volumes);
  Task<Status> ProbeObject(std::string name, VolumeId volume, std::set<VolumeId>& found_volumes);

  RemoteStore& remote_;
  TransferDirectory& transfers_;
  Catalog& catalog_;
  uint64_t entry_count_;
  VolumeId last_block_;
  std::set<VolumeId> unprobed_blocks_;
  ConcurrencyLimit updates_{1};
};

}  // namespace firn
