#include "meta/namespace/change_history.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "common/command_rules.h"
#include "common/extents.h"
#include "common/limits.h"

namespace firn::meta {
namespace {

using Change = pb::ChangeHistory::Change;
using Changes = google::protobuf::RepeatedPtrField<Change>;

constexpr int kMaxChangeCount = 8;
// While the file has a late writer; see MutateCommand.
constexpr int kMaxDetailedChangeCount = 2048;

// A restore of the metadata changes the version without an entry in the history.
bool EndsAtVersion(const pb::ChangeHistory& history, uint64_t data_version) {
  return !history.changes().empty() && history.changes().rbegin()->data_version() == data_version;
}

// Sets the smallest range that includes all that `mutation` changes in a file of `old_size` bytes. Returns whether that
// range is exact.
bool SetChangedRange(const pb::Mutation& mutation, uint64_t old_size, Change& change) {
  if (mutation.has_set_attributes()) {
    change.set_begin(mutation.set_attributes().size());
    change.set_end(kMaxFileSize);
    return true;
  }
  if (mutation.has_allocate()) {
    const pb::Allocate& request = mutation.allocate();
    change.set_begin(request.offset());
    change.set_end(request.offset() + (request.punch_hole() ? request.length() : 0));
    return false;  // A hole does not extend the file, as the write that it replaces would.
  }
  const pb::CommitWrite& commit = mutation.commit_write();
  const uint64_t base_offset = commit.is_append() ? old_size : 0;
  bool is_exact = !commit.is_append() && commit.unwritten_ranges().empty() && !commit.has_base_data_version();
  change.set_begin(base_offset + commit.extents(0).offset());
  change.set_end(change.begin());
  for (const pb::Extent& extent : commit.extents()) {
    is_exact &= extent.offset() == change.end();
    change.set_begin(std::min(change.begin(), base_offset + extent.offset()));
    change.set_end(std::max(change.end(), base_offset + extent.offset() + extent.length()));
  }
  return is_exact;
}

void MergeChange(const Change& earlier, Change& later) {
  if (earlier.client_id() != later.client_id()) later.clear_client_id();
  if (later.client_id() != 0 && earlier.end() == later.begin() && earlier.has_exact_since_version() &&
      later.has_exact_since_version()) {
    later.set_exact_since_version(earlier.exact_since_version());
  } else {
    later.clear_exact_since_version();
  }
  later.set_begin(std::min(earlier.begin(), later.begin()));
  later.set_end(std::max(earlier.end(), later.end()));
}

// Replaces the last change, which is that of `commit`, by one for each contiguous run of its extents.
void SplitLastChange(const pb::CommitWrite& commit, Changes& changes) {
  if (commit.is_append() || commit.extents().empty() || changes.rbegin()->has_exact_since_version()) return;
  const Change whole = *changes.rbegin();
  changes.RemoveLast();
  Change* run = nullptr;
  for (const pb::Extent& extent : commit.extents()) {
    if (run == nullptr || run->end() != extent.offset()) {
      *(run = changes.Add()) = whole;
      run->set_begin(extent.offset());
    }
    run->set_end(extent.offset() + extent.length());
  }
}

// A late commit meets the last change wherever it meets an earlier one with the same range.
void RemoveRepeatedChange(Changes& changes) {
  const Change& last = *changes.rbegin();
  const auto repeated = std::find_if(changes.begin(), changes.end() - 1, [&](const Change& change) {
    return change.client_id() == last.client_id() && change.begin() == last.begin() && change.end() == last.end() &&
           (change.has_exact_since_version() || !last.has_exact_since_version());
  });
  if (repeated != changes.end() - 1) changes.erase(repeated);
}

void MergeChangesOfLastClient(Changes& changes) {
  for (int index = changes.size() - 2; index >= 0; --index) {
    if (changes[index].client_id() != changes.rbegin()->client_id()) continue;
    MergeChange(changes[index], *changes.rbegin());
    changes.DeleteSubrange(index, 1);
  }
}

// The order of equal keys must be the same on all replicas.
void SortChanges(std::vector<Change>& changes, uint64_t (Change::*get_key)() const) {
  std::ranges::sort(changes, {}, [get_key](const Change& change) {
    return std::tuple((change.*get_key)(), change.begin(), change.end(), change.data_version(), change.client_id());
  });
}

// Leaves `max_count` changes, by merging those of one client that have the smallest gaps between their ranges.
void MergeNearestChanges(int max_count, Changes& changes) {
  if (changes.size() <= max_count) return;
  std::vector<Change> sorted(changes.begin(), changes.end());
  SortChanges(sorted, &Change::client_id);
  std::vector<std::pair<uint64_t, size_t>> gaps;  // The length of the gap before each change, and its index.
  uint64_t end = sorted.front().end();
  for (size_t index = 1; index < sorted.size(); ++index) {
    const Change& change = sorted[index];
    const bool has_same_client = change.client_id() == sorted[index - 1].client_id();
    gaps.emplace_back(has_same_client ? change.begin() - std::min(end, change.begin()) : UINT64_MAX, index);
    end = std::max(has_same_client ? end : 0, change.end());
  }
  std::ranges::sort(gaps);
  std::vector<bool> is_merged(sorted.size());
  for (size_t rank = 0; rank < sorted.size() - max_count; ++rank) is_merged[gaps[rank].second] = true;
  std::vector<Change> remaining;
  for (size_t index = 0; index < sorted.size(); ++index) {
    if (!is_merged[index]) {
      remaining.push_back(sorted[index]);
      continue;
    }
    Change& merged = remaining.back();
    merged.clear_exact_since_version();
    MergeChange(sorted[index], merged);
    merged.set_data_version(std::max(merged.data_version(), sorted[index].data_version()));
  }
  SortChanges(remaining, &Change::data_version);
  changes.Assign(remaining.begin(), remaining.end());
}

// Adds the part of `extent` within [begin, end) to `commit`.
void AddPart(pb::Extent extent, uint64_t begin, uint64_t end, pb::CommitWrite& commit) {
  if (ClipExtent(extent, begin, end)) *commit.add_extents() = std::move(extent);
}

}  // namespace

bool RemoveOvertakenBytes(const ShardState& state, pb::MutateCommand& command, uint64_t client_id,
                          const pb::Inode& inode) {
  pb::CommitWrite& commit = *command.mutable_mutation()->mutable_commit_write();
  const uint64_t base_version = commit.base_data_version();
  if (!commit.has_base_data_version() || base_version == inode.attributes().data_version()) return true;
  const pb::ChangeHistory& history = inode.change_history();
  if (!EndsAtVersion(history, inode.attributes().data_version()) || base_version < history.start_data_version())
    return false;
  const bool is_ordered = commit.precedes_other_changes() && command.has_no_stale_readers();
  const bool is_append = commit.is_append() && rules::kAppendsAreDistinguished.AppliesTo(state.entry_version());
  for (const Change& change : history.changes()) {
    const auto is_overtaken = [&](const pb::Extent& extent) {
      return std::max(extent.offset(), change.begin()) < std::min(extent.offset() + extent.length(), change.end());
    };
    if (change.client_id() == client_id || change.data_version() <= base_version) continue;
    // Only a truncation reaches an append, and only one to size 0 is known to have removed all of it.
    if (is_append ? change.end() < kMaxFileSize : std::ranges::none_of(commit.extents(), is_overtaken)) continue;
    if (is_append && change.begin() > 0) return false;
    if (!is_ordered || !change.has_exact_since_version() || change.exact_since_version() < base_version) return false;
    commit.clear_unwritten_ranges();  // The file did end there.
    for (const pb::Extent& extent : std::exchange(*commit.mutable_extents(), {})) {
      AddPart(extent, 0, change.begin(), commit);
      AddPart(extent, change.end(), UINT64_MAX, commit);
    }
  }
  return true;
}

// The other half is for the changes that are still in the log.
bool CanRecordExactRanges(const pb::Inode& inode, const pb::CommitWrite& commit) {
  return inode.change_history().changes_size() + commit.extents_size() <= kMaxDetailedChangeCount / 2;
}

uint64_t GetBaseOfWritePart(const pb::Inode& inode, uint64_t client_id, uint64_t data_version, uint64_t begin,
                            uint64_t offset, bool was_protected) {
  const pb::ChangeHistory& history = inode.change_history();
  if (!EndsAtVersion(history, inode.attributes().data_version()) || data_version < history.start_data_version())
    return data_version;
  for (const Change& change : history.changes()) {
    if (was_protected && change.client_id() == 0) data_version = std::max(data_version, change.data_version());
  }
  const bool has_changed_end = std::ranges::any_of(history.changes(), [&](const Change& change) {
    return change.data_version() > data_version && change.end() >= inode.attributes().size();
  });
  const auto follows_earlier_part = [&](const Change& change) {
    const bool may_be_append = has_changed_end && change.begin() == offset && !change.has_exact_since_version();
    return change.client_id() != client_id && change.data_version() > data_version &&
           (may_be_append || (change.begin() < offset && begin < change.end()));
  };
  return std::ranges::any_of(history.changes(), follows_earlier_part) ? data_version
                                                                      : inode.attributes().data_version();
}

void UpdateChangeHistory(const pb::MutateCommand& command, uint64_t client_id, uint64_t old_size,
                         uint64_t old_data_version, pb::Inode& inode) {
  const uint64_t version = inode.attributes().data_version();
  if (version == old_data_version) return;
  const pb::CommitWrite& commit = command.mutation().commit_write();
  const bool has_late_writer = command.has_other_late_writer() || command.is_late_writer();
  const bool is_exclusive = !command.is_late_writer() && !command.has_other_writer() &&
                            commit.has_base_data_version() && commit.base_data_version() == old_data_version;
  if (is_exclusive || !EndsAtVersion(inode.change_history(), old_data_version)) {
    inode.clear_change_history();
    if (!command.has_other_writer()) return;
    inode.mutable_change_history()->set_start_data_version(old_data_version);
  }
  auto& changes = *inode.mutable_change_history()->mutable_changes();
  Change& change = *changes.Add();
  change.set_client_id(client_id);
  change.set_data_version(version);
  if (SetChangedRange(command.mutation(), old_size, change)) change.set_exact_since_version(old_data_version);
  if (command.has_other_late_writer()) {
    SplitLastChange(commit, changes);
    RemoveRepeatedChange(changes);
  } else if (command.is_late_writer()) {
    MergeChangesOfLastClient(changes);  // No commit of another client depends on them.
  }

  const int previous_index = changes.size() - 2;
  if (previous_index >= 0 && changes[previous_index].client_id() == client_id &&
      changes[previous_index].end() == changes[previous_index + 1].begin()) {
    MergeChange(changes[previous_index], changes[previous_index + 1]);
    changes.DeleteSubrange(previous_index, 1);
  }
  if (has_late_writer) return MergeNearestChanges(kMaxDetailedChangeCount, changes);
  const int excess_count = changes.size() - kMaxChangeCount;
  for (int index = 0; index < excess_count; ++index) MergeChange(changes[index], changes[index + 1]);
  if (excess_count > 0) changes.DeleteSubrange(0, excess_count);
}

}  // namespace firn::meta
