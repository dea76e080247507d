#pragma once

#include "client/client.h"
#include "fuse/kernel/dentry_tracker.h"
#include "fuse/kernel/renamed_names.h"

namespace firn {

// The kernel refuses a rename without a request if, by its dentries, the source is above the target (EINVAL) or the
// target above the source (ENOTEMPTY). The dentries above a descriptor or a working directory can be outdated. So such
// a former ancestor gets a placeholder, and the shards decide. The lookup of a rename's target is never cached, and
// precedes the kernel's check. See journal/directory-nodes.md.
class RenameLoopGuard {
 public:
  enum class Action {
    kNone,
    kRetry,               // Reply ESTALE, so that the kernel looks up the source again.
    kPlaceholder,         // If the name is a directory.
    kPlaceholderIfEmpty,  // If it is an empty directory.
  };

  RenameLoopGuard(Client& client, const NodeTable& nodes, DentryTracker& dentries)
      : client_(client), nodes_(nodes), dentries_(dentries) {}

  // Precedes each lookup. Returns whether ChooseAction must follow, which it need not while leases cover the path.
  bool RecordLookup(pid_t thread, const EntryKey& key);
  Task<Action> ChooseAction(pid_t thread, EntryKey key);

  // For a dentry in `parent` that can become the source of a rename without a lookup.
  void RecordCachedEntry(Node parent);

 private:
  using Nodes = absl::InlinedVector<Node, 8>;

  static constexpr Duration kMaxCallDuration = 30s;
  static constexpr size_t kMaxAncestorCount = 16384;

  // `node` and those above it, without the root.
  Nodes ListPathNodes(Node node) const;
  // Those above the first name on the way up from `node` that has no lease.
  Nodes ListUnconfirmedAncestors(Node node);
  Task<bool> IsFormerAncestor(Node ancestor, Node node);
  bool MayBeAboveSource(const EntryKey& key);
  // The parent of the target, if `thread` may be repeating a rename of `key`. Otherwise 0.
  Node FindRetriedTargetParent(pid_t thread, const EntryKey& key);
  Task<bool> BeginRetryOfSource(pid_t thread, const RenamedName& name, const EntryKey& target);

  Client& client_;
  const NodeTable& nodes_;
  DentryTracker& dentries_;
  ExpiringMap<Node, TimePoint> source_ancestors_{kMaxAncestorCount, kMaxCallDuration};
};

}  // namespace firn
