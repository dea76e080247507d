#include "meta/quota/commands.h"

#include "common/permissions.h"
#include "meta/state/lease_keys.h"
#include "meta/state/projects.h"

namespace firn::meta::quota {
namespace {

pb::Quota FindQuota(const ShardState& state, const pb::Account& account) {
  const auto& quotas = state.usage().GetQuotas();
  const auto position = quotas.find(Account::FromProto(account));
  pb::Quota quota = position == quotas.end() ? pb::Quota() : position->second;
  *quota.mutable_account() = account;
  return quota;
}

void UpdateQuotas(ShardState& state, const pb::QuotaCommand::Updates& updates) {
  for (const pb::Quota& update : updates.quotas()) {
    pb::Quota quota = FindQuota(state, update.account());
    if (state.shard() != kFirstShard) *quota.mutable_limits() = update.limits();
    if (update.has_other_usage()) *quota.mutable_other_usage() = update.other_usage();
    state.mutable_usage().PutQuota(quota);
  }
}

void ChargeOrphans(ShardState& state, const pb::QuotaCommand::Orphans& orphans) {
  for (const Fid fid : orphans.fids()) {
    std::optional<pb::Inode> inode = state.GetInode(fid);
    if (!inode || inode->attributes().link_count() != 0) continue;
    inode->set_is_charged_orphan(true);
    state.PutInode(*inode);
  }
}

// Returns the intent that prevents it, or 0. With `is_reviewed`, the leader has read the other names of a file that
// may span projects.
uint64_t JoinProject(ShardState& state, const IntentTable& intents, Fid fid, Fid project,
                     FunctionRef<bool(const pb::Attributes&)> condition, bool is_reviewed) {
  std::optional<pb::Inode> inode = state.GetInode(fid);
  if (inode && (inode->attributes().project() == project || IsProjectDirectory(inode->attributes()))) {
    QueueProjectReview(state, *inode);  // A running one may have read the directory's earlier project.
    return 0;
  }
  if (const uint64_t intent = intents.FindOverlap(MakeInodeLease(fid, kAllInodeBits)); intent != 0) return intent;
  if (!inode || !condition(inode->attributes())) return 0;
  if (is_reviewed || !DeferProjectExit(state, *inode, project)) ChangeProject(state, *inode, project);
  state.PutInode(*inode);
  return 0;
}

uint64_t PropagateProject(ShardState& state, const IntentTable& intents, const pb::QuotaCommand::Propagate& page) {
  // Bounds the entry's time, if many names have been added since the leader read the page.
  constexpr size_t kMaxEntryCount = 256;
  std::string key = MakeKey(Table::kPropagation, page.directory());
  std::optional<pb::Propagation> propagation = state.GetRecord<pb::Propagation>(key);
  if (!propagation || propagation->id() != page.id()) return 0;
  std::vector<pb::DirectoryEntry> entries;
  state.ScanEntries(page.directory(), propagation->after_name(), [&](pb::DirectoryEntry& entry) {
    if (entry.name() > page.last_name()) return false;
    entries.push_back(std::move(entry));
    return entries.size() < kMaxEntryCount;
  });
  uint64_t intent = 0;
  for (const pb::DirectoryEntry& entry : entries) {
    if (GetShard(entry.fid()) == state.shard()) {
      const Fid project = state.GetCheckedInode(page.directory()).attributes().project();
      intent = JoinProject(
          state, intents, entry.fid(), project, [](const pb::Attributes&) { return true; }, /*is_reviewed=*/false);
    }
    if (intent != 0) break;
    propagation->set_after_name(entry.name());
  }
  // Names above the last page were added after the project had changed.
  if (intent == 0 && page.is_last_page() && entries.size() < kMaxEntryCount) {
    state.Delete(std::move(key));
  } else {
    propagation->clear_needs_parent_project();
    state.Put(std::move(key), propagation->SerializeAsString());
  }
  return intent;
}

uint64_t InheritProject(ShardState& state, const IntentTable& intents, const pb::QuotaCommand::Inherit& request) {
  const auto is_unchanged = [&](const pb::Attributes& inode) {
    const pb::QuotaCommand::Inherit current = MakeInheritCondition(inode);
    return current.ctime() == request.ctime() && current.parent() == request.parent() &&
           current.old_project() == request.old_project();
  };
  return JoinProject(state, intents, request.fid(), request.project(), is_unchanged, /*is_reviewed=*/true);
}

}  // namespace

uint64_t ApplyCommand(ShardState& state, const IntentTable& intents, const pb::QuotaCommand& command) {
  switch (command.kind_case()) {
    case pb::QuotaCommand::kCountInodes:
      state.mutable_usage().CountInodes(command.count_inodes());
      break;
    case pb::QuotaCommand::kUpdateQuotas:
      UpdateQuotas(state, command.update_quotas());
      break;
    case pb::QuotaCommand::kChargeOrphans:
      ChargeOrphans(state, command.charge_orphans());
      break;
    case pb::QuotaCommand::kPropagate:
      return PropagateProject(state, intents, command.propagate());
    case pb::QuotaCommand::kInherit:
      return InheritProject(state, intents, command.inherit());
    case pb::QuotaCommand::KIND_NOT_SET:
      AbortProcess(fmt::format("entry {} of shard {} has a quota command that this version does not know",
                               state.entry_index(), state.shard()));
  }
  return 0;
}

ErrorCode SetQuota(ShardState& state, const pb::Credentials& caller, const pb::SetQuota& request) {
  if (!IsSuperuser(caller)) return pb::NOT_PERMITTED;
  if (!pb::AccountKind_IsValid(request.account().kind())) return pb::INVALID_ARGUMENT;
  pb::Quota quota = FindQuota(state, request.account());
  if (request.has_files()) quota.mutable_limits()->set_files(request.files());
  if (request.has_bytes()) quota.mutable_limits()->set_bytes(request.bytes());
  if (request.has_resident_bytes() && rules::kResidentBytesHaveLimits.AppliesTo(state.entry_version()))
    quota.mutable_limits()->set_resident_bytes(request.resident_bytes());
  state.mutable_usage().PutQuota(quota);
  state.effects().changed_limits.push_back(Account::FromProto(request.account()));
  return pb::OK;
}

ErrorCode SetProject(ShardState& state, const pb::Credentials& caller, const pb::SetProject& request,
                     pb::Inode& inode) {
  if (!IsSuperuser(caller)) return pb::NOT_PERMITTED;
  if (!S_ISDIR(inode.attributes().mode())) return pb::NOT_DIRECTORY;
  if (request.is_project() == IsProjectDirectory(inode.attributes())) return pb::OK;
  ChangeProject(state, inode, request.is_project() ? request.directory() : 0, !request.is_project());
  return pb::OK;
}

// Any rename changes a file's ctime. That of a busy directory changes too often, but a directory knows its parent.
pb::QuotaCommand::Inherit MakeInheritCondition(const pb::Attributes& inode) {
  pb::QuotaCommand::Inherit condition;
  condition.set_fid(inode.fid());
  condition.set_ctime(S_ISDIR(inode.mode()) ? 0 : inode.ctime());
  condition.set_parent(inode.parent());
  condition.set_old_project(inode.project());
  return condition;
}

}  // namespace firn::meta::quota
