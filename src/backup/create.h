#pragma once

#include "backup/backup_directory.h"
#include "backup/context.h"

namespace firn::backup {

struct CreateOptions {
  uint64_t bytes_per_second = 128 * kMiB;  // Of uncompressed records, over all shards.
  size_t kept_count = 7;
};

struct CreateSummary {
  uint64_t number = 0;
  uint64_t file_count = 0;
  uint64_t directory_count = 0;
  uint64_t page_count = 0;
  uint64_t new_page_count = 0;
  uint64_t scanned_bytes = 0;
  uint64_t written_bytes = 0;
};

// Adds a backup to `directory`. It transfers only the pages that the previous backup lacks.
Task<Result<CreateSummary>> CreateBackup(Context& context, std::shared_ptr<BackupDirectory> directory,
                                         CreateOptions options);

// Fails with NOT_PERMITTED if `manifest` is of another cluster.
Status CheckClusterId(const Context& context, const BackupDirectory& directory, const pb::BackupManifest& manifest);

}  // namespace firn::backup
