#pragma once

#include <string_view>

#include "fuse/callers/thread_status.h"

// The kernel sends the same GETATTR request for stat(2) and for its own permission checks. These tell them apart.
namespace firn {

enum class AttributeUse {
  kUnknown,
  kStatus,           // Or anything else that is not a permission check.
  kPathWalk,         // The search permission of a directory on a path. The thread holds no lock.
  kPermissionCheck,  // Any other check. The thread may hold locks.
};

// From the text of /proc/PID/stack, which needs CAP_SYS_ADMIN.
AttributeUse ParseAttributeUse(std::string_view stack);

struct PermissionCheck {
  SystemCall call;
  AttributeUse use = AttributeUse::kUnknown;

  bool IsCheck() const { return use == AttributeUse::kPathWalk || use == AttributeUse::kPermissionCheck; }
};

// For a thread that waits for a GETATTR.
Task<PermissionCheck> ReadPermissionCheck(pid_t thread);

// Whether an argument of `call` is a path with the component `..`. False if that is unknown.
Task<bool> HasDotDotComponent(pid_t thread, SystemCall call);

}  // namespace firn
