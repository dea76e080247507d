#include "mover/claimed_file.h"

#include <algorithm>
#include <span>

#include "archive/copy_descriptor.h"
#include "data/replica_reader.h"

namespace firn::mover {
namespace {

constexpr Duration kReadTimeout = 20s;
// Each extent may need its own request, so a piece with more is read in parts that each get kReadTimeout.
constexpr size_t kMaxExtentsPerRead = 1024;
// Fewer bytes of holes are stored as zeros: the stub of a sparse object takes more space in its shard.
constexpr int64_t kMinHoleBytes = 4 * kKiB;
// A file with too many ranges for a sparse object is stored with zeros, unless that multiplies its size by more.
constexpr uint64_t kMaxExpansion = 16;

}  // namespace

Task<Result<std::shared_ptr<ClaimedFile>>> ClaimedFile::Open(JobContext context, std::shared_ptr<ActiveClaim> claim) {
  const bool has_holes = claim->message().archive().attributes().hole_bytes() >= kMinHoleBytes;
  auto file = std::make_shared<ClaimedFile>(context, std::move(claim));
  if (has_holes) FIRN_CO_RETURN_IF_ERROR(co_await file->LoadSparseMap());
  co_return file;
}

ClaimedFile::ClaimedFile(JobContext context, std::shared_ptr<ActiveClaim> claim)
    : context_(context), claim_(std::move(claim)) {
  const pb::Claim::Archive& archive = claim_->message().archive();
  descriptor_ = DescribeAttributes(archive.attributes());
  *descriptor_.mutable_id() = claim_->message().attempt();
  descriptor_.set_size(archive.attributes().size());
  descriptor_.set_parent(archive.parent());
  descriptor_.set_name(archive.name());
  if (archive.has_backup_id()) descriptor_.set_backup_id(archive.backup_id());
  if (archive.has_path_restrictions()) *descriptor_.mutable_path_restrictions() = archive.path_restrictions();
}

// A compaction keeps the content, so bytes that were in a hole at any time of the attempt are zeros.
Task<Status> ClaimedFile::LoadSparseMap() {
  const pb::Attributes& attributes = claim_->message().archive().attributes();
  SparseMap map;
  for (Result<pb::Layout> layout = claim_->message().archive().layout();;) {
    FIRN_CO_RETURN_IF_ERROR(layout);
    for (const pb::Extent& extent : layout->extents()) {
      const uint64_t begin = std::max(extent.offset(), layout->begin());
      const uint64_t end = std::min(extent.offset() + extent.length(), attributes.size());
      if (begin < end) map.AddRange(begin, end - begin);
    }
    if (map.GetRangeCount() > SparseMap::kMaxRangeCount) {
      if (attributes.size() <= kMaxExpansion * (attributes.size() - attributes.hole_bytes())) co_return Status();
      co_return Status(pb::FILE_TOO_LARGE, fmt::format("FID {:#x} is mostly holes and has over {} data ranges",
                                                       descriptor_.id().fid(), SparseMap::kMaxRangeCount));
    }
    if (layout->end() >= attributes.size()) break;
    layout = co_await FetchLayout(layout->end());
  }
  encoded_lengths_ = map.Encode(attributes.size()).SerializeAsString();
  descriptor_.mutable_sparse()->set_file_size(attributes.size());
  descriptor_.mutable_sparse()->set_data_size(map.GetDataSize());
  descriptor_.set_size(map.GetDataSize() + encoded_lengths_.size());
  sparse_map_ = std::move(map);
  co_return Status();
}

Task<Result<std::string>> ClaimedFile::Read(uint64_t offset, uint64_t length) const {
  const uint64_t data_size = descriptor_.size() - encoded_lengths_.size();
  const uint64_t data_length = std::min(length, data_size - std::min(data_size, offset));
  Result<std::string> bytes = co_await ReadData(offset, data_length, /*is_layout_stale=*/false);
  // A compaction may have replaced the chunks. It keeps the content, so the attempt goes on.
  if (bytes.code() == pb::NOT_FOUND) bytes = co_await ReadData(offset, data_length, /*is_layout_stale=*/true);
  if (!bytes.ok()) co_return DemoteUnconfirmedLoss(bytes.status());
  if (data_length < length) {
    bytes->append(encoded_lengths_, offset + data_length - data_size, length - data_length);
  }
  co_return bytes;
}

Task<Result<std::string>> ClaimedFile::ReadData(uint64_t offset, uint64_t length, bool is_layout_stale) const {
  if (length == 0) co_return std::string();
  const uint64_t begin = sparse_map_ ? sparse_map_->GetFileOffset(offset) : offset;
  const uint64_t end = sparse_map_ ? sparse_map_->GetFileOffset(offset + length - 1) + 1 : offset + length;
  Result<std::vector<pb::Extent>> extents = co_await ListExtents(begin, end, is_layout_stale);
  FIRN_CO_RETURN_IF_ERROR(extents);
  if (sparse_map_) extents = sparse_map_->PackExtents(*extents);
  std::string data;
  for (std::span<const pb::Extent> remaining = *extents; data.size() < length;) {
    const auto part = remaining.first(std::min(remaining.size(), kMaxExtentsPerRead));
    remaining = remaining.subspan(part.size());
    const uint64_t part_begin = offset + data.size();
    const uint64_t part_end = std::min(offset + length, remaining.empty() ? UINT64_MAX : remaining.front().offset());
    if (part_end <= part_begin) continue;
    Result<std::string> bytes = co_await context_.chunks.ReadExtents({part.begin(), part.end()}, part_begin,
                                                                     part_end - part_begin, GetNow() + kReadTimeout);
    FIRN_CO_RETURN_IF_ERROR(bytes);
    data = data.empty() ? *std::move(bytes) : std::move(data) + *bytes;
  }
  co_return data;
}

Task<Result<std::vector<pb::Extent>>> ClaimedFile::ListExtents(uint64_t begin, uint64_t end,
                                                               bool is_layout_stale) const {
  std::vector<pb::Extent> extents;
  const auto append_overlapping_extents = [&](const pb::Layout& layout) {
    std::ranges::copy_if(layout.extents(), std::back_inserter(extents), [&](const pb::Extent& extent) {
      return extent.offset() < end && extent.offset() + extent.length() > begin;
    });
  };
  if (const pb::Layout& layout = claim_->message().archive().layout(); !is_layout_stale && layout.end() >= end) {
    append_overlapping_extents(layout);
    co_return extents;
  }
  for (uint64_t offset = begin; offset < end;) {
    const Result<pb::Layout> layout = co_await FetchLayout(offset);
    FIRN_CO_RETURN_IF_ERROR(layout);
    // After a compaction between two calls, the first extent can overlap the earlier ones.
    if (!extents.empty() && !layout->extents().empty() && layout->extents(0).offset() < offset) {
      co_return Status(pb::UNAVAILABLE, "the layout changed between two of its ranges");
    }
    append_overlapping_extents(*layout);
    offset = layout->end();
  }
  co_return extents;
}

Task<Result<pb::Layout>> ClaimedFile::FetchLayout(uint64_t offset) const {
  pb::GetClaimedLayoutRequest request;
  *request.mutable_attempt() = descriptor_.id();
  request.set_offset(offset);
  co_return co_await context_.router.Call(GetShard(descriptor_.id().fid()), methods::kGetClaimedLayout, request,
                                          GetNow() + kReadTimeout);
}

}  // namespace firn::mover
