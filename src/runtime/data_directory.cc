#include "runtime/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>
#include <thread>

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include "cluster/config_file.h"
#include "cluster/placement.h"
#include "common/checksum.h"
#include "runtime/adaptive_poller.h"

namespace firn {
namespace {

constexpr std::string_view kStampName = "identity.toml";
constexpr std::string_view kVersionKey = "format_version";
constexpr std::string_view kRequiredLevelKey = "required_feature_level";

// A killed process holds its lock until the kernel has finished its I/O.
constexpr Duration kLockTimeout = 2s;
constexpr Duration kLockRetryInterval = 10ms;

Status AcquireLock(int descriptor, const std::filesystem::path& path) {
  const TimePoint deadline = ReadMonotonicClock() + kLockTimeout;
  while (flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return MakeErrnoStatus(errno, "cannot lock " + path.native());
    if (ReadMonotonicClock() >= deadline) {
      return {pb::BUSY, fmt::format("the data directory {} is in use by another process", path.native())};
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
  return {};
}

// Keys and values, in the order in which a mismatch is reported.
using Stamp = std::vector<std::pair<std::string_view, std::string>>;

std::string FormatInitialNodes(const ClusterConfig& config, Role role) {
  std::vector<std::string> nodes;
  for (NodeId id : GetNodesWithRole(config, role)) {
    const std::string& domain = FindNode(config, id)->domain;
    nodes.push_back(domain.empty() ? std::to_string(id) : fmt::format("{}@{}", id, domain));
  }
  return fmt::to_string(fmt::join(nodes, ","));
}

// These values define the initial cluster map, so an edit could lose committed changes or misplace chunks.
Stamp MakeIdentity(const ClusterConfig& config, const NodeConfig& owner) {
  return {{"cluster_id", config.cluster_id},
          {"node", std::to_string(owner.id)},
          {"role", std::string(GetRoleName(owner.role))},
          {"shard_count", std::to_string(config.shard_count)},
          {"feature_level", std::to_string(config.feature_level)},
          {"meta_replica_count", std::to_string(config.meta_replica_count)},
          {"meta_nodes", FormatInitialNodes(config, kMetaRole)},
          {"data_nodes", FormatInitialNodes(config, kDataRole)},
          {"archive_nodes", FormatInitialNodes(config, kArchiveRole)}};
}

// Fills in the keys that stamps from before feature levels lack.
Result<toml::table> ReadStamp(const std::filesystem::path& path) {
  const Result<std::string> text = ReadLocalFile(path);
  FIRN_RETURN_IF_ERROR(text);
  try {
    toml::table stamp = toml::parse(*text);
    stamp.insert(kRequiredLevelKey, std::to_string(kFirstFeatureLevel));
    stamp.insert("feature_level", std::to_string(kFirstFeatureLevel));
    stamp.insert("meta_replica_count", std::to_string(kReplicaCount));
    return stamp;
  } catch (const toml::parse_error& error) {
    return Status(pb::CORRUPTED, fmt::format("{}: {}", path.native(), error.description()));
  }
}

// Returns 0 unless `key` has a number.
uint32_t GetNumber(const toml::table& stamp, std::string_view key) {
  uint32_t number = 0;
  return absl::SimpleAtoi(stamp[key].value_or(""), &number) ? number : 0;
}

Status MakeMismatchError(const std::filesystem::path& path, const toml::table& stamp, std::string_view key,
                         std::string_view expected) {
  return {pb::INVALID_ARGUMENT, fmt::format("{}: the data directory has {} \"{}\", but this process needs \"{}\"",
                                            path.native(), key, stamp[key].value_or(""), expected)};
}

// Each format version has every record of the earlier ones, and others that an earlier program would ignore or misread.
// So the version of the required level is stamped before anything else is written.
Result<FeatureLevel> CheckOrWriteStamp(const std::filesystem::path& directory, const ClusterConfig& config,
                                       const NodeConfig& owner) {
  const std::filesystem::path path = directory / kStampName;
  FeatureLevel level = config.feature_level;
  if (const Result<toml::table> stamp = ReadStamp(path); stamp.code() != pb::NOT_FOUND) {
    FIRN_RETURN_IF_ERROR(stamp);
    FIRN_RETURN_IF_ERROR(CheckDirectoryLevel(directory));
    level = GetNumber(*stamp, kRequiredLevelKey);
    if (level == 0) return MakeMismatchError(path, *stamp, kRequiredLevelKey, "a level");
    const uint32_t version = GetNumber(*stamp, kVersionKey);
    const uint32_t expected_version = GetLevelFormats(level).directory_version;
    if (version == 0 || version > expected_version)
      return MakeMismatchError(path, *stamp, kVersionKey, std::to_string(expected_version));
    for (const auto& [key, expected] : MakeIdentity(config, owner)) {
      if ((*stamp)[key] != expected) return MakeMismatchError(path, *stamp, key, expected);
    }
    if (version == expected_version) return level;
  }
  FIRN_RETURN_IF_ERROR(StampDataDirectory(directory, config, owner, level));
  return level;
}

}  // namespace

uint64_t HashInitialMembership(const ClusterConfig& config) {
  return ComputeHash(fmt::format("{};{};{};{};{};{}", config.shard_count, config.feature_level,
                                 config.meta_replica_count, FormatInitialNodes(config, kMetaRole),
                                 FormatInitialNodes(config, kDataRole), FormatInitialNodes(config, kArchiveRole)));
}

Result<LockedDirectory> LockDataDirectory(const std::filesystem::path& path, const ClusterConfig& config,
                                          const NodeConfig& owner) {
  FIRN_RETURN_IF_ERROR(CreateLocalDirectory(path));
  Result<UniqueDescriptor> directory = OpenLocalFile(path, O_RDONLY | O_DIRECTORY);
  FIRN_RETURN_IF_ERROR(directory);
  // Whoever created the directory may not have synced its name. The parent need not be readable.
  if (Status status = SyncLocalDirectory(path / ".."); status.code() == pb::IO_ERROR) return status;
  FIRN_RETURN_IF_ERROR(AcquireLock(directory->Get(), path));
  const Result<FeatureLevel> level = CheckOrWriteStamp(path, config, owner);
  FIRN_RETURN_IF_ERROR(level);
  return LockedDirectory{*std::move(directory), *level};
}

Status StampDataDirectory(const std::filesystem::path& path, const ClusterConfig& config, const NodeConfig& owner,
                          FeatureLevel level) {
  Stamp stamp = {{kVersionKey, std::to_string(GetLevelFormats(level).directory_version)},
                 {kRequiredLevelKey, std::to_string(level)}};
  std::ranges::move(MakeIdentity(config, owner), std::back_inserter(stamp));
  std::string text;
  for (const auto& [key, value] : stamp) text += fmt::format("{} = \"{}\"\n", key, value);
  return ReplaceLocalFile(path / kStampName, text);
}

Status CheckDirectoryLevel(const std::filesystem::path& path) {
  const Result<toml::table> stamp = ReadStamp(path / kStampName);
  if (!stamp.ok()) return {};
  return CheckLevelIsSupported(GetNumber(*stamp, kRequiredLevelKey), "the data directory " + path.native());
}

}  // namespace firn
