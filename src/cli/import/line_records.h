#pragma once

#include <string_view>
#include <vector>

#include "cli/import/manifest.h"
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

 private:
  ShardRouter& router_;
  const ClusterConfig& config_;
  const Duration timeout_;
};

}  // namespace firn
