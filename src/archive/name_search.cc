#include "archive/name_search.h"

#include <algorithm>

#include "archive/copy_descriptor.h"
#include "common/partitions.h"

namespace firn {

void NameSearch::AddFile(Fid directory, Fid fid) {
  if (directory != 0) fids_by_directory_[directory].insert(fid);
}

Task<Status> NameSearch::Run(ShardRouter& router, TimePoint deadline) {
  std::map<ShardId, Status> failures;
  for (const auto& [directory, fids] : fids_by_directory_) {
    if (failures.contains(GetShard(directory))) continue;
    Status status = co_await SearchDirectory(router, deadline, directory, fids);
    if (!status.ok()) failures[GetShard(directory)] = std::move(status);
  }
  co_return failures.empty() ? Status() : failures.begin()->second;
}

std::string NameSearch::GetName(Fid fid) const {
  const auto name = names_.lower_bound({fid, 0});
  return name != names_.end() && name->first.first == fid ? name->second : std::string();
}

std::string NameSearch::GetName(Fid directory, Fid fid) const {
  const auto name = names_.find({fid, directory});
  return name != names_.end() ? name->second : std::string();
}

Task<Status> NameSearch::SearchDirectory(ShardRouter& router, TimePoint deadline, Fid directory, std::set<Fid> fids) {
  pb::SearchDirectoryRequest request;
  request.set_directory(directory);
  std::vector<Fid> remaining_partitions;
  do {
    request.mutable_fids()->Assign(fids.begin(), fids.end());
    const Result<pb::SearchDirectoryResponse> page =
        co_await router.Call(GetShard(request.directory()), methods::kSearchDirectory, request,
                             std::min(deadline, GetNow() + kRequestTimeout));
    FIRN_CO_RETURN_IF_ERROR(page);
    for (const pb::DirectoryEntry& entry : page->entries()) {
      names_.try_emplace({entry.fid(), directory}, entry.name());
      fids.erase(entry.fid());
    }
    request.set_after_name(page->last_name());
    if (!request.after_name().empty()) continue;
    if (request.directory() == directory) remaining_partitions = ListHiddenPartitions(directory, page->partitions());
    if (remaining_partitions.empty()) break;
    request.set_directory(remaining_partitions.back());
    remaining_partitions.pop_back();
  } while (!fids.empty());
  co_return Status();
}

}  // namespace firn
