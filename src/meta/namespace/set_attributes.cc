#include <sys/stat.h>

#include <algorithm>

#include "common/attribute_changes.h"
#include "common/command_rules.h"
#include "common/content_change.h"
#include "common/limits.h"
#include "common/permissions.h"
#include "meta/namespace/inode_operations.h"
#include "meta/state/deletions.h"
#include "meta/state/layout.h"

namespace firn::meta {
namespace {

ErrorCode CheckTruncate(const pb::Credentials& caller, const pb::SetAttributes& request,
                        const pb::Attributes& attributes) {
  if (!request.has_size()) return pb::OK;
  if (!S_ISREG(attributes.mode())) return S_ISDIR(attributes.mode()) ? pb::IS_DIRECTORY : pb::INVALID_ARGUMENT;
  if (!request.is_open_for_writing() && !HasAccess(caller, attributes, kWriteAccess)) return pb::ACCESS_DENIED;
  return request.size() > kMaxFileSize ? pb::FILE_TOO_LARGE : pb::OK;
}

ErrorCode CheckOwnership(const ShardState& state, const pb::Credentials& caller, const pb::SetAttributes& request,
                         const pb::Attributes& attributes) {
  if (IsSuperuser(caller)) return pb::OK;
  if (request.has_uid() && request.uid() != attributes.uid()) return pb::NOT_PERMITTED;
  if (request.has_gid() && request.gid() != attributes.gid() && !IsGroupMemberOrChecked(caller, request.gid())) {
    return pb::NOT_PERMITTED;
  }
  if (caller.uid() == attributes.uid()) return pb::OK;

  const bool can_write = request.is_open_for_writing() || HasAccess(caller, attributes, kWriteAccess);
  if (request.has_uid() || request.has_gid() || request.has_atime() || request.has_mtime()) return pb::NOT_PERMITTED;
  if (rules::kImplicitModeChangesAreChecked.AppliesTo(state.entry_version())) {
    if (request.has_mode() && (request.is_never_implicit() || !S_ISREG(attributes.mode()))) return pb::NOT_PERMITTED;
    const bool is_truncation = request.has_size() || request.is_open_for_writing();
    if (!is_truncation && request.set_atime_to_now() != request.set_mtime_to_now()) return pb::NOT_PERMITTED;
  }
  if (request.has_mode()) {
    // Before a write, the kernel removes the privilege bits with the writer's credentials.
    // Its FUSE module keeps any setgid bit that does not apply to execution.
    const uint32_t kernel_mode = attributes.mode() & ~GetPrivilegeBits({}, attributes);
    const bool only_removes_privileges =
        kernel_mode != attributes.mode() && (request.mode() & ALLPERMS) == (kernel_mode & ALLPERMS);
    if (!can_write || !only_removes_privileges) return pb::NOT_PERMITTED;
  }
  return (request.set_atime_to_now() || request.set_mtime_to_now()) && !can_write ? pb::ACCESS_DENIED : pb::OK;
}

ErrorCode CheckQuotas(const ShardState& state, const pb::Credentials& caller, const pb::SetAttributes& request,
                      const pb::Inode& inode) {
  if (request.ignores_quotas() && IsSuperuser(caller)) return pb::OK;
  const pb::Attributes& attributes = inode.attributes();
  const Owner owner{request.has_uid() ? request.uid() : attributes.uid(),
                    request.has_gid() ? request.gid() : attributes.gid(), attributes.project()};
  return state.usage().CheckChange(inode, request.has_size() ? request.size() : attributes.size(), owner);
}

ErrorCode RemovePrivilegeBits(const ShardState& state, const pb::Credentials& caller, const pb::SetAttributes& request,
                              pb::Attributes& attributes) {
  const uint32_t mode = GetUnprivilegedMode(state, caller, attributes);
  if (mode == attributes.mode() || S_ISDIR(mode)) return pb::OK;
  // Another user's write removes the bits at its commit.
  if (!IsOwnerOrSuperuser(caller, attributes)) return request.is_open_for_writing() ? pb::OK : pb::NOT_PERMITTED;
  attributes.set_mode(mode);
  return pb::OK;
}

void SetOwnerAndMode(const ShardState& state, const pb::Credentials& caller, const pb::SetAttributes& request,
                     pb::Attributes& attributes) {
  const uint32_t unprivileged_mode = GetUnprivilegedMode(state, caller, attributes);  // Depends on the old group.
  if (request.has_uid()) attributes.set_uid(request.uid());
  if (request.has_gid()) attributes.set_gid(request.gid());
  if (request.has_mode()) {
    uint32_t permissions = request.mode() & ALLPERMS;
    if (!IsSuperuser(caller) && !IsGroupMemberOrChecked(caller, attributes.gid())) permissions &= ~S_ISGID;
    attributes.set_mode((attributes.mode() & S_IFMT) | permissions);
  } else if ((request.has_uid() || request.has_gid()) && !S_ISDIR(attributes.mode())) {
    attributes.set_mode(unprivileged_mode);
  }
}

void Truncate(ShardState& state, const pb::Credentials& caller, uint64_t size, pb::Inode& inode) {
  RemoveExtentsFrom(state, inode, size);
  inode.set_released_length(std::min(inode.released_length(), size));
  const bool is_append = inode.attributes().size() != 0 && size >= inode.attributes().size();
  inode.mutable_attributes()->set_size(size);
  RecordContentChange(state, caller, inode, is_append);
}

}  // namespace

ErrorCode SetAttributes(ShardState& state, const pb::Credentials& caller, const pb::SetAttributes& request,
                        pb::Inode& inode, bool has_other_writer) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  if (const ErrorCode error = CheckTruncate(caller, request, attributes); error != pb::OK) return error;
  if (const ErrorCode error = CheckOwnership(state, caller, request, attributes); error != pb::OK) return error;
  if (const ErrorCode error = CheckQuotas(state, caller, request, inode); error != pb::OK) return error;

  const pb::Attributes previous = attributes;
  if (rules::kEmptyChangesRemovePrivileges.AppliesTo(state.entry_version()) && SetsNothing(request)) {
    if (const ErrorCode error = RemovePrivilegeBits(state, caller, request, attributes); error != pb::OK) return error;
  }
  SetOwnerAndMode(state, caller, request, attributes);
  RecordPermissionChange(state, previous, attributes);
  // A client whose session has ended may still buffer writes, which a new version supersedes. That version would cost
  // an archived file its copy, so truncation_index stands in for it.
  const bool may_supersede_writes =
      has_other_writer || (rules::kSameSizeTruncationsSupersedeWrites.AppliesTo(state.entry_version()) &&
                           (!attributes.is_archived() || attributes.is_dirty() || attributes.size() == 0));
  if (request.has_size() && (request.size() != attributes.size() || may_supersede_writes)) {
    Truncate(state, caller, request.size(), inode);
  } else if (request.has_size()) {
    RecordModification(state, caller, attributes);
    if (rules::kSameVersionTruncationsAreRecorded.AppliesTo(state.entry_version()))
      inode.set_truncation_index(state.entry_index());
  }
  if (request.has_atime()) attributes.set_atime(request.atime());
  if (request.has_mtime()) attributes.set_mtime(request.mtime());
  attributes.set_ctime(GetChangeTime(state, previous));
  if (request.set_atime_to_now()) attributes.set_atime(attributes.ctime());
  if (request.set_mtime_to_now()) attributes.set_mtime(attributes.ctime());
  if (request.has_mtime() || request.set_mtime_to_now()) inode.clear_mtime_before_removals();
  return pb::OK;
}

}  // namespace firn::meta
