#include "client/directory_placement.h"

namespace firn {

int DirectoryPlacement::GetDepth(Fid directory) {
  if (directory == kRootFid) return 0;
  const int* depth = depths_.Find(directory);
  return depth == nullptr ? kSpreadDepth : *depth;
}

void DirectoryPlacement::RecordDirectory(Fid parent, Fid directory) {
  const int depth = GetDepth(parent) + 1;
  if (depth < kSpreadDepth) depths_.Update(directory) = depth;
}

ShardId DirectoryPlacement::ChooseShard(Fid parent) {
  if (GetDepth(parent) >= kSpreadDepth && GetRandom() % kDeepSpreadInterval != 0) return GetShard(parent);
  return kFirstShard + next_shard_index_++ % maps_.GetMap().open_shard_count();
}

}  // namespace firn
