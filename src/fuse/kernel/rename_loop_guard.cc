#include "fuse/kernel/rename_loop_guard.h"

namespace firn {
namespace {

// After it, an ancestor counts as a former one.
constexpr Duration kVerificationTimeout = 1s;

}  // namespace

bool RenameLoopGuard::RecordLookup(pid_t thread, const EntryKey& key) {
  const Nodes ancestors = ListUnconfirmedAncestors(key.first);
  for (const Node ancestor : ancestors) source_ancestors_.Update(ancestor) = GetNow() + kMaxCallDuration;
  return !ancestors.empty() || FindRetriedTargetParent(thread, key) != 0 || MayBeAboveSource(key);
}

void RenameLoopGuard::RecordCachedEntry(Node parent) {
  for (const Node node : ListPathNodes(parent)) {
    if (node != parent) source_ancestors_.Update(node) = GetNow() + kMaxCallDuration;
  }
}

Task<RenameLoopGuard::Action> RenameLoopGuard::ChooseAction(pid_t thread, EntryKey key) {
  const std::optional<RenamedNames> names = co_await ReadRenamedNames(thread);
  if (!names) co_return Action::kNone;
  if (names->source.MayBe(key)) {
    for (const Node node : nodes_.FindNodes(key)) {
      if (co_await IsFormerAncestor(node, FindRetriedTargetParent(thread, key))) co_return Action::kPlaceholder;
    }
  }
  const bool is_source = names->source.parent != 0 && names->source.MayBe(key);
  if (is_source || !names->target.MayBe(key)) co_return Action::kNone;
  if (!names->is_target_name_traversed && co_await BeginRetryOfSource(thread, names->source, key))
    co_return Action::kRetry;
  if (!MayBeAboveSource(key)) co_return Action::kNone;
  // A rename to its own name succeeds even if the directory has entries.
  const bool is_own_name = nodes_.IsSameName({names->source.parent, names->source.name}, key);
  co_return is_own_name ? Action::kPlaceholder : Action::kPlaceholderIfEmpty;
}

Task<bool> RenameLoopGuard::BeginRetryOfSource(pid_t thread, const RenamedName& name, const EntryKey& target) {
  // The kernel repeats a call only once, and the repeat's lookup of the source has decided. But after ESTALE from a
  // revalidation it only looks up the target again.
  const DentryTracker::Change* retry = dentries_.FindRetry(thread, target.second);
  const bool is_same_call = retry != nullptr && retry->removed == target && retry->source && name.MayBe(*retry->source);
  if (is_same_call && dentries_.HasLookups(thread)) co_return false;
  for (const Node ancestor : ListUnconfirmedAncestors(target.first)) {
    const EntryKey* location = nodes_.FindLocation(ancestor);
    if (location == nullptr || !name.MayBe(*location)) continue;
    const EntryKey source = *location;
    if (!co_await IsFormerAncestor(ancestor, target.first)) continue;
    dentries_.BeginRetry(thread, {.removed = target, .source = source});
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

RenameLoopGuard::Nodes RenameLoopGuard::ListUnconfirmedAncestors(Node node) {
  Nodes nodes = ListPathNodes(node);
  size_t index = 0;
  for (; index + 1 < nodes.size(); ++index) {
    const std::string& name = nodes_.FindLocation(nodes[index])->second;
    if (client_.FindCurrentName(nodes_.GetFid(nodes[index + 1]), name) != nodes_.GetFid(nodes[index])) break;
  }
  nodes.erase(nodes.begin(), nodes.begin() + std::min(index + 1, nodes.size()));
  return nodes;
}

Task<bool> RenameLoopGuard::IsFormerAncestor(Node ancestor, Node node) {
  const Nodes nodes = ListPathNodes(node);
  if (std::ranges::find(nodes, ancestor) == nodes.end()) co_return false;
  const TimePoint deadline = GetNow() + kVerificationTimeout;
  for (size_t index = 0; nodes[index] != ancestor; ++index) {
    if (!nodes_.Contains(nodes[index]) || !nodes_.Contains(nodes[index + 1]) || GetNow() >= deadline) co_return true;
    const Fid fid = nodes_.GetFid(nodes[index]);
    const std::string name = nodes_.FindLocation(nodes[index])->second;
    Caller superuser;
    superuser.timeout = deadline - GetNow();
    const auto inode = co_await client_.LookupForTraversal(superuser, nodes_.GetFid(nodes[index + 1]), name);
    if (!inode.ok() || inode->attributes.fid() != fid) co_return true;
  }
  co_return false;
}

bool RenameLoopGuard::MayBeAboveSource(const EntryKey& key) {
  return std::ranges::any_of(nodes_.FindNodes(key), [this](Node node) {
    const TimePoint* expiry = source_ancestors_.Find(node);
    return expiry != nullptr && GetNow() < *expiry;
  });
}

Node RenameLoopGuard::FindRetriedTargetParent(pid_t thread, const EntryKey& key) {
  const DentryTracker::Change* retry = dentries_.FindRetry(thread, key.second);
  return retry != nullptr && retry->source == key ? retry->removed.first : 0;
}

}  // namespace firn
