// Compares the chunks that a shard names with the data nodes. Where the lost history has only moved a file's bytes into
// copy chunks, the file gets those.
#include <algorithm>
#include <ranges>
#include <set>

#include "backup/reconcile.h"
#include "cluster/reclamation_methods.h"
#include "common/extents.h"
#include "common/generation.h"
#include "data/data_methods.h"
#include "meta/recovery/methods.h"
#include "meta/state/versions.h"

namespace firn::backup {
namespace {

using CopyChunks = std::map<ChunkId, pb::CopyChunkTrailer>;
using Copies = std::map<uint64_t, pb::Extent>;  // Disjoint, by their ends.

// Whether the copy chunk has the bytes of the file with `attributes`, wherever that has data.
bool HasSameBytes(const ChunkId& chunk, const pb::CopyChunkTrailer& trailer, const pb::Attributes& attributes,
                  uint32_t backup_generation) {
  // After a restore by version 0.2.0, a version may stand for another content than in earlier generations.
  const uint32_t generation = GetGeneration(chunk);
  if (generation > backup_generation && GetEntryGeneration(trailer.data_version()) < generation) return false;
  const uint64_t copied_version = meta::GetStoredVersion(trailer.data_version());
  const uint64_t version = meta::GetStoredVersion(attributes.data_version());
  if (version <= copied_version && copied_version - version <= trailer.append_count()) return true;
  return std::ranges::any_of(trailer.earlier_append_ranges(), [version](const pb::VersionRange& range) {
    return range.first() <= version && version <= range.last();
  });
}

// Adds the parts of `extent` that `copies` lack.
void AddCopy(const pb::Extent& extent, Copies& copies) {
  for (uint64_t begin = extent.offset(); begin < GetEnd(extent);) {
    const auto next = copies.upper_bound(begin);
    const bool is_last = next == copies.end();
    pb::Extent part = extent;
    if (ClipExtent(part, begin, is_last ? kMaxFileSize : next->second.offset())) copies.emplace(GetEnd(part), part);
    begin = is_last ? kMaxFileSize : next->first;
  }
}

// Where the copy chunks of one file have the bytes of its extents.
class CopyIndex {
 public:
  // Without `has_same_bytes`, only the ranges that have a source are of use.
  void AddChunk(const ChunkId& chunk, const pb::CopyChunkTrailer& trailer, bool has_same_bytes) {
    pb::Extent extent;
    *extent.mutable_chunk() = chunk.ToProto();
    for (const auto& range : trailer.ranges()) extent.set_chunk_length(extent.chunk_length() + range.length());
    for (Copies* source_copies = nullptr; const auto& range : trailer.ranges()) {
      extent.set_chunk_offset(extent.chunk_offset() + extent.length());
      extent.set_offset(range.offset());
      extent.set_length(range.length());
      if (range.has_source()) source_copies = &copies_by_source_[ChunkId::FromProto(range.source())];
      if (source_copies != nullptr) AddCopy(extent, *source_copies);
      if (has_same_bytes) AddCopy(extent, copies_of_version_);
    }
  }

  // A chunk has only one byte for an offset of its file, so a copy from the chunk of `extent` is right in any version.
  Copies FindCopies(const pb::Extent& extent) {
    Copies found;
    for (const Copies* copies : {&copies_by_source_[ChunkId::FromProto(extent.chunk())], &copies_of_version_}) {
      for (auto copy = copies->upper_bound(extent.offset());
           copy != copies->end() && copy->second.offset() < GetEnd(extent); ++copy) {
        pb::Extent part = copy->second;
        ClipExtent(part, extent.offset(), GetEnd(extent));
        AddCopy(part, found);
      }
    }
    return found;
  }

 private:
  Copies copies_of_version_;
  std::map<ChunkId, Copies> copies_by_source_;
};

class ChunkVerifier {
 public:
  ChunkVerifier(RecoveryRun& run, ShardId shard) : run_(run), shard_(shard) {
    std::erase_if(nodes_, [this](NodeId node) { return !HoldsData(*context_.GetMap(), node); });
  }

