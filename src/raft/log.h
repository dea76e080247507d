#pragma once

#include <cstdint>
#include <deque>

#include "raft/types.h"

namespace firn::raft {

// The entries of one group that are in memory: those after the base position. Appending keeps references valid.
class Log {
 public:
  using Entries = google::protobuf::RepeatedPtrField<pb::LogEntry>;

  LogPosition GetBase() const { return base_; }
  uint64_t GetLastIndex() const { return base_.index + items_.size(); }
  LogPosition GetLast() const { return GetPosition(GetLastIndex()); }

  // `index` is in [base, last].
  LogPosition GetPosition(uint64_t index) const;
  bool Contains(LogPosition position) const;
  // `index` is in (base, last].
  const pb::LogEntry& GetEntry(uint64_t index) const { return GetItem(index).entry; }

  // The memory that the entries after `index` use. `index` may be below the base.
  uint64_t GetBytesAfter(uint64_t index) const;
  // The lowest index, not below the base, after which the entries use at most `byte_count`.
  uint64_t FindSuffixStart(uint64_t byte_count) const;
  // Copies the entries after `index` to `output`, and stops once they use `byte_limit`.
  void CopyEntriesAfter(uint64_t index, uint64_t byte_limit, Entries& output) const;

  void Append(pb::LogEntry entry);
  void TruncateAfter(uint64_t index);
  // Makes `index` the base, if it is above the base.
  void DiscardThrough(uint64_t index);
  void Reset(LogPosition base);

 private:
  struct Item {
    pb::LogEntry entry;
    uint64_t start_offset;  // The sum of the sizes of all earlier entries.
  };

  const Item& GetItem(uint64_t index) const;

  LogPosition base_;
  std::deque<Item> items_;
  uint64_t end_offset_ = 0;
};

// What the write-ahead log holds for one group.
struct DurableState {
  // Applies the group's next record. One that does not connect to the log, because an earlier record was recycled or
  // is corrupt, changes only the term.
  void Replay(pb::WalRecord record);

  uint64_t term = 0;
  Log log;
};

struct OutgoingMessage {
  NodeId destination;
  pb::RaftMessage message;
  bool uses_fast_path = false;  // See AppendFastPath.
};

// A record without entries.
pb::WalRecord MakeWalRecord(GroupId group, uint64_t term, LogPosition previous);

}  // namespace firn::raft
