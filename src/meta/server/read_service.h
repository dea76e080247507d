#pragma once

#include <vector>

#include "meta/server/leader_core.h"
#include "meta/server/tiering_service.h"

namespace firn::meta {

// Answers linearizable reads from the leader's state, and grants leases on them.
class ReadService {
 public:
  ReadService(LeaderCore& core, TieringService& tiering) : core_(core), tiering_(tiering) {}

  Task<Result<pb::LookupResponse>> Lookup(const CallContext& context, const pb::LookupRequest& request);
  Task<Result<pb::GetInodeResponse>> GetInode(const CallContext& context, const pb::GetInodeRequest& request);
  Task<Result<pb::ReadDirectoryResponse>> ReadDirectory(const CallContext& context,
                                                        const pb::ReadDirectoryRequest& request);

 private:
  // What a response depends on, and what may be granted with it.
  struct Footprint {
    std::vector<pb::Lease> read;
    std::vector<pb::Lease> offered;
    pb::Handle opened_handle;

    void ReadAndOffer(const pb::Lease& lease) {
      read.push_back(lease);
      offered.push_back(lease);
    }
  };

  // Runs `build` until it reads nothing that an intent covers, grants leases, and then delays the response until the
  // changes that it reveals are visible to all clients.
  template <typename Request, typename Response>
  Task<Result<Response>> Serve(const CallContext& context, const Request& request,
                               Status (ReadService::*build)(const Request&, Footprint&, Response&) const);

  Status BuildLookup(const pb::LookupRequest& request, Footprint& footprint, pb::LookupResponse& response) const;
  Status BuildInode(const pb::GetInodeRequest& request, Footprint& footprint, pb::GetInodeResponse& response) const;
  Status BuildListing(const pb::ReadDirectoryRequest& request, Footprint& footprint,
                      pb::ReadDirectoryResponse& response) const;

  Result<pb::Attributes> ReadDirectoryInode(Fid fid, const pb::Credentials& caller, uint32_t access_bits) const;
  uint64_t FindBlockingIntent(const Footprint& footprint, uint64_t start_index) const;
  void GrantLeases(const pb::SessionHeader& header, Duration wait_time, Footprint& footprint, pb::LeaseGrant& grant);

  LeaderCore& core_;
  TieringService& tiering_;
};

}  // namespace firn::meta
