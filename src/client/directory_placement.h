#pragma once

#include "client/expiring_map.h"
#include "cluster/map_client.h"

namespace firn {

// Chooses the shard of each new directory; see journal/directory-placement.md. The top levels go round all shards.
// A deeper directory usually stays on its parent's shard, so that mkdir, rmdir and rename need no transaction.
// Siblings that different threads create together go round all shards too: the ranks of a parallel job will fill them.
class DirectoryPlacement {
 public:
  DirectoryPlacement(const MapClient& maps, bool colocate_directories)
      : maps_(maps), colocate_directories_(colocate_directories) {}

  // The depth of a directory is known only from the lookups that led to it.
  void RecordDirectory(Fid parent, Fid directory);

  ShardId ChooseShard(Fid parent, uint32_t thread_id);

 private:
  static constexpr int kSpreadDepth = 3;
  static constexpr uint64_t kDeepSpreadInterval = 32;
  static constexpr size_t kMaxTopDirectories = 16384;
  static constexpr Duration kParallelJobInterval = 100ms;
  static constexpr size_t kMaxRecentParents = 256;

  struct Creation {
    uint32_t thread_id = 0;
    TimePoint time;
  };

  // The root has depth 0. Returns kSpreadDepth for any deeper or unknown directory.
  int GetDepth(Fid directory);

  // Returns whether the previous mkdir in `parent` was by another thread, at most kParallelJobInterval ago.
  bool RecordCreation(Fid parent, uint32_t thread_id);

  const MapClient& maps_;
  const bool colocate_directories_;  // See ClientOptions.
  uint64_t next_shard_index_ = GetRandom();
  ExpiringMap<Fid, int> depths_{kMaxTopDirectories, 24h};
  ExpiringMap<Fid, Creation> last_creations_{kMaxRecentParents, kParallelJobInterval};
};

}  // namespace firn
