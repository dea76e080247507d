// The atime updates of OpenFiles. See journal/access-times.md.
#include "client/open_files.h"
#include "common/access_time.h"

namespace firn {
namespace {

constexpr Duration kMinAccessInterval = 1s;

}  // namespace

void OpenFiles::File::RecordAccessTime(WallTime atime) {
  recorded_atime = atime;
  next_access_time = GetNow() + kMinAccessInterval;
}

std::optional<WallTime> OpenFiles::FindOutdatedAccessTime(Fid fid) {
  const std::optional<InodeInfo> inode = context_.sessions.GetCache(fid).FindInode(fid);
  if (!inode || !IsAccessTimeOutdated(inode->attributes, GetWallTime())) return std::nullopt;
  return inode->attributes.atime();
}

void OpenFiles::RecordCachedRead(FileHandle handle) {
  const auto state = handles_.find(handle);
  if (state != handles_.end() && !state->second->is_writable) RecordAccess(*state->second);
}

void OpenFiles::RecordAccess(const Handle& handle) {
  if (!handle.records_access || !context_.options.updates_access_times) return;
  const std::shared_ptr<File>& file = handle.file;
  const std::optional<WallTime> atime = FindOutdatedAccessTime(file->fid);
  if (atime && (*atime != file->recorded_atime || GetNow() >= file->next_access_time)) {
    file->RecordAccessTime(*atime);
    tasks_.Spawn(SendAccess(file->fid));
  }
}

Task<> OpenFiles::SendAccess(Fid fid) {
  pb::GetInodeRequest request;
  request.mutable_session()->set_requested_lease_bits(kAttributeLeases);
  request.set_fid(fid);
  request.set_records_access(true);
  const Result<pb::GetInodeResponse> response =
      co_await context_.sessions.GetSession(fid).Read(methods::kGetInode, request, GetNow() + kRequestTimeout);
  if (!response.ok()) co_return;
  if (const std::shared_ptr<File> file = FindFile(fid)) file->RecordAccessTime(response->attributes().atime());
  co_await InvalidateObservedAttributes(fid);
}

Task<> OpenFiles::InvalidateObservedAttributes(Fid fid) {
  if (context_.options.observer == nullptr) co_return;
  pb::Lease lease;
  lease.set_fid(fid);
  lease.set_bits(pb::LEASE_ATTR);
  co_await context_.options.observer->InvalidateLease(std::move(lease), /*kernel_call_id=*/0);
}

}  // namespace firn
