#include "common/permissions.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/acl.h"

namespace firn {
namespace {

bool HasUncheckedGroups(const pb::Credentials& caller) {
  return caller.groups_size() == 1 && caller.groups(0) == kUnknownGroups && !caller.is_checked_by_kernel();
}

// For a caller who is not the owner. The group bits of the mode are the ACL's mask.
bool HasAclAccess(const pb::Credentials& caller, const pb::Attributes& attributes, uint32_t access_bits) {
  using enum AclEntry::Tag;
  const auto is_granted = [access_bits](uint32_t bits) { return (bits & access_bits) == access_bits; };
  const uint32_t mask = attributes.mode() >> 3;
  bool may_have_denying_group = false;
  for (const AclEntry& entry : ParseAcl(attributes.access_acl())) {
    if (entry.tag == kUser && entry.id == caller.uid()) return is_granted(entry.access_bits & mask);
    if (entry.tag != kOwningGroup && entry.tag != kGroup) continue;
    const bool is_member = IsGroupMember(caller, entry.tag == kGroup ? entry.id : attributes.gid());
    const bool is_group_granted = is_granted(entry.access_bits & mask);
    if (is_group_granted && (is_member || caller.is_checked_by_kernel())) return true;
    may_have_denying_group |= is_member || (HasUncheckedGroups(caller) && !is_group_granted);
  }
  return !may_have_denying_group && is_granted(attributes.mode());
}

}  // namespace

bool IsGroupMember(const pb::Credentials& caller, uint32_t gid) {
  return caller.gid() == gid || std::ranges::find(caller.groups(), gid) != caller.groups().end();
}

bool IsGroupMemberOrChecked(const pb::Credentials& caller, uint32_t gid) {
  return caller.is_checked_by_kernel() || IsGroupMember(caller, gid);
}

bool IsOwnerOrSuperuser(const pb::Credentials& caller, const pb::Attributes& attributes) {
  return IsSuperuser(caller) || caller.uid() == attributes.uid();
}

bool HasAccess(const pb::Credentials& caller, const pb::Attributes& attributes, uint32_t access_bits) {
  const uint32_t mode = attributes.mode();
  if (IsSuperuser(caller)) {
    return (access_bits & kExecuteAccess) == 0 || S_ISDIR(mode) || (mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  }
  int shift = 0;
  if (caller.uid() == attributes.uid()) {
    shift = 6;
  } else if (!attributes.access_acl().empty() && (mode & S_IRWXG) != 0) {  // Linux ignores an ACL with an empty mask.
    return HasAclAccess(caller, attributes, access_bits);
  } else if (IsGroupMember(caller, attributes.gid())) {
    shift = 3;
  } else if (((mode >> 3) & access_bits) == access_bits) {
    if (caller.is_checked_by_kernel()) return true;
  } else if (HasUncheckedGroups(caller)) {
    return false;
  }
  return ((mode >> shift) & access_bits) == access_bits;
}

bool IsSearchableByEveryone(const pb::Attributes& directory) {
  if ((directory.mode() & kSearchBits) != kSearchBits) return false;
  return directory.access_acl().empty() || GrantsSearchToEveryone(GetAccessAcl(directory));
}

bool GrantsSearchToEveryone(std::string_view acl) {
  return std::ranges::all_of(ParseAcl(acl),
                             [](const AclEntry& entry) { return (entry.access_bits & kExecuteAccess) != 0; });
}

void CopyPermissions(const pb::Attributes& source, pb::Attributes& destination) {
  destination.set_fid(source.fid());
  destination.set_mode(source.mode());
  destination.set_uid(source.uid());
  destination.set_gid(source.gid());
  destination.set_xattr_version(source.xattr_version());
  destination.set_project(source.project());
  if (source.has_partitions()) *destination.mutable_partitions() = source.partitions();
  // Setting a string allocates, even if it is empty.
  if (destination.access_acl() != source.access_acl()) destination.set_access_acl(source.access_acl());
  if (destination.default_acl() != source.default_acl()) destination.set_default_acl(source.default_acl());
}

}  // namespace firn
