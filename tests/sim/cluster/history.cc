#include "sim/cluster/history.h"

#include <array>

#include "sim/runtime/scheduler.h"

namespace firn::sim {
namespace {

constexpr std::array<std::string_view, kOperationKindCount> kKindNames = {
    "create", "mkdir", "link",   "undelete", "unlink",   "rmdir",   "rename",  "chmod",   "lookup", "stat",
    "list",   "write", "append", "read",     "truncate", "archive", "release", "restore", "cancel"};

std::string FormatTime(TimePoint time) {
  return time == kNoDeadline ? "-" : fmt::format("{:.6f}", std::chrono::duration<double>(time - kStartTime).count());
}

}  // namespace

bool IsFaultError(ErrorCode code) {
  return code == pb::UNAVAILABLE || code == pb::TIMED_OUT || code == pb::NO_SPACE || code == pb::IO_ERROR;
}

std::vector<const Operation*> FindOwnUncommittedWrites(const Operation& reader, const History& history) {
  std::vector<const Operation*> writes;
  for (const Operation& write : history) {
    if (write.start > reader.end) break;
    if (write.fid != reader.fid || write.client != reader.client || !write.was_opened) continue;
    if (IsContentChange(write.kind) && (write.code != pb::OK || write.end >= reader.start)) writes.push_back(&write);
  }
  return writes;
}

std::vector<const Operation*> FindForeignUncommittedWrites(const Operation& reader, const History& history) {
  std::vector<const Operation*> writes;
  for (const Operation& write : history) {
    if (write.start > reader.end) break;
    if (write.fid != reader.fid || write.client == reader.client || !write.was_opened) continue;
    // A refused write is discarded before its close returns.
    if (write.HasEnded() && write.end < reader.start && !IsFaultError(write.code)) continue;
    const bool is_write = write.kind == OperationKind::kWrite || write.kind == OperationKind::kAppend;
    if (is_write && write.write_start <= reader.end && write.applied_at.value_or(kNoDeadline) >= reader.start)
      writes.push_back(&write);
  }
  return writes;
}

std::string FormatFid(Fid fid) { return fmt::format("{}:{}", GetShard(fid), fid - MakeFid(GetShard(fid), 0)); }

// Without an answer, the last lease on the old state still ends one lease duration after the change.
TimePoint Operation::GetVisibleTime(TimePoint apply_time, Duration lease_duration) const {
  return code == pb::OK ? end : apply_time + lease_duration + 10ms;
}

std::string Operation::ToString() const {
  std::string text = fmt::format("#{} client {} {}", id, client, kKindNames[static_cast<size_t>(kind)]);
  if (parent != 0) text += fmt::format(" {}/{}", FormatFid(parent), name);
  if (target_parent != 0) text += fmt::format(" to {}/{}", FormatFid(target_parent), target_name);
  if (is_unprivileged) text += " unprivileged";
  if (no_replace) text += " no_replace";
  if (fid != 0) text += " fid " + FormatFid(fid);
  if (mode != 0) text += fmt::format(" mode {:o}", mode);
  if (offset != 0 || !data.empty()) text += fmt::format(" offset {} length {}", offset, data.size());
  text += fmt::format(" [{}, {}]", FormatTime(start), FormatTime(end));
  if (applied_at) text += " applied at " + FormatTime(*applied_at);
  if (HasEnded()) text += " " + pb::ErrorCode_Name(code);
  if (attributes) {
    text +=
        fmt::format(" mode {:o} links {} size {}", attributes->mode(), attributes->link_count(), attributes->size());
  }
  for (const DirectoryPage::Entry& entry : page.entries)
    text += fmt::format(" {}={}", entry.name, FormatFid(entry.fid));
  return text;
}

}  // namespace firn::sim
