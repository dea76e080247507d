#include "fuse/kernel/rename_loop_guard.h"

namespace firn {
namespace {

// For any lookup, which must not depend on the shards above its parent, and for one that belongs to a rename.
constexpr Duration kLookupVerificationTimeout = 100ms;
constexpr Duration kRenameVerificationTimeout = 1s;

// How long the result of a verification is used if no lease covers it.
constexpr Duration kVerificationLifetime = kLeaseMargin / 2;
constexpr Duration kOutdatedPathLifetime = 1s;

// Covers the kernel's timeouts of the dentries below a moved directory, which become a source without a lookup.
constexpr Duration kCachedSourceLifetime = 2s;

}  // namespace

RenameLoopGuard::RenameLoopGuard(Client& client, const NodeTable& nodes, KernelCache& kernel_cache)
    : client_(client), nodes_(nodes), observer_(kernel_cache, [this](const EntryKey& name, bool is_own_change) {
        RecordRevocation(name, is_own_change);
      }) {}

void RenameLoopGuard::RecordRevocation(const EntryKey& name, bool is_own_change) {
  for (const Node node : nodes_.FindNodesByFid(name)) {
    paths_.Clear();
    if (!is_own_change) RecordFormerAncestors(ListPathNodes(nodes_.FindKey(node)->first), kCachedSourceLifetime);
  }
}

bool RenameLoopGuard::HasCurrentPath(Node node) {
  const TimePoint now = GetNow();
  if (const PathState* path = paths_.Find(node); path != nullptr && now < path->expiry) return path->is_current;
  TimePoint expiry = now + kMaxCallDuration;
  Node child = node;
  // The walk ends at an ancestor with a result, so that a descent takes linear time.
  for (size_t depth = 1; depth < NodeTable::kMaxDepth && now < expiry; ++depth) {
    const EntryKey* location = nodes_.FindLocation(child);
    if (location == nullptr || nodes_.FindLocation(location->first) == nullptr) break;
    const auto& [parent, name] = *location;
    expiry = std::min(expiry, client_.GetNameExpiry(nodes_.GetFid(parent), name, nodes_.GetFid(child)));
    if (const PathState* path = paths_.Find(parent); path != nullptr && path->is_current && now < path->expiry) {
      expiry = std::min(expiry, path->expiry);
      break;
    }
    child = parent;
  }
  if (now < expiry) paths_.Update(node) = {.is_current = true, .expiry = expiry};
  return now < expiry;
}

bool RenameLoopGuard::MayBeFormerAncestor(const EntryKey& key) {
  if (former_ancestor_expiries_.GetSize() == 0) return false;
  former_ancestor_expiries_.EvictExpired(1);
  return std::ranges::any_of(nodes_.FindNodes(key), [this](Node node) {
    const TimePoint* expiry = former_ancestor_expiries_.Find(node);
    return expiry != nullptr && GetNow() < *expiry;
  });
}

Task<RenameLoopGuard::Action> RenameLoopGuard::ChooseAction(CallRecord& call, EntryKey key) {
  if (!NeedsCheck(key)) co_return Action::kNone;
  if (const PathState* path = paths_.Find(key.first); path == nullptr || GetNow() >= path->expiry) {
    const bool is_current = (co_await ListFormerAncestors(key.first, kLookupVerificationTimeout)).empty();
    if (is_current && !MayBeFormerAncestor(key)) co_return Action::kNone;
  }
  const std::optional<RenamedNames> names = co_await ReadRenamedNames(call.GetThread());
  if (!names) co_return Action::kNone;
  const CallRecord::Change* retry = call.FindRetry(key.second);
  if (names->source.MayBe(key) && retry != nullptr && retry->source == key) {
    for (const Node ancestor : co_await ListFormerAncestors(retry->removed.first, kRenameVerificationTimeout)) {
      if (nodes_.FindKey(ancestor) == key) co_return Action::kPlaceholder;
    }
  }
  const bool is_source = names->source.parent != 0 && names->source.MayBe(key);
  if (is_source || !names->target.MayBe(key)) co_return Action::kNone;
  if (!names->is_target_name_traversed && co_await BeginRetryOfSource(call, names->source, key)) {
    co_return Action::kRetry;
  }
  if (!MayBeFormerAncestor(key)) co_return Action::kNone;
  // A rename to its own name succeeds even if the directory has entries.
  const bool is_own_name = nodes_.IsSameName({names->source.parent, names->source.name}, key);
  co_return is_own_name ? Action::kPlaceholder : Action::kPlaceholderIfEmpty;
}

Task<bool> RenameLoopGuard::BeginRetryOfSource(CallRecord& call, const RenamedName& name, const EntryKey& target) {
  // The kernel retries a call only once, and the retry's lookup of the source has decided. But after ESTALE from a
  // revalidation it may only look up the target again.
  const CallRecord::Change* retry = call.FindRetry(target.second);
  const bool is_same_call = retry != nullptr && retry->removed == target && retry->source && name.MayBe(*retry->source);
  if (is_same_call && call.HasLookups()) co_return false;
  for (const Node ancestor : co_await ListFormerAncestors(target.first, kRenameVerificationTimeout)) {
    const EntryKey* location = nodes_.FindLocation(ancestor);
    if (location == nullptr || !name.MayBe(*location)) continue;
    call.BeginRetry({.removed = target, .source = *location});
    co_return true;
  }
  co_return false;
}

RenameLoopGuard::Nodes RenameLoopGuard::ListPathNodes(Node node) const {
  Nodes nodes;
  for (const EntryKey* location = nullptr; (location = nodes_.FindLocation(node)) != nullptr; node = location->first) {
    if (nodes.size() == NodeTable::kMaxDepth) break;
    nodes.push_back(node);
  }
  return nodes;
}

Task<RenameLoopGuard::Nodes> RenameLoopGuard::ListFormerAncestors(Node node, Duration timeout) {
  Nodes nodes = ListPathNodes(node);
  const TimePoint deadline = GetNow() + timeout;
  bool has_changed = false;
  size_t index = 0;
  for (; index + 1 < nodes.size(); ++index) {
    if (!nodes_.Contains(nodes[index]) || !nodes_.Contains(nodes[index + 1]) || GetNow() >= deadline) break;
    const Fid fid = nodes_.GetFid(nodes[index]);
    const std::string name = nodes_.FindLocation(nodes[index])->second;
    Caller superuser;
    superuser.timeout = deadline - GetNow();
    const auto inode = co_await client_.LookupForTraversal(superuser, nodes_.GetFid(nodes[index + 1]), name);
    has_changed = inode.ok() ? inode->attributes.fid() != fid : inode.code() != pb::UNAVAILABLE;
    if (has_changed || !inode.ok()) break;
  }
  nodes.erase(nodes.begin(), nodes.begin() + std::min(index + 1, nodes.size()));
  paths_.Update(node) = {nodes.empty(), GetNow() + (has_changed ? kOutdatedPathLifetime : kVerificationLifetime)};
  // A slow shard must not cause an inspection for each path walk.
  if (has_changed) RecordFormerAncestors(nodes, kMaxCallDuration);
  co_return nodes;
}

void RenameLoopGuard::RecordFormerAncestors(std::span<const Node> ancestors, Duration duration) {
  for (const Node ancestor : ancestors) {
    TimePoint& expiry = former_ancestor_expiries_.Update(ancestor);
    expiry = std::max(expiry, GetNow() + duration);
  }
}

}  // namespace firn
