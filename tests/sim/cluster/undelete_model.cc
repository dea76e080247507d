#include "sim/cluster/undelete_model.h"

#include <sys/stat.h>

#include "sim/cluster/violation.h"

namespace firn::sim {

void UndeleteModel::AddFile(const pb::Attributes& before) {
  files_[before.fid()] = {before, contents_.GetLatest(before.fid()), contents_.GetVersionCount(before.fid())};
}

Fid UndeleteModel::FindLastSuccessor(Fid fid) const {
  for (auto file = files_.find(fid); file != files_.end() && file->second.successor != 0; file = files_.find(fid)) {
    fid = file->second.successor;
  }
  return fid;
}

void UndeleteModel::Apply(Operation& operation) {
  const auto file = files_.find(FindLastSuccessor(operation.deletion.fid()));
  if (file == files_.end() || !used_names_.emplace(MakeNameKey(operation.deletion), operation.fid).second) {
    ReportViolation("undeleted a file that exists, or one name twice: {}", operation.ToString());
  }
  if (file->second.attributes.is_dirty()) ReportViolation("undeleted an outdated file: {}", operation.ToString());
  file->second.successor = operation.fid;
  operation.mode = file->second.attributes.mode() & ALLPERMS;
  contents_.AddFile(operation, file->second.content);
}

bool UndeleteModel::ExplainsError(const Operation& operation, ErrorCode code, TimePoint now) const {
  if (code == pb::ENTRY_CHANGED) return true;  // Also the intent of an undelete that is going to abort causes it.
  const NameKey name = MakeNameKey(operation.deletion);
  // A server's clock runs at most 0.1% fast.
  if (code == pb::NOT_FOUND)
    return used_names_.contains(name) || now - deletion_times_.at(name) >= purge_delay_ * 0.999;
  if (code != pb::NOT_ARCHIVED) return false;
  // The file may have been undeleted, changed and deleted again under another name.
  for (auto file = files_.find(operation.deletion.fid()); file != files_.end();
       file = files_.find(file->second.successor)) {
    const pb::Attributes& attributes = file->second.attributes;
    if (attributes.is_dirty() || (attributes.size() != 0 && !attributes.is_archived())) return true;
    if (contents_.GetVersionCount(file->first) != file->second.version_count) return true;
  }
  return false;
}

}  // namespace firn::sim
