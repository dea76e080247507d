// Brings the inodes of a loaded backup into agreement with what the archive nodes and the data nodes store.
#include <sys/stat.h>

#include "common/checksum.h"
#include "common/command_rules.h"
#include "common/extents.h"
#include "common/permissions.h"
#include "common/sparse_map.h"
#include "common/usage.h"
#include "meta/hsm/detached_objects.h"
#include "meta/hsm/file_actions.h"
#include "meta/namespace/inheritance.h"
#include "meta/namespace/undelete.h"
#include "meta/recovery/findings.h"
#include "meta/recovery/path_restrictions.h"
#include "meta/recovery/recovery.h"
#include "meta/state/archive_state.h"
#include "meta/state/class_state.h"
#include "meta/state/extent_store.h"
#include "meta/state/history.h"
#include "meta/state/layout.h"
#include "meta/state/parents.h"
#include "meta/state/partitions.h"
#include "meta/state/projects.h"
#include "meta/state/versions.h"

namespace firn::meta {
namespace {

using Finding = pb::RecoveryFinding;

std::optional<Finding> GetFinding(const ShardState& state, Fid fid) {
  return state.GetRecord<Finding>(MakeFindingKey(fid));
}

void RecordFinding(ShardState& state, const pb::Inode& inode, Finding::Kind kind) {
  Finding finding = GetFinding(state, inode.attributes().fid()).value_or(Finding());
  // These still need their names changed.
  if (finding.kind() == Finding::ADOPTED || finding.kind() == Finding::LOST) return;
  if (finding.kind() == Finding::OLDER_VERSION && kind != Finding::LOST) return;
  finding.set_fid(inode.attributes().fid());
  finding.set_kind(kind);
  finding.set_uid(inode.attributes().uid());
  if (state.entry_version() >= pb::COMMAND_VERSION_FORMAT_3_REVISED) finding.set_gid(inode.attributes().gid());
  finding.set_size(inode.attributes().size());
  PutFinding(state, finding);
}

bool IsPartlyLostFile(const ShardState& state, const pb::Inode& inode) {
  return IsPartlyLost(GetFinding(state, inode.attributes().fid()).value_or(Finding()));
}

void RecordPartialLoss(ShardState& state, const pb::Inode& inode) {
  RecordFinding(state, inode, Finding::DAMAGED);
  Finding finding = *GetFinding(state, inode.attributes().fid());
  if (finding.kind() != Finding::DAMAGED || IsPartlyLost(finding)) return;
  finding.set_lost_found_path(std::string(kPendingLostFoundPath));
  PutFinding(state, finding);
}

// Whether the file has resident data outside `lost_chunks`.
bool HasSurvivingData(const ShardState& state, const pb::Inode& inode, const std::set<ChunkId>& lost_chunks) {
  // Earlier entries have dropped such data.
  if (state.entry_version() < pb::COMMAND_VERSION_FORMAT_4) return false;
  bool has_data = false;
  ScanExtents(state, inode, 0, kMaxOffset, [&](const pb::Extent& extent) {
    has_data = !IsHoleExtent(extent) && !lost_chunks.contains(ChunkId::FromProto(extent.chunk()));
    return !has_data;
  });
  return has_data;
}

std::optional<pb::Inode> GetNamedFile(const ShardState& state, Fid fid) {
  std::optional<pb::Inode> inode = state.GetInode(fid);
  return inode && S_ISREG(inode->attributes().mode()) && inode->attributes().link_count() > 0 ? inode : std::nullopt;
}

bool IsRollback(const ShardState& state) { return state.header().recovery().is_rollback(); }

bool IsContentGone(const ShardState& state, const pb::Inode& inode) {
  const Finding::Kind kind = GetFinding(state, inode.attributes().fid()).value_or(Finding()).kind();
  return kind == Finding::LOST || (kind == Finding::DAMAGED && inode.attributes().is_released());
}

// Returns the action that it has ended.
pb::Action EndActions(ShardState& state, pb::Inode& inode) {
  hsm::FileActions actions(state, inode);
  pb::Action action = actions.action();
  actions.EndAll(pb::CANCELED);
  actions.Store();
  inode.mutable_hsm()->clear_restore_failure();
  inode.mutable_hsm()->clear_archive_failure();
  return action;
}

void QueueActions(ShardState& state, pb::Inode& inode, const pb::Action& action) {
  if (inode.attributes().is_released() && !inode.hsm().has_object()) return;
  hsm::FileActions actions(state, inode);
  if (action.restore_id() != 0 && inode.attributes().is_released()) {
    actions.QueueRestore(action.restore_uid(),
                         action.is_only_for_staging() ? hsm::RestoreCause::kStaging : hsm::RestoreCause::kRequest);
  }
  if (action.archive_id() != 0 && (!IsArchivedAndClean(inode) || hsm::NeedsOwnCopies(inode))) {
    pb::HsmFile file;
    file.set_parent(action.parent());
    file.set_name(action.name());
    actions.QueueArchive(action.archive_uid(), file);
  }
  actions.Store();
}

// Makes the content of the file that of its archive object.
void ReplaceContent(ShardState& state, pb::Inode& inode, uint64_t data_version) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  attributes.set_size(GetFileSize(inode.hsm().object()));
  attributes.set_data_version(data_version);
  attributes.set_ctime(state.entry_time());
  inode.mutable_hsm()->set_archived_data_version(attributes.data_version());
  hsm::ReleaseContent(state, inode);
}

// Whether the file had an ACL when it was archived that `attributes` lack.
bool LacksAcl(const ShardState& state, const pb::CopyDescriptor& descriptor, const pb::Attributes& attributes) {
  const bool has_acl = !attributes.access_acl().empty();
  if (state.entry_version() < pb::COMMAND_VERSION_FORMAT_3) return descriptor.has_access_acl() && !has_acl;
  // A header of version 0.1.0 does not tell whether there was an ACL.
  if (!descriptor.has_access_acl_hash()) {
    // Such a copy precedes all backups. Without one, only the files of the root stay outside the private lost+found.
    const bool may_be_exposed = state.entry_version() >= pb::COMMAND_VERSION_FORMAT_3_REVISED &&
                                state.header().recovery().backup_id() == 0 && !IsRollback(state) &&
                                descriptor.parent() == kRootFid;
    return descriptor.has_access_acl() || has_acl || may_be_exposed;
  }
  return descriptor.has_access_acl() && descriptor.access_acl_hash() != ComputeHash(attributes.access_acl());
}

// A header has no ACL, and a lost chmod or write may have removed a privilege bit.
void SetDescribedAttributes(const ShardState& state, const pb::CopyDescriptor& descriptor, pb::Attributes& attributes) {
  const bool lacks_acl = LacksAcl(state, descriptor, attributes);
  if (lacks_acl || !descriptor.has_access_acl()) attributes.clear_access_acl();
  attributes.set_mode(S_IFREG | (descriptor.mode() & (lacks_acl ? S_IRWXU : ACCESSPERMS)));
  attributes.set_uid(descriptor.uid());
  attributes.set_gid(descriptor.gid());
  attributes.set_mtime(descriptor.mtime());
}

// For a file that has got the content of `descriptor`, and has a finding.
void RequireRestrictions(ShardState& state, Fid fid, const pb::CopyDescriptor& descriptor) {
  std::optional<Finding> finding = GetFinding(state, fid);
  if (!finding || state.entry_version() < pb::COMMAND_VERSION_FORMAT_3_REVISED) return;
  *finding->mutable_required_restrictions() =
      descriptor.has_path_restrictions() ? descriptor.path_restrictions() : MakeUnsatisfiableRestrictions();
  PutFinding(state, *finding);
}

// Leaves access to the owner alone, or to root, if `name` is open to users whom the file's directories had kept out.
void EnforceRestrictions(ShardState& state, const pb::RecoveryName& name) {
  const Finding finding = GetFinding(state, name.fid()).value_or(Finding());
  const AllowedUsers users = GetAllowedUsers(finding.required_restrictions(), name.path_restrictions());
  if (!name.has_path_restrictions() || users == AllowedUsers::kAll) return;
  std::optional<pb::Inode> inode = state.GetInode(name.fid());
  if (!inode || inode->attributes().link_count() == 0) return;
  inode->mutable_attributes()->clear_access_acl();
  inode->mutable_attributes()->set_mode(inode->attributes().mode() & (S_IFMT | S_IRWXU));
  if (users == AllowedUsers::kSuperuser) {
    inode->mutable_attributes()->set_uid(0);
    Finding changed_finding = finding;
    changed_finding.set_is_given_to_root(true);
    PutFinding(state, changed_finding);
  }
  state.PutInode(*inode);
}

void AttachObject(ShardState& state, pb::Inode& inode, const pb::RecoveryCommand::Adoption& adoption) {
  hsm::RetireObject(state, inode);
  hsm::RemovePurgeRecord(state, adoption.object().id());
  pb::HsmState& hsm = *inode.mutable_hsm();
  *hsm.mutable_object() = adoption.object();
  hsm.mutable_object()->mutable_id()->clear_fid();
  if (adoption.copy_descriptor().has_sparse())
    *hsm.mutable_object()->mutable_sparse() = adoption.copy_descriptor().sparse();
  hsm.set_archived_data_version(GetStoredVersion(adoption.copy_descriptor().data_version()));
  AddVersionOffset(state.header(), inode);
  state.mutable_counters().set_archive_objects(state.header().counters().archive_objects() + 1);
}

// The file gets its name later, on the shard of `parent`.
void RecordAdoption(ShardState& state, const pb::Inode& inode, Fid parent, const std::string& file_name) {
  SkipFidsThrough(state, inode.attributes().fid());
  RecordFinding(state, inode, Finding::ADOPTED);
  pb::RecoveryName name;
  name.set_fid(inode.attributes().fid());
  name.set_parent(parent);
  name.set_name(file_name);
  RecordFindingName(state, name);
}

bool IsDeletedInBackup(const ShardState& state, Fid fid) {
  return !IsRollback(state) && !IsNewerThanBackup(state.header().recovery(), fid) && !GetNamedFile(state, fid) &&
         !GetFinding(state, fid);
}

// For a file that the lost history has archived or undeleted. Its directory may have left its class by then.
void RecordArchiveDoubt(const ShardState& state, pb::Inode& inode) {
  if (rules::kRecoveriesReportMoves.AppliesTo(state.entry_version()) && inode.recovery_doubt() == pb::DOUBT_NONE &&
      HasExpiryWithoutArchives(ReadClassRegistry(state)))
    inode.set_recovery_doubt(pb::DOUBT_ARCHIVED);
}

void CreateAdoptedFile(ShardState& state, const pb::RecoveryCommand::Adoption& adoption, bool needs_new_fid) {
  const pb::CopyDescriptor& descriptor = adoption.copy_descriptor();
  pb::Inode inode;
  pb::Attributes& attributes = *inode.mutable_attributes();
  attributes.set_fid(needs_new_fid ? state.AllocateFid() : descriptor.id().fid());
  attributes.set_link_count(1);
  attributes.set_atime(descriptor.mtime());
  SetDescribedAttributes(state, descriptor, attributes);
  AttachObject(state, inode, adoption);
  if (needs_new_fid) {
    *inode.mutable_hsm()->mutable_object()->mutable_id() = descriptor.id();
    hsm::RecordObjectOwner(state, inode);
  }
  ReplaceContent(state, inode, GetStoredVersion(descriptor.data_version()));
  RecordArchiveDoubt(state, inode);
  state.PutInode(inode);
  state.mutable_counters().set_files(state.header().counters().files() + 1);
  RecordAdoption(state, inode, descriptor.parent(), descriptor.name());
  RequireRestrictions(state, attributes.fid(), descriptor);
}

// Orders the content of the copy against that of the file.
std::strong_ordering CompareContent(const ShardState& state, const pb::CopyDescriptor& descriptor,
                                    const pb::Attributes& attributes) {
  const bool is_ordered = state.entry_version() >= pb::COMMAND_VERSION_FORMAT_3 && HasOrderedVersion(descriptor);
  if (!is_ordered &&
      GetGeneration(ObjectId::FromProto(descriptor.id())) > state.header().recovery().backup_generation()) {
    return std::strong_ordering::greater;
  }
  const auto order = GetStoredVersion(descriptor.data_version()) <=> GetStoredVersion(attributes.data_version());
  // Two histories share a generation, and its versions, if a shard has served on old disks without halting.
  const uint64_t size = descriptor.has_sparse() ? descriptor.sparse().file_size() : descriptor.size();
  const bool has_diverged =
      IsRollback(state) && (size != attributes.size() || descriptor.mtime() != attributes.mtime());
  return order == 0 && has_diverged ? std::strong_ordering::greater : order;
}

// For a copy of earlier content: whether it is better than the object that the file names.
bool IsBetterFallback(const ShardState& state, const pb::CopyDescriptor& descriptor, const pb::Inode& inode) {
  if (inode.attributes().is_released() || IsRollback(state) || IsPartlyLostFile(state, inode)) return false;
  return state.entry_version() < pb::COMMAND_VERSION_FORMAT_3 || !inode.hsm().has_object() ||
         GetStoredVersion(descriptor.data_version()) >= GetStoredVersion(inode.hsm().archived_data_version());
}

// For a known file whose copy is newer than the backup. The restore undoes a move, perhaps one out of a tree whose
// files expire.
void CompareName(ShardState& state, pb::Inode& inode, const pb::CopyDescriptor& descriptor) {
  if (IsRollback(state) || !rules::kRecoveriesReportMoves.AppliesTo(state.entry_version())) return;
  RecordArchiveDoubt(state, inode);
  if (descriptor.parent() == 0 || !HasAllParents(inode)) return;
  const Fid fid = inode.attributes().fid();
  if (IsListedParent(state, inode, descriptor.parent())) {
    const Fid owner = FindLocalOwner(state, descriptor.parent(), descriptor.name());
    if (owner == 0 || state.GetEntry(owner, descriptor.name()).value_or(pb::DirectoryEntry()).fid() == fid) return;
  } else {
    inode.set_recovery_doubt(pb::DOUBT_MOVED);
  }
  if (!GetFinding(state, fid)) RecordFinding(state, inode, Finding::MOVED);
  Finding finding = GetFinding(state, fid).value_or(Finding());
  finding.set_archived_parent(descriptor.parent());
  finding.set_archived_name(descriptor.name());
  PutFinding(state, finding);
}

void UpdateKnownFile(ShardState& state, pb::Inode& inode, const pb::RecoveryCommand::Adoption& adoption,
                     bool replaces_lost_content = false) {
  const pb::CopyDescriptor& descriptor = adoption.copy_descriptor();
  const std::strong_ordering order = CompareContent(state, descriptor, inode.attributes());
  if (order < 0 && !IsBetterFallback(state, descriptor, inode)) return;
  const pb::Action action = EndActions(state, inode);
  AttachObject(state, inode, adoption);
  if (IsRollback(state) || replaces_lost_content) state.Delete(MakeFindingKey(inode.attributes().fid()));
  if (order > 0) {
    SetDescribedAttributes(state, descriptor, *inode.mutable_attributes());
    ReplaceContent(
        state, inode,
        std::max(GetStoredVersion(descriptor.data_version()), GetStoredVersion(inode.attributes().data_version()) + 1));
    RecordFinding(state, inode, Finding::UPDATED);
    RequireRestrictions(state, inode.attributes().fid(), descriptor);
  } else if (inode.attributes().is_released() || IsRollback(state)) {
    hsm::ReleaseContent(state, inode);  // Its extents lay on top of the earlier object, or their chunks are gone.
  }
  if (order >= 0) CompareName(state, inode, descriptor);
  QueueActions(state, inode, action);
  state.PutInode(inode);
}

// Moves the outdated object of a partly lost file to a new file, which gets the same name in lost+found. The chunks
// stay with the old FID, which their ids contain. A file with released ranges still needs its object.
void SplitOffOlderVersion(ShardState& state, const Finding& finding) {
  std::optional<pb::Inode> inode = GetNamedFile(state, finding.fid());
  if (!inode || !inode->hsm().has_object() || inode->attributes().is_released() || IsArchivedAndClean(*inode)) return;
  pb::Inode older_inode;
  pb::Attributes& attributes = *older_inode.mutable_attributes();
  CopyPermissions(inode->attributes(), attributes);
  attributes.set_fid(state.AllocateFid());
  attributes.set_link_count(1);
  attributes.set_atime(inode->attributes().atime());
  attributes.set_mtime(inode->attributes().mtime());
  *older_inode.mutable_hsm()->mutable_object() = hsm::GetObject(*inode);
  hsm::RecordObjectOwner(state, older_inode);
  ReplaceContent(state, older_inode, GetStoredVersion(inode->hsm().archived_data_version()));
  inode->mutable_hsm()->clear_object();
  inode->mutable_hsm()->clear_archived_data_version();
  state.PutInode(*inode);
  state.PutInode(older_inode);
  state.mutable_counters().set_files(state.header().counters().files() + 1);

  Finding older_finding = finding;
  older_finding.set_fid(attributes.fid());
  older_finding.set_kind(Finding::OLDER_VERSION);
  older_finding.set_size(attributes.size());
  older_finding.clear_lost_found_path();
  PutFinding(state, older_finding);
}

// Passes each of the `found` locations to `relocate`, with the node whose location in `object` it replaces, or 0. Keeps
// the location on each other node that lacks its copy, so that the node rebuilds it.
void UpdateLocations(const pb::ArchiveObject& object,
                     const google::protobuf::RepeatedPtrField<pb::ArchiveLocation>& found,
                     FunctionRef<void(const pb::ArchiveLocation&, NodeId)> relocate) {
  std::vector<NodeId> stale_nodes;
  for (const pb::ArchiveLocation& location : object.locations()) {
    if (std::ranges::count(found, location.node(), &pb::ArchiveLocation::node) == 0)
      stale_nodes.push_back(location.node());
  }
  for (const pb::ArchiveLocation& location : found) {
    if (std::ranges::count(object.locations(), location.node(), &pb::ArchiveLocation::node) != 0) {
      relocate(location, 0);
    } else if (!stale_nodes.empty()) {
      relocate(location, stale_nodes.back());
      stale_nodes.pop_back();
    }
  }
}

}  // namespace

