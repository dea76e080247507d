#pragma once

#include <string_view>

#include "common/checksum.h"

namespace firn {

// Stands for a name in a subscription to its directory. A collision only costs a lookup request.
inline uint32_t HashName(std::string_view name) { return static_cast<uint32_t>(ComputeHash(name)); }

}  // namespace firn
