#pragma once

#include <map>

#include <absl/container/btree_set.h>

#include "meta/server/leader_core.h"

namespace firn::meta {

// Moves the entries of each directory whose project has changed to that project, page by page. Subdirectories get
// Propagation records in turn, so the work is durable, and follows a directory wherever it moves. It holds no intent.
class ProjectPropagator {
 public:
  explicit ProjectPropagator(LeaderCore& core);

  void HandleEffects(const Effects& effects);

  // The request is only a hint: the handler reads the name and the project, so a late or repeated one is harmless.
  Task<Result<pb::Empty>> InheritProject(const CallContext& context, const pb::InheritProjectRequest& request);

 private:
  Task<> Run();
  Task<Result<pb::Empty>> UpdateProject(const pb::InheritProjectRequest& request);
  Task<> PropagateDirectory(Fid directory);
  Task<Status> PropagatePage(Fid directory, pb::Propagation propagation);
  Task<Result<pb::Empty>> RequestInheritance(Fid parent, pb::DirectoryEntry entry);
  // The project that `source` should have, as of a time during the call.
  Task<Result<Fid>> FetchProject(const pb::InheritProjectRequest& request, const pb::Inode& source);
  // Precedes a command that depends on the state of another shard, which may be newer than that shard's snapshot for a
  // backup. The command must then be missing from this shard's snapshot too.
  Task<Status> WaitForSnapshots(TimePoint deadline);
  Task<Result<Fid>> FetchDirectoryProject(Fid directory);
  Task<Result<Fid>> ChooseProjectOfLinks(const pb::Inode& file);

  LeaderCore& core_;
  absl::btree_set<Fid> queued_directories_;
  absl::btree_set<Fid> running_directories_;
  std::map<Fid, Notifier> inheriting_inodes_;
  Notifier directory_queued_;
  TaskScope workers_;
  TaskScope tasks_;
};

}  // namespace firn::meta