bool IsNewerObject(const ShardState& state, const pb::ObjectId& object) {
  const pb::RecoveryState& recovery = state.header().recovery();
  if (GetShard(object.fid()) != state.shard()) return false;
  // The restore of an earlier backup, or a rollback, may have brought the file back since.
  if (IsDeletedInBackup(state, object.fid())) {
    return GetGeneration(ObjectId::FromProto(object)) > recovery.backup_generation() &&
           hsm::GetLastDetachedGeneration(state, object.fid()) <= recovery.backup_generation();
  }
  if (!state.GetInode(object.fid())) return !IsRollback(state) && IsNewerThanBackup(recovery, object.fid());
  const std::optional<pb::Inode> inode = GetNamedFile(state, object.fid());
  if (!inode || (IsRollback(state) && !IsContentGone(state, *inode))) return false;
  const pb::ObjectId& named = inode->hsm().object().id();
  if (std::pair(object.action_id(), object.attempt()) <= std::pair(named.action_id(), named.attempt())) return false;
  // Any other object of an earlier generation belongs to a history that an operator has given up.
  const std::optional<pb::Action> action = hsm::GetAction(state, object.fid());
  return GetGeneration(ObjectId::FromProto(object)) >= recovery.backup_generation() ||
         (action && action->archive_id() == object.action_id());
}

