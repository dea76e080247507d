#include "cli/file_state_format.h"

#include <array>
#include <iostream>
#include <map>

#include <absl/strings/str_join.h>

#include "cli/hsm_queue_command.h"
#include "cli/user_names.h"
#include "cluster/units.h"
#include "common/escape.h"

namespace firn {
namespace {

constexpr auto kFlagNames = std::to_array<std::pair<const char*, uint32_t>>(
    {{"noarchive", pb::HSM_NO_ARCHIVE}, {"norelease", pb::HSM_NO_RELEASE}});

std::vector<std::string> ListFlags(const pb::HsmFileStatus& status) {
  std::vector<std::string> names;
  for (const auto& [name, bit] : kFlagNames) {
    if ((status.flags() & bit) != 0) names.emplace_back(name);
  }
  return names;
}

// The end of each user's pin, in the order of the uids.
std::map<uint32_t, uint64_t> ListPins(const pb::HsmFileStatus& status) {
  return {status.pin_end_ms_by_uid().begin(), status.pin_end_ms_by_uid().end()};
}

// The attributes were read before the status, and they decide whether there is an action.
std::string_view GetRequestStatus(const pb::Attributes& state, const pb::HsmFileStatus& status) {
  if (state.action() != pb::ACTION_NONE) {
    return status.mover() != 0 || status.action() != state.action() ? "running" : "queued";
  }
  if (status.action() != pb::ACTION_NONE || status.error() == pb::OK) return "none";
  return status.error() == pb::CANCELED ? "cancelled" : "failed";
}

// In seconds since 1970. An empty file has no recorded use, and an imported one has none before its first restore.
int64_t GetLastUse(const pb::Attributes& state, const pb::HsmFileStatus& status) {
  if (const uint64_t recorded = status.last_use_time_s(); recorded != 0) {
    return static_cast<int64_t>(recorded);
  }
  return std::chrono::floor<std::chrono::seconds>(Duration(std::max(state.atime(), state.mtime()))).count();
}

}  // namespace

Json FormatFileState(const std::string& path, const pb::Attributes& state, const pb::HsmFileStatus& status) {
  Json object = {{"path", nullptr},
                 {"fid", state.fid()},
                 {"size", state.size()},
                 {"archived", state.is_archived()},
                 {"released", state.is_released()},
                 {"dirty", state.is_dirty()},
                 {"action", GetActionName(state.action())},
                 {"status", GetRequestStatus(state, status)},
                 {"last_error", FormatErrorAsJson(status.error())},
                 {"flags", ListFlags(status)},
                 {"user", GetUserName(state.uid())},
                 {"uid", state.uid()},
                 {"gid", state.gid()},
                 {"last_use", GetLastUse(state, status)}};
  if (state.archive_volume() != 0) object["volume"] = state.archive_volume();
  if (status.pin_end_ms() != 0) object["pinned_until"] = status.pin_end_ms() / 1000;
  for (const auto& [uid, end_ms] : ListPins(status)) {
    object["pins"].push_back({{"user", GetUserName(uid)}, {"uid", uid}, {"until", end_ms / 1000}});
  }
  SetJsonPath(object, path);
  return object;
}

void PrintStateAsJson(const std::string& path, const pb::FileEvent& event) {
  PrintJson(FormatFileState(path, event.state(), event.hsm_status()));
}

void PrintStateAsText(const std::string& path, const pb::FileEvent& event) {
  const pb::Attributes& state = event.state();
  std::vector<std::string> flags = {state.is_released() ? "released" : "resident"};
  if (state.is_archived()) flags.emplace_back(state.is_dirty() ? "dirty" : "archived");
  if (state.action() != pb::ACTION_NONE) {
    flags.emplace_back(state.action() == pb::ACTION_ARCHIVE ? "archiving" : "restoring");
  }
  if (const auto request = GetRequestStatus(state, event.hsm_status()); request != "none") flags.emplace_back(request);
  if (event.hsm_status().pin_end_ms() != 0) flags.emplace_back("pinned");
  for (const auto& [uid, end_ms] : ListPins(event.hsm_status())) flags.back() += ":" + GetUserName(uid);
  std::ranges::copy(ListFlags(event.hsm_status()), std::back_inserter(flags));
  std::cout << fmt::format("{:27} {:>10}  {}\n", absl::StrJoin(flags, ","), FormatApproximateSize(state.size()),
                           EscapeName(path));
}

void PrintFlags(const std::string& path, const pb::FileEvent& event) {
  const std::vector<std::string> flags = ListFlags(event.hsm_status());
  std::cout << fmt::format("{:19}  {}\n", flags.empty() ? "-" : absl::StrJoin(flags, ","), EscapeName(path));
}

}  // namespace firn
