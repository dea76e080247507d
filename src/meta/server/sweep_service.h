#pragma once

#include <vector>

#include "meta/server/class_resolver.h"
#include "meta/server/release_service.h"
#include "meta/server/transaction_coordinator.h"

namespace firn::meta {

// Archives, releases and deletes the files of one page of a directory by the policy of a class. It keeps nothing
// between requests, and a file that it passes over is examined again by the next walk.
class SweepService {
 public:
  SweepService(LeaderCore& core, ClassResolver& classes, TransactionCoordinator& transactions, ReleaseService& releases)
      : core_(core), classes_(classes), transactions_(transactions), releases_(releases) {}

  Task<Result<pb::SweepResponse>> Sweep(const CallContext& context, const pb::SweepRequest& request);

 private:
  struct File {
    pb::DirectoryEntry entry;
    std::shared_ptr<const pb::Inode> inode;
  };

  // Returns the regular files of the page whose inodes are on this shard, sorted by FID.
  std::vector<File> ReadPage(const pb::SweepRequest& request, pb::SweepResponse& response) const;
  // Removes those of `files` that are not due, or that have a name which has not been in the tree for the whole period.
  // Returns the directories on which that depends.
  Task<std::set<Fid>> SelectExpiredFiles(const pb::SweepRequest& request, const pb::ClassPolicy& policy,
                                         std::vector<File>& files);
  Task<std::map<Fid, std::vector<Fid>>> FindOldPaths(const pb::SweepRequest& request, uint64_t period_ms,
                                                     std::set<Fid> directories);
  Task<Status> VerifyDirectories(const pb::SweepRequest& request, uint64_t period_ms, const std::set<Fid>& directories);
  Task<Status> DeleteFiles(const pb::SweepRequest& request, uint64_t period_ms, const std::vector<File>& files,
                           const std::set<Fid>& directories);
  Task<> ArchiveAndRelease(const pb::SweepRequest& request, const pb::ClassPolicy& policy,
                           const std::vector<File>& files, pb::SweepResponse& response);
  bool IsOpen(const File& file) const { return core_.GetSessions().GetHandles().IsOpen(file.entry.fid()); }

  LeaderCore& core_;
  ClassResolver& classes_;
  TransactionCoordinator& transactions_;
  ReleaseService& releases_;
};

}  // namespace firn::meta
