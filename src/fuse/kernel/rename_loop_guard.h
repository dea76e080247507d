#pragma once

#include "client/client.h"
#include "fuse/kernel/kernel_cache.h"
#include "fuse/kernel/renamed_names.h"

namespace firn {

// The kernel refuses a rename without a request if, by its dentries, the source is above the target (EINVAL) or the
// target above the source (ENOTEMPTY). The dentries above a descriptor or a working directory can be outdated. So such
// a former ancestor gets a placeholder, and the shards decide. The lookup of a rename's target is never cached, and
// precedes the kernel's check. Callers are inspected only near an outdated dentry. See journal/directory-nodes.md.
class RenameLoopGuard {
 public:
  enum class Action {
    kNone,
    kRetry,               // Reply ESTALE, so that the kernel looks up the source again.
    kPlaceholder,         // If the name is a directory.
    kPlaceholderIfEmpty,  // If it is an empty directory.
  };

  RenameLoopGuard(Client& client, const NodeTable& nodes, KernelCache& kernel_cache);

  // False if ChooseAction would return kNone without a request.
  bool NeedsCheck(const EntryKey& key) { return !HasCurrentPath(key.first) || MayBeFormerAncestor(key); }
  Task<Action> ChooseAction(CallRecord& call, EntryKey key);

  using Nodes = absl::InlinedVector<Node, 8>;
  // `node` and those above it, without the root. Each has a location.
  Nodes ListPathNodes(Node node) const;

  void Transfer(auto& archive) { archive(former_ancestor_expiries_); }

 private:
  static constexpr Duration kMaxCallDuration = 30s;
  static constexpr size_t kMaxNodeCount = 16384;

  // Whether the names from a node up to a child of the root were found unchanged.
  struct PathState {
    bool is_current = false;
    TimePoint expiry;
  };

  void RecordRevocation(const EntryKey& name, bool is_own_change);
  bool HasCurrentPath(Node node);
  bool MayBeFormerAncestor(const EntryKey& key);
  // Asks the shards, and records the result. A name that is not confirmed within `timeout` counts as changed
  // for this call only.
  Task<Nodes> ListFormerAncestors(Node node, Duration timeout);
  void RecordFormerAncestors(std::span<const Node> ancestors, Duration duration);
  Task<bool> BeginRetryOfSource(CallRecord& call, const RenamedName& name, const EntryKey& target);

  Client& client_;
  const NodeTable& nodes_;
  ExpiringMap<Node, PathState> paths_{kMaxNodeCount, kMaxCallDuration};
  ExpiringMap<Node, TimePoint> former_ancestor_expiries_{kMaxNodeCount, kMaxCallDuration};
  KernelCache::NameObserver observer_;
};

}  // namespace firn
