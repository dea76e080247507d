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

void ContentModel::Apply(const Operation& change) {
  std::string content = ApplyChange(GetLatest(change.fid), change);
  versions_[change.fid].push_back({&change, *change.applied_at, std::move(content)});
}

const std::string& ContentModel::GetLatest(Fid fid) const {
  static const std::string empty_content;
  const auto versions = versions_.find(fid);
  return versions == versions_.end() ? empty_content : versions->second.back().content;
}

std::vector<std::string> ContentModel::GetVersionsDuring(Fid fid, TimePoint start, TimePoint end) const {
  std::vector<std::string> contents;
  if (const auto versions = versions_.find(fid); versions != versions_.end()) {
    for (size_t index = versions->second.size(); index > 0; --index) {
      const Version& version = versions->second[index - 1];
      if (version.applied_at <= end) contents.push_back(version.content);
      if (version.change->GetVisibleTime(version.applied_at, lease_duration_) < start) return contents;
    }
  }
  contents.emplace_back();
  return contents;
}

// Attributes also show the client's own uncommitted writes, on top of any version since their open or the start of
// `reader`. A read commits them first, so it returns only committed versions.
std::vector<std::string> ContentModel::GetCandidates(const Operation& reader, const History& history) const {
  std::vector<std::string> candidates = GetVersionsDuring(reader.fid, reader.start, reader.end);
  for (const Operation* write : FindOwnUncommittedWrites(reader, history)) {
    for (std::string& base : GetVersionsDuring(reader.fid, std::min(write->start, reader.start), reader.end)) {
      candidates.push_back(ApplyChange(std::move(base), *write));
    }
  }
  return candidates;
}

void ContentModel::CheckHistory(const History& history) const {
  for (const Operation& operation : history) {
    if (operation.code != pb::OK) continue;
    if (operation.kind == OperationKind::kRead) {
      CheckRead(operation, GetVersionsDuring(operation.fid, operation.start, operation.end));
    }
    if (operation.attributes && S_ISREG(operation.attributes->mode())) {
      const auto candidates = GetCandidates(operation, history);
      if (std::ranges::count(candidates, operation.attributes->size(), &std::string::size) == 0) {
        ReportViolation("wrong size, expected {}: {}", candidates.front().size(), operation.ToString());
      }
    }
  }
}

}  // namespace firn::sim