  Task<Status> Run() {
    pb::VerifyFilesRequest request;
    request.mutable_chunks_after();
    while (true) {
      const Result<pb::VerifyFilesResponse> page = co_await context_.CallShard(shard_, methods::kVerifyFiles, request);
      FIRN_CO_RETURN_IF_ERROR(page);
      if (!page->has_cursor()) co_return Status();
      *request.mutable_chunks_after() = page->cursor();
      std::set<ChunkId> chunks;
      for (const pb::ChunkId& id : page->chunks()) chunks.insert(ChunkId::FromProto(id));
      FIRN_CO_RETURN_IF_ERROR(co_await RemoveStoredChunks(chunks));
      if (!chunks.empty()) FIRN_CO_RETURN_IF_ERROR(co_await HandleLostChunks(chunks, page->cursor().fid()));
    }
  }

 private:
  // Absence counts only if every node has answered.
  Task<Status> RemoveStoredChunks(std::set<ChunkId>& chunks) {
    pb::FindChunksRequest request;
    request.set_placement_version(context_.GetMap()->chunk_placement_version());
    for (const ChunkId& id : chunks) *request.add_ids() = id.ToProto();
    std::vector<Task<Result<pb::FindChunksResponse>>> calls;
    calls.reserve(nodes_.size());
    for (const NodeId node : nodes_) calls.push_back(context_.CallStorageNode(node, methods::kFindChunks, request));
    for (const Result<pb::FindChunksResponse>& response : co_await WhenAll(std::move(calls))) {
      FIRN_CO_RETURN_IF_ERROR(response);
      for (int index = 0; index < response->is_intact_size(); ++index) {
        if (response->is_intact(index)) chunks.erase(ChunkId::FromProto(request.ids(index)));
      }
    }
    co_return Status();
  }

  // The chunks of `last_fid` may continue in the next page.
  Task<Status> HandleLostChunks(const std::set<ChunkId>& lost_chunks, Fid last_fid) {
    pb::ListCopyChunksRequest request;
    pb::RecoveryCommand::Reconcile command;
    for (const ChunkId& id : lost_chunks) {
      *command.add_lost_chunks() = id.ToProto();
      // A file is searched once, however many pages its chunks take.
      if (std::exchange(last_searched_fid_, id.fid) != id.fid) request.add_fids(id.fid);
    }
    std::map<Fid, CopyChunks> files;
    for (const NodeId node : nodes_) FIRN_CO_RETURN_IF_ERROR(co_await ListCopyChunks(node, request, files));
    for (const auto& [fid, chunks] : files) FIRN_CO_RETURN_IF_ERROR(co_await RelocateLostExtents(fid, chunks));
    // The shard takes each chunk that the command does not list for a stored one.
    if (std::ranges::count(request.fids(), last_fid) != 0) {
      const Result<bool> is_all_lost = co_await IsAllResidentDataLost(last_fid);
      FIRN_CO_RETURN_IF_ERROR(is_all_lost);
      if (*is_all_lost) command.add_fids_with_lost_chunks(last_fid);
    }
    co_return (co_await run_.Reconcile(shard_, std::move(command))).status();
  }

  // False for a file without resident data.
  Task<Result<bool>> IsAllResidentDataLost(Fid fid) {
    bool has_lost_chunks = false;
    pb::GetLayoutRequest request;
    request.set_fid(fid);
    while (request.offset() < kMaxFileSize) {
      const Result<pb::GetInodeResponse> page = co_await context_.CallShard(shard_, methods::kGetLayout, request);
      if (page.code() == pb::STALE) co_return false;
      FIRN_CO_RETURN_IF_ERROR(page);
      std::set<ChunkId> chunks;
      for (const pb::Extent& extent : page->layout().extents()) {
        if (!extent.inline_data().empty()) co_return false;
        if (extent.has_chunk()) chunks.insert(ChunkId::FromProto(extent.chunk()));
      }
      const size_t chunk_count = chunks.size();
      FIRN_CO_RETURN_IF_ERROR(co_await RemoveStoredChunks(chunks));
      if (chunks.size() != chunk_count) co_return false;
      has_lost_chunks |= chunk_count != 0;
      request.set_offset(page->layout().end());
    }
    co_return has_lost_chunks;
  }

