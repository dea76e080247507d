#include "common/permissions.h"

#include <sys/stat.h>

#include <algorithm>

namespace firn {

bool IsGroupMember(const pb::Credentials& caller, uint32_t gid) {
  return caller.gid() == gid || std::ranges::find(caller.groups(), gid) != caller.groups().end();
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
  } else if (IsGroupMember(caller, attributes.gid())) {
    shift = 3;
  }
  return ((mode >> shift) & access_bits) == access_bits;
}

}  // namespace firn
