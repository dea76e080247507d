#pragma once

#include <limits>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include "common/function.h"
#include "meta/hsm/records.h"
#include "proto/queue.pb.h"
#include "proto/tiering.pb.h"

namespace firn::meta::hsm {

// The leader's in-memory view of a shard's action records: queues, totals for the scheduler, and timers. Each operation
// takes logarithmic time for each action that it touches or returns. Does no I/O.
class ActionIndex {
 public:
  // Records that the action record of `fid` is now `action`, or that there is none if `action` is null.
  void Update(Fid fid, const pb::Action* action, TimePoint now);

  // Each removes actions from the queues and adds them to `command`. The next Update of their file queues them again
  // if it finds them unclaimed.
  void TakeRestores(const pb::ClaimRestoresRequest& request, pb::ClaimCommand& command);
  void TakeArchives(const pb::ClaimArchivesRequest& request, pb::ClaimCommand& command);

  // The offset of the first queued restore without a blocked reader in `volume`, from `begin_offset` on.
  std::optional<uint64_t> FindNextOffset(uint64_t volume, uint64_t begin_offset) const;

  // Restarts the timer of `attempt`. Returns false if it is not running.
  bool Renew(const pb::ObjectId& attempt, TimePoint now);
  // `fid` must have an action.
  bool HasBlockedReader(Fid fid) const { return entries_.at(fid).priority == Priority::kBlockedReader; }

  // Queues the actions whose retry delay has passed, and returns up to `max_count` attempts whose claim has expired.
  // An attempt that stays running is returned again later.
  std::vector<pb::ObjectId> HandleTimers(TimePoint now, size_t max_count);
  TimePoint GetNextTimer() const { return timers_.empty() ? kNoDeadline : timers_.begin()->first; }

  // True if the action is known to be queued or running.
  bool IsPending(const pb::ActionReference& action) const;

  // The oldest `limit` demands of each user, priority and set of archive nodes. So those that wait for one node hide no
  // others.
  void ListDemands(TimePoint now, size_t limit, pb::DemandReport& report) const;
  // The same for the demands with a volume that is online, and with only such volumes. It looks at no more than
  // `search_limit` demands of each user, priority and set of nodes.
  void ListOnlineDemands(TimePoint now, size_t limit, size_t search_limit,
                         FunctionRef<bool(NodeId, uint64_t /*volume*/)> is_online, pb::DemandReport& report) const;
  // Increases whenever a demand changes.
  uint64_t GetDemandVersion() const { return demand_version_; }

  // A restore is queued only once it is admitted, which takes its size from the allowance. Until then it waits in the
  // backlog: blocked readers first, then in the order of the requests. The allowance is unlimited at first.
  void SetRestoreAllowance(uint64_t byte_count) { restore_allowance_ = byte_count; }
  // Admits up to `max_count` restores from the head of the backlog, and returns their number. If the head does not fit,
  // `overtaking` lets the smallest ones pass it.
  size_t AdmitRestores(TimePoint now, size_t max_count, pb::Overtaking overtaking = pb::OVERTAKING_NONE);
  // Up to `max_count` restores from the head of the backlog, as long as they are larger than `max_size`.
  void ListOversizedRestores(uint64_t max_size, size_t max_count,
                             google::protobuf::RepeatedPtrField<pb::ActionReference>& restores) const;
  pb::SpaceReport::Backlog GetBacklog(TimePoint now) const;
  bool HasBacklog() const { return !backlog_.empty(); }
  bool IsWaitingForSpace(Fid fid) const;
  uint64_t GetAdmittedBytes() const { return admitted_bytes_; }

  // Of the files whose current action is an archive.
  size_t GetArchiveCount() const { return archive_count_; }

  // The sizes of the files with an archive or an admitted restore, which can be released once that has ended.
  uint64_t GetPendingFileBytes() const { return pending_file_bytes_; }

  // Adds queued restores that have exactly the volumes of `demand` to `restores`, until it has `max_count`.
  void ListRestores(const pb::Demand& demand, size_t max_count,
                    google::protobuf::RepeatedPtrField<pb::ActionReference>& restores) const;

  // Takes a queued restore out of the queues and ends its admission, until the next Update of its file.
  void SuspendRestore(Fid fid);
  // Moves up to `max_count` suspended restores to the backlog, and returns their number.
  size_t ResumeRestores(TimePoint now, size_t max_count);

  // The file with the earliest request among those with, or those without, a blocked reader.
  std::optional<Fid> FindOldestAction(bool has_blocked_reader) const;