void AdoptObject(ShardState& state, const pb::RecoveryCommand::Adoption& adoption) {
  if (!IsNewerObject(state, adoption.object().id())) return;
  const Fid fid = adoption.object().id().fid();
  std::optional<pb::Inode> inode = GetNamedFile(state, fid);
  if (!inode) {
    // The deletion records refer to the FID of a deleted file.
    CreateAdoptedFile(state, adoption, /*needs_new_fid=*/IsDeletedInBackup(state, fid));
  } else if (GetDivergedGeneration(state.header().recovery(), adoption.copy_descriptor()) == 0) {
    UpdateKnownFile(state, *inode, adoption);
  } else if (!state.Get(hsm::MakeDetachedObjectKey(adoption.object().id()))) {  // The command may be a repeat.
    if (adoption.is_only_candidate() && GetFinding(state, fid).value_or(Finding()).kind() == Finding::LOST) {
      UpdateKnownFile(state, *inode, adoption, /*replaces_lost_content=*/true);
    } else {
      CreateAdoptedFile(state, adoption, /*needs_new_fid=*/true);
    }
  }
}

void ApplyObjectCheck(ShardState& state, const pb::RecoveryCommand::ObjectCheck& check) {
  std::optional<pb::Inode> inode = GetNamedFile(state, check.fid());
  if (!inode) return;
  const pb::Action action = EndActions(state, *inode);
  if (check.error() == pb::NOT_FOUND) {
    // An empty import is released, but needs no copy.
    if (inode->attributes().size() == 0 && state.entry_version() >= pb::COMMAND_VERSION_FORMAT_3_REVISED)
      inode->mutable_attributes()->set_is_released(false);
    const bool is_released = inode->attributes().is_released();
    // A released file that stays must name an object.
    if (is_released && !IsRollback(state) && HasSurvivingData(state, *inode, {})) {
      RecordPartialLoss(state, *inode);
    } else {
      if (!is_released || !IsRollback(state)) hsm::RetireObject(state, *inode);
      if (is_released) RecordFinding(state, *inode, Finding::LOST);
    }
  } else if (check.error() != pb::OK) {
    RecordFinding(state, *inode, Finding::DAMAGED);
  } else if (inode->hsm().has_object()) {
    hsm::FileActions actions(state, *inode);
    UpdateLocations(inode->hsm().object(), check.locations(),
                    std::bind_front(&hsm::FileActions::RelocateCopy, &actions));
  }
  QueueActions(state, *inode, action);
  state.PutInode(*inode);
}

