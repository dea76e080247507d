#include "identity.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "common/check.h"

namespace firn::campaign {

// glibc's wrappers would change every thread.
void BecomeProjectMember() {
  constexpr uid_t kMemberId = 61001;
  FIRN_CHECK(syscall(SYS_setgroups, 1, &kProjectGroup) == 0);
  FIRN_CHECK(syscall(SYS_setresgid, kMemberId, kMemberId, kMemberId) == 0);
  FIRN_CHECK(syscall(SYS_setresuid, kMemberId, kMemberId, kMemberId) == 0);
}

}  // namespace firn::campaign
