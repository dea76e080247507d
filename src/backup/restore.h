#pragma once

#include <optional>

#include "backup/backup_directory.h"
#include "backup/report.h"

namespace firn::backup {

// Rebuilds the empty shards from the backup `number`, the latest by default, and from the archive's volumes. An empty
// `directory` means that there is no backup. Nothing changes if the backup is damaged or foreign, or if a shard has
// metadata. After any other error, a second call continues the work.
Task<Status> RestoreBackup(Context& context, std::shared_ptr<const BackupDirectory> directory,
                           std::optional<uint64_t> number, Report& report);

}  // namespace firn::backup
