#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/import/manifest.h"
#include "cluster/import_methods.h"
#include "cluster/shard_router.h"

// How an import knows the lines that an earlier one has applied, whatever has become of their paths. The hashes are
// part of the stored format. See journal/repeated-imports.md.
namespace firn {

// The shard on which an import creates the directory `path`, and which has the records of its lines.
ShardId GetImportShard(const ClusterConfig& config, std::string_view path);

class LineRecords {
 public:
  LineRecords(ShardRouter& router, const ClusterConfig& config, Duration timeout)
      : router_(router), config_(config), timeout_(timeout) {}

  // Gives each line of `batch` its hashes, and sets only_compares in those that have a record.
  Task<Status> MarkRecordedLines(ManifestBatch& batch);
  // Records those `lines` of `batch` that have a hash.
  Task<Status> RecordLines(const ManifestBatch& batch, std::vector<const pb::Import::File*> lines);
  // Records the directory's own line of `batch`, if it has a hash, with its owner and mode.
  Task<Status> RecordOwner(const ManifestBatch& batch);
  // The owner and mode that a line has last given the directory `path`.
  Task<Result<std::optional<pb::Import::File>>> FindOwner(std::string path);

 private:
  template <typename Response>
  Task<Result<Response>> CallShard(std::string_view directory, Method<pb::ImportedLines, Response> method,
                                   pb::ImportedLines request);

  ShardRouter& router_;
  const ClusterConfig& config_;
  const Duration timeout_;
};

}  // namespace firn
