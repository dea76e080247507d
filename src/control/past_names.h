#pragma once

#include <map>
#include <optional>
#include <set>

#include <absl/container/flat_hash_map.h>

#include "cluster/shard_router.h"
#include "proto/change_log_service.pb.h"

namespace firn {

// A name of each inode at one position of the change log. A reader fetches those that it lacks, and keeps them current
// by applying each record that it passes.
class PastNames {
 public:
  explicit PastNames(ShardRouter& router) : router_(router) {}

  // The path of `name` or `fid`, relative to the root. Fails with NO_DATA if Fetch is needed, and with NOT_FOUND if an
  // inode has no name.
  Result<std::string> BuildPath(const pb::ParentAndName& name) const;
  Result<std::string> BuildPath(Fid fid) const;

  // Fetches the names of `fids` and of their ancestors at `cursor`. Fails with STALE if records after it were dropped.
  Task<Status> Fetch(std::set<Fid> fids, const pb::ChangeCursor& cursor);

  void ApplyRecord(const pb::ChangeRecord& record);

  // Forgets all names if there are too many.
  void LimitSize();

 private:
  // What the log has shown about one inode so far.
  struct Answer {
    void AddPage(pb::FindPastNamesResponse::Inode page);

    uint64_t last_sequence = 0;
    bool has_more_records = false;
    pb::ParentAndName name;
    // Without `name`: any present name in these directories, except `later_names`.
    std::vector<Fid> parents;
    std::set<std::pair<Fid, std::string>> later_names;
  };
  using Answers = std::map<Fid, Answer>;

  // The first of `fid` and its ancestors whose name is not known, or 0.
  Fid FindUnknownAncestor(Fid fid) const;
  Task<Status> FetchLevel(std::set<Fid> fids, const pb::ChangeCursor& cursor);
  Task<Status> AskLogs(std::set<Fid> fids, const pb::ChangeCursor& cursor, Answers& answers);
  Task<> AskLog(ShardId shard, pb::FindPastNamesRequest request, Answers& answers, Status& status);
  // Adds the present names of `fids` in `directory` to `names`.
  Task<> SearchDirectory(Fid directory, std::vector<Fid> fids, std::multimap<Fid, pb::ParentAndName>& names,
                         Status& status);

  ShardRouter& router_;
  absl::flat_hash_map<Fid, pb::ParentAndName> names_;  // The parent is 0 for an inode without a name.
};

}  // namespace firn
