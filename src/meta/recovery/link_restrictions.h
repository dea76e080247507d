#pragma once

#include <vector>

#include "meta/recovery/path_restrictions.h"
#include "proto/meta_state.pb.h"

namespace firn::meta {

// Adds the restrictions of files' further names to those of their headers, as alternatives.
class LinkRestrictionReader {
 public:
  // `required` will have the restrictions of the name in `parent` when AddAlternatives runs.
  void AddFile(const pb::Inode& inode, Fid parent, pb::PathRestrictions& required);

  // Leaves out each name that it does not find by `deadline`, since an inode can list the directory of a removed one.
  Task<> AddAlternatives(PathRestrictionReader& paths, ShardRouter& router, TimePoint deadline);

 private:
  struct Link {
    Fid directory;
    Fid fid;
    uint32_t uid;
    uint32_t gid;
    pb::PathRestrictions* required;
  };

  std::vector<Link> links_;
};

}  // namespace firn::meta
