#pragma once

#include <optional>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "common/ids.h"
#include "io/notifier.h"
#include "proto/meta.pb.h"

namespace firn::meta {

// Which sessions may have which files open. A handle is not a lease: it has no expiry and no cap, and only releases,
// orphan collection and a second writer wait for it.
class HandleTable {
 public:
  // WRITE_NONE keeps the mode of an earlier registration.
  void Open(uint64_t session_id, Fid fid, uint64_t sequence, pb::WriteMode write_mode = pb::WRITE_NONE);
  void Close(uint64_t session_id, const pb::Handle& handle);
  void CloseAll(uint64_t session_id);

  bool IsOpen(Fid fid) const;
  bool IsOpenBy(uint64_t session_id, Fid fid) const { return registrations_.contains({fid, session_id}); }
  bool HasOtherWriter(uint64_t session_id, Fid fid) const;
  std::vector<uint64_t> GetHolders(Fid fid) const;
  size_t GetHandleCount() const { return registrations_.size(); }

  struct Recall {
    uint64_t session_id = 0;  // The sole writer.
    bool is_query_due = false;
    TimePoint next_time;  // Of a query or the timeout.
  };
  // Unset unless another session is the sole writer of `fid`. After a timeout, that session counts as a shared writer.
  std::optional<Recall> RecallSoleWriter(uint64_t session_id, Fid fid);

  // While a release of `fid` is in the log, an open of it waits. Reservations nest.
  void Reserve(Fid fid) { reservations_.insert(fid); }
  void Unreserve(Fid fid);
  bool IsReserved(Fid fid) const { return reservations_.contains(fid); }

  // Notified when a handle is closed, a sole writer gives up that mode, or a reservation ends.
  Notifier& GetChangeNotifier() { return changed_; }

 private:
  struct Registration {
    uint64_t sequence = 0;
    uint64_t write_sequence = 0;  // Of the request that has set write_mode.
    pb::WriteMode write_mode = pb::WRITE_NONE;
    int query_count = 0;  // Of the current recall.
    TimePoint next_query_time;
  };

  absl::btree_map<std::pair<Fid, uint64_t>, Registration> registrations_;  // By FID and session id.
  absl::btree_set<std::pair<uint64_t, Fid>> session_files_;
  absl::btree_multiset<Fid> reservations_;
  Notifier changed_;
};

}  // namespace firn::meta
