#include "common/content_change.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/permissions.h"

namespace firn {
namespace {

constexpr WallTime kMaxClockLead = std::chrono::nanoseconds(1s).count();

}  // namespace

uint32_t GetPrivilegeBits(const pb::Credentials& caller, const pb::Attributes& attributes) {
  const bool keeps_setgid =
      (attributes.mode() & S_IXGRP) == 0 && (IsSuperuser(caller) || IsGroupMember(caller, attributes.gid()));
  return attributes.mode() & (keeps_setgid ? S_ISUID : S_ISUID | S_ISGID);
}

// An mtime after the ctime was set by utimensat.
WallTime GetMinWriteTime(const pb::Attributes& attributes) {
  return std::min(attributes.mtime(), attributes.ctime()) + 1;
}

WallTime GetNextChangeTime(const pb::Attributes& attributes, WallTime now) {
  if (!S_ISREG(attributes.mode()) || attributes.ctime() <= now) return now;
  return std::min(attributes.ctime() + 1, now + kMaxClockLead);
}

bool IsMtimeSetAfterWrites(WallTime base_mtime, WallTime write_time, const pb::Attributes& attributes) {
  return attributes.mtime() != base_mtime && attributes.mtime() != attributes.ctime() &&
         attributes.ctime() > write_time;
}

void ApplyWriteTime(WallTime write_time, WallTime now, pb::Attributes& attributes) {
  attributes.set_mtime(std::min(std::max(write_time, GetMinWriteTime(attributes)), now + kMaxClockLead));
  attributes.set_ctime(std::max(attributes.ctime(), attributes.mtime()));
}

}  // namespace firn
