#include "control/pin_budget.h"

#include <algorithm>

#include "cluster/meta_methods.h"
#include "common/permissions.h"

namespace firn {

Task<Result<PinBudget>> PinBudget::Fetch(ShardRouter& router, pb::Credentials user) {
  PinBudget budget;
  budget.uid_ = user.uid();
  for (ShardId shard = kFirstShard; router.HasShard(shard); ++shard) {
    const Result<pb::ShardStatus> status =
        co_await router.Call(shard, methods::kGetShardStatus, pb::Empty(), GetNow() + kRequestTimeout);
    FIRN_CO_RETURN_IF_ERROR(status);
    if (shard == kFirstShard) {
      if (status->fast_tier_capacity() == 0)
        co_return Status(pb::UNAVAILABLE, "The capacity of the fast tier is not known yet");
      budget.free_total_bytes_ = status->pin_limit_bytes();
      budget.free_user_bytes_ = IsSuperuser(user) ? status->pin_limit_bytes() : status->user_pin_limit_bytes();
    }
    budget.free_total_bytes_ -= std::min<uint64_t>(budget.free_total_bytes_, status->counters().pinned_bytes());
    if (const auto pinned = status->pinned_bytes_by_uid().find(user.uid());
        pinned != status->pinned_bytes_by_uid().end())
      budget.free_user_bytes_ -= std::min(budget.free_user_bytes_, pinned->second);
  }
  co_return budget;
}

bool PinBudget::AddPin(uint32_t file_owner, const pb::HsmFileStatus& status) {
  const bool has_user_flag = (status.flags() & (pb::HSM_USER_NO_ARCHIVE | pb::HSM_USER_NO_RELEASE)) != 0;
  if (status.pin_end_ms_by_uid().contains(uid_) || (has_user_flag && file_owner == uid_) ||
      added_fids_.contains(status.fid())) {
    return true;
  }
  const uint64_t total_bytes = has_user_flag || !status.pin_end_ms_by_uid().empty() ? 0 : status.pinned_size();
  if (total_bytes > free_total_bytes_ || status.pinned_size() > free_user_bytes_) return false;
  free_total_bytes_ -= total_bytes;
  free_user_bytes_ -= status.pinned_size();
  added_fids_.insert(status.fid());
  return true;
}

}  // namespace firn
