#include "fuse/handlers/stale_retries.h"

#include <sys/stat.h>

namespace firn {

void StaleRetries::Reply(Request& request, const Status& status) {
  if (status.code() == pb::STALE) retry_ends_.Update(request.GetThread()) = GetNow() + kRetryDuration;
  request.Reply(status);
}

void StaleRetries::ReplyToPathRequest(Request& request, const Status& status) {
  if (status.code() != pb::STALE || !IsRetrying(request.GetThread())) return Reply(request, status);
  retry_ends_.Erase(request.GetThread());
  request.Reply(pb::NOT_FOUND);
}

bool StaleRetries::IsRetrying(pid_t thread) {
  const TimePoint* retry_end = retry_ends_.Find(thread);
  return retry_end != nullptr && GetNow() < *retry_end;
}

Task<Result<InodeInfo>> StaleRetries::Lookup(const Request& request, Fid parent, std::string_view name) {
  if (IsRetrying(request.GetThread())) return LookupAndPin(request.GetCaller(), parent, name);
  return client_.LookupForTraversal(request.GetCaller(), parent, name);
}

Task<Result<InodeInfo>> StaleRetries::LookupAndPin(const Caller& caller, Fid parent, std::string_view name) {
  const TimePoint deadline = GetNow() + caller.timeout;
  while (GetNow() < deadline) {
    Result<InodeInfo> inode = co_await client_.LookupForTraversal(caller, parent, name);
    if (!inode.ok() || !S_ISREG(inode->attributes.mode())) co_return inode;
    const Result<OpenedFile> pin = co_await client_.Open(caller, inode->attributes.fid(), /*access_bits=*/0);
    if (pin.code() == pb::STALE) continue;
    FIRN_CO_RETURN_IF_ERROR(pin);
    pins_.Spawn(CloseLater(pin->handle));
    co_return InodeInfo{.attributes = pin->attributes};
  }
  co_return Status(pb::UNAVAILABLE, "the file keeps being replaced");
}

Task<> StaleRetries::CloseLater(FileHandle handle) {
  co_await Sleep(kRetryDuration);
  std::ignore = co_await client_.Close(handle);
}

}  // namespace firn
