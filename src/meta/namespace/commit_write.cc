#include <sys/stat.h>

#include <algorithm>

#include "common/command_rules.h"
#include "common/content_change.h"
#include "common/extents.h"
#include "common/limits.h"
#include "common/permissions.h"
#include "common/version_history.h"
#include "meta/hsm/transitions.h"
#include "meta/namespace/inode_operations.h"
#include "meta/state/layout.h"
#include "meta/state/policy_index.h"
#include "meta/state/versions.h"

namespace firn::meta {
namespace {

bool IsValidInlineExtent(const pb::Extent& extent, uint64_t base_offset) {
  return extent.length() != 0 && extent.length() == extent.inline_data().size() &&
         extent.offset() < kMaxInlineFileSize && base_offset + extent.offset() + extent.length() <= kMaxInlineFileSize;
}

ErrorCode CheckExtent(const ShardState& state, const pb::Inode& inode, const pb::Extent& extent, uint64_t base_offset) {
  if (!extent.has_chunk()) return IsValidInlineExtent(extent, base_offset) ? pb::OK : pb::INVALID_ARGUMENT;
  if (!extent.inline_data().empty() || extent.length() == 0 || extent.length() > kMaxChunkSize ||
      extent.chunk_offset() > kMaxChunkSize - extent.length() || extent.chunk().fid() != inode.attributes().fid() ||
      extent.chunk().epoch() >= state.entry_index()) {
    return pb::INVALID_ARGUMENT;
  }
  if (extent.offset() > kMaxFileSize || base_offset + extent.offset() + extent.length() > kMaxFileSize) {
    return pb::FILE_TOO_LARGE;
  }
  const bool is_removed = rules::kRemovedChunksAreFenced.AppliesTo(state.entry_version()) &&
                          state.Get(MakeKey(Table::kRemovedChunk, ChunkId::FromProto(extent.chunk())));
  return is_removed || extent.chunk().epoch() < inode.min_write_epoch() ? pb::EPOCH_FENCED : pb::OK;
}

// For a truncation that has kept the data_version. RemoveOvertakenBytes handles all others.
bool IsSupersededByTruncation(const pb::CommitWrite& request, const pb::Inode& inode) {
  if (!request.has_base_write_epoch() || request.base_write_epoch() >= inode.truncation_index()) return false;
  const auto exceeds_size = [&](const pb::Extent& extent) { return GetEnd(extent) > inode.attributes().size(); };
  return request.is_append() || request.base_data_version() != inode.attributes().data_version() ||
         std::ranges::any_of(request.extents(), exceeds_size);
}

bool HasValidSources(const pb::CommitWrite& request) {
  const auto& sources = request.relocation().sources();
  if (request.is_append() || sources.size() != request.extents_size()) return false;
  for (int index = 0; index < sources.size(); ++index) {
    const pb::Extent& copy = request.extents(index);
    if (sources[index].offset() != copy.offset() || sources[index].length() != copy.length()) return false;
    if (!copy.has_chunk() || (index > 0 && copy.offset() < GetEnd(sources[index - 1]))) return false;
  }
  return true;
}

// The resident bytes that `extent` adds, or an upper bound once `extent_budget` is used up.
uint64_t GetResidentGrowth(const ShardState& state, const pb::Inode& inode, const pb::Extent& extent,
                           int& extent_budget) {
  constexpr int kExtentsPerRead = 16;
  const uint64_t extent_end = extent.offset() + extent.length();
  uint64_t growth = extent.length();
  for (uint64_t offset = extent.offset(); offset < extent_end && extent_budget > 0; extent_budget -= kExtentsPerRead) {
    const Result<pb::Layout> layout = ReadLayout(state, inode, offset, kExtentsPerRead);
    if (!layout.ok()) break;
    for (const pb::Extent& stored : layout->extents()) {
      const uint64_t begin = std::max(stored.offset(), offset);
      const uint64_t end = std::min({stored.offset() + stored.length(), extent_end, layout->end()});
      if (begin < end && (stored.has_chunk() || !stored.inline_data().empty())) growth -= end - begin;
    }
    offset = layout->end();
  }
  return growth;
}

bool FitsResidentLimits(const ShardState& state, const pb::Inode& inode, const pb::CommitWrite& request,
                        uint64_t new_size) {
  const uint64_t free_bytes = state.usage().GetFreeResidentBytes(inode.attributes());
  if (new_size - std::min(new_size, inode.resident_bytes()) <= free_bytes) return true;
  uint64_t growth = 0;
  for (const pb::Extent& extent : request.extents()) growth += extent.length();
  if (growth <= free_bytes || request.is_append()) return growth <= free_bytes;
  growth = 0;
  int extent_budget = 8 * kExtentBudget;
  for (const pb::Extent& extent : request.extents()) growth += GetResidentGrowth(state, inode, extent, extent_budget);
  return growth <= free_bytes;
}

}  // namespace

uint32_t GetUnprivilegedMode(const ShardState& state, const pb::Credentials& caller, const pb::Attributes& attributes) {
  const bool is_strict = rules::kPrivilegesAreStrict.AppliesTo(state.entry_version());
  return attributes.mode() & ~GetPrivilegeBits(is_strict ? caller : pb::Credentials::default_instance(), attributes);
}

WallTime GetChangeTime(const ShardState& state, const pb::Attributes& attributes) {
  if (!rules::kChangeTimesIncrease.AppliesTo(state.entry_version())) return state.entry_time();
  return GetNextChangeTime(attributes, state.entry_time());
}

void RecordModification(const ShardState& state, const pb::Credentials& caller, pb::Attributes& attributes,
                        std::optional<WallTime> write_time) {
  if (write_time) {
    ApplyWriteTime(*write_time, state.entry_time(), attributes);
  } else {
    attributes.set_ctime(GetChangeTime(state, attributes));
    attributes.set_mtime(attributes.ctime());
  }
  if (!IsSuperuser(caller)) attributes.set_mode(GetUnprivilegedMode(state, caller, attributes));
}

void RecordContentChange(ShardState& state, const pb::Credentials& caller, pb::Inode& inode, bool is_append,
                         std::optional<WallTime> write_time) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  const uint64_t previous_version = attributes.data_version();
  AdvanceDataVersion(state.header(), is_append && rules::kAppendsAreDistinguished.AppliesTo(state.entry_version()),
                     attributes);
  if (rules::kGenerationEndsAreRecorded.AppliesTo(state.entry_version()))
    RecordGenerationEnd(previous_version, attributes);
  RecordModification(state, caller, attributes, write_time);
  ShortenReleasedRange(state, inode);
  hsm::HandleContentChange(state, inode);
}

