#pragma once

#include <map>

#include "archive/catalog.h"
#include "archive/spool/remote_store.h"
#include "archive/task_limits.h"

namespace firn {

// The archive that a site had before Firn, with one object for each file. It is only read, and has no identity object.
// So an object is absent only if the store says that twice, and shows another imported object in between.
class SiteArchive {
 public:
  SiteArchive(VolumeBackend& backend, TransferDirectory& transfers, Catalog& catalog)
      : backend_(backend), transfers_(transfers), catalog_(catalog) {}

  Task<Result<pb::SiteObjectSizesResponse>> GetSizes(const pb::SiteObjectSizesRequest& request);

  // The catalog's copy in the site volume `volume`, unless it is unknown or has been purged or moved.
  std::optional<CatalogEntry> FindCopy(VolumeId volume) const;
  Task<Status> Prepare(pb::CopyRecord copy);
  // Returns a file with the size and digest of `copy`, which is then not bad any more. Fails with CORRUPTED if the
  // object is certainly absent or has other bytes, and otherwise with UNAVAILABLE.
  Task<Result<RemoteStore::Download>> Download(pb::CopyRecord copy, DownloadObserver observer);
  // That CORRUPTED, for as long as the restores that wait for it need to fail. A later one asks the store again.
  Status GetRecentLoss(VolumeId volume) const;

 private:
  struct Loss {
    Status status;
    TimePoint expiry;
  };

  Task<Result<RemoteStore::Download>> DownloadAndVerify(const pb::CopyRecord& copy, DownloadObserver& observer);
  // Succeeds if the store has `copy` with its size.
  Task<Status> CheckSize(const pb::CopyRecord& copy);
  // Succeeds if the store has an object other than that of `volume`, at the size with which it was imported.
  Task<Status> FindWitness(VolumeId volume);
  Task<bool> HasObject(const pb::CopyRecord& copy);
  // No value for an absent object.
  Task<Result<std::optional<uint64_t>>> GetSize(std::string key);
  Task<Result<std::optional<uint64_t>>> GetSizeWithRetries(std::string key, bool& has_failed);

  static constexpr size_t kMaxQueryCount = 64;

  VolumeBackend& backend_;
  TransferDirectory& transfers_;
  Catalog& catalog_;
  ConcurrencyLimit queries_{kMaxQueryCount};
  VolumeId witness_cursor_ = kSiteVolumeFlag;  // The next search for a witness starts after it.
  std::map<VolumeId, Loss> losses_;
};

}  // namespace firn
