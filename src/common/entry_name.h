#pragma once

#include <string_view>

#include "common/result.h"

namespace firn {

// Fails for a name that no directory can hold.
Status ValidateName(std::string_view name);

}  // namespace firn
