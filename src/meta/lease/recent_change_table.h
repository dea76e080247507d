#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include <absl/container/node_hash_map.h>

#include "common/ids.h"
#include "io/notifier.h"
#include "io/task.h"
#include "proto/meta.pb.h"
#include "proto/meta_state.pb.h"

namespace firn::meta {

// The leader's record of the latest content changes of files with several writers; see pb::RecentChanges and
// journal/outdated-dirty-pages.md.
class RecentChangeTable {
  // The time of the response, by session id and request id. kNoDeadline until then.
  using RunningRequests = std::multimap<std::pair<uint64_t, uint64_t>, std::shared_ptr<TimePoint>>;

 public:
  static constexpr size_t kMaxChangeCount = 65536;
  static constexpr size_t kMaxScannedChangeCount = 4096;  // By one call of ListChanges.

  // While it exists, the change of `command` has not returned.
  class RunningRequest {
   public:
    RunningRequest(RecentChangeTable& table, const pb::MutateCommand& command)
        : requests_(table.running_requests_),
          position_(requests_.emplace(std::pair(command.session_id(), command.request_id()),
                                      std::make_shared<TimePoint>(kNoDeadline))) {}
    RunningRequest(const RunningRequest&) = delete;
    RunningRequest& operator=(const RunningRequest&) = delete;
    ~RunningRequest() {
      *position_->second = GetNow();
      requests_.erase(position_);
    }

   private:
    RunningRequests& requests_;
    const RunningRequests::iterator position_;
  };

  // Encloses the proposal of a change of `fid`, unless that is a writeback.
  class Proposal {
   public:
    Proposal(RecentChangeTable& table, Fid fid) : table_(table), key_(fid, ++table.proposal_count_) {
      table_.proposals_.insert(key_);
    }
    Proposal(const Proposal&) = delete;
    Proposal& operator=(const Proposal&) = delete;
    ~Proposal() {
      table_.proposals_.erase(key_);
      table_.proposal_ended_.NotifyAll();
    }

   private:
    RecentChangeTable& table_;
    const std::pair<Fid, uint64_t> key_;
  };

  // Precedes the proposal of a writeback; see CommitWrite.compared_data_version. Waits briefly for other proposals.
  Task<> RemoveReplacedBytes(pb::CommitWrite& commit, uint64_t client_id);

  bool HasChanges(Fid fid) const { return files_.contains(fid); }
  // Follows the successful log entry `command`. Ignores one that has changed no content.
  void RecordChange(const pb::MutateCommand& command, uint64_t client_id, const pb::MutateResponse& response);
  pb::RecentChanges ListChanges(const pb::Attributes& file, const pb::ChangeQuery& query, uint64_t client_id) const;

 private:
  struct Change {
    uint64_t previous_data_version = 0;
    uint64_t data_version = 0;
    uint64_t client_id = 0;
    std::shared_ptr<const TimePoint> return_time;  // Null if this leader had no request for it.
    uint64_t begin = 0;
    uint64_t end = 0;
    bool is_exact = false;
  };

  static void RemoveExtentRange(uint64_t begin, uint64_t end, pb::CommitWrite& commit);
  static void SetChangedRange(const pb::Mutation& mutation, uint64_t size, Change& change);

  absl::node_hash_map<Fid, std::deque<Change>> files_;
  std::deque<Fid> eviction_order_;  // One element for each change.
  RunningRequests running_requests_;
  std::set<std::pair<Fid, uint64_t>> proposals_;
  uint64_t proposal_count_ = 0;
  Notifier proposal_ended_;
};

}  // namespace firn::meta
