#pragma once

#include <map>
#include <set>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "meta/lease/session_table.h"

namespace firn::meta {

// Delays the reply to a change of a file's content while other sessions report PageState.is_outdated. A kernel drops a
// dirty or locked page only after its writeback or write, which needs the change to be visible. So only the reply
// waits. See journal/thousands-of-writers.md.
class OutdatedPageWaiter {
 public:
  // A change of a file's content, from its arrival until its reply.
  class Change {
   public:
    Change(OutdatedPageWaiter& waiter, uint64_t session_id, Fid fid);
    Change(const Change&) = delete;
    Change& operator=(const Change&) = delete;
    ~Change();

    // Follows the log entry.
    Task<> WaitForOutdatedPages(bool is_extension, TimePoint deadline);

   private:
    OutdatedPageWaiter& waiter_;
    const uint64_t session_id_;
    const Fid fid_;
  };

  // A change of a file's content or attributes, while it waits for another session's write mode or reservation.
  class BlockedChange {
   public:
    BlockedChange(OutdatedPageWaiter& waiter, uint64_t session_id, Fid fid)
        : waiter_(waiter), position_(waiter.blocked_changes_.emplace(fid, session_id)) {}
    BlockedChange(const BlockedChange&) = delete;
    BlockedChange& operator=(const BlockedChange&) = delete;
    ~BlockedChange() { waiter_.blocked_changes_.erase(position_); }

   private:
    OutdatedPageWaiter& waiter_;
    const std::multiset<std::pair<Fid, uint64_t>>::iterator position_;
  };

  explicit OutdatedPageWaiter(SessionTable& sessions) : sessions_(sessions) {}

 private:
  using Sessions = absl::btree_multiset<uint64_t>;

  // Exists while it has a Change.
  struct File {
    absl::btree_map<uint64_t, int> change_counts;  // By session.
    // Those in WaitForEachHolder.
    Sessions delayed_extensions;
    Sessions delayed_overwrites;
    // Of the rounds of queries that the changes of a crowded file share.
    uint64_t requested_round = 0;
    uint64_t started_round = 0;
    uint64_t finished_round = 0;
    absl::btree_set<uint64_t> awaited_holders;
    Notifier holders_removed;
    Notifier round_finished;
    TaskScope rounds;

    // A reply then waits for no session that is changing the file.
    bool IsCrowded() const { return change_counts.size() >= HandleTable::kManySessionCount; }
    void RemoveAwaitedHolder(uint64_t session_id);
  };

  // Returns false if the file is or becomes crowded.
  Task<bool> WaitForEachHolder(uint64_t session_id, Fid fid, bool is_extension, TimePoint deadline);
  Task<> WaitForNextRound(Fid fid, TimePoint deadline);
  Task<> RunRounds(Fid fid);
  Task<> QueryUntilCurrent(uint64_t holder, Fid fid);
  Task<> QueryHolder(uint64_t holder, Fid fid);

  SessionTable& sessions_;
  std::multiset<std::pair<Fid, uint64_t>> blocked_changes_;  // The second is the session id.
  std::map<Fid, File> files_;
};

}  // namespace firn::meta
