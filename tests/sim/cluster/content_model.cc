#include "sim/cluster/content_model.h"

#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "sim/cluster/violation.h"

namespace firn::sim {
namespace {

std::string ApplyChange(std::string content, const Operation& change) {
  const uint64_t offset = change.kind == OperationKind::kAppend ? content.size() : change.offset;
  if (change.kind == OperationKind::kTruncate || offset > content.size()) content.resize(offset);
  return content.replace(offset, change.data.size(), change.data);
}

bool ChangesByte(const Operation& change, uint64_t old_size, uint64_t offset) {
  const uint64_t begin = change.kind == OperationKind::kAppend ? old_size : change.offset;
  return offset >= begin && (change.kind == OperationKind::kTruncate || offset < begin + change.data.size());
}

// True if `call` must see `write`, even though another client may still buffer that.
bool FollowsForeignWrite(const Operation& call, const Operation& write) {
  return write.is_visible_before_close && !call.may_miss_buffered_writes && write.client != call.client &&
         write.written_at < call.start;
}

// A read that overlaps a change may mix the versions, so each byte is checked by itself.
void CheckRead(const Operation& read, const std::vector<std::string>& candidates) {
  const auto get_range = [&read](std::string_view content) {
    return content.substr(std::min(read.offset, content.size()), read.limit);
  };
  // A truncation between two calls can end the read at any multiple of read_size.
  const bool ends_between_calls = read.read_size != 0 && read.data.size() % read.read_size == 0;
  const auto has_length = [&](std::string_view content) {
    const size_t length = get_range(content).size();
    return length == read.data.size() || (ends_between_calls && length < read.data.size());
  };
  if (std::ranges::count(candidates, read.data, get_range) > 0) return;
  if (std::ranges::none_of(candidates, has_length)) {
    ReportViolation("wrong length, expected {}: {}", get_range(candidates.front()).size(), read.ToString());
  }
  for (size_t index = 0; index < read.data.size(); ++index) {
    const auto has_byte = [&](std::string_view content) {
      return index < get_range(content).size() && get_range(content)[index] == read.data[index];
    };
    if (std::ranges::none_of(candidates, has_byte)) {
      ReportViolation("wrong byte at offset {}: {}", read.offset + index, read.ToString());
    }
  }
}

}  // namespace

void ContentModel::AddFile(const Operation& creation, std::string content) {
  versions_[creation.fid].push_back({&creation, *creation.applied_at, std::move(content)});
}

// A buffered write precedes the changes that were applied between its return and its commit, and must keep their bytes.
// A write that waits for its commit overlaps those changes, so either order is right, and its commit names one.
std::string ContentModel::GetContentAfter(const Operation& change) {
  const bool is_ordered_at_start = change.written_at == kNoDeadline && change.precedes_other_changes;
  const TimePoint order_time = is_ordered_at_start ? change.write_start : change.written_at;
  std::vector<bool> is_replaced(change.data.size());
  uint64_t size = 0;
  for (const Version& version : versions_[change.fid]) {
    const uint64_t old_size = std::exchange(size, version.content.size());
    const Operation& other = *version.change;
    if (other.client == change.client || version.applied_at <= order_time) continue;
    if (change.applied_at && FollowsForeignWrite(other, change))
      ReportViolation("applied after the later change #{}: {}", other.id, change.ToString());
    for (size_t index = 0; index < is_replaced.size(); ++index) {
      if (change.kind == OperationKind::kAppend ? other.kind == OperationKind::kTruncate && other.offset == 0
                                                : ChangesByte(other, old_size, change.offset + index))
        is_replaced[index] = true;
    }
  }
  std::string content = GetLatest(change.fid);
  if (std::ranges::count(is_replaced, true) == 0) {
    content = ApplyChange(std::move(content), change);
  } else {
    for (size_t index = 0; index < is_replaced.size(); ++index) {
      if (is_replaced[index]) continue;
      content.resize(std::max(content.size(), change.offset + index + 1));
      content[change.offset + index] = change.data[index];
    }
  }
  return content;
}

void ContentModel::Apply(const Operation& change) {
  std::string content = GetContentAfter(change);
  versions_[change.fid].push_back({&change, *change.applied_at, std::move(content)});
}

const std::string& ContentModel::GetLatest(Fid fid) const {
  static const std::string empty_content;
  const auto versions = versions_.find(fid);
  return versions == versions_.end() || versions->second.empty() ? empty_content : versions->second.back().content;
}

std::vector<std::string> ContentModel::GetVersionsDuring(const Operation& reader, TimePoint start) const {
  std::vector<std::string> contents;
  if (const auto versions = versions_.find(reader.fid); versions != versions_.end()) {
    for (size_t index = versions->second.size(); index > 0; --index) {
      const Version& version = versions->second[index - 1];
      if (version.applied_at <= reader.end) contents.push_back(version.content);
      if (start == reader.start && FollowsForeignWrite(reader, *version.change)) {
        if (contents.empty())
          ReportViolation("missed the buffered write #{}: {}", version.change->id, reader.ToString());
        return contents;
      }
      if (version.change->GetVisibleTime(version.applied_at, lease_duration_) < start) return contents;
    }
  }
  contents.emplace_back();
  return contents;
}

// Attributes also show the client's own uncommitted writes, on top of any version since their open or the start of
// `reader`. A read commits them first, so it returns only committed versions.
std::vector<std::string> ContentModel::GetCandidates(const Operation& reader, const History& history) const {
  std::vector<std::string> candidates = GetVersionsDuring(reader, reader.start);
  for (const Operation* write : FindOwnUncommittedWrites(reader, history)) {
    for (std::string& base : GetVersionsDuring(reader, std::min(write->start, reader.start))) {
      candidates.push_back(ApplyChange(std::move(base), *write));
    }
  }
  return candidates;
}

// Whether the size is that of a current version with some of the buffered writes of other clients, among them each one
// that `reader` must see.
bool ContentModel::HasReportedSize(const Operation& reader, const History& history) const {
  std::vector<const Operation*> writes = FindForeignUncommittedWrites(reader, history);
  if (writes.empty()) return false;
  std::ranges::sort(writes, {}, [](const Operation* write) { return std::pair(write->write_start, write->id); });
  const auto is_reachable = [&](uint64_t base_size, TimePoint base_time) {
    std::set<uint64_t> sizes = {base_size};
    for (const Operation* write : writes) {
      if (write->applied_at && *write->applied_at <= base_time) continue;
      for (const uint64_t size : FollowsForeignWrite(reader, *write) ? std::exchange(sizes, {}) : sizes) {
        sizes.insert(
            std::max(size, (write->kind == OperationKind::kAppend ? size : write->offset) + write->data.size()));
      }
      // No write lowers a size. With the larger ones, the set would double for each append.
      sizes.erase(sizes.upper_bound(reader.attributes->size()), sizes.end());
    }
    return sizes.contains(reader.attributes->size());
  };
  // A file has no version if its only writer has died before its commit.
  const auto versions = versions_.find(reader.fid);
  for (size_t index = versions == versions_.end() ? 0 : versions->second.size(); index > 0; --index) {
    const Version& version = versions->second[index - 1];
    if (version.applied_at <= reader.end && is_reachable(version.content.size(), version.applied_at)) return true;
    if (version.change->GetVisibleTime(version.applied_at, lease_duration_) < reader.start) return false;
  }
  return is_reachable(0, TimePoint());
}

void ContentModel::CheckHistory(const History& history) const {
  for (const Operation& operation : history) {
    if (operation.code != pb::OK) continue;
    if (operation.kind == OperationKind::kRead) {
      CheckRead(operation, GetVersionsDuring(operation, operation.start));
    }
    if (operation.attributes && S_ISREG(operation.attributes->mode()) && !HasReportedSize(operation, history)) {
      const auto candidates = GetCandidates(operation, history);
      if (std::ranges::count(candidates, operation.attributes->size(), &std::string::size) == 0) {
        ReportViolation("wrong size, expected {}: {}", candidates.front().size(), operation.ToString());
      }
    }
  }
}

}  // namespace firn::sim
