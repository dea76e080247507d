#include "cli/user_names.h"

#include <grp.h>
#include <pwd.h>

#include <map>

#include <absl/strings/numbers.h>

#include "common/escape.h"

namespace firn {
namespace {

std::optional<uint32_t> ParseId(const std::string& text) {
  uint32_t id = 0;
  return absl::SimpleAtoi(text, &id) ? std::optional(id) : std::nullopt;
}

}  // namespace

const std::string& GetUserName(uint32_t uid) {
  static std::map<uint32_t, std::string> names;
  const auto [position, is_new] = names.try_emplace(uid);
  if (is_new) {
    const passwd* user = getpwuid(uid);  // NOLINT(concurrency-mt-unsafe): the command has one thread.
    position->second = user != nullptr ? EscapeName(user->pw_name) : std::to_string(uid);
  }
  return position->second;
}

std::string GetGroupName(uint32_t gid) {
  const group* entry = getgrgid(gid);  // NOLINT(concurrency-mt-unsafe): the command has one thread.
  return entry != nullptr ? EscapeName(entry->gr_name) : std::to_string(gid);
}

std::optional<uint32_t> FindUserId(const std::string& name) {
  const passwd* user = getpwnam(name.c_str());  // NOLINT(concurrency-mt-unsafe): the command has one thread.
  return user != nullptr ? user->pw_uid : ParseId(name);
}

Result<uint32_t> ParseUserOption(const std::string& name) {
  if (const std::optional<uint32_t> uid = FindUserId(name)) return *uid;
  return Status(pb::INVALID_ARGUMENT, fmt::format("--user: no user has the name \"{}\"", EscapeName(name)));
}

std::optional<uint32_t> FindGroupId(const std::string& name) {
  const group* entry = getgrnam(name.c_str());  // NOLINT(concurrency-mt-unsafe): the command has one thread.
  return entry != nullptr ? entry->gr_gid : ParseId(name);
}

}  // namespace firn
