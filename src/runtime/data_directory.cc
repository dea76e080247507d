#include "runtime/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>
#include <thread>

#include <fmt/format.h>
#include <toml++/toml.h>

#include "cluster/config_file.h"
#include "cluster/placement.h"
#include "common/checksum.h"
#include "runtime/adaptive_poller.h"

namespace firn {
namespace {

// Each version has every record of the earlier ones, and others that an earlier program would ignore or misread.
constexpr int kDirectoryVersion = 4;
constexpr std::string_view kStampName = "identity.toml";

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
Stamp MakeStamp(const ClusterConfig& config, const NodeConfig& owner, int version) {
  return {{"format_version", std::to_string(version)},
          {"cluster_id", config.cluster_id},
          {"node", std::to_string(owner.id)},
          {"role", std::string(GetRoleName(owner.role))},
          {"shard_count", std::to_string(config.shard_count)},
          {"meta_nodes", FormatInitialNodes(config, kMetaRole)},
          {"data_nodes", FormatInitialNodes(config, kDataRole)},
          {"archive_nodes", FormatInitialNodes(config, kArchiveRole)}};
}

Status CheckStamp(const std::filesystem::path& path, std::string_view text, const Stamp& stamp) {
  try {
    const toml::table stored = toml::parse(text);
    for (const auto& [key, expected] : stamp) {
      const std::string actual = stored[key].value_or("");
      if (actual == expected) continue;
      return {pb::INVALID_ARGUMENT, fmt::format("{}: the data directory has {} \"{}\", but this process needs \"{}\"",
                                                path.native(), key, actual, expected)};
    }
    return {};
  } catch (const toml::parse_error& error) {
    return {pb::CORRUPTED, fmt::format("{}: {}", path.native(), error.description())};
  }
}

// An upgrade raises the version before anything else is written, so that the earlier program refuses the directory.
Status CheckOrWriteStamp(const std::filesystem::path& path, const ClusterConfig& config, const NodeConfig& owner) {
  const Stamp stamp = MakeStamp(config, owner, kDirectoryVersion);
  const Result<std::string> stored = ReadLocalFile(path);
  if (!stored.ok() && stored.code() != pb::NOT_FOUND) return stored.status();
  if (stored.ok()) {
    int version = 1;
    while (version < kDirectoryVersion &&
           !CheckStamp(path, *stored, {MakeStamp(config, owner, version).front()}).ok()) {
      ++version;
    }
    FIRN_RETURN_IF_ERROR(CheckStamp(path, *stored, MakeStamp(config, owner, version)));
    if (version == kDirectoryVersion) return {};
  }
  std::string text;
  for (const auto& [key, value] : stamp) text += fmt::format("{} = \"{}\"\n", key, value);
  return ReplaceLocalFile(path, text);
}

}  // namespace

uint64_t HashInitialMembership(const ClusterConfig& config) {
  return ComputeHash(fmt::format("{};{};{};{}", config.shard_count, FormatInitialNodes(config, kMetaRole),
                                 FormatInitialNodes(config, kDataRole), FormatInitialNodes(config, kArchiveRole)));
}

Result<UniqueDescriptor> LockDataDirectory(const std::filesystem::path& path, const ClusterConfig& config,
                                           const NodeConfig& owner) {
  FIRN_RETURN_IF_ERROR(CreateLocalDirectory(path));
  Result<UniqueDescriptor> directory = OpenLocalFile(path, O_RDONLY | O_DIRECTORY);
  FIRN_RETURN_IF_ERROR(directory);
  // Whoever created the directory may not have synced its name. The parent need not be readable.
  if (Status status = SyncLocalDirectory(path / ".."); status.code() == pb::IO_ERROR) return status;
  FIRN_RETURN_IF_ERROR(AcquireLock(directory->Get(), path));
  FIRN_RETURN_IF_ERROR(CheckOrWriteStamp(path / kStampName, config, owner));
  return directory;
}

}  // namespace firn
