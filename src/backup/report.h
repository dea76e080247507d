#pragma once

#include <string>

#include "backup/context.h"
#include "proto/recovery.pb.h"

namespace firn::backup {

// Receives what a restore finds. All calls come before the first shard serves again.
class Report {
 public:
  virtual ~Report() = default;

  // `number` is 0 if there is no backup.
  virtual void AddBackup(uint64_t number, WallTime time) = 0;
  // `path` is the file's in the backup or in its copy's header, and empty if that directory is unknown.
  // `lost_found_path` is empty unless the file is there now.
  virtual void AddFile(const pb::RecoveryFinding& finding, const std::string& path,
                       const std::string& lost_found_path) = 0;
  // No node has a readable header of this object, which is newer than the backup.
  virtual void AddUnreadableObject(const pb::ArchiveObject& object) = 0;
  // The file was imported after the backup, and an imported copy has no header.
  virtual void AddImportedFile() = 0;
  // `file_count` files are deleted in the backup and still have a copy. The lost history may have undeleted any of
  // them.
  virtual void AddDeletedFiles(uint64_t file_count) = 0;
  // An error stops the restore while the shards still have their findings.
  virtual Status Finish() = 0;
};

}  // namespace firn::backup
