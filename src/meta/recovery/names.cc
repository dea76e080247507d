// Removes the names of files whose content is gone, and names the files that were adopted from the archive.
#include <sys/stat.h>

#include "common/entry_name.h"
#include "common/limits.h"
#include "common/permissions.h"
#include "meta/namespace/partition_steps.h"
#include "meta/recovery/recovery.h"
#include "meta/state/partitions.h"

namespace firn::meta {
namespace {

constexpr uint32_t kSharedMode = S_IFDIR | 0755;
constexpr uint32_t kPrivateMode = S_IFDIR | 0700;

void SetEntry(pb::DirectoryEntry& entry, std::string_view name, Fid fid, uint32_t type) {
  entry.set_name(std::string(name));
  entry.set_fid(fid);
  entry.set_type(type);
}

void AddEntry(ShardState& state, Fid parent, std::string_view name, Fid fid, uint32_t type, Steps steps = {}) {
  pb::Step::AddEntry& step = *steps.Add()->mutable_add_entry();
  step.set_parent(parent);
  SetEntry(*step.mutable_entry(), name, fid, type);
  ApplySteps(state, steps, {});
}

// `name` itself for 0, and otherwise as much of it as fits before a suffix.
std::string MakeNameVariant(const std::string& name, uint64_t number) {
  const std::string suffix = number == 0 ? "" : fmt::format(".{}", number);
  return name.substr(0, kMaxNameLength - suffix.size()) + suffix;
}

Fid CreateDirectory(ShardState& state, Fid parent, const std::string& name, uint32_t uid, uint32_t mode) {
  const Fid fid = state.AllocateFid();
  Steps steps;
  pb::Attributes& attributes = *steps.Add()->mutable_create_inode()->mutable_inode()->mutable_attributes();
  attributes.set_fid(fid);
  attributes.set_mode(mode);
  attributes.set_uid(uid);
  attributes.set_link_count(2);
  attributes.set_parent(parent);
  attributes.set_project(state.GetCheckedInode(parent).attributes().project());
  attributes.set_atime(state.entry_time());
  attributes.set_mtime(state.entry_time());
  attributes.set_ctime(state.entry_time());
  AddEntry(state, parent, name, fid, S_IFDIR, std::move(steps));
  return fid;
}

// Anyone can create a name in the root directory, so an existing one serves only with this owner and mode. Appends
// the name to `path`.
Fid FindOrCreateDirectory(ShardState& state, Fid parent, const std::string& name, uint32_t uid, uint32_t mode,
                          std::string& path) {
  for (uint64_t number = 0;; ++number) {
    const std::string variant = MakeNameVariant(name, number);
    if (!CheckNameOwner(state, parent, variant).ok()) continue;
    const std::optional<pb::DirectoryEntry> entry = state.GetEntry(parent, variant);
    const std::shared_ptr<const pb::Inode> inode = entry ? state.GetSharedInode(entry->fid()) : nullptr;
    if (entry && !(inode && inode->attributes().uid() == uid && inode->attributes().mode() == mode)) continue;
    if (inode && inode->attributes().has_partitions()) continue;  // Its new names would be on other shards.
    path += "/" + variant;
    return entry ? entry->fid() : CreateDirectory(state, parent, variant, uid, mode);
  }
}

}  // namespace

void RemoveName(ShardState& state, const pb::RecoveryName& name) {
  const Fid partition = GetPartitionFid(name.parent(), state.shard());
  const std::optional<pb::DirectoryEntry> entry = state.GetEntry(partition, name.name());
  if (!entry || entry->fid() != name.fid()) return;
  Steps steps;
  pb::Step::RemoveEntry& step = *steps.Add()->mutable_remove_entry();
  step.set_parent(partition);
  *step.mutable_entry() = *entry;
  ApplySteps(state, steps, {});
}

pb::RecoveryName AddName(ShardState& state, pb::RecoveryName name) {
  const Fid partition = GetPartitionFid(name.parent(), state.shard());
  const std::shared_ptr<const pb::Inode> parent = state.GetSharedInode(partition);
  if (!parent || !S_ISDIR(parent->attributes().mode()) || !ValidateName(name.name()).ok()) return {};
  if (!OwnsName(state, parent->attributes(), name.name())) {
    pb::RecoveryName refusal;
    if (partition == name.parent())
      refusal.set_owner_shard(GetShard(GetNameOwner(partition, *state.GetDirectoryLayout(partition), name.name())));
    return refusal;
  }
  const std::optional<pb::DirectoryEntry> entry = state.GetEntry(partition, name.name());
  if (entry && entry->fid() != name.fid()) return {};
  if (!entry) AddEntry(state, partition, name.name(), name.fid(), name.type() == 0 ? S_IFREG : name.type());
  name.set_project(parent->attributes().project());
  name.set_hsm_flags(parent->hsm_flags());
  return name;
}

void RestorePartition(ShardState& state, pb::Step::CreatePartition creation) {
  pb::Inode& inode = *creation.mutable_inode();
  pb::Attributes& attributes = *inode.mutable_attributes();
  attributes.set_fid(GetPartitionFid(attributes.parent(), state.shard()));
  if (std::optional<pb::Inode> stored = state.GetInode(attributes.fid())) {
    attributes.set_project(stored->attributes().project());
    CopyPermissions(attributes, *stored->mutable_attributes());
    stored->set_hsm_flags(inode.hsm_flags());
    inode = *std::move(stored);
  }
  pb::Step step;
  *step.mutable_create_partition() = std::move(creation);
  ApplyPartitionStep(state, step);
}

void DeleteEmptyPartition(ShardState& state, Fid partition) {
  if (IsHiddenPartition(partition) && IsDirectoryEmpty(state, partition)) state.DeleteInode(partition);
}

void AddLostFoundName(ShardState& state, const pb::RecoveryName& name, pb::RecoveryResult& result) {
  std::string path;
  Fid parent = FindOrCreateDirectory(state, kRootFid, "lost+found", 0, kSharedMode, path);
  parent = FindOrCreateDirectory(state, parent, std::to_string(name.uid()), name.uid(), kPrivateMode, path);
  parent = FindOrCreateDirectory(state, parent, std::to_string(name.parent()), name.uid(), kPrivateMode, path);
  const std::string base_name = ValidateName(name.name()).ok() ? name.name() : std::to_string(name.fid());
  pb::RecoveryName variant = name;
  variant.set_parent(parent);
  pb::RecoveryName& added = *result.add_names();
  // The FID as the first suffix keeps many files of one name from trying each other's variants.
  for (uint64_t number = 0; added.parent() == 0; number = std::max(number + 1, name.fid())) {
    variant.set_name(MakeNameVariant(base_name, number));
    added = AddName(state, variant);
  }
  result.add_lost_found_paths(path + "/" + added.name());
}

}  // namespace firn::meta
