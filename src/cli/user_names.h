#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "common/result.h"

namespace firn {

// The user's name, escaped for a terminal, or `uid` in decimal if it has none. Not thread-safe.
const std::string& GetUserName(uint32_t uid);
// The same for a group.
std::string GetGroupName(uint32_t gid);

// `name` is a name or, if nobody has that name, a decimal id. Not thread-safe.
std::optional<uint32_t> FindUserId(const std::string& name);
std::optional<uint32_t> FindGroupId(const std::string& name);
// As FindUserId, with an error for the option --user.
Result<uint32_t> ParseUserOption(const std::string& name);

}  // namespace firn