ErrorCode CommitWrite(ShardState& state, const pb::Credentials& caller, const pb::CommitWrite& request,
                      pb::Inode& inode) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  if (!S_ISREG(attributes.mode())) return pb::INVALID_ARGUMENT;
  const bool is_compaction = request.has_compacted_layout_generation();
  if (request.has_relocation()) {
    if (!is_compaction || !HasValidSources(request)) return pb::INVALID_ARGUMENT;
  } else if (is_compaction && request.compacted_layout_generation() != attributes.layout_generation()) {
    return pb::LAYOUT_CHANGED;
  }
  if (attributes.size() < request.min_size() || (request.has_max_size() && attributes.size() > request.max_size()))
    return pb::STALE;
  if (IsSupersededByTruncation(request, inode)) return pb::STALE;
  if (request.placement_version() < state.header().fenced_placement_version() &&
      std::ranges::any_of(request.extents(), &pb::Extent::has_chunk)) {
    return pb::EPOCH_FENCED;
  }
  std::vector<FileRange> unwritten_ranges;
  for (const pb::ByteRange& range : request.unwritten_ranges()) {
    if (range.offset() > kMaxFileSize || range.length() > kMaxFileSize) return pb::INVALID_ARGUMENT;
    unwritten_ranges.push_back({range.offset(), range.offset() + range.length()});
  }
  if (HasData(state, inode, std::move(unwritten_ranges))) return pb::STALE;
  const uint64_t base_offset = request.is_append() ? attributes.size() : 0;
  uint64_t new_size = attributes.size();
  for (const pb::Extent& extent : request.extents()) {
    if (const ErrorCode error = CheckExtent(state, inode, extent, base_offset); error != pb::OK) return error;
    if (request.has_relocation()) continue;
    new_size = std::max(new_size, base_offset + extent.offset() + extent.length());
    if (is_compaction && new_size > attributes.size()) return pb::INVALID_ARGUMENT;
  }
  if (const ErrorCode error = state.usage().CheckChange(inode, new_size); error != pb::OK) return error;
  if (!is_compaction && !FitsResidentLimits(state, inode, request, new_size)) return pb::QUOTA_EXCEEDED;

  std::vector extents(request.extents().begin(), request.extents().end());
  if (request.has_relocation()) {
    const pb::CommitWrite::Relocation& relocation = request.relocation();
    attributes.set_replaced_bytes(attributes.replaced_bytes() -
                                  std::min(attributes.replaced_bytes(), relocation.examined_bytes()));
    SetChunkLengths(state, extents);
    RelocateExtents(state, inode, {relocation.sources().begin(), relocation.sources().end()}, extents);
    return pb::OK;
  }
  for (pb::Extent& extent : extents) extent.set_offset(base_offset + extent.offset());
  const bool is_append = !OverwriteRanges(state, inode, std::move(extents)) && attributes.size() != 0;
  attributes.set_size(new_size);
  if (!inode.tiering().has_name_hint()) OfferNameHint(state, inode, request.name_hint());
  if (is_compaction || request.extents().empty()) return pb::OK;
  const bool keeps_mtime =
      request.has_base_mtime() && IsMtimeSetAfterWrites(request.base_mtime(), request.write_time(), attributes);
  const auto later_mtime = keeps_mtime ? std::optional(attributes.mtime()) : std::nullopt;
  RecordContentChange(state, caller, inode, is_append,
                      request.has_write_time() ? std::optional(request.write_time()) : std::nullopt);
  if (later_mtime) attributes.set_mtime(*later_mtime);
  return pb::OK;
}

}  // namespace firn::meta
