#include "meta/lease/recent_change_table.h"

#include <algorithm>
#include <ranges>

#include "common/extents.h"
#include "common/limits.h"

namespace firn::meta {
namespace {

// Those that follow a writeback's arrival may overtake it after this time, because they are concurrent with it.
constexpr Duration kProposalTimeout = 100ms;

}  // namespace

void RecentChangeTable::RemoveExtentRange(uint64_t begin, uint64_t end, pb::CommitWrite& commit) {
  const auto is_overlapping = [&](const pb::Extent& extent) { return extent.offset() < end && begin < GetEnd(extent); };
  if (begin >= end || std::ranges::none_of(commit.extents(), is_overlapping)) return;
  for (pb::Extent& extent : std::exchange(*commit.mutable_extents(), {})) {
    if (pb::Extent head = extent; ClipExtent(head, 0, begin)) *commit.add_extents() = std::move(head);
    if (ClipExtent(extent, end, UINT64_MAX)) *commit.add_extents() = std::move(extent);
  }
}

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
  const auto request = running_requests_.find({command.session_id(), command.request_id()});
  changes.push_back({.previous_data_version = response.previous_data_version(),
                     .data_version = file.data_version(),
                     .client_id = client_id,
                     .return_time = request != running_requests_.end() ? request->second : nullptr});
  SetChangedRange(mutation, file.size(), changes.back());

  eviction_order_.push_back(file.fid());
  if (eviction_order_.size() <= kMaxChangeCount) return;
  const auto oldest = files_.find(eviction_order_.front());
  eviction_order_.pop_front();
  oldest->second.pop_front();
  if (oldest->second.empty()) files_.erase(oldest);
}

Task<> RecentChangeTable::RemoveReplacedBytes(pb::CommitWrite& commit, uint64_t client_id) {
  const Fid fid = commit.fid();
  const uint64_t last_earlier_number = proposal_count_;
  for (const TimePoint deadline = GetNow() + kProposalTimeout;;) {
    const auto oldest = proposals_.lower_bound({fid, 0});
    if (oldest == proposals_.end() || oldest->first != fid) break;
    if (!co_await proposal_ended_.Wait(oldest->second <= last_earlier_number ? kNoDeadline : deadline)) break;
  }
  const auto changes = files_.find(fid);
  if (changes == files_.end()) co_return;
  for (const Change& change : changes->second | std::views::reverse | std::views::take(kMaxScannedChangeCount)) {
    if (change.data_version <= commit.compared_data_version()) break;
    if (change.is_exact && change.client_id != client_id) RemoveExtentRange(change.begin, change.end, commit);
  }
}

pb::RecentChanges RecentChangeTable::ListChanges(const pb::Attributes& file, const pb::ChangeQuery& query,
                                                 uint64_t client_id) const {
  pb::RecentChanges result;
  result.set_start_data_version(file.data_version());
  const auto changes = files_.find(file.fid());
  if (changes == files_.end()) return result;
  const pb::ByteRange& range = query.range();
  const TimePoint writeback_time = GetNow() - std::chrono::microseconds(std::min<uint64_t>(query.age_us(), UINT32_MAX));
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
    listed.set_has_returned(!change.return_time || *change.return_time <= writeback_time);
  }
  std::reverse(result.mutable_changes()->pointer_begin(), result.mutable_changes()->pointer_end());
  return result;
}

}  // namespace firn::meta
