#include "cluster/config_file.h"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <limits>
#include <regex>
#include <set>
#include <sstream>

#include <fmt/format.h>
#include <toml++/toml.h>
#include <boost/algorithm/string/predicate.hpp>

#include "cluster/cluster_map.h"
#include "cluster/disk_paths.h"
#include "cluster/placement.h"
#include "cluster/units.h"
#include "common/escape.h"
#include "common/partitions.h"

namespace firn {
namespace {

constexpr size_t kMaxQuotedLineLength = 200;
constexpr uint32_t kConfigVersion = 1;
constexpr std::string_view kVersionKey = "format_version";
constexpr std::string_view kNodesKey = "nodes";
constexpr std::string_view kDisksKey = "disks";
constexpr std::string_view kArchiveKey = "archive";
constexpr uint32_t kMaxShardCount = (1 << (64 - kFidSequenceBits)) - 1;
constexpr size_t kMaxIdentifierLength = 64;  // Of an X.509 name attribute.

using RoleName = std::pair<Role, std::string_view>;
constexpr auto kRoleNames = std::to_array<RoleName>({{kMetaRole, "meta"},
                                                     {kDataRole, "data"},
                                                     {kArchiveRole, "archive"},
                                                     {kMoverRole, "mover"},
                                                     {kClientRole, "client"}});

using BackendKind = ArchiveBackendConfig::Kind;
using BackendName = std::pair<BackendKind, std::string_view>;
constexpr auto kBackendNames = std::to_array<BackendName>(
    {{BackendKind::kSimulated, "simulated"}, {BackendKind::kCommand, "command"}, {BackendKind::kS3, "s3"}});

// The keys of the file. A new ClusterConfig field needs one line here. A uint64_t is a size in bytes.
void VisitFields(auto& config, auto visit) {
  visit("cluster_id", config.cluster_id);
  visit("shard_count", config.shard_count);
  visit("feature_level", config.feature_level);
  visit("meta_replica_count", config.meta_replica_count);
  visit("meta_thread_count", config.meta_thread_count);
  visit("store_memory_limit", config.store_memory_limit);
  visit("wal_segment_size", config.wal_segment_size);
  visit("wal_segment_limit", config.wal_segment_limit);
  visit("raft_retained_bytes", config.raft_retained_bytes);
  visit("replacement_delay", config.replacement_delay);
  visit("leader_balancing_delay", config.leader_balancing_delay);
  visit("meta_scrub_interval", config.meta_scrub_interval);
  visit("data_scrub_period", config.data_scrub_period);
  visit("archive_scrub_period", config.archive_scrub_period);
  visit("split_name_count", config.split_name_count);
  visit("split_hot_directories", config.split_hot_directories);
  visit("lease_duration", config.lease_duration);
  visit("session_lease_duration", config.session_lease_duration);
  visit("purge_delay", config.purge_delay);
  visit("restore_timeout", config.restore_timeout);
  visit("restore_on_read", config.restore_on_read);
  visit("restore_on_open", config.restore_on_open);
  visit("restore_on_fault", config.restore_on_fault);
  visit("root_squash", config.root_squash);
  visit("max_inline_file_size", config.max_inline_file_size);
  visit("inline_data_capacity", config.inline_data_capacity);
  visit("fast_tier_capacity", config.fast_tier_capacity);
  visit("high_watermark_percent", config.high_watermark_percent);
  visit("low_watermark_percent", config.low_watermark_percent);
  visit("pin_limit_percent", config.pin_limit_percent);
  visit("user_pin_limit_percent", config.user_pin_limit_percent);
  visit("archive_quiet_time", config.archive_quiet_time);
  visit("restore_grace_time", config.restore_grace_time);
  visit("min_release_size", config.min_release_size);
  visit("prefetch_file_count", config.prefetch_file_count);
  visit("archive_drive_count", config.archive_drive_count);
  visit("reader_drive_percent", config.reader_drive_percent);
  visit("archive_mount_latency", config.archive_mount_latency);
  visit("archive_bandwidth", config.archive_bandwidth);
  visit("archive_full_seek_time", config.archive_full_seek_time);
  visit("archive_volume_size", config.archive_volume_size);
  visit("repack_live_percent", config.repack_live_percent);
  visit("repack_delay", config.repack_delay);
}

void VisitNodeFields(auto& node, auto visit) {
  visit("id", node.id);
  visit("name", node.name);
  visit("role", node.role);
  visit("address", node.address);
}

void VisitOptionalNodeFields(auto& node, auto visit) {
  visit("domain", node.domain);
  visit(kDisksKey, node.disks);
  visit("is_added", node.is_added);
  visit("is_removed", node.is_removed);
}

// The keys of a node's [nodes.archive].
void VisitBackendFields(auto& backend, auto visit) {
  visit("backend", backend.kind);
  visit("command", backend.command);
  visit("endpoint", backend.endpoint);
  visit("region", backend.region);
  visit("bucket", backend.bucket);
  visit("import_bucket", backend.import_bucket);
  visit("credentials_file", backend.credentials_file);
  visit("ca_file", backend.ca_file);
  visit("storage_class", backend.storage_class);
  visit("recall_tier", backend.recall_tier);
  visit("part_size", backend.part_size);
  visit("verify_by_download", backend.verify_by_download);
  visit("seal_delay", backend.seal_delay);
  visit("recall_latency", backend.recall_latency);
  visit("cache_duration", backend.cache_duration);
  visit("transfer_timeout", backend.transfer_timeout);
  visit("min_volume_age", backend.min_volume_age);
  visit("scrub_interval", backend.scrub_interval);
}

Status MakeError(std::string message) { return {pb::INVALID_ARGUMENT, std::move(message)}; }

std::string FormatNode(const toml::node& node) {
  std::ostringstream text;
  node.visit([&](const auto& value) { text << toml::toml_formatter(value, toml::format_flags::none); });
  return text.str();
}

std::string FormatValue(const std::string& value) { return FormatNode(toml::value(value)); }
std::string FormatValue(bool value) { return fmt::to_string(value); }
std::string FormatValue(uint32_t value) { return fmt::to_string(value); }
std::string FormatValue(uint64_t value) { return FormatValue(FormatSize(value)); }
std::string FormatValue(Duration value) { return FormatValue(FormatDuration(value)); }
std::string FormatValue(Role value) { return FormatValue(std::string(GetRoleName(value))); }
std::string FormatValue(BackendKind value) {
  return FormatValue(std::string(std::ranges::find(kBackendNames, value, &BackendName::first)->second));
}
std::string FormatValue(const std::vector<std::string>& values) {
  std::string text = "[\n";
  for (const std::string& value : values) text += fmt::format("  {},\n", FormatValue(value));
  return text + "]";
}

std::string FormatLine(std::string_view key, const auto& value) {
  return fmt::format("{} = {}\n", key, FormatValue(value));
}

template <typename T>
Status Assign(Result<T> result, T& field) {
  if (result.ok()) field = *result;
  return result.status();
}

std::string GetText(const toml::node& node) { return node.is_string() ? node.as_string()->get() : FormatNode(node); }

Status ReadValue(const toml::node& node, std::string& field) {
  field = GetText(node);
  return node.is_string() ? Status() : MakeError("expected a string");
}

Status ReadValue(const toml::node& node, std::vector<std::string>& field) {
  if (!node.is_array() || !node.is_homogeneous(toml::node_type::string))
    return MakeError("expected a list of one or more strings");
  for (const toml::node& element : *node.as_array()) field.push_back(GetText(element));
  return {};
}

Status ReadValue(const toml::node& node, bool& field) {
  field = node.value_or(false);
  return node.is_boolean() ? Status() : MakeError("expected true or false");
}

Status ReadValue(const toml::node& node, uint32_t& field) {
  const int64_t value = node.value_exact<int64_t>().value_or(-1);
  field = static_cast<uint32_t>(value);
  return field == value ? Status() : MakeError("expected an integer from 0 to 4294967295");
}

Status ReadValue(const toml::node& node, uint64_t& field) { return Assign(ParseSize(GetText(node)), field); }
Status ReadValue(const toml::node& node, Duration& field) { return Assign(ParseDuration(GetText(node)), field); }

Status ReadValue(const toml::node& node, Role& field) {
  const std::optional<Role> role = ParseRole(GetText(node));
  field = role.value_or(kClientRole);
  return role ? Status() : MakeError("expected meta, data, archive or mover");
}

Status ReadValue(const toml::node& node, BackendKind& field) {
  for (const auto& [kind, name] : kBackendNames) {
    field = kind;
    if (boost::iequals(GetText(node), name)) return {};
  }
  return MakeError("expected simulated, command or s3");
}

// A key of the cluster inside a node's table, where TOML puts any line that is appended to the file.
struct MisplacedField {};

Status ReadValue(const toml::node& /*node*/, MisplacedField /*field*/) {
  return MakeError("this key of the cluster must come before the first [[nodes]]");
}

// A table that the caller reads afterwards.
struct NestedTable {};

Status ReadValue(const toml::node& node, NestedTable /*field*/) {
  return node.is_table() ? Status() : MakeError("expected a table");
}

// `visit_fields` passes each known key and its field to its argument.
Status ReadTable(const toml::table& table, auto visit_fields) {
  for (const auto& [key, node] : table) {
    Status status = MakeError("unknown key");
    visit_fields([&](std::string_view name, auto& field) {
      if (name == key.str()) {
        status = ReadValue(node, field);
      } else if (boost::iequals(name, key.str())) {
        status = MakeError(fmt::format("keys are case-sensitive; write {}", name));
      }
    });
    if (status.ok()) continue;
    return MakeError(
        fmt::format("line {}: {} = {}: {}", key.source().begin.line, key.str(), FormatNode(node), status.message()));
  }
  return {};
}

void VisitMisplacedFields(auto visit) {
  const ClusterConfig cluster;
  const MisplacedField misplaced;
  VisitFields(cluster, [&](std::string_view name, const auto& /*field*/) { visit(name, misplaced); });
}

Result<NodeConfig> ReadNode(const toml::table& table) {
  NodeConfig node;
  FIRN_RETURN_IF_ERROR(ReadTable(table, [&](auto visit) {
    VisitNodeFields(node, visit);
    VisitOptionalNodeFields(node, visit);
    const NestedTable archive;
    visit(kArchiveKey, archive);
    VisitMisplacedFields(visit);
  }));
  if (const toml::table* archive = table[kArchiveKey].as_table()) {
    // The error for an unknown key would quote the value.
    for (const auto& [key, value] : *archive) {
      if (!std::regex_search(std::string(key.str()), std::regex("secret|access_key|token|password", std::regex::icase)))
        continue;
      return MakeError(fmt::format("line {}: nodes.archive.{}: every client reads this file; use credentials_file",
                                   key.source().begin.line, key.str()));
    }
    FIRN_RETURN_IF_ERROR(ReadTable(*archive, [&](auto visit) {
      VisitBackendFields(node.archive, visit);
      VisitMisplacedFields(visit);
    }));
  }
  std::string_view missing_key;
  VisitNodeFields(node, [&](std::string_view key, auto& /*field*/) {
    if (!table.contains(key)) missing_key = key;
  });
  if (missing_key.empty()) return node;
  return MakeError(fmt::format("line {}: [[nodes]] lacks the key {}", table.source().begin.line, missing_key));
}

Result<ClusterConfig> ReadConfig(toml::table table) {
  if (const toml::node* version = table.get(kVersionKey); version && version->value<uint32_t>() != kConfigVersion) {
    return MakeError(fmt::format("{} = {}: expected the integer {}, the only version that this program reads",
                                 kVersionKey, FormatNode(*version), kConfigVersion));
  }
  ClusterConfig config;
  if (const toml::node* nodes = table.get(kNodesKey)) {
    if (!nodes->is_array_of_tables()) return MakeError("nodes: expected one [[nodes]] table for each node");
    for (const toml::node& entry : *nodes->as_array()) {
      Result<NodeConfig> node = ReadNode(*entry.as_table());
      FIRN_RETURN_IF_ERROR(node);
      config.nodes.push_back(*std::move(node));
    }
  }
  table.erase(kVersionKey);
  table.erase(kNodesKey);
  FIRN_RETURN_IF_ERROR(ReadTable(table, [&](auto visit) { VisitFields(config, visit); }));
  FIRN_RETURN_IF_ERROR(ValidateConfig(config));
  return config;
}

template <typename T>
Status Require(bool condition, std::string_view key, const T& value, std::string_view requirement) {
  return condition ? Status() : MakeError(fmt::format("{} = {}: {}", key, FormatValue(value), requirement));
}

template <typename T>
Status RequireRange(std::string_view key, T value, std::type_identity_t<T> minimum,
                    std::type_identity_t<T> maximum = std::numeric_limits<T>::max()) {
  FIRN_RETURN_IF_ERROR(Require(value >= minimum, key, value, "must be at least " + FormatValue(minimum)));
  return Require(value <= maximum, key, value, "must be at most " + FormatValue(maximum));
}

// Identifiers become file names and certificate attributes.
Status RequireIdentifier(std::string_view key, const std::string& value) {
  const auto is_allowed = [](unsigned char byte) {
    return std::isalnum(byte) || byte == '-' || byte == '_' || byte == '.';
  };
  const bool is_valid = !value.empty() && value.size() <= kMaxIdentifierLength && value.front() != '.' &&
                        std::ranges::all_of(value, is_allowed);
  return Require(is_valid, key, value, "must be 1 to 64 letters, digits, '-', '_' or '.', and not start with '.'");
}

Status ValidateS3Settings(const ArchiveBackendConfig& backend) {
  // The value is not quoted, because it may contain a password.
  if (!std::regex_match(backend.endpoint, std::regex(R"(https?://[\w.:\[\]-]{1,300}/?)", std::regex::icase))) {
    return MakeError(
        "nodes.archive.endpoint: expected http://HOST[:PORT] or https://HOST[:PORT], without a user or a path");
  }
  FIRN_RETURN_IF_ERROR(Require(backend.credentials_file.starts_with('/'), "nodes.archive.credentials_file",
                               backend.credentials_file, "expected an absolute path"));
  FIRN_RETURN_IF_ERROR(RequireIdentifier("nodes.archive.region", backend.region));
  if (!backend.bucket.empty()) FIRN_RETURN_IF_ERROR(RequireIdentifier("nodes.archive.bucket", backend.bucket));
  if (!backend.import_bucket.empty())
    FIRN_RETURN_IF_ERROR(RequireIdentifier("nodes.archive.import_bucket", backend.import_bucket));
  if (!backend.ca_file.empty()) {
    FIRN_RETURN_IF_ERROR(Require(backend.ca_file.starts_with('/'), "nodes.archive.ca_file", backend.ca_file,
                                 "expected an absolute path"));
    FIRN_RETURN_IF_ERROR(Require(std::tolower(backend.endpoint[4]) == 's', "nodes.archive.ca_file", backend.ca_file,
                                 "needs an endpoint that starts with https://"));
  }
  if (!backend.storage_class.empty())
    FIRN_RETURN_IF_ERROR(RequireIdentifier("nodes.archive.storage_class", backend.storage_class));
  const std::string& tier = backend.recall_tier;
  FIRN_RETURN_IF_ERROR(Require(tier == "Expedited" || tier == "Standard" || tier == "Bulk", "nodes.archive.recall_tier",
                               tier, "expected Expedited, Standard or Bulk"));
  return RequireRange("nodes.archive.part_size", backend.part_size, 5 * kMiB, 2 * kGiB);
}

Status ValidateBackend(const NodeConfig& node) {
  const ArchiveBackendConfig& backend = node.archive;
  FIRN_RETURN_IF_ERROR(Require(backend.kind == BackendKind::kSimulated || node.role == kArchiveRole,
                               "nodes.archive.backend", backend.kind, "only an archive node has a back end"));
  if (backend.kind == BackendKind::kCommand) {
    FIRN_RETURN_IF_ERROR(Require(backend.command.starts_with('/'), "nodes.archive.command", backend.command,
                                 "expected an absolute path"));
  } else {
    FIRN_RETURN_IF_ERROR(
        Require(backend.command.empty(), "nodes.archive.command", backend.command, "needs backend = \"command\""));
  }
  if (backend.kind == BackendKind::kS3) FIRN_RETURN_IF_ERROR(ValidateS3Settings(backend));
  if (backend.kind != BackendKind::kS3 &&
      !(backend.endpoint + backend.credentials_file + backend.ca_file + backend.import_bucket).empty()) {
    return MakeError("nodes.archive.endpoint, credentials_file, ca_file and import_bucket need backend = \"s3\"");
  }
  return RequireRange("nodes.archive.transfer_timeout", backend.transfer_timeout, 1s, 24 * 24h);
}

// Of `position` in `text`. Its column counts code points.
size_t FindOffset(std::string_view text, toml::source_position position) {
  size_t offset = 0;
  for (uint32_t line = 1; line < position.line; ++line) offset = text.find('\n', offset) + 1;
  for (uint32_t column = 1; column < position.column; ++column) {
    do ++offset;
    while (offset < text.size() && (text[offset] & 0xc0) == 0x80);
  }
  return offset;
}

// The offset of the first character from `offset` on that is neither whitespace nor in a comment.
size_t FindNextToken(std::string_view text, size_t offset) {
  while (text[offset = text.find_first_not_of(" \t\r\n", offset)] == '#') offset = text.find('\n', offset);
  return offset;
}

// Both edit `array`, which was parsed from `text`, and keep the comments on its other elements.
std::string AppendElement(std::string text, const toml::array& array, const std::string& value) {
  const size_t last_end = FindOffset(text, array.back().source().end);
  const size_t bracket = FindOffset(text, array.source().end) - 1;
  const size_t line_start = text.find_last_not_of(" \t", bracket - 1) + 1;
  const bool has_comma = text[FindNextToken(text, last_end)] == ',';
  text.insert(line_start, text[line_start - 1] == '\n' ? fmt::format("  {},\n", value) : " " + value);
  return has_comma ? text : text.insert(last_end, ",");
}

std::string EraseElement(std::string text, const toml::array& array, size_t index) {
  const size_t begin = FindOffset(text, array[index].source().begin);
  const size_t end = FindOffset(text, array[index].source().end);
  if (const size_t next = FindNextToken(text, end); text[next] == ',') text.erase(next, 1);
  text.erase(begin, end - begin);
  const size_t line_start = text.rfind('\n', begin - 1) + 1;
  const size_t line_end = text.find('\n', begin);
  return FindNextToken(text, line_start) > line_end ? text.erase(line_start, line_end + 1 - line_start) : text;
}

Status ValidateNodes(const std::vector<NodeConfig>& nodes) {
  std::set<NodeId> ids;
  std::set<std::string> names;
  std::set<std::string> addresses;
  for (const NodeConfig& node : nodes) {
    FIRN_RETURN_IF_ERROR(ValidateNode(node));
    FIRN_RETURN_IF_ERROR(Require(ids.insert(node.id).second, "nodes.id", node.id, "must be unique"));
    FIRN_RETURN_IF_ERROR(Require(names.insert(node.name).second, "nodes.name", node.name, "must be unique"));
    FIRN_RETURN_IF_ERROR(Require(node.is_removed || addresses.insert(node.address).second, "nodes.address",
                                 node.address, "must be unique"));
  }
  return {};
}

}  // namespace

Status ValidateDisks(const NodeConfig& node) {
  if (node.disks.empty()) return {};
  const auto refuse = [&node](std::string_view reason) {
    return MakeError(fmt::format("nodes.disks of {}: {}", node.name, reason));
  };
  if (node.role != kDataRole) return refuse("only a data node has disks");
  if (node.disks.size() > kMaxDiskCount) return refuse(fmt::format("expected at most {} disks", kMaxDiskCount));
  std::set<std::string> paths;
  for (const std::string& path : node.disks) {
    if (const Status status = ValidateDiskPath(path); !status.ok()) return refuse(status.message());
    if (!paths.insert(NormalizeDiskPath(path)).second) return refuse(FormatValue(path) + " is listed twice");
  }
  return {};
}

Status ValidateNode(const NodeConfig& node) {
  FIRN_RETURN_IF_ERROR(RequireRange("nodes.id", node.id, 1));
  FIRN_RETURN_IF_ERROR(RequireIdentifier("nodes.name", node.name));
  const bool is_node_role = node.role != kClientRole && ParseRole(GetRoleName(node.role));
  FIRN_RETURN_IF_ERROR(Require(is_node_role, "nodes.role", node.role, "clients are not listed"));
  if (!node.domain.empty()) FIRN_RETURN_IF_ERROR(RequireIdentifier("nodes.domain", node.domain));
  FIRN_RETURN_IF_ERROR(ValidateBackend(node));
  FIRN_RETURN_IF_ERROR(ValidateDisks(node));
  const Result<HostAndPort> address = ParseAddress(node.address);
  return Require(address.ok(), "nodes.address", node.address, address.status().message());
}

Status ValidateConfig(const ClusterConfig& config) {
  FIRN_RETURN_IF_ERROR(RequireIdentifier("cluster_id", config.cluster_id));
  FIRN_RETURN_IF_ERROR(ValidateNodes(config.nodes));
  if (GetNodesWithRole(config, kMetaRole).empty()) return MakeError("nodes: at least one needs role = \"meta\"");
  FIRN_RETURN_IF_ERROR(RequireRange("shard_count", config.shard_count, 1, kMaxShardCount));
  FIRN_RETURN_IF_ERROR(RequireRange("split_name_count", config.split_name_count, 0, kMaxSplitNameCount / 2));
  FIRN_RETURN_IF_ERROR(Require(
      config.feature_level >= kFirstFeatureLevel && config.feature_level <= GetHighestFeatureLevel(), "feature_level",
      config.feature_level, fmt::format("this program supports levels from 1 to {}", GetHighestFeatureLevel())));
  FIRN_RETURN_IF_ERROR(CheckMetaReplicaCount(config.meta_replica_count, config.feature_level,
                                             GetNodesWithRole(config, kMetaRole).size()));
  FIRN_RETURN_IF_ERROR(RequireRange("meta_thread_count", config.meta_thread_count, 0, 1024));
  FIRN_RETURN_IF_ERROR(RequireRange("store_memory_limit", config.store_memory_limit, 16 * kMiB));
  FIRN_RETURN_IF_ERROR(RequireRange("wal_segment_size", config.wal_segment_size, 4 * kKiB, kGiB));
  FIRN_RETURN_IF_ERROR(RequireRange("wal_segment_limit", config.wal_segment_limit, 2));
  FIRN_RETURN_IF_ERROR(RequireRange("raft_retained_bytes", config.raft_retained_bytes, kMiB, 1024 * kGiB));
  FIRN_RETURN_IF_ERROR(RequireRange("data_scrub_period", config.data_scrub_period, 1s, 3650 * 24h));
  FIRN_RETURN_IF_ERROR(RequireRange("archive_scrub_period", config.archive_scrub_period, 1s, 3650 * 24h));
  FIRN_RETURN_IF_ERROR(RequireRange("lease_duration", config.lease_duration, 1ms, 24h));
  FIRN_RETURN_IF_ERROR(RequireRange("session_lease_duration", config.session_lease_duration, 1ms, 24h));
  FIRN_RETURN_IF_ERROR(RequireRange("high_watermark_percent", config.high_watermark_percent, 2, 99));
  FIRN_RETURN_IF_ERROR(
      RequireRange("low_watermark_percent", config.low_watermark_percent, 1, config.high_watermark_percent - 1));
  FIRN_RETURN_IF_ERROR(RequireRange("reader_drive_percent", config.reader_drive_percent, 1, 100));
  FIRN_RETURN_IF_ERROR(RequireRange("pin_limit_percent", config.pin_limit_percent, 0, 100));
  FIRN_RETURN_IF_ERROR(RequireRange("user_pin_limit_percent", config.user_pin_limit_percent, 0, 100));
  FIRN_RETURN_IF_ERROR(Require(std::has_single_bit(config.min_release_size), "min_release_size",
                               config.min_release_size, "expected a power of two"));
  FIRN_RETURN_IF_ERROR(Require(config.max_inline_file_size <= kMaxInlineFileSize, "max_inline_file_size",
                               config.max_inline_file_size,
                               fmt::format("expected at most {}", FormatSize(kMaxInlineFileSize))));
  FIRN_RETURN_IF_ERROR(RequireRange("prefetch_file_count", config.prefetch_file_count, 0, 1024));
  const auto archive_node_count = static_cast<uint32_t>(GetNodesWithRole(config, kArchiveRole).size());
  FIRN_RETURN_IF_ERROR(Require(config.archive_drive_count >= archive_node_count, "archive_drive_count",
                               config.archive_drive_count,
                               fmt::format("each of the {} archive nodes needs a drive", archive_node_count)));
  FIRN_RETURN_IF_ERROR(RequireRange("archive_drive_count", config.archive_drive_count, 0, 65536));
  FIRN_RETURN_IF_ERROR(RequireRange("archive_bandwidth", config.archive_bandwidth, 1));
  FIRN_RETURN_IF_ERROR(RequireRange("repack_live_percent", config.repack_live_percent, 1, 99));
  return RequireRange("archive_volume_size", config.archive_volume_size, 1);
}

Result<ClusterConfig> ParseConfig(std::string_view text, std::string_view source_name) {
  try {
    Result<ClusterConfig> config = ReadConfig(toml::parse(text));
    return config.ok() ? config : MakeError(fmt::format("{}: {}", source_name, config.status().message()));
  } catch (const toml::parse_error& error) {
    const uint32_t line_number = error.source().begin.line;
    std::istringstream stream{std::string(text)};
    std::string line;
    for (uint32_t count = 0; count < line_number; ++count) std::getline(stream, line);
    const bool has_typographic_quote = line.find("\u201c") != line.npos || line.find("\u2018") != line.npos;
    return MakeError(
        fmt::format("{}: line {}: {}: {}", source_name, line_number, EscapeName(line.substr(0, kMaxQuotedLineLength)),
                    has_typographic_quote ? "replace the typographic quotes with \"" : error.description()));
  }
}

std::string FormatConfig(const ClusterConfig& config) {
  std::string text;
  const auto append = [&](std::string_view key, const auto& value) { text += FormatLine(key, value); };
  append(kVersionKey, kConfigVersion);
  VisitFields(config, append);
  for (const NodeConfig& node : config.nodes) text += FormatNodeTable(node);
  return text;
}

std::string FormatNodeTable(const NodeConfig& node) {
  std::string text = fmt::format("\n[[{}]]\n", kNodesKey);
  const auto append = [&](std::string_view key, const auto& value) { text += FormatLine(key, value); };
  VisitNodeFields(node, append);
  VisitOptionalNodeFields(node, [&]<typename T>(std::string_view key, const T& value) {
    if (value != T()) append(key, value);
  });
  std::set<std::string> default_lines;
  const ArchiveBackendConfig default_backend;
  VisitBackendFields(default_backend,
                     [&](std::string_view key, const auto& value) { default_lines.insert(FormatLine(key, value)); });
  std::string backend_text;
  VisitBackendFields(node.archive, [&](std::string_view key, const auto& value) {
    if (const std::string line = FormatLine(key, value); !default_lines.contains(line)) backend_text += line;
  });
  return backend_text.empty() ? text : fmt::format("{}[{}.{}]\n{}", text, kNodesKey, kArchiveKey, backend_text);
}

Status CheckNodeTablesAreEditable(std::string_view text, std::string_view source_name) {
  FIRN_RETURN_IF_ERROR(ParseConfig(text, source_name));
  const toml::table table = toml::parse(text);
  for (const toml::node& entry : *table[kNodesKey].as_array()) {
    const toml::table& node = *entry.as_table();
    if (!node.is_inline() && node["is_removed"] != false) continue;
    return MakeError(fmt::format("{}: line {}: this command edits only [[{}]] tables without `is_removed = false`",
                                 source_name, node.source().begin.line, kNodesKey));
  }
  return {};
}

Result<std::string> MarkNodeRemoved(std::string text, NodeId id) {
  FIRN_RETURN_IF_ERROR(ParseConfig(text, "the configuration"));
  const toml::table table = toml::parse(text);
  for (const toml::node& entry : *table[kNodesKey].as_array()) {
    const toml::table& node = *entry.as_table();
    if (node["id"] != int64_t{id} || node["is_removed"] == true) continue;
    text.insert(FindOffset(text, {node.source().begin.line + 1, 1}), FormatLine("is_removed", true));
  }
  return text;
}

Result<std::string> SetDiskListed(std::string text, NodeId id, std::string_view path, bool is_listed) {
  const Result<ClusterConfig> config = ParseConfig(text, "the configuration");
  FIRN_RETURN_IF_ERROR(config);
  const NodeConfig* node = FindNode(*config, id);
  if (node == nullptr) return MakeError(fmt::format("the configuration does not list node {}", id));
  std::vector<std::string> paths = ListDiskPaths(*node);
  const std::string normal_path = NormalizeDiskPath(path);
  const auto index = static_cast<size_t>(std::ranges::find(paths, normal_path) - paths.begin());
  if ((index < paths.size()) == is_listed) return text;
  if (!is_listed && paths.size() == 1) {
    return MakeError(fmt::format("the configuration lists no other disk of {} than {}; list its disks there",
                                 node->name, normal_path));
  }
  const toml::table table = toml::parse(text);
  const toml::table& entry = *table[kNodesKey][node - config->nodes.data()].as_table();
  if (const toml::array* disks = entry[kDisksKey].as_array()) {
    return is_listed ? AppendElement(std::move(text), *disks, FormatValue(normal_path))
                     : EraseElement(std::move(text), *disks, index);
  }
  paths.push_back(normal_path);
  return text.insert(FindOffset(text, {entry.source().begin.line + 1, 1}), FormatLine(kDisksKey, paths));
}

std::string_view GetRoleName(Role role) {
  const auto* entry = std::ranges::find(kRoleNames, role, &RoleName::first);
  return entry == kRoleNames.end() ? "unknown" : entry->second;
}

std::optional<Role> ParseRole(std::string_view name) {
  for (const auto& [role, role_name] : kRoleNames) {
    if (boost::iequals(name, role_name)) return role;
  }
  return std::nullopt;
}

Result<HostAndPort> ParseAddress(std::string_view address) {
  const size_t separator = std::min(address.rfind(':'), address.size());
  std::string_view host = address.substr(0, separator);
  const std::string_view port_text = address.substr(std::min(separator + 1, address.size()));
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);

  uint16_t port = 0;
  const char* parsed_end = std::from_chars(port_text.begin(), port_text.end(), port).ptr;
  const bool is_host_valid = !host.empty() && host.find_first_of(has_brackets ? " []" : " []:") == host.npos;
  if (!is_host_valid || port == 0 || parsed_end != port_text.end()) {
    return MakeError("expected HOST:PORT or [IPV6_ADDRESS]:PORT with a port from 1 to 65535");
  }
  return HostAndPort{std::string(host), port};
}

}  // namespace firn
