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

bool DirectoryPlacement::RecordCreation(Fid parent, uint32_t thread_id) {
  const Creation previous = std::exchange(last_creations_.Update(parent), {thread_id, GetNow()});
  return previous.thread_id != 0 && previous.thread_id != thread_id && GetNow() <= previous.time + kParallelJobInterval;
}

ShardId DirectoryPlacement::ChooseShard(Fid parent, uint32_t thread_id) {
  const bool should_spread =
      GetDepth(parent) < kSpreadDepth || (!colocate_directories_ && RecordCreation(parent, thread_id));
  if (!should_spread && GetRandom() % kDeepSpreadInterval != 0) return GetShard(parent);
  return kFirstShard + next_shard_index_++ % maps_.GetMap().open_shard_count();
}

}  // namespace firn
