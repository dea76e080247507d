#pragma once

#include <map>
#include <string>

#include "client/file_context.h"

namespace firn {

// Restores the next files of a directory whose released files are read in the order of their names, while their volume
// is mounted anyway.
class RestorePrefetcher {
 public:
  explicit RestorePrefetcher(FileContext& context) : context_(context) {}

  // A read of `file` has had to request its restore.
  void HandleMiss(const pb::HsmFile& file, const pb::Credentials& reader);

 private:
  Task<> Prefetch(pb::HsmFile file, std::string previous_name, pb::Credentials reader);

  FileContext& context_;
  std::map<Fid, std::string> last_names_;  // By directory.
  TaskScope tasks_;
};

}  // namespace firn
