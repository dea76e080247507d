#include "cli/user_names.h"

#include <pwd.h>

#include <map>

#include "common/escape.h"

namespace firn {

const std::string& GetUserName(uint32_t uid) {
  static std::map<uint32_t, std::string> names;
  const auto [position, is_new] = names.try_emplace(uid);
  if (is_new) {
    const passwd* user = getpwuid(uid);  // NOLINT(concurrency-mt-unsafe): the command has one thread.
    position->second = user != nullptr ? EscapeName(user->pw_name) : std::to_string(uid);
  }
  return position->second;
}

}  // namespace firn
