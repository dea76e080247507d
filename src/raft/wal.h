#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "cluster/service.h"
#include "io/task_scope.h"
#include "raft/log.h"
#include "raft/outbox.h"
#include "raft/wal_format.h"
#include "raft/write_timer.h"

namespace firn::raft {

// A process's write-ahead log, shared by the groups of all reactors. Environment::log_reactor writes everything that is
// pending, and continues until nothing is. It also sends the followers' acknowledgements, and wakes a group's reactor
// only on request, so that neither costs a handoff. See journal/short-commit.md.
//
// A segment is recycled once every group has written a full state to a later one.
class WriteAheadLog {
 public:
  // All methods run on the group's reactor. The virtual ones never run inside a call to the log.
  class Listener {
   public:
    virtual ~Listener() = default;
    // Follows a RequestDurableNotice that has returned true, once TakeDurableCount has something to report.
    virtual void HandleDurableNotice() = 0;
    // The group should append a full state soon.
    virtual void HandleRewriteRequest() = 0;

   protected:
    // How many of the group's oldest unreported records are on disk.
    size_t TakeDurableCount() {
      needs_notice_ = false;
      return durable_count_.exchange(0);
    }
    // Returns false if TakeDurableCount already has something to report.
    bool RequestDurableNotice() {
      needs_notice_ = true;  // The writer sets the count and then reads this, so at least one side sees the other.
      return durable_count_ == 0;
    }

   private:
    friend class WriteAheadLog;

    std::atomic<size_t> durable_count_ = 0;
    std::atomic<bool> needs_notice_ = false;
  };

  // Runs on the first reactor.
  static Task<Result<std::unique_ptr<WriteAheadLog>>> Open(Environment& environment);

  // The methods below run on the reactor of the group, `group % reactor_count`.

  // Returns the group's recovered state. A group can be attached once, and again after DeleteGroup.
  Result<DurableState> Attach(GroupId group, Listener& listener);
  void Detach(GroupId group);
  bool HasGroup(GroupId group);
  // For a group that is not attached. Supersedes its records, so that it needs no segment.
  Task<> DeleteGroup(GroupId group);

  // Queues `record` for the next StartWriting. `acknowledgement` is sent once it is on disk.
  void Append(pb::WalRecord record, std::optional<OutgoingMessage> acknowledgement = std::nullopt);
  void StartWriting();

  // True while the last segment is in use and no other can be created. Its space is needed for full states.
  bool IsFull() const { return is_full_.load(std::memory_order_relaxed); }

  // True while no further segment can be created.
  bool IsOutOfSpace() const { return is_out_of_space_; }

  WriteTimer& GetWriteTimer() { return write_timer_; }

 private:
  struct Segment {
    std::string path;
    std::shared_ptr<File> file;
    SegmentHeader header;
    uint64_t end_offset = 0;
  };
  struct Group {
    DurableState recovered_state;
    Listener* listener = nullptr;
    bool was_attached = false;
    bool is_rewrite_requested = false;
    uint64_t first_sequence = 0;  // Of the oldest segment that the group needs, or 0.
  };
  struct QueuedRecord {
    GroupId group;
    bool is_full_state;
    bool is_deletion;
    std::string bytes;
    std::optional<OutgoingMessage> acknowledgement;
  };
  struct Write {
    Segment segment;  // Its end_offset is where `bytes` go.
    std::string bytes;
    std::vector<QueuedRecord> records;
  };

  explicit WriteAheadLog(Environment& environment);

  // wal_segments.cc
  Task<Status> Recover();
  Task<Status> CreateSegment();
  std::optional<Segment> TakeSurplusSegment();
  Task<> RemoveSurplusSegments();
  Task<> MaintainSpareSegments();

  // wal.cc
  Task<> WriteQueuedRecords();
  std::optional<Write> PrepareWrite();
  void CompleteWrite(Write& write);
  Listener* FindListener(GroupId group);
  void PostToReactor(size_t reactor_index, Function<void()> callback);
  size_t GetReactorIndex(GroupId group) const { return group % environment_.reactors.size(); }

  // These need the mutex.
  bool StartSegment();
  void TrackRecord(const QueuedRecord& record, uint64_t sequence);
  void ReclaimSegments();

  Environment& environment_;
  const Reactor log_reactor_;
  Outbox acknowledgements_;  // Only for log_reactor_.
  std::atomic<bool> is_full_ = false;
  WriteTimer write_timer_;

  std::mutex mutex_;  // Guards the members of this paragraph. Never held across a suspension or a listener's call.
  std::map<GroupId, Group> groups_;
  std::deque<QueuedRecord> queue_;
  std::deque<Segment> used_segments_;   // Oldest first.
  std::deque<Segment> spare_segments_;  // Those with records are in the order of their sequence numbers.
  bool is_erasing_segment_ = false;     // Until that is durable, no later spare may be overwritten.
  bool is_starting_segment_ = false;    // Until its first write is durable, no later spare may be erased.
  bool is_writing_ = false;
  std::atomic<bool> is_out_of_space_ = false;

  uint64_t next_file_number_ = 1;  // First reactor only, as is the notifier.
  Notifier segment_started_;
  std::shared_ptr<int> lifetime_ = std::make_shared<int>();
  TaskScope writer_task_;
  TaskScope segment_task_;
};

}  // namespace firn::raft
