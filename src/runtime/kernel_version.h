#pragma once

#include <sys/utsname.h>

#include <cstring>

namespace firn {

// `version` is a release number such as "6.2".
inline bool IsKernelAtLeast(const char* version) {
  utsname system = {};
  return uname(&system) == 0 && strverscmp(system.release, version) >= 0;
}

}  // namespace firn