void RelocateDeletedObject(ShardState& state, const pb::ArchiveObject& moved) {
  hsm::ChangeDeletedObject(state, moved.id(), [&](pb::ArchiveObject& object) {
    UpdateLocations(object, moved.locations(),
                    std::bind_front(hsm::ReplaceLocation, std::ref(*object.mutable_locations())));
  });
}

void RepeatUndelete(ShardState& state, const pb::UndeleteMark& mark) {
  const auto request = ParseStored<pb::Undelete>(mark.request());
  const Result<Plan> plan = PlanUndelete(state, request, /*keeps_parent_mtime=*/false);
  if (!plan.ok() || GetShard(mark.fid()) != state.shard() || state.GetInode(mark.fid())) return;
  Steps steps;
  pb::Step::CreateInode& creation = *steps.Add()->mutable_create_inode() = plan->steps[0].create_inode();
  pb::CheckResults check_results;
  CheckUndelete(state, {}, pb::Credentials(), steps, check_results);
  if (check_results.error() != pb::OK || !creation.inode().hsm().has_object()) return;
  pb::Attributes& attributes = *creation.mutable_inode()->mutable_attributes();
  attributes.set_fid(mark.fid());
  attributes.set_mode(attributes.mode() & ~(S_ISUID | S_ISGID));
  RecordArchiveDoubt(state, *creation.mutable_inode());
  ApplySteps(state, steps, check_results);
  RecordAdoption(state, creation.inode(), request.parent(), request.id().name());
  std::optional<Finding> finding = GetFinding(state, mark.fid());
  if (!finding || state.entry_version() < pb::COMMAND_VERSION_FORMAT_3_REVISED) return;
  finding->set_is_undeleted(true);
  // The restrictions of the path suffice only together with the permissions that the file had at the same time.
  if (mark.permissions_hash() != ComputePermissionsHash(attributes))
    *finding->mutable_required_restrictions() = MakeUnsatisfiableRestrictions();
  finding->mutable_required_restrictions()->MergeFrom(mark.path_restrictions());
  PutFinding(state, *finding);
}

