#pragma once

#include "common/permissions.h"
#include "proto/meta.pb.h"

namespace firn {

// The use of an open with `access_bits`.
constexpr pb::HandleUse GetHandleUse(uint32_t access_bits) {
  if ((access_bits & kWriteAccess) != 0) return pb::USE_WRITE;
  return (access_bits & kExecuteAccess) != 0 ? pb::USE_EXECUTE : pb::USE_NONE;
}

}  // namespace firn
