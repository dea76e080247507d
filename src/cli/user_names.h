#pragma once

#include <cstdint>
#include <string>

namespace firn {

// The user's name, escaped for a terminal, or `uid` in decimal if it has none. Not thread-safe.
const std::string& GetUserName(uint32_t uid);

}  // namespace firn