void HandleLostChunks(ShardState& state, Fid fid, bool has_surviving_data) {
  std::optional<pb::Inode> inode = GetNamedFile(state, fid);
  if (!inode) return;
  EndActions(state, *inode);
  const Finding finding = GetFinding(state, fid).value_or(Finding());
  const bool can_use_object = inode->hsm().has_object() && !IsPartlyLost(finding) &&
                              !(has_surviving_data && finding.kind() == Finding::DAMAGED);
  if (can_use_object && IsArchivedAndClean(*inode)) {
    hsm::ReleaseContent(state, *inode);
  } else if (has_surviving_data && !IsRollback(state)) {
    RecordPartialLoss(state, *inode);
  } else if (can_use_object && !IsRollback(state)) {
    // With a new version, a further copy of this content would pass for the newest in a later restore.
    const bool keeps_version = state.entry_version() >= pb::COMMAND_VERSION_FORMAT_3_REVISED;
    ReplaceContent(
        state, *inode,
        keeps_version ? inode->hsm().archived_data_version() : GetNextDataVersion(state.header(), inode->attributes()));
    RecordFinding(state, *inode, Finding::OLDER_VERSION);
  } else {
    RecordFinding(state, *inode, Finding::LOST);
  }
  state.PutInode(*inode);
}

