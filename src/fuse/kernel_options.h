#pragma once

#include <array>
#include <string_view>

#include "runtime/mount_calls.h"

namespace firn {

// A restriction that the kernel enforces. A mount must have it from its start, because other mount namespaces receive
// a new mount, but no later change of its options.
struct KernelOption {
  std::string_view name;
  unsigned attribute;  // For fsmount(2).
};

inline constexpr auto kKernelOptions = std::to_array<KernelOption>(
    {{"ro", MOUNT_ATTR_RDONLY}, {"noexec", MOUNT_ATTR_NOEXEC}, {"nosymfollow", MOUNT_ATTR_NOSYMFOLLOW}});

}  // namespace firn
