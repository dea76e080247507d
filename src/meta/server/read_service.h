#pragma once

#include <vector>

#include "meta/lease/compaction_claims.h"
#include "meta/server/access_recorder.h"
#include "meta/server/leader_core.h"
#include "meta/server/tiering_service.h"
#include "meta/server/use_recorder.h"
#include "meta/state/lease_keys.h"

namespace firn::meta {

// Answers linearizable reads from the leader's state, and grants leases on them.
class ReadService {
 public:
  ReadService(LeaderCore& core, TieringService& tiering, UseRecorder& uses)
      : core_(core), tiering_(tiering), uses_(uses) {}

  Task<Result<pb::LookupResponse>> Lookup(const CallContext& context, const pb::LookupRequest& request);
  Task<Result<pb::GetInodeResponse>> GetInode(const CallContext& context, const pb::GetInodeRequest& request);
  Task<Result<pb::ReadDirectoryResponse>> ReadDirectory(const CallContext& context,
                                                        const pb::ReadDirectoryRequest& request);

  void ApplyPendingAccess(pb::Attributes& attributes) const { accesses_.ApplyPendingAccess(attributes); }

 private:
  // What a response depends on, and what may be granted with it.
  struct ReadSet {
    std::vector<pb::Lease> read;
    std::vector<pb::Lease> offered;
    LeaseTerm lease_term = LeaseTerm::kNormal;
    pb::Handle opened_handle;
    Fid content_fid = 0;           // The response shows the size or the layout of this inode to the caller.
    Fid optional_content_fid = 0;  // The caller would only cache them.
    bool needs_layout = false;

    ReadSet() {
      constexpr size_t kLeasesPerLookup = 3;
      read.reserve(kLeasesPerLookup);
      offered.reserve(kLeasesPerLookup);
    }

    void ReadAndOffer(pb::Lease lease) {
      read.push_back(lease);
      offered.push_back(std::move(lease));
    }

    // A path through a directory does not depend on its times, which every change of a name in it sets.
    void AddInode(Fid fid, uint32_t bits, bool needs_only_permissions) {
      read.push_back(MakeInodeLease(fid, needs_only_permissions ? uint32_t{pb::LEASE_PERM} : bits));
      offered.push_back(MakeInodeLease(fid, bits));
    }
  };

  // Runs `build` until it reads nothing that an intent covers, grants leases, and then delays the response until the
  // changes that it reveals are visible to all clients.
  template <typename Request, typename Response>
  Task<Result<Response>> ServeRead(const CallContext& context, const Request& request,
                                   Status (ReadService::*build)(const Request&, ReadSet&, Response&) const);

  Status BuildLookup(const pb::LookupRequest& request, ReadSet& read_set, pb::LookupResponse& response) const;
  Status BuildInode(const pb::GetInodeRequest& request, ReadSet& read_set, pb::GetInodeResponse& response) const;
  Status BuildListing(const pb::ReadDirectoryRequest& request, ReadSet& read_set,
                      pb::ReadDirectoryResponse& response) const;

  void GrantSubscription(const pb::LookupRequest& request, ReadSet& read_set, pb::LookupResponse& response);
  // Returns false if there are too many.
  bool ListNameHashes(Fid directory, pb::LookupResponse& response) const;

  Result<std::shared_ptr<const pb::Inode>> ReadDirectoryInode(Fid fid, const pb::Credentials& caller,
                                                              uint32_t access_bits) const;
  uint64_t FindBlockingIntent(const ReadSet& read_set, uint64_t start_index) const;
  // As SessionTable::CheckConflictingUses, and also for a conflicting write mode.
  Result<std::optional<TimePoint>> QueryConflictingHandles(uint64_t session_id, const ReadSet& read_set,
                                                           TimePoint start_time);
  std::optional<TimePoint> RecallConflictingWriter(uint64_t session_id, const ReadSet& read_set, TimePoint start_time);
  // The report of another session's buffer that can complete the response, or null.
  const pb::BufferReport* FindBufferReport(uint64_t session_id, const ReadSet& read_set) const;
  void GrantLeases(const pb::SessionHeader& header, Duration wait_time, ReadSet& read_set, pb::LeaseGrant& grant);

  LeaderCore& core_;
  TieringService& tiering_;
  UseRecorder& uses_;
  mutable CompactionClaims compaction_claims_;
  AccessRecorder accesses_{core_};
};

}  // namespace firn::meta