  // Up to `max_count` files of `section` after `cursor`, the earliest request first. Looks at no more than
  // `search_limit` actions. Advances `cursor`, and resets it at the end.
  std::vector<Fid> ListActions(pb::QueueSection section, std::optional<pb::QueueCursor>& cursor, size_t max_count,
                               size_t search_limit) const;

 private:
  enum class State : uint8_t { kWaitingForSpace, kSuspended, kQueued, kDelayed, kTaken, kRunning };
  enum class Priority : uint8_t { kBlockedReader, kRestore, kArchive };

  struct Location {
    NodeId node;
    uint64_t volume;
    uint64_t offset;
  };
  struct Entry {
    uint64_t action_id = 0;
    uint64_t archive_id = 0;
    uint64_t size = 0;
    uint64_t required_space = 0;  // On the fast tier, for a restore.
    Fid parent = 0;
    TimePoint deadline;  // While delayed or running. In the backlog, when the wait began.
    uint32_t attempt = 0;
    uint32_t uid = 0;
    State state = State::kTaken;
    Priority priority = Priority::kRestore;
    bool is_admitted = false;  // Only restores are.
    absl::InlinedVector<Location, 2> locations;
  };

  using Volumes = absl::InlinedVector<std::pair<NodeId, uint64_t>, 2>;
  using DemandKey = std::tuple<Priority, uint32_t /*uid*/, Volumes>;
  using Nodes = std::pair<NodeId, NodeId>;  // Of the first and the last volume.
  using DemandAgeKey = std::tuple<Priority, uint32_t /*uid*/, Nodes, TimePoint, Volumes>;
  struct Demand {
    uint64_t action_count = 0;
    uint64_t byte_count = 0;
    uint64_t max_action_size = 0;  // Since start_time.
    TimePoint start_time;
  };
  using AgeKey = std::tuple<bool /*has a blocked reader*/, uint64_t /*action id*/, Fid>;
  using RestoreKey = std::tuple<uint64_t /*volume*/, Priority, uint64_t /*offset*/, Fid>;
  using ArchiveKey = std::tuple<uint32_t /*uid*/, Fid /*parent*/, uint64_t /*action id*/, Fid>;

  static Entry MakeEntry(const pb::Action& action);
  static DemandKey MakeDemandKey(const Entry& entry);
  static DemandAgeKey MakeDemandAgeKey(const DemandKey& key, TimePoint start_time);
  bool TryAdmit(Entry& entry);
  void Admit(Entry& entry);
  std::optional<Fid> FindSmallestWaiter(Priority priority) const;
  void AddToBacklog(Fid fid, Entry& entry, TimePoint start_time);
  uint64_t& GetBacklogBytes(const Entry& entry) {
    return entry.priority == Priority::kBlockedReader ? reader_backlog_bytes_ : bulk_backlog_bytes_;
  }
  void Enqueue(Fid fid, Entry& entry, TimePoint now);
  void StartTimer(Fid fid, Entry& entry, State state, TimePoint deadline);
  void Detach(Fid fid, Entry& entry);
  uint64_t Take(Fid fid, pb::ClaimCommand& command);
  std::optional<RestoreKey> FindRestore(uint64_t volume, Priority priority, uint64_t begin_offset) const;

  // Ordered containers throughout: a hash table of a million entries would stall the shard each time it grows.
  absl::btree_map<Fid, Entry> entries_;
  absl::btree_set<AgeKey> entries_by_age_;
  absl::btree_set<RestoreKey> restore_queue_;  // One key for each copy.
  absl::btree_set<ArchiveKey> archive_queue_;
  // Each user's archives are taken in a circular sweep, so that new requests cannot starve a directory.
  std::map<uint32_t, ArchiveKey> archive_cursors_;
  absl::btree_set<std::pair<TimePoint, Fid>> timers_;
  std::map<DemandKey, Demand> demands_;
  std::set<DemandAgeKey> demands_by_age_;
  uint64_t demand_version_ = 0;

  absl::btree_set<std::tuple<Priority, uint64_t /*action id*/, Fid>> backlog_;
  absl::btree_set<std::tuple<Priority, uint64_t /*required space*/, Fid>> backlog_by_size_;
  absl::btree_set<Fid> suspended_fids_;
  uint64_t reader_backlog_bytes_ = 0;
  uint64_t bulk_backlog_bytes_ = 0;
  uint64_t restore_allowance_ = std::numeric_limits<uint64_t>::max();
  uint64_t admitted_bytes_ = 0;
  uint64_t pending_file_bytes_ = 0;
  size_t archive_count_ = 0;
};

}  // namespace firn::meta::hsm