  Task<Status> ListCopyChunks(NodeId node, pb::ListCopyChunksRequest request, std::map<Fid, CopyChunks>& files) {
    while (true) {
      const auto page = co_await context_.CallStorageNode(node, methods::kListCopyChunks, request);
      FIRN_CO_RETURN_IF_ERROR(page);
      for (const auto& chunk : page->chunks())
        files[chunk.id().fid()].try_emplace(ChunkId::FromProto(chunk.id()), chunk.trailer());
      if (!page->has_cursor()) co_return Status();
      *request.mutable_after() = page->cursor();
    }
  }

  Task<Status> RelocateLostExtents(Fid fid, const CopyChunks& chunks) {
    const uint32_t backup_generation = run_.GetStates().at(shard_).backup_generation();
    CopyIndex copies;
    pb::GetLayoutRequest request;
    request.set_fid(fid);
    while (request.offset() < kMaxFileSize) {
      const Result<pb::GetInodeResponse> page = co_await context_.CallShard(shard_, methods::kGetLayout, request);
      if (page.code() == pb::STALE) break;  // The extents of a deleted file were being cleaned up.
      FIRN_CO_RETURN_IF_ERROR(page);
      if (request.offset() == 0) {
        for (const auto& [id, trailer] : chunks)
          copies.AddChunk(id, trailer, HasSameBytes(id, trailer, page->attributes(), backup_generation));
      }
      FIRN_CO_RETURN_IF_ERROR(co_await RelocatePage(fid, page->layout(), copies));
      request.set_offset(page->layout().end());
    }
    co_return Status();
  }

  Task<Status> RelocatePage(Fid fid, const pb::Layout& layout, CopyIndex& copies) {
    std::set<ChunkId> lost_chunks;
    for (const pb::Extent& extent : layout.extents()) {
      if (extent.has_chunk()) lost_chunks.insert(ChunkId::FromProto(extent.chunk()));
    }
    FIRN_CO_RETURN_IF_ERROR(co_await RemoveStoredChunks(lost_chunks));
    pb::RecoveryCommand::ExtentRelocation relocation;
    relocation.set_fid(fid);
    for (const pb::Extent& extent : layout.extents()) {
      if (!lost_chunks.contains(ChunkId::FromProto(extent.chunk()))) continue;
      for (const auto& [end, copy] : copies.FindCopies(extent)) {
        ClipExtent(*relocation.add_sources() = extent, copy.offset(), end);
        *relocation.add_copies() = copy;
        if (relocation.copies_size() == kMaxBatchSize) FIRN_CO_RETURN_IF_ERROR(co_await SendRelocation(relocation));
      }
    }
    co_return co_await SendRelocation(relocation);
  }

  // Empties the lists of `relocation`.
  Task<Status> SendRelocation(pb::RecoveryCommand::ExtentRelocation& relocation) {
    if (relocation.copies().empty()) co_return Status();
    pb::RecoveryCommand::Reconcile command;
    *command.add_relocations() = relocation;
    relocation.clear_sources();
    relocation.clear_copies();
    co_return (co_await run_.Reconcile(shard_, std::move(command))).status();
  }

  RecoveryRun& run_;
  Context& context_ = run_.GetContext();
  const ShardId shard_;
  std::vector<NodeId> nodes_ = GetNodesWithRole(*context_.GetMap(), kDataRole);
  Fid last_searched_fid_ = 0;
};

}  // namespace

Task<Status> VerifyChunks(RecoveryRun& run, ShardId shard) {
  ChunkVerifier verifier(run, shard);
  co_return co_await verifier.Run();
}

}  // namespace firn::backup
