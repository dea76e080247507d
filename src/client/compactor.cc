#include "client/compactor.h"

#include <spdlog/spdlog.h>

namespace firn {
namespace {

constexpr size_t kMaxQueueLength = 4096;
constexpr Duration kStartDelay = 1s;

uint64_t GetEnd(const pb::Extent& extent) { return extent.offset() + extent.length(); }

// The longest prefix of `extents` that spans at most one chunk's size, and at least one extent.
std::span<const pb::Extent> GetGroup(std::span<const pb::Extent> extents) {
  size_t count = 1;
  while (count < extents.size() && GetEnd(extents[count]) - extents.front().offset() <= kMaxChunkSize) ++count;
  return extents.first(count);
}

// Gaps stay gaps, because they may stand for released data. So only adjacent extents merge.
bool IsWorthRewriting(std::span<const pb::Extent> group) {
  size_t merged_count = 1;
  for (size_t index = 1; index < group.size(); ++index)
    merged_count += group[index].offset() != GetEnd(group[index - 1]);
  return group.size() >= Compactor::kMinExtentCount && merged_count <= group.size() / 2;
}

}  // namespace

void Compactor::Schedule(Fid fid, const pb::Credentials& writer) {
  if (queue_.size() < kMaxQueueLength) queue_[fid] = writer;
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(Run());
}

Task<> Compactor::Run() {
  co_await Sleep(kStartDelay);
  while (!queue_.empty()) {
    const auto node = queue_.extract(queue_.begin());
    const Status status = co_await CompactFile(node.key(), Caller(node.mapped()));
    if (!status.ok()) spdlog::debug("compaction of FID {:#x} stopped: {}", node.key(), status.ToString());
  }
}

Task<Status> Compactor::CompactFile(Fid fid, const Caller& caller) {
  for (uint64_t offset = 0; offset < kMaxFileSize;) {
    const auto inode = co_await reader_.FetchInode(fid, pb::LEASE_NONE, offset, GetNow() + kRequestTimeout);
    FIRN_CO_RETURN_IF_ERROR(inode);
    if (inode->attributes().action() != pb::ACTION_NONE || inode->attributes().link_count() == 0) break;
    std::vector extents(inode->layout().extents().begin(), inode->layout().extents().end());
    if (extents.empty()) break;
    offset = inode->layout().end();
    // A hole in released data stays as it is, like a gap.
    std::erase_if(extents,
                  [](const pb::Extent& extent) { return !extent.has_chunk() && extent.inline_data().empty(); });

    pb::Mutation mutation;
    pb::CommitWrite& commit = *mutation.mutable_commit_write();
    commit.set_fid(fid);
    commit.set_compacted_layout_generation(inode->attributes().layout_generation());
    for (std::span remaining(extents); !remaining.empty();) {
      const std::span<const pb::Extent> group = GetGroup(remaining);
      if (IsWorthRewriting(group)) FIRN_CO_RETURN_IF_ERROR(co_await Rewrite(group, commit));
      remaining = remaining.subspan(group.size());
    }
    if (commit.extents().empty()) continue;
    FIRN_CO_RETURN_IF_ERROR(co_await sessions_.Mutate(caller, std::move(mutation), GetNow() + kRequestTimeout));
  }
  co_return Status();
}

Task<Status> Compactor::Rewrite(std::span<const pb::Extent> extents, pb::CommitWrite& commit) {
  const uint64_t start = extents.front().offset();
  const Result<std::string> range = co_await chunks_.ReadExtents(
      {extents.begin(), extents.end()}, start, GetEnd(extents.back()) - start, GetNow() + kRequestTimeout);
  FIRN_CO_RETURN_IF_ERROR(range);

  std::string data;
  std::vector<pb::Extent> merged;
  for (const pb::Extent& extent : extents) {
    if (merged.empty() || GetEnd(merged.back()) != extent.offset()) {
      merged.emplace_back().set_offset(extent.offset());
      merged.back().set_chunk_offset(data.size());
    }
    merged.back().set_length(merged.back().length() + extent.length());
    data.append(*range, extent.offset() - start, extent.length());
  }
  const Result<ChunkId> chunk = co_await uploader_.Store(commit.fid(), std::make_shared<std::string>(std::move(data)));
  FIRN_CO_RETURN_IF_ERROR(chunk);
  for (pb::Extent& extent : merged) {
    *extent.mutable_chunk() = chunk->ToProto();
    *commit.add_extents() = std::move(extent);
  }
  co_return Status();
}

}  // namespace firn
