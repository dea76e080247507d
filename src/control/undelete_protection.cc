#include "control/undelete_protection.h"

#include <sys/stat.h>

#include "common/escape.h"
#include "common/permissions.h"

namespace firn {
namespace {

// Whether everybody who has `access` to `present` had it to `past`. The members of a group are unknown here, so two
// different groups or ACLs count as granting more.
bool GrantsNoMore(const Caller& caller, const pb::Attributes& present, const pb::Attributes& past, uint32_t access) {
  const uint32_t all_bits = access * kSearchBits;
  if ((past.mode() & all_bits) == all_bits && past.access_acl().empty()) return true;
  // The owner can change the mode.
  const bool is_owned_by_caller = present.uid() == caller.GetLoadedCredentials().uid();
  if (present.uid() != past.uid() && present.uid() != 0 && !(is_owned_by_caller && caller.HasAccess(past, access))) {
    return false;
  }
  const uint32_t shared_bits = all_bits & (S_IRWXG | S_IRWXO);
  if ((present.mode() & shared_bits) == 0) return true;
  return present.gid() == past.gid() && present.access_acl() == past.access_acl() &&
         (present.mode() & ~past.mode() & shared_bits) == 0;
}

bool IsSearchableOnlyBy(uint32_t uid, const pb::Attributes& directory) {
  return directory.uid() == uid && (directory.mode() & (S_IXGRP | S_IXOTH)) == 0;
}

}  // namespace

Status CheckProtection(const Caller& caller, const UndeleteDestination& destination, const PastDirectory& source) {
  const PastDirectory* exposed = nullptr;
  const PastDirectory* past = &source;
  for (const UndeleteDestination* present = &destination; present != nullptr; present = present->parent.get()) {
    const pb::Attributes& permissions = present->fid == 0 ? past->permissions : present->permissions;
    if (exposed != nullptr && IsSearchableOnlyBy(exposed->permissions.uid(), permissions)) exposed = nullptr;
    const bool is_replaced = present->fid != 0 && present->fid != past->GetFid() && present->fid != past->successor;
    if (is_replaced && !(GrantsNoMore(caller, permissions, past->permissions, kReadAccess) &&
                         GrantsNoMore(caller, permissions, past->permissions, kExecuteAccess))) {
      if (exposed != nullptr && exposed->permissions.uid() != past->permissions.uid()) break;
      exposed = past;
    }
    past = past->parent.get();
  }
  if (exposed == nullptr) return {};
  return {pb::ACCESS_DENIED,
          fmt::format("The directory {} now admits users whom the deleted one (uid {}, gid {}, mode {:04o}) did not; "
                      "rename it, or give it those permissions",
                      EscapeName(exposed->id.name()), exposed->permissions.uid(), exposed->permissions.gid(),
                      exposed->permissions.mode() & ALLPERMS)};
}

}  // namespace firn
