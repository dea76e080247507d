#include "raft/log.h"

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace firn::raft {
namespace {

// The item, the string object and the allocator's headers.
constexpr uint64_t kEntryOverhead = 112;

}  // namespace

const Log::Item& Log::GetItem(uint64_t index) const {
  FIRN_CHECK(index > base_.index && index <= GetLastIndex(), "index {} is outside ({}, {}]", index, base_.index,
             GetLastIndex());
  return items_[index - base_.index - 1];
}

LogPosition Log::GetPosition(uint64_t index) const {
  return index == base_.index ? base_ : LogPosition{GetEntry(index).term(), index};
}

bool Log::Contains(LogPosition position) const {
  return position.index >= base_.index && position.index <= GetLastIndex() && GetPosition(position.index) == position;
}

uint64_t Log::GetBytesAfter(uint64_t index) const {
  index = std::max(index, base_.index);
  return index >= GetLastIndex() ? 0 : end_offset_ - GetItem(index + 1).start_offset;
}

uint64_t Log::FindSuffixStart(uint64_t byte_count) const {
  if (GetBytesAfter(base_.index) <= byte_count) return base_.index;
  const auto first_item = std::ranges::lower_bound(items_, end_offset_ - byte_count, {}, &Item::start_offset);
  return base_.index + (first_item - items_.begin());
}

void Log::CopyEntriesAfter(uint64_t index, uint64_t byte_limit, Entries& output) const {
  if (index == GetLastIndex()) return;
  const uint64_t start_offset = GetItem(index + 1).start_offset;
  for (++index; index <= GetLastIndex() && GetItem(index).start_offset - start_offset < byte_limit; ++index) {
    *output.Add() = GetEntry(index);
  }
}

void Log::Append(pb::LogEntry entry) {
  const uint64_t size = entry.command().size() + kEntryOverhead;
  items_.push_back({std::move(entry), end_offset_});
  end_offset_ += size;
}

void Log::TruncateAfter(uint64_t index) {
  if (index >= GetLastIndex()) return;
  end_offset_ = GetItem(index + 1).start_offset;
  items_.resize(index - base_.index);
}

void Log::DiscardThrough(uint64_t index) {
  if (index <= base_.index) return;
  const LogPosition base = GetPosition(index);
  items_.erase(items_.begin(), items_.begin() + static_cast<ptrdiff_t>(index - base_.index));
  base_ = base;
}

void Log::Reset(LogPosition base) {
  items_.clear();
  base_ = base;
}

pb::WalRecord MakeWalRecord(GroupId group, uint64_t term, LogPosition previous) {
  pb::WalRecord record;
  record.set_group(group);
  record.set_term(term);
  record.set_previous_index(previous.index);
  record.set_previous_term(previous.term);
  return record;
}

void DurableState::Replay(pb::WalRecord record) {
  term = std::max(term, record.term());
  const LogPosition previous{record.previous_term(), record.previous_index()};
  if (previous.index > UINT64_MAX / 2) return;
  if (record.is_full_state()) log.Reset(previous);
  if (!log.Contains(previous)) return;
  log.TruncateAfter(previous.index);
  for (pb::LogEntry& entry : *record.mutable_entries()) log.Append(std::move(entry));
}

}  // namespace firn::raft
