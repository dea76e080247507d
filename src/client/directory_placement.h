#pragma once

#include "client/expiring_map.h"
#include "cluster/map_client.h"

namespace firn {

// Chooses the shard of each new directory; see journal/directory-placement.md. The top levels go round all shards.
// A deeper directory usually stays on its parent's shard, so that mkdir, rmdir and rename need no transaction.
class DirectoryPlacement {
 public:
  explicit DirectoryPlacement(const MapClient& maps) : maps_(maps) {}

  // The depth of a directory is known only from the lookups that led to it.
  void RecordDirectory(Fid parent, Fid directory);

  ShardId ChooseShard(Fid parent);

 private:
  static constexpr int kSpreadDepth = 3;
  static constexpr uint64_t kDeepSpreadInterval = 32;
  static constexpr size_t kMaxTopDirectories = 16384;

  // The root has depth 0. Returns kSpreadDepth for any deeper or unknown directory.
  int GetDepth(Fid directory);

  const MapClient& maps_;
  uint64_t next_shard_index_ = GetRandom();
  ExpiringMap<Fid, int> depths_{kMaxTopDirectories, 24h};
};

}  // namespace firn
