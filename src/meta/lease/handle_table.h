#pragma once

#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "common/ids.h"
#include "io/notifier.h"
#include "proto/meta.pb.h"

namespace firn::meta {

// Which sessions may have which files open. A handle is not a lease: it has no expiry and no cap, and only releases
// and orphan collection wait for it.
class HandleTable {
 public:
  void Open(uint64_t session_id, Fid fid, uint64_t sequence);
  void Close(uint64_t session_id, const pb::Handle& handle);
  void CloseAll(uint64_t session_id);

  bool IsOpen(Fid fid) const;
  bool IsOpenBy(uint64_t session_id, Fid fid) const { return sequences_.contains({fid, session_id}); }
  bool IsOpenByOther(uint64_t session_id, Fid fid) const;
  std::vector<uint64_t> GetHolders(Fid fid) const;
  size_t GetHandleCount() const { return sequences_.size(); }

  // While a release of `fid` is in the log, an open of it waits. Reservations nest.
  void Reserve(Fid fid) { reservations_.insert(fid); }
  void Unreserve(Fid fid);
  bool IsReserved(Fid fid) const { return reservations_.contains(fid); }

  // Notified when a handle is closed or a reservation ends.
  Notifier& GetChangeNotifier() { return changed_; }

 private:
  absl::btree_map<std::pair<Fid, uint64_t>, uint64_t> sequences_;  // By FID and session id.
  absl::btree_set<std::pair<uint64_t, Fid>> session_files_;
  absl::btree_multiset<Fid> reservations_;
  Notifier changed_;
};

}  // namespace firn::meta
