#include "sim/cluster/content_model.h"

#include <sys/stat.h>

#include <algorithm>

#include "sim/cluster/violation.h"

namespace firn::sim {
namespace {

std::string ApplyChange(std::string content, const Operation& change) {
  const uint64_t offset = change.kind == OperationKind::kAppend ? content.size() : change.offset;
  if (change.kind == OperationKind::kTruncate || offset > content.size()) content.resize(offset);
  return content.replace(offset, change.data.size(), change.data);
}

// Close-to-open consistency lets a read that overlaps a change mix the versions, so each byte is checked by itself.
void CheckRead(const Operation& read, const std::vector<std::string>& candidates) {
  const auto get_range = [&read](std::string_view content) {
    return content.substr(std::min(read.offset, content.size()), read.limit);
  };
  const auto has_length = [&](std::string_view content) { return get_range(content).size() == read.data.size(); };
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

void ContentModel::Apply(const Operation& change) {
  std::string content = ApplyChange(GetLatest(change.fid), change);
  versions_[change.fid].push_back({&change, std::move(content)});
}

const std::string& ContentModel::GetLatest(Fid fid) const {
  static const std::string empty_content;
  const auto versions = versions_.find(fid);
  return versions == versions_.end() ? empty_content : versions->second.back().content;
}

std::vector<std::string> ContentModel::GetCandidates(Fid fid, const Operation& reader, const History& history,
                                                     Duration lease_duration) const {
  std::vector<std::string> candidates;
  bool is_superseded = false;
  if (const auto versions = versions_.find(fid); versions != versions_.end()) {
    for (auto version = versions->second.rbegin(); version != versions->second.rend() && !is_superseded; ++version) {
      if (*version->change->applied_at <= reader.end) candidates.push_back(version->content);
      is_superseded = version->change->GetVisibleTime(lease_duration) < reader.start;
    }
  }
  if (!is_superseded) candidates.emplace_back();

  // A client also sees its own uncommitted writes.
  const size_t committed_count = candidates.size();
  for (const Operation& write : history) {
    if (write.start > reader.end) break;
    if (write.fid != fid || write.client != reader.client || !write.was_opened || !IsContentChange(write.kind) ||
        write.end < reader.start) {
      continue;
    }
    for (size_t index = 0; index < committed_count; ++index)
      candidates.push_back(ApplyChange(candidates[index], write));
  }
  return candidates;
}

void ContentModel::CheckHistory(const History& history, Duration lease_duration) const {
  for (const Operation& operation : history) {
    if (operation.code != pb::OK) continue;
    if (operation.kind == OperationKind::kRead) {
      CheckRead(operation, GetCandidates(operation.fid, operation, history, lease_duration));
    }
    if (operation.attributes && S_ISREG(operation.attributes->mode())) {
      const auto candidates = GetCandidates(operation.fid, operation, history, lease_duration);
      if (std::ranges::count(candidates, operation.attributes->size(), &std::string::size) == 0) {
        ReportViolation("wrong size, expected {}: {}", candidates.front().size(), operation.ToString());
      }
    }
  }
}

}  // namespace firn::sim