void HandleLostChunks(ShardState& state, const google::protobuf::RepeatedPtrField<pb::ChunkId>& chunks) {
  std::map<Fid, std::set<ChunkId>> file_chunks;
  for (const pb::ChunkId& id : chunks) {
    const ChunkId chunk = ChunkId::FromProto(id);
    if (state.Get(MakeKey(Table::kChunk, chunk))) file_chunks[chunk.fid].insert(chunk);
  }
  for (const auto& [fid, lost_chunks] : file_chunks) {
    if (UsesAnyChunk(state, fid, lost_chunks))
      HandleLostChunks(state, fid, HasSurvivingData(state, *state.GetInode(fid), lost_chunks));
  }
}

void ApplyExtentRelocation(ShardState& state, const pb::RecoveryCommand::ExtentRelocation& relocation) {
  std::optional<pb::Inode> inode = state.GetInode(relocation.fid());
  if (!inode) return;
  RelocateExtents(state, *inode, {relocation.sources().begin(), relocation.sources().end()},
                  {relocation.copies().begin(), relocation.copies().end()});
  // The rest of each chunk may be unused.
  std::map<ChunkId, uint64_t> unused_bytes;
  for (const pb::Extent& copy : relocation.copies())
    unused_bytes.try_emplace(ChunkId::FromProto(copy.chunk()), copy.chunk_length()).first->second -= copy.length();
  pb::Attributes& attributes = *inode->mutable_attributes();
  for (const auto& [chunk, count] : unused_bytes) attributes.set_replaced_bytes(attributes.replaced_bytes() + count);
  state.PutInode(*inode);
}

