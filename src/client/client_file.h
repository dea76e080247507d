#pragma once

#include <memory>

#include "client/access_time_updater.h"
#include "client/file_locks.h"
#include "client/file_registration.h"

namespace firn {

// What the handles of one file share. It holds the shard's handle while the file is open or has uncommitted writes.
struct ClientFile : std::enable_shared_from_this<ClientFile> {
  ClientFile(FileContext& context, TaskScope& tasks, Fid fid)
      : fid(fid),
        session(context.sessions.GetSession(fid)),
        writer(context, fid),
        locks(context, fid, writer),
        registration(context, tasks, *this),
        access_times(context, tasks, *this) {
    session.GetHandles().Acquire(fid);
  }
  ~ClientFile() { session.ReleaseHandle(fid); }

  const Fid fid;
  Session& session;
  FileWriter writer;
  FileLocks locks;
  FileRegistration registration;
  AccessTimeUpdater access_times;
  uint64_t reported_error_count = 0;  // The sync of a new handle returns any later failure of `writer`.

  void Transfer(auto& archive) { archive(writer, locks, registration, reported_error_count); }
};

}  // namespace firn
