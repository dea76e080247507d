#include "sim/mount/file_history.h"

#include <span>

#include <fmt/ranges.h>

#include "sim/cluster/violation.h"

namespace firn::sim {

std::string FileHistory::MakeBlock(uint32_t stamp) {
  std::string block(kBlockSize, stamp == 0 ? '\0' : '.');
  if (stamp != 0) fmt::format_to(block.begin(), "{}", stamp);
  return block;
}

bool FileHistory::HasVersion(size_t first_index, FunctionRef<bool(const Version&)> matches) const {
  return std::ranges::any_of(std::span(versions_).subspan(first_index), matches);
}

void FileHistory::EndChange(const KernelModel* writer, Duration announcement_deadline) {
  completed_index_ = versions_.size() - 1;
  versions_.back().writer = writer;
  versions_.back().announcement_deadline = announcement_deadline;
}

size_t FileHistory::GetAnnouncedIndex(const KernelModel* reader, uint64_t block, Duration uptime) const {
  const auto find_stamp = [&](size_t index) {
    const std::vector<uint32_t>& stamps = versions_[index].stamps;
    return block < stamps.size() ? std::optional(stamps[block]) : std::nullopt;
  };
  size_t index = completed_index_;
  for (; index > 0; --index) {
    const Version& version = versions_[index];
    const bool is_announced = version.writer == reader || uptime >= version.announcement_deadline;
    if (is_announced && find_stamp(index) != find_stamp(index - 1)) break;
  }
  // The versions after `index` may have left the block unchanged.
  while (index < completed_index_ && find_stamp(index + 1) == find_stamp(index)) ++index;
  return index;
}

void FileHistory::CheckStatus(size_t first_index, std::string_view call, mode_t mode, uint64_t size) const {
  const Version& expected = versions_[first_index];
  if (!HasVersion(first_index, [&](const Version& version) { return version.mode == mode; }))
    ReportViolation("{} shows the stale mode {:o}, expected {:o}", call, mode, expected.mode);
  if (!IsDirectory() &&
      !HasVersion(first_index, [&](const Version& version) { return version.stamps.size() * kBlockSize == size; })) {
    ReportViolation("{} shows the stale size {}, expected {}", call, size, expected.stamps.size() * kBlockSize);
  }
}

// As on a local disk, a read beside a truncation can return zeros for the removed bytes.
void FileHistory::CheckBlock(size_t first_index, std::string_view call, uint64_t block, std::string_view data) const {
  const auto has_data = [&](const Version& version) {
    if (block < version.stamps.size()) return data == MakeBlock(version.stamps[block]);
    return data.empty() || (&version != &versions_[first_index] && data == MakeBlock(0));
  };
  if (HasVersion(first_index, has_data)) return;
  ReportViolation("{} shows {} stale bytes '{}' in block {}, expected [{}] or one of {} later versions", call,
                  data.size(), data.substr(0, data.find_first_not_of("0123456789")), block,
                  fmt::join(versions_[first_index].stamps, " "), versions_.size() - first_index - 1);
}

}  // namespace firn::sim
