#pragma once

#include "io/future.h"
#include "io/task_scope.h"
#include "meta/leader_context.h"

namespace firn::meta {

// Sends a shard's undelete marks to the archive nodes for one term. A mark stays until all of them have stored it.
class UndeleteMarker {
 public:
  explicit UndeleteMarker(LeaderContext& context) : context_(context) { tasks_.Spawn(Run()); }

  void HandleEffects(const Effects& effects) {
    if (effects.has_undelete_marks) mark_added_.NotifyAll();
  }

  // Returns whether one archive node has stored all present marks.
  Task<bool> FlushMarks();

 private:
  // Sets `outcome` on success, or if it is the last of `remaining_count` to fail.
  Task<> FlushMarksTo(NodeId node, int& remaining_count, Future<bool> outcome);
  pb::UndeleteMarks ReadMarks(Fid after_fid) const;
  // Adds what protects each file at present.
  Task<pb::UndeleteMarks> AddRestrictions(pb::UndeleteMarks marks);
  Task<> Run();
  Task<Status> SendMarks(const pb::UndeleteMarks& marks);

  LeaderContext& context_;
  Notifier mark_added_;
  TaskScope tasks_;
};

}  // namespace firn::meta
