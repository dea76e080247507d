#include "meta/server/access_recorder.h"

#include <sys/stat.h>

#include "common/access_time.h"
#include "meta/coordinator/execute.h"

namespace firn::meta {

void AccessRecorder::RecordAccess(const pb::Attributes& file, uint64_t exempt_session_id) {
  const WallTime now = GetWallTime();
  if (!S_ISREG(file.mode()) || !IsAccessTimeOutdated(file, now)) return;
  const auto pending = pending_accesses_.find(file.fid());
  if (pending != pending_accesses_.end() && pending->second.ctime == file.ctime()) return;
  const WallTime time = GetNextAccessTime(file, now);
  pending_accesses_[file.fid()] = {time, file.ctime()};
  core_.GetSessions().NotifyAttributeHolders(file.fid(), exempt_session_id);
  // The entry is proposed before this returns, and so precedes the reader's next utimensat.
  tasks_.Spawn(StoreAccess(file.fid(), time));
}

void AccessRecorder::ApplyPendingAccess(pb::Attributes& attributes) const {
  if (pending_accesses_.empty()) return;
  const auto pending = pending_accesses_.find(attributes.fid());
  if (pending != pending_accesses_.end() && pending->second.ctime == attributes.ctime())
    attributes.set_atime(pending->second.time);
}

Task<> AccessRecorder::StoreAccess(Fid fid, WallTime time) {
  pb::HsmCommand command;
  pb::PolicyCommand::Access& access = *command.mutable_policy()->add_accesses();
  access.set_fid(fid);
  access.set_time(time);
  std::ignore = co_await hsm::ExecuteCommand(core_, std::move(command));  // After a failure, the next read records it.
  const auto pending = pending_accesses_.find(fid);
  if (pending != pending_accesses_.end() && pending->second.time == time) pending_accesses_.erase(pending);
}

}  // namespace firn::meta
