#pragma once

#include <array>
#include <list>

#include "meta/server/leader_core.h"
#include "rpc/method.h"

namespace firn::methods {

// For the shard of the name that the request's first step removes. The result has the error NOT_EMPTY if that rmdir
// would have failed with it at some instant of the call, and no error if that is unknown.
inline constexpr Method<pb::PrepareRequest, pb::CheckResults> kCheckRemoval{372, "CheckRemoval", kMetaRole};

}  // namespace firn::methods

namespace firn::meta {

// The transaction of an rmdir revokes all leases of the directory, even if it then fails. A kernel that is in an rmdir
// of its own acknowledges that late. So once a removal has failed, later ones first read whether they would fail too.
class RemovalPrecheck {
 public:
  explicit RemovalPrecheck(LeaderCore& core) : core_(core) {}

  // `command` removes a directory. Runs `transaction`, unless reads show that its result is NOT_EMPTY.
  Task<Result<LeaderCore::Applied>> Run(pb::Command& command, Task<Result<LeaderCore::Applied>> transaction);

  Task<Result<pb::CheckResults>> CheckRemoval(const CallContext& context, const pb::PrepareRequest& request);
  void HandleEffects(const Effects& effects);

 private:
  // What the check of the name depends on.
  struct Watch {
    std::array<pb::Lease, 2> leases;
    bool has_changed = false;
  };

  Task<bool> IsRefusedAsNotEmpty(const pb::Credentials& caller, const pb::Step::RemoveEntry& step);
  // The attributes of a partition that had a name during the call, if the reads have found one.
  Task<std::optional<pb::Attributes>> FindUsedPartition(Fid directory, TimePoint deadline);
  Task<Result<pb::ReadDirectoryResponse>> ReadFirstName(Fid partition, TimePoint deadline);

  LeaderCore& core_;
  std::array<Fid, 251> refused_directories_{};  // A direct-mapped cache.
  std::list<Watch> watches_;
};

}  // namespace firn::meta
