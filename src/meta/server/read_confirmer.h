#pragma once

#include <set>
#include <string>
#include <utility>

#include "io/task_scope.h"
#include "meta/leader_context.h"
#include "raft/replica.h"

namespace firn::meta {

// Has a majority confirm the records that the leader has read, with an entry whose outcome depends on them. If they
// differ on the leader, it stops leading at that entry. This covers all reads until the replica is verified, and
// afterwards only those that lead to an irreversible step. See journal/outcome-comparison.md.
class ReadConfirmer final : private ShardState::ReadRecorder {
 public:
  ReadConfirmer(LeaderContext& context, const ShardState& state, const raft::Replica& replica);
  ~ReadConfirmer() override { state_.SetReadRecorder(nullptr); }

  // Around a request that reads for a user. Only those are confirmed during a dispute, because a difference then stops
  // the shard, and the inventories of the storage nodes would always find it.
  void BeginUserRead();
  void EndUserRead() { --user_read_count_; }

  // If true, a reply must wait for WaitForConfirmation.
  bool MustDelayReplies() const { return !unconfirmed_numbers_.empty() && !replica_.IsVerified(); }
  // For all reads that have been recorded so far.
  Task<> WaitForConfirmation();
  // See LeaderContext::ConfirmReads.
  Task<> ConfirmReads(FunctionRef<void()> read);

 private:
  bool ConfirmsAllReads() const { return !replica_.IsVerified() && (!replica_.IsDisputed() || user_read_count_ > 0); }
  void RecordRead(std::string_view begin, std::string_view end) override;
  Task<> CompareRecords(uint64_t number);

  LeaderContext& context_;
  const ShardState& state_;
  const raft::Replica& replica_;
  int user_read_count_ = 0;
  bool is_in_confirmed_read_ = false;
  std::set<std::pair<std::string, std::string>> ranges_;  // Not yet proposed.
  // The reads of one turn of the event loop share an entry. Such entries are numbered.
  uint64_t last_number_ = 0;
  std::set<uint64_t> unconfirmed_numbers_;
  Notifier confirmed_;
  TaskScope tasks_;
};

}  // namespace firn::meta
