#include "cli/local_cluster/up_options.h"

#include <array>
#include <filesystem>
#include <thread>

#include "cli/arguments.h"
#include "cluster/cluster_map.h"
#include "cluster/config_file.h"
#include "cluster/disk_paths.h"
#include "cluster/placement.h"
#include "cluster/units.h"
#include "common/partitions.h"
#include "runtime/certificates.h"

namespace firn {
namespace {

constexpr uint32_t kMaxProcessCount = 256;
constexpr uint32_t kMaxCount = 4096;
constexpr uint32_t kCoresPerMetaThread = 8;

struct NodeCountOption {
  Role role;
  const char* name;
  uint32_t default_count;
  uint32_t min_count;
  const char* description;
};

constexpr auto kNodeCountOptions = std::to_array<NodeCountOption>({
    {kMetaRole, "--meta-nodes", 3, 1, "Metadata servers; 5 with --meta-replicas 5"},
    {kDataRole, "--data-nodes", 3, 1, "Data nodes"},
    {kArchiveRole, "--archive-nodes", 2, 1, "Archive nodes"},
    {kMoverRole, "--movers", 2, 0, "Movers"},
});

CLI::Validator MakeRangeValidator(uint32_t minimum, uint32_t maximum) {
  return CLI::Range(int64_t{minimum}, int64_t{maximum}).description("");
}

Status RefuseChange(std::string_view option, uint32_t requested, size_t current) {
  return {pb::INVALID_ARGUMENT, fmt::format("{} {}: the cluster was created with {}, and this value cannot change",
                                            option, requested, current)};
}

// ValidateConfig needs addresses, which a new cluster gets only once its options are known to be valid.
Status ValidateWithoutAddresses(ClusterConfig config) {
  for (NodeConfig& node : config.nodes) {
    if (node.address.empty()) node.address = fmt::format("127.0.0.1:{}", node.id);
  }
  return ValidateConfig(config);
}

std::string MakeAbsolute(const std::string& path) {
  return path.empty() ? path : std::filesystem::absolute(path).lexically_normal().native();
}

// All servers and mounts share this machine's cores. A thread with several shards sleeps less and batches more.
uint32_t GetDefaultMetaThreadCount() { return std::max(std::thread::hardware_concurrency() / kCoresPerMetaThread, 1U); }

// Adds only those after the last that `node` lists, so that one which `firn disk` has removed stays removed.
Status AddDisks(uint32_t count, NodeConfig& node) {
  const std::vector<std::string> paths = ListLocalDisks(count + 1);
  const auto last_listed = std::find_first_of(paths.rbegin(), paths.rend(), node.disks.begin(), node.disks.end());
  if (last_listed == paths.rbegin()) {
    return {pb::INVALID_ARGUMENT, fmt::format("--data-disks {}: {} has {}; use `firn disk drain` and `remove`", count,
                                              node.name, paths.back())};
  }
  node.disks.insert(node.disks.end(), last_listed.base(), paths.end() - 1);
  return {};
}

}  // namespace

std::vector<std::string> ListLocalDisks(size_t count) {
  std::vector<std::string> paths;
  while (paths.size() < count) paths.push_back(fmt::format("disk{}", paths.size()));
  return paths;
}

template <typename Value>
void UpOptions::AddQuantity(CLI::App& command, const std::string& name, Value ClusterConfig::* field,
                            const std::string& description) {
  constexpr bool kIsDuration = std::is_same_v<Value, Duration>;
  const auto [parse, format] = [] {
    if constexpr (kIsDuration) {
      return std::pair(&ParseDuration, &FormatDuration);
    } else {
      return std::pair(&ParseSize, &FormatSize);
    }
  }();
  const auto store = [this, name, field, parse](const std::string& text) {
    const Result<Value> value = parse(text);
    if (!value.ok()) throw CLI::ValidationError(name, value.status().message());
    changes_.emplace_back([field, value = *value](ClusterConfig& config) { config.*field = value; });
  };
  command.add_option_function<std::string>(name, store, description)
      ->type_name(kIsDuration ? "DURATION" : "SIZE")
      ->default_str(format(ClusterConfig().*field));
}

void UpOptions::AddCount(CLI::App& command, const std::string& name, uint32_t ClusterConfig::* field,
                         const std::string& description, std::optional<uint32_t> max_count) {
  const auto store = [this, field](uint32_t count) {
    changes_.emplace_back([field, count](ClusterConfig& config) { config.*field = count; });
  };
  const uint32_t default_count = ClusterConfig().*field;
  command.add_option_function<uint32_t>(name, store, description)
      ->transform(RemoveLeadingZeros)
      ->check(MakeRangeValidator(max_count ? 0 : std::min(default_count, 1U), max_count.value_or(kMaxCount)))
      ->default_str(std::to_string(default_count));
}

void UpOptions::AddBackendOptions(CLI::App& command) {
  const auto add_option = [&](const char* name, const char* type_name, const char* description, auto apply) {
    const auto store = [this, apply](const std::string& text) {
      backend_changes_.emplace_back([apply, text](ArchiveBackendConfig& backend) { apply(backend, text); });
    };
    return command.add_option_function<std::string>(name, store, description)->type_name(type_name);
  };
  add_option("--archive-command", "PATH", "The archive nodes keep their sealed volumes through this program",
             [](ArchiveBackendConfig& backend, const std::string& path) {
               backend.kind = ArchiveBackendConfig::Kind::kCommand;
               backend.command = MakeAbsolute(path);
             });
  add_option("--archive-s3-endpoint", "URL", "Each archive node keeps its sealed volumes in the bucket with its name",
             [](ArchiveBackendConfig& backend, const std::string& url) {
               backend.kind = ArchiveBackendConfig::Kind::kS3;
               backend.endpoint = url;
             })
      ->excludes("--archive-command");
  add_option(
      "--archive-s3-credentials", "FILE", "For --archive-s3-endpoint, in the format of ~/.aws/credentials",
      [](ArchiveBackendConfig& backend, const std::string& path) { backend.credentials_file = MakeAbsolute(path); });
  add_option("--archive-s3-ca", "FILE", "For an https:// endpoint: the only trusted certificates, in PEM format",
             [](ArchiveBackendConfig& backend, const std::string& path) { backend.ca_file = MakeAbsolute(path); });
  add_option("--archive-s3-import-bucket", "NAME", "The bucket with the objects that `firn import` names",
             [](ArchiveBackendConfig& backend, const std::string& name) { backend.import_bucket = name; });
  add_option("--archive-seal-delay", "DURATION", "Time for which a volume stays open in the spool of a back end",
             [](ArchiveBackendConfig& backend, const std::string& text) { backend.seal_delay = *ParseDuration(text); })
      ->check([](const std::string& text) { return ParseDuration(text).status().message(); })
      ->default_str(FormatDuration(ArchiveBackendConfig().seal_delay));
}

void UpOptions::AddTo(CLI::App& command) {
  command.add_flag("--metrics", has_metrics_, "Processes that start from now on serve metrics; see `status --json`");
  command.add_option("--mounts", mount_count_, "Mounts, at DIR/mnt/0 and following")
      ->transform(RemoveLeadingZeros)
      ->check(MakeRangeValidator(0, kMaxProcessCount))
      ->default_str(std::to_string(kDefaultMountCount));
  for (const NodeCountOption& option : kNodeCountOptions) {
    command.add_option(option.name, node_counts_[option.role], option.description)
        ->transform(RemoveLeadingZeros)
        ->check(MakeRangeValidator(option.min_count, kMaxProcessCount))
        ->default_str(std::to_string(option.default_count));
  }
  command
      .add_option(
          "--data-disks", disk_count_,
          "Disks of each data node, at its data_dir/disk0 and following. Without this option, data_dir is the one disk")
      ->transform(RemoveLeadingZeros)
      ->check(MakeRangeValidator(1, kMaxDiskCount));
  AddCount(command, "--shards", &ClusterConfig::shard_count, "Metadata shards");
  command.add_option("--meta-replicas", meta_replica_count_, "Voters of each shard and of the cluster map: 3 or 5")
      ->transform(RemoveLeadingZeros)
      ->default_str(std::to_string(ClusterConfig().meta_replica_count));
  AddCount(command, "--feature-level", &ClusterConfig::feature_level, "Feature level at which a new cluster starts");
  command.get_option("--feature-level")->default_str(std::to_string(GetHighestFeatureLevel()));
  AddCount(command, "--meta-threads", &ClusterConfig::meta_thread_count,
           "Handler threads of each metadata server; 0 selects one for each shard");
  command.get_option("--meta-threads")->default_str(fmt::format("cores/{}", kCoresPerMetaThread));
  AddCount(command, "--split-name-count", &ClusterConfig::split_name_count,
           "A directory with this many names is split over the shards; 0 splits none for its size",
           kMaxSplitNameCount / 2);
  AddCount(command, "--archive-drives", &ClusterConfig::archive_drive_count, "Drives over all archive nodes");
  AddQuantity(command, "--archive-mount-latency", &ClusterConfig::archive_mount_latency, "Time to mount a volume");
  AddQuantity(command, "--archive-seek-time", &ClusterConfig::archive_full_seek_time,
              "Time to seek over a whole volume");
  AddQuantity(command, "--archive-bandwidth", &ClusterConfig::archive_bandwidth, "Bytes per second of each drive");
  AddQuantity(command, "--archive-volume-size", &ClusterConfig::archive_volume_size, "Size at which a volume is full");
  AddBackendOptions(command);
  AddQuantity(command, "--repack-delay", &ClusterConfig::repack_delay,
              "Time without a purge before a sparse volume is repacked; 0s repacks only on request");
  AddQuantity(command, "--store-memory-limit", &ClusterConfig::store_memory_limit,
              "Block cache and memory tables of each server");
  AddQuantity(command, "--restore-timeout", &ClusterConfig::restore_timeout,
              "A read of released data fails with ETIMEDOUT after this time; 0 waits without limit");
  AddQuantity(command, "--purge-delay", &ClusterConfig::purge_delay, "Time that the archive keeps a deleted file");
  AddQuantity(command, "--lease-duration", &ClusterConfig::lease_duration, "Time that a client may cache metadata");
  AddQuantity(command, "--session-lease-duration", &ClusterConfig::session_lease_duration,
              "The longest time that a call waits for a silent client");
  AddQuantity(command, "--replacement-delay", &ClusterConfig::replacement_delay,
              "A node that is silent for this time is replaced by a spare; 0 never replaces");
  AddQuantity(command, "--leader-balancing-delay", &ClusterConfig::leader_balancing_delay,
              "A shard that is healthy for this time returns to its preferred leader; 0 never moves a leader");
  AddQuantity(command, "--meta-scrub-interval", &ClusterConfig::meta_scrub_interval,
              "The shortest pause between two comparisons of a shard's replicas; 0 turns regular ones off");
  AddQuantity(command, "--data-scrub-period", &ClusterConfig::data_scrub_period,
              "Time within which a data node verifies all its chunks");
  AddQuantity(command, "--archive-scrub-period", &ClusterConfig::archive_scrub_period,
              "Time within which an archive node verifies all its volumes");
  AddQuantity(command, "--fast-tier-capacity", &ClusterConfig::fast_tier_capacity,
              "File data that the data nodes may hold; 0 selects the size of their disks");
  AddCount(command, "--high-watermark", &ClusterConfig::high_watermark_percent,
           "Percent of the capacity above which files are released");
  AddCount(command, "--low-watermark", &ClusterConfig::low_watermark_percent,
           "Percent of the capacity at which releases stop");
  AddCount(command, "--pin-limit", &ClusterConfig::pin_limit_percent, "Percent of the capacity that may be pinned");
  AddCount(command, "--user-pin-limit", &ClusterConfig::user_pin_limit_percent,
           "Percent of the capacity that one user may pin");
  AddQuantity(command, "--archive-quiet-time", &ClusterConfig::archive_quiet_time,
              "A file is archived once it has not changed for this long");
  AddQuantity(command, "--restore-grace-time", &ClusterConfig::restore_grace_time,
              "Time for which the policy keeps a restored file");
  AddQuantity(command, "--max-inline-file-size", &ClusterConfig::max_inline_file_size,
              "Larger files are stored on data nodes");
  AddQuantity(command, "--min-release-size", &ClusterConfig::min_release_size,
              "The policy releases smaller files last");
  const auto add_switch = [&](std::string_view name, bool ClusterConfig::* field, const std::string& description) {
    const auto record_change = [this, field](int64_t count) {
      changes_.emplace_back([field, count](ClusterConfig& config) { config.*field = count > 0; });
    };
    command.add_flag_function(fmt::format("--{0},!--no-{0}", name), record_change, description);
  };
  add_switch("restore-on-read", &ClusterConfig::restore_on_read,
             "Reading released data restores it, instead of failing with ENOMEDIUM (default: on)");
  add_switch("restore-on-open", &ClusterConfig::restore_on_open,
             "Opening a released file for reading waits for its restore (default: off)");
  add_switch("restore-on-fault", &ClusterConfig::restore_on_fault,
             "A page fault on released data waits for its restore (default: on)");
  add_switch("split-hot-directories", &ClusterConfig::split_hot_directories,
             "A directory that overloads its shard is split (default: on)");
  add_switch("root-squash", &ClusterConfig::root_squash, "The mounts treat uid 0 as nobody (default: off)");
}

Result<ClusterConfig> UpOptions::BuildConfig(const ClusterConfig& current) const {
  const bool is_new = current.cluster_id.empty();
  ClusterConfig config = current;
  if (is_new) {
    config.meta_thread_count = GetDefaultMetaThreadCount();
    config.feature_level = GetHighestFeatureLevel();
    config.meta_replica_count = meta_replica_count_.value_or(config.meta_replica_count);
  }
  for (const auto& apply_change : changes_) apply_change(config);
  if (is_new) config.cluster_id = GenerateClusterId();
  if (!is_new && config.shard_count != current.shard_count) {
    return RefuseChange("--shards", config.shard_count, current.shard_count);
  }
  if (!is_new && config.feature_level != current.feature_level) {
    return Status(pb::INVALID_ARGUMENT,
                  fmt::format("--feature-level {}: the cluster was created with {}; use `firn upgrade finalize`",
                              config.feature_level, current.feature_level));
  }
  if (is_new && disk_count_ && config.feature_level < kDataDisksLevel)
    return Status(pb::INVALID_ARGUMENT,
                  fmt::format("--data-disks needs --feature-level {} or higher", kDataDisksLevel));
  if (meta_replica_count_) {
    // Only the running cluster knows its level.
    const auto is_meta_node = [](const NodeConfig& node) { return node.role == kMetaRole && !node.is_removed; };
    const size_t node_count = is_new ? SIZE_MAX : std::ranges::count_if(current.nodes, is_meta_node);
    FIRN_RETURN_IF_ERROR(CheckMetaReplicaCount(*meta_replica_count_, kFiveVotersLevel, node_count));
  }
  for (const NodeCountOption& option : kNodeCountOptions) {
    const uint32_t default_count = option.role == kMetaRole ? config.meta_replica_count : option.default_count;
    const std::optional<uint32_t> count = node_counts_.at(option.role);
    const size_t current_count = GetNodesWithRole(current, option.role).size();
    if (!is_new && count && *count != current_count) return RefuseChange(option.name, *count, current_count);
    for (uint32_t index = 0; is_new && index < count.value_or(default_count); ++index) {
      config.nodes.push_back({.id = static_cast<NodeId>(config.nodes.size() + 1),
                              .name = fmt::format("{}-{}", GetRoleName(option.role), index),
                              .role = option.role});
    }
  }
  for (NodeConfig& node : config.nodes) {
    if (node.role == kDataRole && disk_count_) FIRN_RETURN_IF_ERROR(AddDisks(*disk_count_, node));
    if (node.role != kArchiveRole) continue;
    for (const auto& apply_change : backend_changes_) apply_change(node.archive);
  }
  FIRN_RETURN_IF_ERROR(ValidateWithoutAddresses(config));
  return config;
}

}  // namespace firn
