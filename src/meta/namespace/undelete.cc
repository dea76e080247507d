#include "meta/namespace/undelete.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/command_rules.h"
#include "common/partitions.h"
#include "common/permissions.h"
#include "common/sparse_map.h"
#include "meta/hsm/detached_objects.h"
#include "meta/hsm/records.h"
#include "meta/state/class_state.h"
#include "meta/state/deletions.h"
#include "meta/state/pins.h"
#include "meta/state/versions.h"
#include "meta/state/xattr_records.h"

namespace firn::meta {
namespace {

std::string MakeRecordKey(const pb::DeletionId& id) { return MakeDeletionKey(id.parent(), id.name(), id.sequence()); }

// The undeletes that intents may still commit.
std::vector<const pb::Step::UndeleteSource*> ListPendingUndeletes(const Intents& intents) {
  std::vector<const pb::Step::UndeleteSource*> undeletes;
  for (const auto& [index, intent] : intents) {
    for (const pb::Step& step : intent.steps()) {
      const pb::Step::UndeleteSource& undelete = step.create_inode().undelete_source();
      if (!undelete.record_key().empty()) undeletes.push_back(&undelete);
    }
  }
  return undeletes;
}

// A directory may serve any number of times, because its copy shares nothing with it.
std::optional<DeletedFile> FindSource(const ShardState& state, const pb::DeletionId& id) {
  if (id.sequence() == 0) {
    std::optional<pb::Inode> directory = state.GetInode(id.fid());
    if (!directory || !S_ISDIR(directory->attributes().mode())) return std::nullopt;
    DeletedFile file;
    *file.record.mutable_xattrs() = ReadXattrs(state, directory->attributes());
    *file.record.mutable_inode() = std::move(*directory);
    return file;
  }
  std::string key = MakeRecordKey(id);
  std::optional<pb::DeletionRecord> record = state.GetRecord<pb::DeletionRecord>(key);
  if (!record || (record->is_recovered() && !S_ISDIR(record->inode().attributes().mode()))) return std::nullopt;
  return FindDeletedFile(state, std::move(key), std::move(*record));
}

ErrorCode CheckSource(const pb::Credentials& caller, const pb::Undelete& request, const DeletedFile& file) {
  const pb::Attributes& attributes = file.record.inode().attributes();
  const uint32_t type = attributes.mode() & S_IFMT;
  if (type != request.type()) return pb::INVALID_ARGUMENT;
  if (!HasAccess(caller, attributes, type == S_IFDIR ? kExecuteAccess : kReadAccess)) return pb::ACCESS_DENIED;
  if (file.is_owner_only && !IsOwnerOrSuperuser(caller, attributes)) return pb::ACCESS_DENIED;
  if ((type == S_IFCHR || type == S_IFBLK) && !IsSuperuser(caller)) return pb::NOT_PERMITTED;
  if (file.content == pb::CONTENT_LINKED) return pb::ENTRY_CHANGED;
  if (file.content == pb::CONTENT_CURRENT) return pb::OK;
  if (file.content == pb::CONTENT_MISSING || !request.accepts_outdated()) return pb::NOT_ARCHIVED;
  // The permissions of the file's last version say nothing about who could read an earlier one.
  return IsOwnerOrSuperuser(caller, attributes) ? pb::OK : pb::NOT_PERMITTED;
}

void CopyMetadata(const pb::Inode& source, pb::Inode& inode) {
  const pb::Attributes& old_attributes = source.attributes();
  pb::Attributes& attributes = *inode.mutable_attributes();
  const Fid project = attributes.project();
  CopyPermissions(old_attributes, attributes);
  attributes.clear_fid();
  attributes.clear_partitions();
  attributes.set_project(project);
  attributes.set_atime(old_attributes.atime());
  attributes.set_mtime(GetMtimeBeforeRemovals(source));
  attributes.set_device(old_attributes.device());
  attributes.set_size(old_attributes.size());
  attributes.set_data_version(GetStoredVersion(old_attributes.data_version()));
  if (!source.symlink_target().empty()) inode.set_symlink_target(source.symlink_target());
  // Like a pin, a flag that counts as one would return without a check of the limits.
  const uint32_t user_flags = S_ISREG(old_attributes.mode()) ? source.hsm_flags() & kUserHsmFlags : 0;
  inode.set_hsm_flags(source.hsm_flags() & ~(user_flags | FromUserFlags(user_flags)));
  inode.set_has_deleted_links(source.has_deleted_links());
}

// The flags and pins that do not return still spare the file from expiry: a flag until the next change of the file's
// flags, and a pin until its end.
void KeepProtections(const pb::Inode& source, pb::Inode& inode) {
  if ((source.hsm_flags() & kUserHsmFlags) != 0)
    inode.set_hsm_flags(inode.hsm_flags() | pb::HSM_FORMER_USER_NO_ARCHIVE);
  uint64_t end_ms = source.released_pin_end_ms();
  for (const pb::Pin& pin : source.tiering().pins()) end_ms = std::max(end_ms, pin.stage_id() == 0 ? pin.end_ms() : 0);
  inode.set_released_pin_end_ms(end_ms);
}

void SetReleasedContent(pb::ArchiveObject object, pb::Inode& inode) {
  inode.set_released_length(GetFileSize(object));
  inode.mutable_attributes()->set_size(inode.released_length());
  inode.mutable_attributes()->set_is_released(true);
  inode.mutable_hsm()->set_archived_data_version(inode.attributes().data_version());
  *inode.mutable_hsm()->mutable_object() = std::move(object);
}

ErrorCode FillCreation(const ShardState& state, const Intents& intents, const pb::Credentials& caller,
                       pb::Step::CreateInode& step) {
  pb::Step::UndeleteSource& undelete = *step.mutable_undelete_source();
  const pb::Undelete& request = undelete.request();
  std::optional<DeletedFile> file = FindSource(state, request.id());
  if (!file) return pb::NOT_FOUND;
  const bool is_empty = file->content == pb::CONTENT_OUTDATED && file->record.inode().attributes().size() == 0;
  if (is_empty && state.entry_version() < pb::COMMAND_VERSION_FORMAT_3) file->content = pb::CONTENT_CURRENT;
  if (const ErrorCode error = CheckSource(caller, request, *file); error != pb::OK) return error;
  const auto has_same_record = [&file](const pb::Step::UndeleteSource* other) {
    return other->record_key() == file->key;
  };
  if (request.type() != S_IFDIR && std::ranges::any_of(ListPendingUndeletes(intents), has_same_record)) {
    return pb::ENTRY_CHANGED;
  }

  const pb::Inode& source = file->record.inode();
  pb::Inode& inode = *step.mutable_inode();
  pb::Attributes& attributes = *inode.mutable_attributes();
  CopyMetadata(source, inode);
  if (request.type() == S_IFREG && rules::kProtectionsAreKept.AppliesTo(state.entry_version()))
    KeepProtections(source, inode);
  attributes.set_ctime(state.entry_time());
  const bool is_deleted_directory = request.type() == S_IFDIR && source.attributes().link_count() == 0;
  if (is_deleted_directory && state.entry_version() >= pb::COMMAND_VERSION_FORMAT_4)
    attributes.set_predecessor(request.id().SerializeAsString());
  if (request.type() == S_IFDIR && rules::kDirectoriesKeepTheirClass.AppliesTo(state.entry_version()))
    attributes.set_former_class(GetDirectoryClass(ReadClassRegistry(state), source.attributes()));
  if (file->content == pb::CONTENT_OUTDATED) attributes.set_mtime(state.entry_time());
  // A privileged program may have been deleted for a reason.
  if (request.type() == S_IFREG && !IsOwnerOrSuperuser(caller, attributes)) {
    attributes.set_mode(attributes.mode() & ~(S_ISUID | S_ISGID));
  }
  if (file->NeedsObject()) {
    std::optional<pb::ArchiveObject> object = hsm::FindDeletedObject(state, hsm::GetObject(source).id());
    if (!object) return pb::NOT_FOUND;
    SetReleasedContent(std::move(*object), inode);
  }
  undelete.set_record_key(std::move(file->key));
  undelete.set_purge_clock_ns(file->record.purge_clock_ns());
  undelete.set_allocated_xattrs(file->record.release_xattrs());
  return pb::OK;
}

void SetSuccessor(ShardState& state, std::string key, Fid successor, bool is_recovered) {
  std::optional<pb::DeletionRecord> record = state.GetRecord<pb::DeletionRecord>(key);
  if (!record) return;  // Its queue was full.
  record->set_successor(successor);
  record->set_is_recovered(is_recovered);
  state.Put(std::move(key), record->SerializeAsString());
}

}  // namespace

Result<Plan> PlanUndelete(const ShardState& state, const pb::Undelete& request, bool keeps_parent_mtime) {
  FIRN_RETURN_IF_ERROR(ValidateName(request.id().name()));
  Plan plan;
  pb::Step::CreateInode& step = *plan.steps.Add()->mutable_create_inode();
  step.set_shard(GetShard(request.id().fid()));
  *step.mutable_undelete_source()->mutable_request() = request;
  step.mutable_undelete_source()->mutable_request()->set_parent(GetDirectoryFid(request.parent()));
  pb::Attributes& attributes = *step.mutable_inode()->mutable_attributes();
  attributes.set_link_count(request.type() == S_IFDIR ? 2 : 1);
  if (request.type() == S_IFDIR) {
    attributes.set_parent(GetDirectoryFid(request.parent()));
  } else {
    step.mutable_inode()->add_parents(GetDirectoryFid(request.parent()));
  }
  // A missing parent is reported when the AddEntry step is checked.
  if (const auto parent = state.GetSharedInode(request.parent()))
    attributes.set_project(parent->attributes().project());
  pb::Step::AddEntry& addition = plan.AddEntry(request.parent(), request.id().name(), 0, request.type());
  addition.set_is_exclusive(true);
  addition.set_keeps_parent_mtime(keeps_parent_mtime);
  return plan;
}

void CheckUndelete(const ShardState& state, const Intents& intents, const pb::Credentials& caller, Steps& steps,
                   pb::CheckResults& check_results) {
  for (pb::Step& step : steps) {
    if (!step.create_inode().has_undelete_source()) continue;
    const ErrorCode error = FillCreation(state, intents, caller, *step.mutable_create_inode());
    if (error != pb::OK) RecordError(check_results, error, ErrorPrecedence::kInode);
  }
}

void ApplyUndelete(ShardState& state, const pb::Step::UndeleteSource& undelete, pb::Inode& inode) {
  const Fid fid = inode.attributes().fid();
  if (inode.attributes().xattr_version() != 0) {
    state.Put(MakeKey(Table::kXattrs, fid), undelete.xattrs().SerializeAsString());
  }
  if (inode.hsm().has_object()) hsm::AttachObject(state, inode);
  if (inode.hsm().has_object() && state.entry_version() >= pb::COMMAND_VERSION_FORMAT_3) {
    pb::UndeleteMark mark;
    mark.set_fid(fid);
    if (state.entry_version() >= pb::COMMAND_VERSION_FORMAT_3_REVISED)
      *mark.mutable_object() = inode.hsm().object().id();
    mark.set_request(undelete.request().SerializeAsString());
    state.Put(MakeKey(Table::kUndeleteMark, fid), mark.SerializeAsString());
    state.effects().has_undelete_marks = true;
  }
  if (undelete.record_key().empty()) return;
  std::string name_key = MakeRecordKey(undelete.request().id());
  if (name_key != undelete.record_key()) SetSuccessor(state, undelete.record_key(), fid, /*is_recovered=*/false);
  SetSuccessor(state, std::move(name_key), fid, /*is_recovered=*/true);
}

void AdvanceExpiryClock(ShardState& state, const Intents& intents, uint64_t retention_ns) {
  const uint64_t clock_ns = state.header().purge_clock_ns();
  if (clock_ns < state.header().recovery().purge_clock_ns() + retention_ns) return;
  // A record that is added later must not be expired from its start, even if `retention_ns` is 0.
  uint64_t expiry_clock_ns = std::min(clock_ns, clock_ns - retention_ns + 1);
  for (const pb::Step::UndeleteSource* undelete : ListPendingUndeletes(intents)) {
    expiry_clock_ns = std::min(expiry_clock_ns, undelete->purge_clock_ns());
  }
  state.mutable_uncounted_header().set_expiry_clock_ns(std::max(state.header().expiry_clock_ns(), expiry_clock_ns));
}

}  // namespace firn::meta
