#pragma once

#include <map>
#include <string>
#include <tuple>

#include "sim/cluster/content_model.h"

namespace firn::sim {

// What each deleted file was, and which undelete has used it. The other models check the result of an undelete.
class UndeleteModel {
 public:
  UndeleteModel(Duration purge_delay, ContentModel& contents) : purge_delay_(purge_delay), contents_(contents) {}

  // A committed entry has written the deletion record `id`, which has no FID.
  void AddName(ShardId shard, const pb::DeletionId& id, TimePoint now) {
    deletion_times_.try_emplace(MakeNameKey(shard, id), now);
  }
  // The file `before` has lost its last name.
  void AddFile(const pb::Attributes& before);

  // The undelete `operation` has created operation.fid. Sets its mode, and the content of the file.
  void Apply(Operation& operation);

  // Whether the deleted file, rather than the namespace, is a valid reason for `code`.
  bool ExplainsError(const Operation& operation, ErrorCode code, TimePoint now) const;

 private:
  // Each shard has its own sequence.
  using NameKey = std::tuple<ShardId, Fid /*parent*/, std::string, uint64_t /*sequence*/>;
  struct File {
    pb::Attributes attributes;
    std::string content;
    size_t version_count = 0;
    Fid successor = 0;
  };

  static NameKey MakeNameKey(ShardId shard, const pb::DeletionId& id) {
    return {shard, id.parent(), id.name(), id.sequence()};
  }
  static NameKey MakeNameKey(const pb::DeletionId& id) { return MakeNameKey(GetShard(id.fid()), id); }
  // The last of the files that undeletes have made from `fid`, or `fid` itself.
  Fid FindLastSuccessor(Fid fid) const;

  Duration purge_delay_;
  ContentModel& contents_;
  std::map<NameKey, TimePoint> deletion_times_;
  std::map<NameKey, Fid> used_names_;
  std::map<Fid, File> files_;
};

}  // namespace firn::sim
