#pragma once

#include <string_view>

#include "common/result.h"

namespace firn {

// Accepts the patterns of `firn find --name`. Those take fnmatch at most a few milliseconds for a name.
Status CheckNamePattern(std::string_view pattern);

}  // namespace firn
