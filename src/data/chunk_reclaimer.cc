#include "data/chunk_reclaimer.h"

#include <algorithm>

#include "common/reclamation.h"

namespace firn {

Task<Status> ChunkReclaimer::ReclaimChunks() {
  uint64_t replaced_bytes = 0;
  for (uint64_t offset = 0; offset < kMaxFileSize;) {
    const auto inode = co_await file_.FetchPage(offset);
    FIRN_CO_RETURN_IF_ERROR(inode);
    if (offset == 0) {
      if (!NeedsReclamation(inode->attributes())) co_return Status();
      replaced_bytes = inode->attributes().replaced_bytes();
    }
    CountUsage(inode->layout());
    offset = inode->layout().end();
  }
  std::erase_if(usage_, [](const auto& chunk) { return 2 * chunk.second.used_bytes > chunk.second.length; });
  for (uint64_t offset = 0; offset < kMaxFileSize && !usage_.empty();) {
    const auto inode = co_await file_.FetchPage(offset);
    FIRN_CO_RETURN_IF_ERROR(inode);
    attributes_ = inode->attributes();
    FIRN_CO_RETURN_IF_ERROR(co_await RelocatePage(inode->layout()));
    offset = inode->layout().end();
  }
  co_return co_await CommitCopies(replaced_bytes);
}

void ChunkReclaimer::CountUsage(const pb::Layout& layout) {
  for (const pb::Extent& extent : layout.extents()) {
    if (!extent.has_chunk() || extent.length() == extent.chunk_length()) continue;
    ChunkUsage& usage = usage_[ChunkId::FromProto(extent.chunk())];
    usage.used_bytes += extent.length();
    usage.length = std::max({usage.length, extent.chunk_length(), extent.chunk_offset() + extent.length()});
  }
}

Task<Status> ChunkReclaimer::RelocatePage(const pb::Layout& layout) {
  std::map<ChunkId, std::vector<pb::Extent>> sources_by_chunk;
  for (const pb::Extent& extent : layout.extents()) {
    const ChunkId chunk = ChunkId::FromProto(extent.chunk());
    if (usage_.contains(chunk)) sources_by_chunk[chunk].push_back(extent);
  }
  for (const auto& [chunk, sources] : sources_by_chunk) FIRN_CO_RETURN_IF_ERROR(co_await CopySources(sources));
  co_return co_await CommitCopies();
}

Task<Status> ChunkReclaimer::CopySources(const std::vector<pb::Extent>& sources) {
  std::vector<pb::Extent> packed = sources;
  uint64_t length = 0;
  for (pb::Extent& extent : packed) extent.set_offset(std::exchange(length, length + extent.length()));
  const Result<std::string> data = co_await chunks_.ReadExtents(packed, 0, length, GetNow() + kRequestTimeout);
  // The chunk has been freed meanwhile, or is lost. Neither must keep the others from being freed.
  if (data.code() == pb::NOT_FOUND || data.code() == pb::CORRUPTED) co_return Status();
  FIRN_CO_RETURN_IF_ERROR(data);
  if (builder_.GetSize() + length > kMaxCopySize) FIRN_CO_RETURN_IF_ERROR(co_await CommitCopies());
  builder_.BeginSource(sources.front().chunk());
  for (size_t index = 0; index < sources.size(); ++index) {
    const std::string_view bytes = std::string_view(*data).substr(packed[index].offset(), packed[index].length());
    copies_.push_back({sources[index], builder_.AddRange(sources[index].offset(), bytes)});
  }
  co_return Status();
}

Task<Status> ChunkReclaimer::CommitCopies(uint64_t examined_bytes) {
  if (copies_.empty() && examined_bytes == 0) co_return Status();
  pb::CommitWrite commit;
  commit.set_compacted_layout_generation(0);
  commit.mutable_relocation()->set_examined_bytes(examined_bytes);
  if (!copies_.empty()) {
    const Result<ChunkId> chunk = co_await file_.StoreChunk(builder_.TakeChunk(attributes_));
    FIRN_CO_RETURN_IF_ERROR(chunk);
    std::ranges::sort(copies_, {}, [](const Copy& copy) { return copy.source.offset(); });
    for (const Copy& copy : std::exchange(copies_, {})) {
      *commit.mutable_relocation()->add_sources() = copy.source;
      pb::Extent& extent = *commit.add_extents() = copy.source;
      *extent.mutable_chunk() = chunk->ToProto();
      extent.set_chunk_offset(copy.chunk_offset);
    }
  }
  co_return co_await file_.Commit(std::move(commit));
}

}  // namespace firn
