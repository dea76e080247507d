#include "meta/state/garbage.h"

#include <algorithm>

#include "meta/state/layout.h"
#include "meta/state/xattr_records.h"

namespace firn::meta {
namespace {

bool IsInTemporaryFile(const pb::Inode& inode, const ChunkId& chunk) {
  return chunk.epoch != 0 && chunk.epoch == inode.hsm().temporary_epoch();
}

// Replaces the record of a removed chunk, if it has one, by a fence of its epoch.
void FenceRemovedChunk(ShardState& state, const ChunkId& chunk) {
  std::string key = MakeKey(Table::kRemovedChunk, chunk);
  if (!state.Get(key)) return;
  state.Delete(std::move(key));
  std::optional<pb::Inode> inode = state.GetInode(chunk.fid);
  if (!inode || chunk.epoch < inode->min_write_epoch()) return;
  inode->set_min_write_epoch(chunk.epoch + 1);
  state.PutInode(*inode);
}

}  // namespace

void CollectOrphans(ShardState& state, const pb::FidList& orphans) {
  for (const Fid fid : orphans.fids()) {
    const std::shared_ptr<const pb::Inode> stored = state.GetSharedInode(fid);  // DeleteInode reads it again.
    if (!stored) continue;
    pb::Inode inode = *stored;
    FIRN_CHECK(inode.attributes().link_count() == 0);
    RemoveExtentsFrom(state, inode, 0);
    RemoveXattrs(state, *inode.mutable_attributes());
    if (inode.has_layout_cleanup()) state.Put(MakeKey(Table::kLayoutCleanup, fid), inode.SerializeAsString());
    state.DeleteInode(fid);
    state.Delete(MakeKey(Table::kOrphan, fid));
    state.mutable_counters().set_orphans(state.header().counters().orphans() - 1);
  }
}

pb::Verdict GetChunkVerdict(const ShardState& state, const ChunkId& chunk) {
  if (state.Get(MakeKey(Table::kChunk, chunk))) return pb::VERDICT_LIVE;
  const std::optional<pb::Inode> inode = state.GetInode(chunk.fid);
  if (!inode) {
    const bool was_allocated =
        GetShard(chunk.fid) == state.shard() && chunk.fid <= MakeFid(state.shard(), state.header().last_fid_sequence());
    return was_allocated ? pb::VERDICT_GARBAGE : pb::VERDICT_PENDING;
  }
  const bool is_fenced = chunk.epoch < inode->min_write_epoch() && !IsInTemporaryFile(*inode, chunk);
  return is_fenced ? pb::VERDICT_GARBAGE : pb::VERDICT_PENDING;
}

bool CanFenceChunk(const ShardState& state, const ChunkId& chunk) {
  if (GetChunkVerdict(state, chunk) != pb::VERDICT_PENDING) return false;
  const std::optional<pb::Inode> inode = state.GetInode(chunk.fid);
  return inode && !IsInTemporaryFile(*inode, chunk);
}

void FenceChunks(ShardState& state, const pb::ChunkList& chunks) {
  for (const pb::ChunkId& id : chunks.chunks()) {
    // An epoch that was never issued must not fence the epochs of all future writers.
    if (id.epoch() >= state.entry_index() || !CanFenceChunk(state, ChunkId::FromProto(id))) continue;
    pb::Inode inode = *state.GetInode(id.fid());
    inode.set_min_write_epoch(id.epoch() + 1);
    state.PutInode(inode);
  }
}

void FencePlacements(ShardState& state, uint64_t placement_version) {
  if (placement_version > state.header().fenced_placement_version())
    state.mutable_header().set_fenced_placement_version(placement_version);
}

void TrimChunkEvents(ShardState& state, uint64_t sequence) {
  pb::ShardHeader& header = state.mutable_header();
  while (header.first_chunk_event() < std::min(sequence, header.next_chunk_event())) {
    std::string key = MakeKey(Table::kChunkEvent, header.first_chunk_event());
    const std::optional<pb::ChunkEvent> event = state.GetRecord<pb::ChunkEvent>(key);
    if (event && event->is_removed()) FenceRemovedChunk(state, ChunkId::FromProto(event->chunk()));
    state.Delete(std::move(key));
    header.set_first_chunk_event(header.first_chunk_event() + 1);
  }
}

}  // namespace firn::meta
