#include "client/partition_writer.h"

#include <sys/stat.h>

#include <map>
#include <numeric>

#include "client/project_refresh.h"

namespace firn {
namespace {

// Turns a change of one inode into an UpdateDirectory. Returns the directory that `mutation` changes as a whole, or 0.
Fid ConvertMutation(pb::Mutation& mutation) {
  pb::UpdateDirectory update;
  if (mutation.has_set_attributes()) {
    update.set_fid(mutation.set_attributes().fid());
    *update.mutable_set_attributes() = mutation.set_attributes();
  } else if (mutation.has_set_xattr()) {
    update.set_fid(mutation.set_xattr().fid());
    *update.mutable_set_acl() = mutation.set_xattr();
  }
  if (update.fid() != 0) *mutation.mutable_update_directory() = std::move(update);
  const pb::Rename& rename = mutation.rename();
  // Such a rename removes nothing, so it was refused for the split of a parent.
  if (mutation.has_rename() && (rename.no_replace() || rename.target().fid() == rename.source().fid())) return 0;
  const pb::DirectoryEntry& removed = mutation.has_remove() ? mutation.remove().entry() : rename.target();
  return S_ISDIR(removed.type()) ? removed.fid() : mutation.update_directory().fid();
}

ErrorCode GetCode(const Status& result) { return result.code(); }
ErrorCode GetCode(const pb::ItemResult& result) { return result.error(); }
void SetCode(Status& result, ErrorCode code) { result = code; }
void SetCode(pb::ItemResult& result, ErrorCode code) { result.set_error(code); }

const std::string& GetName(const pb::Undelete& item) { return item.id().name(); }
const std::string& GetName(const auto& item) { return item.name(); }

// Calls `send_batch` with each partition of `directory` and its `items`, and returns their results in the same order.
template <typename ItemResult, typename Items, typename SendBatch>
Task<std::vector<ItemResult>> RouteItems(DirectoryLayouts& layouts, Fid directory, const Items& items, Duration timeout,
                                         SendBatch send_batch) {
  std::vector<ItemResult> results(items.size());
  std::vector<int> pending_indexes(items.size());
  std::iota(pending_indexes.begin(), pending_indexes.end(), 0);
  TimePoint deadline;
  for (int refusal_count = 0;; ++refusal_count) {
    std::map<Fid, std::vector<int>> indexes_by_partition;
    for (const int index : std::exchange(pending_indexes, {}))
      indexes_by_partition[layouts.GetOwner(directory, GetName(items[index]))].push_back(index);
    std::vector<Task<std::vector<ItemResult>>> batches;
    for (const auto& [partition, indexes] : indexes_by_partition) {
      std::vector<typename Items::value_type> batch;
      batch.reserve(indexes.size());
      for (const int index : indexes) batch.push_back(items[index]);
      batches.push_back(send_batch(partition, std::move(batch)));
    }
    std::vector<std::vector<ItemResult>> batch_results = co_await WhenAll(std::move(batches));
    for (auto batch = batch_results.begin(); const auto& [partition, indexes] : indexes_by_partition) {
      for (auto result = (batch++)->begin(); const int index : indexes) {
        results[index] = std::move(*result++);
        if (GetCode(results[index]) == pb::WRONG_PARTITION) pending_indexes.push_back(index);
      }
    }
    if (pending_indexes.empty()) co_return results;
    if (refusal_count == 0) deadline = GetNow() + timeout;
    if (const Status status = co_await layouts.PrepareRetry({directory}, refusal_count, deadline); !status.ok()) {
      for (const int index : pending_indexes) SetCode(results[index], status.code());
      co_return results;
    }
  }
}

}  // namespace

Task<Result<pb::MutateResponse>> MutateAllPartitions(SessionPool& sessions, const Caller& caller, pb::Mutation mutation,
                                                     TimePoint deadline) {
  pb::GetInodeRequest request;
  request.set_fid(ConvertMutation(mutation));
  request.set_needs_only_permissions(true);
  if (request.fid() == 0) co_return pb::WRONG_PARTITION;
  while (true) {
    const auto inode = co_await sessions.GetSession(request.fid()).Read(methods::kGetInode, request, deadline);
    if (!inode.ok() && (inode.code() != pb::STALE || mutation.has_update_directory())) co_return inode.status();
    if (!inode.ok() || !inode->attributes().has_partitions()) {
      if (!mutation.has_update_directory()) co_return pb::WRONG_PARTITION;
      co_return Status(pb::UNAVAILABLE, "the restore of a backup has undone the split of the directory");
    }
    *mutation.mutable_partitions() = inode->attributes().partitions();
    Result<pb::MutateResponse> response = co_await sessions.Mutate(caller, mutation, deadline);
    // An update is refused if the directory has just been removed, which the next read shows.
    if (response.code() != pb::WRONG_PARTITION || !mutation.has_update_directory()) co_return response;
  }
}

Task<std::vector<Status>> PartitionWriter::RemoveBatch(const Caller& caller, Fid parent,
                                                       std::vector<pb::DirectoryEntry> entries) {
  co_return co_await RouteItems<Status>(layouts_, parent, entries, caller.timeout,
                                        [&](Fid partition, std::vector<pb::DirectoryEntry> batch) {
                                          return writer_.RemoveBatch(caller, partition, std::move(batch));
                                        });
}

Task<std::vector<pb::ItemResult>> PartitionWriter::Undelete(const Caller& caller, std::vector<pb::Undelete> requests,
                                                            bool keeps_parent_mtime) {
  co_return co_await RouteItems<pb::ItemResult>(layouts_, requests.empty() ? 0 : requests.front().parent(), requests,
                                                caller.timeout, [&](Fid partition, std::vector<pb::Undelete> batch) {
                                                  for (pb::Undelete& item : batch) item.set_parent(partition);
                                                  return writer_.Undelete(caller, std::move(batch), keeps_parent_mtime);
                                                });
}

Task<Result<std::vector<pb::ItemResult>>> PartitionWriter::ImportFiles(const Caller& caller,
                                                                       const pb::Import& request) {
  if (request.files().empty()) co_return pb::INVALID_ARGUMENT;
  Status failure;
  std::vector<pb::ItemResult> results =
      co_await RouteItems<pb::ItemResult>(layouts_, request.parent(), request.files(), caller.timeout,
                                          [&](Fid partition, std::vector<pb::Import::File> batch) {
                                            return ImportIntoPartition(caller, partition, std::move(batch), failure);
                                          });
  FIRN_CO_RETURN_IF_ERROR(failure);
  if (std::ranges::count(results, pb::UNAVAILABLE, &pb::ItemResult::error) != 0) co_return pb::UNAVAILABLE;
  co_return results;
}

Task<std::vector<pb::ItemResult>> PartitionWriter::ImportIntoPartition(const Caller& caller, Fid partition,
                                                                       std::vector<pb::Import::File> files,
                                                                       Status& failure) {
  pb::Mutation mutation;
  mutation.mutable_import_files()->set_parent(partition);
  for (pb::Import::File& file : files) *mutation.mutable_import_files()->add_files() = std::move(file);
  Result<pb::MutateResponse> response =
      co_await sessions_.Mutate(caller, std::move(mutation), GetNow() + caller.timeout);
  if (response.ok() && std::cmp_not_equal(response->items_size(), files.size()))
    response = Status(pb::IO_ERROR, "the number of results is wrong");
  if (response.ok()) co_return std::vector(response->items().begin(), response->items().end());
  if (response.code() != pb::WRONG_PARTITION) failure = response.status();
  pb::ItemResult refusal;
  refusal.set_error(response.code());
  co_return std::vector(files.size(), refusal);
}

Task<std::vector<pb::ItemResult>> PartitionWriter::ChangeFlags(const Caller& caller, std::vector<pb::HsmFile> files) {
  std::vector<pb::ItemResult> results = co_await writer_.RequestHsm(caller, pb::HSM_CHANGE_FLAGS, files);
  for (size_t index = 0; index < files.size(); ++index) {
    if (results[index].error() != pb::WRONG_PARTITION) continue;
    pb::Mutation mutation;
    mutation.mutable_update_directory()->set_fid(files[index].fid());
    *mutation.mutable_update_directory()->mutable_change_flags() = files[index];
    results[index].set_error(
        (co_await MutateAllPartitions(sessions_, caller, std::move(mutation), GetNow() + caller.timeout)).code());
  }
  co_return results;
}

Task<> PartitionWriter::RefreshProjects(const pb::Attributes& directory, TimePoint deadline) {
  std::vector<Task<Result<Fid>>> refreshes;
  for (const Fid partition : ListHiddenPartitions(directory.fid(), directory.partitions()))
    refreshes.push_back(RefreshProject(sessions_.GetRouter(), partition, deadline));
  co_await WhenAll(std::move(refreshes));
}

}  // namespace firn
