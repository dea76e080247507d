#include "host_group.h"

#include <fstream>
#include <sstream>
#include <thread>

#include <fmt/core.h>

namespace firn::campaign {
namespace {

constexpr auto kPollInterval = 100ms;
constexpr std::chrono::seconds kPhaseTimeout = 1h;
constexpr char kAbortFileName[] = "aborted";

double GetUnixSeconds() { return Seconds(std::chrono::system_clock::now().time_since_epoch()).count(); }

bool WriteAtomically(const std::filesystem::path& path, const std::string& content) {
  std::error_code error;
  create_directories(path.parent_path(), error);
  const std::filesystem::path temporary_path = path.native() + ".tmp";
  std::ofstream file(temporary_path);
  file << content;
  file.close();
  if (file.fail()) return false;
  rename(temporary_path, path, error);
  return !error;
}

size_t CountPublishedValues(const std::filesystem::path& directory) {
  size_t count = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    if (!entry->path().has_extension()) ++count;
  }
  return count;
}

}  // namespace

HostGroup::HostGroup(const Options& options) : options_(options), phase_start_time_(GetUnixSeconds()) {}

std::filesystem::path HostGroup::GetDirectory() const {
  return fmt::format("{}/campaign-{}-hosts", options_.mounts.back(), options_.seed);
}

template <typename Attempt>
Status HostGroup::RepeatUntilDone(std::string_view description, const Attempt& attempt) const {
  for (const Clock::time_point deadline = Clock::now() + kPhaseTimeout; !attempt();) {
    if (std::error_code error; exists(GetDirectory() / kAbortFileName, error)) {
      return {pb::CANCELED, "another host has aborted the run"};
    }
    if (Clock::now() > deadline) {
      return {pb::TIMED_OUT, fmt::format("{} of the phase {} took over {} s", description, phases_.back().name,
                                         kPhaseTimeout.count())};
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

Status HostGroup::EndPhase(std::string name, const nlohmann::json& value) {
  phases_.push_back({std::move(name), phase_start_time_, GetUnixSeconds()});
  own_value_ = value;
  if (options_.host_count > 1) {
    const std::filesystem::path directory = GetPhaseDirectory();
    FIRN_RETURN_IF_ERROR(RepeatUntilDone("publishing the value", [&] {
      return WriteAtomically(directory / std::to_string(options_.host_index), value.dump());
    }));
    FIRN_RETURN_IF_ERROR(RepeatUntilDone("waiting for the other hosts",
                                         [&] { return CountPublishedValues(directory) >= options_.host_count; }));
  }
  phase_start_time_ = GetUnixSeconds();
  return {};
}

Result<nlohmann::json> HostGroup::ReadValue(size_t host_index) const {
  if (host_index == options_.host_index) return own_value_;
  nlohmann::json value;
  FIRN_RETURN_IF_ERROR(RepeatUntilDone("reading a value", [&] {
    std::ostringstream text;
    text << std::ifstream(GetPhaseDirectory() / std::to_string(host_index)).rdbuf();
    value = nlohmann::json::parse(text.view(), nullptr, /*allow_exceptions=*/false);
    return !value.is_discarded();
  }));
  return value;
}

void HostGroup::Abort() const {
  if (options_.host_count > 1) WriteAtomically(GetDirectory() / kAbortFileName, "");
}

}  // namespace firn::campaign
