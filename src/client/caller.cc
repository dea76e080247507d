#include "client/caller.h"

#include "common/permissions.h"

namespace firn {

Caller::Caller(uint32_t uid, uint32_t gid, GroupLoader load_groups) {
  credentials_.set_uid(uid);
  credentials_.set_gid(gid);
  if (!IsSuperuser(credentials_)) load_groups_ = std::move(load_groups);
}

void Caller::LoadGroups() const {
  if (!load_groups_) return;
  for (const uint32_t group : std::exchange(load_groups_, {})()) credentials_.add_groups(group);
  UpdateKernelCheck();
}

bool Caller::LoadGroupsIfDenied(pb::ErrorCode code) const {
  if ((code != pb::ACCESS_DENIED && code != pb::NOT_PERMITTED) || HasLoadedGroups()) return false;
  return !GetCredentials().groups().empty();
}

void Caller::SetCheckedByKernel(bool is_checked) {
  is_checked_by_kernel_ = is_checked;
  UpdateKernelCheck();
}

void Caller::UpdateKernelCheck() const {
  credentials_.set_is_checked_by_kernel(is_checked_by_kernel_ && IsGroupMember(credentials_, kUnknownGroups));
}

const pb::Credentials& Caller::GetCredentials() const {
  LoadGroups();
  return credentials_;
}

bool Caller::HasAccess(const pb::Attributes& attributes, uint32_t access_bits) const {
  const bool is_group_as_others = ((attributes.mode() >> 3) & access_bits) == (attributes.mode() & access_bits);
  const bool is_decided =
      credentials_.uid() == attributes.uid() ||
      (attributes.access_acl().empty() && (is_group_as_others || credentials_.gid() == attributes.gid()));
  return firn::HasAccess(is_decided ? credentials_ : GetCredentials(), attributes, access_bits);
}

}  // namespace firn
