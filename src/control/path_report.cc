#include "control/path_report.h"

#include "admin/path_resolver.h"
#include "common/permissions.h"

namespace firn {
namespace {

// The caller must be able to search each directory. FIDs are easy to guess, so a name in a directory that the caller
// cannot list is shown only to the owner of that entry or of the file.
bool IsVisible(const Caller& caller, const ResolvedPath& path) {
  const auto is_owned = [&](const pb::Attributes& inode) { return IsOwnerOrSuperuser(caller.GetCredentials(), inode); };
  for (size_t index = 0; index + 1 < path.chain.size(); ++index) {
    const bool needs_listing = !is_owned(path.chain.back()) && !is_owned(path.chain[index + 1]);
    if (!caller.HasAccess(path.chain[index], kExecuteAccess)) return false;
    if (needs_listing && !caller.HasAccess(path.chain[index], kReadAccess)) return false;
  }
  return true;
}

}  // namespace

Task<> ReportPaths(Client& client, Caller caller, pb::PathQuery query, JobOutput& output) {
  const std::map<Fid, ResolvedFile> files =
      co_await ResolvePaths(client.GetRouter(), {query.fids().begin(), query.fids().end()});
  for (const Fid fid : query.fids()) {
    co_await output.WaitForSpace();
    const ResolvedFile& file = files.at(fid);
    pb::JobEvent event;
    pb::FilePaths& answer = *event.mutable_file_paths();
    answer.set_fid(fid);
    answer.set_error(file.status.code());
    answer.set_error_message(file.status.message());
    for (const ResolvedPath& path : file.paths) {
      if (IsVisible(caller, path)) answer.add_paths(path.path);
    }
    if (answer.paths().empty() && !file.paths.empty()) {
      answer.set_error(pb::ACCESS_DENIED);
    } else {
      answer.set_name_count(file.name_count);
      answer.set_hidden_count(file.paths.size() - answer.paths_size());
    }
    output.AddEvent(event);
  }
}

}  // namespace firn