void PutFinding(ShardState& state, const Finding& finding) {
  state.Put(MakeFindingKey(finding.fid()), finding.SerializeAsString());
}

void AddFinding(ShardState& state, const Finding& finding) {
  Finding stored = GetFinding(state, finding.fid()).value_or(finding);
  if (stored.kind() == Finding::CLOSED) stored.MergeFrom(finding);  // The report needs the new name more.
  if (!stored.has_required_restrictions() && finding.has_required_restrictions())
    *stored.mutable_required_restrictions() = finding.required_restrictions();
  PutFinding(state, stored);
}

void RecordFindingName(ShardState& state, const pb::RecoveryName& name) {
  EnforceRestrictions(state, name);
  std::optional<Finding> finding = GetFinding(state, name.fid());
  if (!finding || finding->parent() != 0) return;
  finding->set_parent(name.parent());
  finding->set_name(name.name());
  if (name.has_required_restrictions()) *finding->mutable_required_restrictions() = name.required_restrictions();
  PutFinding(state, *finding);
  if (IsPartlyLost(*finding)) SplitOffOlderVersion(state, *finding);
}

void HandleRemovedNames(ShardState& state, Fid fid) {
  const std::optional<Finding> finding = GetFinding(state, fid);
  const std::optional<pb::Inode> inode = GetNamedFile(state, fid);
  if (!finding || !inode) return;
  const int remaining_count = finding->kind() == Finding::LOST ? 0 : 1;
  Steps steps;
  pb::Step::ChangeLinks& step = *steps.Add()->mutable_change_links();
  step.set_fid(fid);
  step.set_type(S_IFREG);
  step.set_delta(remaining_count - static_cast<int>(inode->attributes().link_count()));
  ApplySteps(state, steps, {});
}

