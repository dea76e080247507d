#include "client/access_time_updater.h"

#include "client/client_file.h"
#include "common/access_time.h"

namespace firn {
namespace {

constexpr Duration kMinAccessInterval = 1s;

Task<> InvalidateObservedAttributes(CacheObserver* observer, Fid fid) {
  if (observer == nullptr) co_return;
  pb::Lease lease;
  lease.set_fid(fid);
  lease.set_bits(pb::LEASE_ATTR);
  co_await observer->InvalidateLease(std::move(lease), /*kernel_call_id=*/0);
}

}  // namespace

void AccessTimeUpdater::RecordTime(WallTime atime) {
  recorded_atime_ = atime;
  next_update_time_ = GetNow() + kMinAccessInterval;
}

std::optional<WallTime> AccessTimeUpdater::FindOutdatedTime() const {
  const std::optional<InodeInfo> inode = file_.session.GetCache().FindInode(file_.fid);
  if (!inode || !IsAccessTimeOutdated(inode->attributes, GetWallTime())) return std::nullopt;
  return inode->attributes.atime();
}

void AccessTimeUpdater::RecordOpen(WallTime atime, bool was_outdated) {
  if (was_outdated) tasks_.Spawn(InvalidateObservedAttributes(context_.options.observer, file_.fid));
  RecordTime(atime);
}

void AccessTimeUpdater::RecordRead() {
  const std::optional<WallTime> atime = FindOutdatedTime();
  if (!atime || (*atime == recorded_atime_ && GetNow() < next_update_time_)) return;
  RecordTime(*atime);
  tasks_.Spawn(SendAccess(context_, file_.fid, file_.weak_from_this()));
}

Task<> AccessTimeUpdater::SendAccess(FileContext& context, Fid fid, std::weak_ptr<ClientFile> file) {
  pb::GetInodeRequest request;
  request.mutable_session()->set_requested_lease_bits(kAttributeLeases);
  request.set_fid(fid);
  request.set_records_access(true);
  const Result<pb::GetInodeResponse> response =
      co_await context.sessions.GetSession(fid).Read(methods::kGetInode, request, GetNow() + kRequestTimeout);
  if (!response.ok()) co_return;
  if (const std::shared_ptr<ClientFile> open_file = file.lock())
    open_file->access_times.RecordTime(response->attributes().atime());
  co_await InvalidateObservedAttributes(context.options.observer, fid);
}

}  // namespace firn
