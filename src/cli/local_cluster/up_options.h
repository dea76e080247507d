#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include <CLI/CLI.hpp>

#include "cluster/config.h"

namespace firn {

// The options of `firn cluster up`. Only those on the command line replace the values of an existing cluster.
class UpOptions {
 public:
  // `command` keeps a pointer to this object.
  void AddTo(CLI::App& command);

  // The configuration of a new cluster if `current` has no cluster_id; its nodes have no address yet. Otherwise
  // `current` with the given options, or an error for one that cannot change.
  Result<ClusterConfig> BuildConfig(const ClusterConfig& current) const;

  std::optional<uint32_t> GetMountCount() const { return mount_count_; }
  bool has_metrics() const { return has_metrics_; }
  // On an existing cluster it changes the cluster map, and not the configuration.
  std::optional<uint32_t> GetMetaReplicaCount() const { return meta_replica_count_; }

 private:
  template <typename Value>
  void AddQuantity(CLI::App& command, const std::string& name, Value ClusterConfig::* field,
                   const std::string& description);
  // With `max_count`, the option also accepts 0.
  void AddCount(CLI::App& command, const std::string& name, uint32_t ClusterConfig::* field,
                const std::string& description, std::optional<uint32_t> max_count = std::nullopt);

  void AddBackendOptions(CLI::App& command);

  std::optional<uint32_t> mount_count_;
  bool has_metrics_ = false;
  std::optional<uint32_t> meta_replica_count_;
  std::optional<uint32_t> disk_count_;
  std::map<Role, std::optional<uint32_t>> node_counts_;
  std::vector<std::function<void(ClusterConfig&)>> changes_;
  std::vector<std::function<void(ArchiveBackendConfig&)>> backend_changes_;  // For each archive node.
};

inline constexpr uint32_t kDefaultMountCount = 2;

// "disk0" and so on.
std::vector<std::string> ListLocalDisks(size_t count);

}  // namespace firn
