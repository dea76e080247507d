#include "meta/lease/recent_change_table.h"

#include <algorithm>
#include <ranges>

#include "common/extents.h"
#include "common/limits.h"

namespace firn::meta {

// `size` is that after `mutation`.
void RecentChangeTable::SetChangedRange(const pb::Mutation& mutation, uint64_t size, Change& change) {
  change.is_exact = true;
  if (mutation.has_set_attributes()) {
    change.begin = size;
    change.end = kMaxFileSize;
    return;
  }
  if (mutation.has_allocate()) {
    change.begin = mutation.allocate().offset();
    change.end = change.begin + (mutation.allocate().punch_hole() ? mutation.allocate().length() : 0);
    return;
  }
  const pb::CommitWrite& commit = mutation.commit_write();
  if (commit.extents().empty()) return;
  // The calls of a buffered write and the stores of a writeback precede their commit.
  change.is_exact = !commit.is_writeback() && (!commit.has_base_data_version() || commit.reservation() != 0);
  change.begin = change.end = commit.extents(0).offset();
  for (const pb::Extent& extent : commit.extents()) {
    change.is_exact &= extent.offset() == change.end;
    change.begin = std::min(change.begin, extent.offset());
    change.end = std::max(change.end, GetEnd(extent));
  }
  if (!commit.is_append()) return;
  change.begin = size - std::min(size, change.end);
  change.end = size;
}

void RecentChangeTable::RecordChange(const pb::MutateCommand& command, uint64_t client_id,
                                     const pb::MutateResponse& response) {
  const pb::Mutation& mutation = command.mutation();
  if (!mutation.has_commit_write() && !mutation.has_allocate() && !mutation.set_attributes().has_size()) return;
  const pb::Attributes& file = response.attributes();
  if (mutation.commit_write().has_compacted_layout_generation()) return;
  if (file.data_version() <= response.previous_data_version()) return;
  std::deque<Change>& changes = files_[file.fid()];
  if (!changes.empty() && changes.back().data_version >= file.data_version()) return;  // A repeated request.
  changes.push_back({.previous_data_version = response.previous_data_version(),
                     .data_version = file.data_version(),
                     .client_id = client_id,
                     .request = {command.session_id(), command.request_id()}});
  SetChangedRange(mutation, file.size(), changes.back());

  eviction_order_.push_back(file.fid());
  if (eviction_order_.size() <= kMaxChangeCount) return;
  const auto oldest = files_.find(eviction_order_.front());
  eviction_order_.pop_front();
  oldest->second.pop_front();
  if (oldest->second.empty()) files_.erase(oldest);
}

pb::RecentChanges RecentChangeTable::ListChanges(const pb::Attributes& file, const pb::ChangeQuery& query,
                                                 uint64_t client_id) const {
  pb::RecentChanges result;
  result.set_start_data_version(file.data_version());
  const auto changes = files_.find(file.fid());
  if (changes == files_.end()) return result;
  const pb::ByteRange& range = query.range();
  for (const Change& change : changes->second | std::views::reverse | std::views::take(kMaxScannedChangeCount)) {
    if (change.data_version <= query.data_version() || change.data_version != result.start_data_version()) break;
    result.set_start_data_version(change.previous_data_version);
    const uint64_t begin = std::max(change.begin, range.offset());
    const uint64_t end = std::min(change.end, range.offset() + range.length());
    if (begin >= end) continue;
    pb::RecentChanges::Change& listed = *result.add_changes();
    listed.set_data_version(change.data_version);
    listed.mutable_range()->set_offset(begin);
    listed.mutable_range()->set_length(end - begin);
    listed.set_is_own(change.client_id == client_id);
    listed.set_is_exact(change.is_exact);
    listed.set_has_returned(!running_requests_.contains(change.request));
  }
  std::reverse(result.mutable_changes()->pointer_begin(), result.mutable_changes()->pointer_end());
  return result;
}

}  // namespace firn::meta
