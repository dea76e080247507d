#pragma once

#include <map>
#include <memory>
#include <set>

#include "meta/server/leader_core.h"

namespace firn::meta {

// Proposes `command` and returns the error of its entry.
Task<Status> ExecuteClassCommand(LeaderContext& context, pb::ClassCommand command);

// Some directories, and their ancestors up to the nearest root of a class.
struct Ancestry {
  // Returns `directory` and its ancestors. The last is a root of a class, unless it has none or could not be read.
  std::vector<Fid> ListAncestors(Fid directory) const;

  // A root of a class has no entry. The root of the file system has none or a parent of 0.
  std::map<Fid, pb::ReadAncestorsResponse::Directory> directories;
  std::set<Fid> unreadable_directories;
};

// The leader's view of the registry, and the search for the class of a directory.
class ClassResolver {
 public:
  explicit ClassResolver(LeaderCore& core) : core_(core) { LoadRegistry(); }

  void HandleApplied(const pb::ClassCommand& command);

  const std::shared_ptr<const pb::ClassRegistry>& GetRegistry() const { return registry_; }
  Notifier& GetChangeNotifier() { return registry_changed_; }
  // Zero unless an applied class depends on the uses of files.
  Duration GetUseResolution() const { return use_resolution_; }
  bool HasExpiry() const { return has_expiry_; }
  // Whether an applied class can postpone or forbid an archive.
  bool HasArchiveRules() const { return has_archive_rules_; }

  // `options` has no directories. `extra_root` counts as the root of a class.
  Task<Ancestry> FetchAncestry(std::set<Fid> directories, pb::ReadAncestorsRequest options = {}, Fid extra_root = 0);
  // False only if `directory` and all its ancestors are known to have kept their names for `min_age_ms`.
  Task<bool> MayHaveMoved(Fid directory, uint64_t min_age_ms);
  // Whether each other shard has a leader that serves.
  Task<bool> ProbeShards();

  Task<Result<pb::ReadAncestorsResponse>> ReadAncestors(const CallContext& context,
                                                        const pb::ReadAncestorsRequest& request);

 private:
  Task<Ancestry> FetchAncestryBelow(std::set<Fid> directories, pb::ReadAncestorsRequest options,
                                    Function<bool(Fid)> is_root);
  void LoadRegistry();

  LeaderCore& core_;
  std::shared_ptr<const pb::ClassRegistry> registry_;
  Duration use_resolution_{};
  bool has_archive_rules_ = false;
  bool has_expiry_ = false;
  Notifier registry_changed_;
};

}  // namespace firn::meta
