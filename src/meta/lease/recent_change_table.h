#pragma once

#include <deque>
#include <set>

#include <absl/container/node_hash_map.h>

#include "common/ids.h"
#include "proto/meta.pb.h"
#include "proto/meta_state.pb.h"

namespace firn::meta {

// The leader's record of the latest content changes of files with several writers; see pb::RecentChanges and
// journal/outdated-dirty-pages.md.
class RecentChangeTable {
  using RequestKey = std::pair<uint64_t, uint64_t>;  // A session id and a request id.

 public:
  static constexpr size_t kMaxChangeCount = 65536;
  static constexpr size_t kMaxScannedChangeCount = 4096;  // By one call of ListChanges.

  // While it exists, the change of `command` has not returned.
  class RunningRequest {
   public:
    RunningRequest(RecentChangeTable& table, const pb::MutateCommand& command)
        : requests_(table.running_requests_),
          position_(requests_.emplace(command.session_id(), command.request_id())) {}
    RunningRequest(const RunningRequest&) = delete;
    RunningRequest& operator=(const RunningRequest&) = delete;
    ~RunningRequest() { requests_.erase(position_); }

   private:
    std::multiset<RequestKey>& requests_;
    const std::multiset<RequestKey>::iterator position_;
  };

  bool HasChanges(Fid fid) const { return files_.contains(fid); }
  // Follows the successful log entry `command`. Ignores one that has changed no content.
  void RecordChange(const pb::MutateCommand& command, uint64_t client_id, const pb::MutateResponse& response);
  pb::RecentChanges ListChanges(const pb::Attributes& file, const pb::ChangeQuery& query, uint64_t client_id) const;

 private:
  struct Change {
    uint64_t previous_data_version = 0;
    uint64_t data_version = 0;
    uint64_t client_id = 0;
    RequestKey request;
    uint64_t begin = 0;
    uint64_t end = 0;
    bool is_exact = false;
  };

  static void SetChangedRange(const pb::Mutation& mutation, uint64_t size, Change& change);

  absl::node_hash_map<Fid, std::deque<Change>> files_;
  std::deque<Fid> eviction_order_;  // One element for each change.
  std::multiset<RequestKey> running_requests_;
};

}  // namespace firn::meta
