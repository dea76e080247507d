#include "cli/import/line_records.h"

#include <set>

#include "common/checksum.h"
#include "common/coding.h"

namespace firn {
namespace {

enum class LineKind : uint8_t { kFile, kDirectory, kSymbolicLink, kHardLink };

void AppendString(std::string& output, std::string_view text) {
  AppendBigEndian(output, static_cast<uint32_t>(text.size()));
  output += text;
}

// Of all fields but the atime, which differs between two manifests of the same archive. Never 0.
uint64_t HashLine(LineKind kind, const pb::Import::File& file, std::string_view link_target) {
  std::string bytes(1, static_cast<char>(kind));
  AppendString(bytes, file.name());
  AppendString(bytes, link_target);
  for (const uint32_t field : {file.uid(), file.gid(), file.mode()}) AppendBigEndian(bytes, field);
  for (const uint64_t field : {file.size(), static_cast<uint64_t>(file.mtime()), file.checksum()})
    AppendBigEndian(bytes, field);
  for (const pb::ArchiveLocation& location : file.locations()) {
    AppendBigEndian(bytes, location.node());
    for (const uint64_t field : {location.volume(), location.offset()}) AppendBigEndian(bytes, field);
    AppendString(bytes, location.site_object().key());
    AppendString(bytes, location.site_object().digest());
  }
  return std::max<uint64_t>(ComputeHash(bytes), 1);
}

}  // namespace

ShardId GetImportShard(const ClusterConfig& config, std::string_view path) {
  return kFirstShard + ComputeHash(path) % config.shard_count;
}

template <typename Response>
Task<Result<Response>> LineRecords::CallShard(std::string_view directory, Method<pb::ImportedLines, Response> method,
                                              pb::ImportedLines request) {
  request.set_directory_hash(ComputeHash(directory));
  co_return co_await router_.Call(GetImportShard(config_, directory), method, request, GetNow() + timeout_);
}

Task<Status> LineRecords::MarkRecordedLines(ManifestBatch& batch) {
  pb::ImportedLines request;
  const uint64_t directory_hash = ComputeHash(batch.directory);
  std::vector<pb::Import::File*> lines;
  const auto add_line = [&](LineKind kind, pb::Import::File& file, std::string_view link_target) {
    file.set_directory_hash(directory_hash);
    file.set_line_hash(HashLine(kind, file, link_target));
    request.add_line_hashes(file.line_hash());
    lines.push_back(&file);
  };
  if (batch.owner) add_line(LineKind::kDirectory, *batch.owner, {});
  if (batch.link)
    add_line(batch.link->is_symbolic ? LineKind::kSymbolicLink : LineKind::kHardLink, batch.link->file,
             batch.link->target);
  for (pb::Import::File& file : *batch.request.mutable_files()) add_line(LineKind::kFile, file, {});
  const Result<pb::ImportedLines> response = co_await CallShard(batch.directory, methods::kFindImportedLines, request);
  FIRN_CO_RETURN_IF_ERROR(response);
  const std::set<uint64_t> recorded_hashes(response->line_hashes().begin(), response->line_hashes().end());
  for (pb::Import::File* line : lines) line->set_only_compares(recorded_hashes.contains(line->line_hash()));
  co_return Status();
}

Task<Status> LineRecords::RecordLines(const ManifestBatch& batch, std::vector<const pb::Import::File*> lines) {
  pb::ImportedLines request;
  for (const pb::Import::File* line : lines) {
    if (line->line_hash() != 0 && !line->only_compares()) request.add_line_hashes(line->line_hash());
  }
  if (request.line_hashes().empty()) co_return Status();
  co_return (co_await CallShard(batch.directory, methods::kRecordImportedLines, request)).status();
}

Task<Status> LineRecords::RecordOwner(const ManifestBatch& batch) {
  if (batch.owner->line_hash() == 0) co_return Status();
  pb::ImportedLines request;
  request.add_line_hashes(batch.owner->line_hash());
  request.mutable_owner()->set_uid(batch.owner->uid());
  request.mutable_owner()->set_gid(batch.owner->gid());
  request.mutable_owner()->set_mode(batch.owner->mode());
  co_return (co_await CallShard(batch.directory, methods::kRecordImportedLines, request)).status();
}

Task<Result<std::optional<pb::Import::File>>> LineRecords::FindOwner(std::string path) {
  const Result<pb::ImportedLines> response = co_await CallShard(path, methods::kFindImportedLines, {});
  FIRN_CO_RETURN_IF_ERROR(response);
  co_return response->has_owner() ? std::optional(response->owner()) : std::nullopt;
}

}  // namespace firn