void HandleAddedName(ShardState& state, const pb::RecoveryName& name) {
  EnforceRestrictions(state, name);
  std::optional<pb::Inode> inode = GetNamedFile(state, name.fid());
  if (!inode) return;
  inode->clear_parents();
  inode->add_parents(name.parent());
  inode->mutable_attributes()->set_project(name.project());
  pb::InheritedAttributes parent;
  parent.set_project(name.project());
  parent.set_hsm_flags(name.hsm_flags());
  // Any other file has its flags from the backup.
  const Finding finding = GetFinding(state, name.fid()).value_or(Finding());
  if (finding.has_required_restrictions() &&
      (!finding.is_undeleted() || rules::kAllNewInodesInherit.AppliesTo(state.entry_version()))) {
    InheritFromParent(parent, finding.is_undeleted() ? InodeOrigin::kUndeleted : InodeOrigin::kAdopted, *inode);
  }
  state.PutInode(*inode);
}

void RelinkInode(ShardState& state, const pb::RecoveryCommand::Relink& relink) {
  std::optional<pb::Inode> inode = state.GetInode(relink.fid());
  if (!inode || inode->attributes().link_count() == 0 || relink.parents().empty()) return;
  pb::Attributes& attributes = *inode->mutable_attributes();
  if (S_ISDIR(attributes.mode())) {
    attributes.set_parent(relink.parents(0));
    attributes.set_sharing_time(state.entry_time());
  } else {
    for (uint32_t count = 1; const Fid parent : relink.parents()) {
      pb::Step::ChangeLinks step;
      step.set_delta(1);
      step.set_added_parent(parent);
      attributes.set_link_count(count++);
      UpdateParents(state, step, *inode);
    }
    inode->set_may_span_projects(attributes.link_count() > 1);
  }
  attributes.set_ctime(state.entry_time());
  if (!IsProjectDirectory(attributes)) ChangeProject(state, *inode, relink.project());
  QueueProjectReview(state, *inode);
  state.PutInode(*inode);
}

}  // namespace firn::meta
