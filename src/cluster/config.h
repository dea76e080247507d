#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/limits.h"
#include "common/time.h"
#include "rpc/network.h"

namespace firn {

// Where an archive node keeps its sealed volumes; see docs/operators/archive.md.
struct ArchiveBackendConfig {
  enum class Kind { kSimulated, kCommand, kS3 };

  Kind kind = Kind::kSimulated;
  Duration seal_delay = 15min;
  Duration recall_latency = 10s;    // A recall that takes longer also starts that of the other copy.
  Duration cache_duration = 10min;  // A recalled volume stays on the disk for this long after its last use.
  Duration transfer_timeout = 24h;
  Duration min_volume_age = 0s;         // Before a stored volume is repacked in the background.
  Duration scrub_interval = 180 * 24h;  // 0 recalls no volume only to verify it.

  std::string command;

  std::string endpoint;
  std::string region = "us-east-1";
  std::string bucket;         // Empty selects the node's name.
  std::string import_bucket;  // Has the site objects, and is only read.
  std::string credentials_file;
  std::string ca_file;  // Empty selects the system's trusted certificates.
  std::string storage_class;
  std::string recall_tier = "Standard";
  uint64_t part_size = 1 * kGiB;
  // False trusts the server's checksum of an upload, which saves a download and, in an archival storage class, a
  // recall. It is the weaker check; see journal/archive-backends.md.
  bool verify_by_download = true;
};

struct NodeConfig {
  NodeId id = 0;
  std::string name;
  Role role = kMetaRole;
  std::string address;  // HOST:PORT
  std::string domain;   // Nodes with the same value may fail together. Empty if the node shares no domain.
  // The node joined a running cluster. It is not part of the initial cluster map; this entry only gives its address.
  bool is_added = false;
  bool is_removed = false;  // The node must not start again. An initial node stays part of the initial map.
  ArchiveBackendConfig archive;
  // The directories of a data node's disks, absolute or relative to its data directory. Empty selects "." alone.
  std::vector<std::string> disks;
};

// What all processes of a cluster agree on. The nodes, shard_count, feature_level and meta_replica_count are those of
// the initial cluster map; code that needs the present ones reads the map (cluster/map_client.h).
struct ClusterConfig {
  std::string cluster_id;         // A UUID, carried by every data directory and handshake.
  std::vector<NodeConfig> nodes;  // Servers and movers. Clients are not listed.
  uint32_t shard_count = 8;
  uint32_t feature_level = 1;       // A file without this key may be that of a cluster from before feature levels.
  uint32_t meta_replica_count = 3;  // The voters of each shard and of the cluster map: 3 or 5.
  uint32_t meta_thread_count = 0;   // 0 gives each shard its own thread.
  // For the caches and memory tables of all key-value stores of one process.
  uint64_t store_memory_limit = 512 * kMiB;

  uint64_t wal_segment_size = 4 * kMiB;
  uint32_t wal_segment_limit = 16;           // With this many segments in use, the shards flush their stores.
  uint64_t raft_retained_bytes = 16 * kMiB;  // Log that a shard keeps in memory for a replica that is down.

  Duration replacement_delay = 10min;     // A node that is silent for this long is replaced by a spare. 0 never does.
  Duration leader_balancing_delay = 30s;  // A shard that is healthy for this long returns to its preferred leader.
  // The shortest pause between two comparisons of a shard's replicas. 0 never compares or scrubs them.
  Duration meta_scrub_interval = 10min;
  // The time within which a node's scrubber must read all that it stores.
  Duration data_scrub_period = 30 * 24h;
  Duration archive_scrub_period = 365 * 24h;

  // A directory is split over shards when it has this many names, or when it overloads its shard. 0 never splits by
  // size.
  uint32_t split_name_count = 65'536;
  bool split_hot_directories = true;

  Duration lease_duration = 3s;
  // A client uses its leases only for this long after its last request to their shard, so a new leader waits no longer
  // for it. A value of lease_duration or more saves up to one read a second for each session. See journal/failover.md.
  Duration session_lease_duration = 1s;
  Duration purge_delay = 7 * 24h;
  Duration restore_timeout = 0s;  // 0 waits without limit.
  bool restore_on_read = true;    // Otherwise a read of released data fails with ENOMEDIUM and starts no restore.
  // An open for reading waits for the restore, so no later page fault can fail. Off, because a program that only opens
  // a file then restores it. Turn it on where the mount may not trace its callers; see journal/page-faults.md.
  bool restore_on_open = false;
  bool restore_on_fault = true;  // A page fault on released data waits, where the mount may trace its thread.
  bool root_squash = false;      // A mount treats uid 0 as nobody.

  // Files up to this size are stored in their shard instead of on data nodes, until the shard holds
  // inline_data_capacity bytes of them. 0 turns that off. See journal/small-files.md.
  uint64_t max_inline_file_size = 8 * kKiB;
  uint64_t inline_data_capacity = 4 * kGiB;

  // The tiering policy; see docs/operators/policies.md.
  uint64_t fast_tier_capacity = 0;  // Bytes of file data. 0 selects what the data nodes' disks hold.
  uint32_t high_watermark_percent = 85;
  uint32_t low_watermark_percent = 70;
  uint32_t pin_limit_percent = 50;       // Of the capacity, for all pinned files.
  uint32_t user_pin_limit_percent = 25;  // For the pins of one user other than the superuser.
  Duration archive_quiet_time = 30min;
  Duration restore_grace_time = 1min;
  uint64_t min_release_size = 64 * kKiB;  // A power of two.
  uint32_t prefetch_file_count = 32;

  uint32_t archive_drive_count = 8;  // Over all archive nodes.
  // The share of the drives for which blocked readers go before bulk restores. 100 gives them every drive at once:
  // their waits are shortest, but many readers then leave bulk restores little but mounts. Choose it if nobody stages
  // data in bulk. See journal/drive-thrashing.md.
  uint32_t reader_drive_percent = 25;
  Duration archive_mount_latency = 2s;
  uint64_t archive_bandwidth = 400 * kMiB;  // Bytes per second and drive.
  Duration archive_full_seek_time = 1s;     // From one end of a volume to the other.
  uint64_t archive_volume_size = 1 * kGiB;  // A volume that has reached this size takes no further object.
  // A volume with at most repack_live_percent live bytes is repacked once no purge has changed it for repack_delay.
  // A delay of 0 repacks only on request. See journal/repacking.md.
  uint32_t repack_live_percent = 50;
  Duration repack_delay = 1min;
};

}  // namespace firn
