#include "client/namespace_writer.h"

#include <sys/stat.h>

#include "client/project_refresh.h"
#include "common/permissions.h"

namespace firn {
namespace {

constexpr uint32_t kModifyAccess = kWriteAccess | kExecuteAccess;

// A shard applies a batch in one step, during which it answers nothing else.
constexpr size_t kItemsPerMutation = 128;
constexpr size_t kMaxConcurrentTransactions = 16;

std::span<const size_t> GetBatch(const std::vector<size_t>& indexes, size_t start) {
  return std::span(indexes).subspan(start, std::min(kItemsPerMutation, indexes.size() - start));
}

bool IsExpected(const Caller& caller, const pb::DirectoryEntry& removed_entry) {
  return caller.expected_inode == 0 || caller.expected_inode == removed_entry.fid();
}

// Only a request without a session gets the directories of a file.
Task<Result<pb::GetInodeResponse>> FetchParents(ShardRouter& router, Fid fid, TimePoint deadline) {
  pb::GetInodeRequest request;
  request.set_fid(fid);
  co_return co_await router.Call(GetShard(fid), methods::kGetInode, request, deadline);
}

}  // namespace

Task<Result<pb::MutateResponse>> NamespaceWriter::Create(const Caller& caller, pb::Create create, TimePoint deadline) {
  const Fid parent = create.parent();
  pb::DirectoryEntry entry;
  entry.set_name(create.name());
  entry.set_type(create.mode() & S_IFMT);
  if (S_ISDIR(entry.type()) && create.directory_shard() == 0)
    create.set_directory_shard(placement_.ChooseShard(parent, caller.thread_id));
  sessions_.PrepareCredentials(caller, parent, kModifyAccess);
  if ((create.mode() & S_ISGID) != 0) caller.LoadGroups();
  create.set_umask(caller.umask);

  pb::Mutation mutation;
  *mutation.mutable_create() = std::move(create);
  Task<Result<pb::MutateResponse>> creation = S_ISDIR(entry.type())
                                                  ? CreateAcrossShards(caller, std::move(mutation), deadline)
                                                  : sessions_.Mutate(caller, std::move(mutation), deadline);
  Result<pb::MutateResponse> response = co_await creation;
  if (!response.ok()) co_return response;
  entry.set_fid(response->attributes().fid());
  sessions_.GetCache(parent).StoreHint(parent, entry);
  if (!S_ISDIR(entry.type())) co_return response;
  placement_.RecordDirectory(parent, entry.fid());
  sessions_.GetCache(entry.fid()).GetSubscriptions().RecordOwnDirectory(entry.fid());
  co_return response;
}

Task<Result<pb::MutateResponse>> NamespaceWriter::CreateAcrossShards(const Caller& caller, pb::Mutation mutation,
                                                                     TimePoint deadline) {
  while (true) {
    Result<pb::MutateResponse> response = co_await sessions_.Mutate(caller, mutation, deadline);
    if (response.code() != pb::CROSS_PROJECT) co_return response;
  }
}

Task<Result<pb::Attributes>> NamespaceWriter::Link(const Caller& caller, Fid fid, Fid parent, std::string_view name,
                                                   TimePoint deadline, bool keeps_parent_mtime, bool is_undelete) {
  const Result<InodeInfo> inode = co_await reader_.GetInode(fid, pb::LEASE_PERM, deadline);
  FIRN_CO_RETURN_IF_ERROR(inode);
  pb::Mutation mutation;
  mutation.set_keeps_parent_mtime(keeps_parent_mtime);
  pb::Link& link = *mutation.mutable_link();
  link.set_parent(parent);
  link.set_name(name.data(), name.size());
  link.set_fid(fid);
  link.set_type(inode->attributes.mode() & S_IFMT);
  sessions_.PrepareCredentials(caller, parent, kModifyAccess);
  Result<pb::MutateResponse> response = co_await sessions_.Mutate(caller, mutation, deadline);
  while (response.code() == pb::CROSS_PROJECT) {
    FIRN_CO_RETURN_IF_ERROR(co_await UpdateNameProject(link, deadline));
    if (link.joins_project() && !is_undelete) break;
    response = co_await sessions_.Mutate(caller, mutation, deadline);
  }
  FIRN_CO_RETURN_IF_ERROR(response);
  co_return std::move(*response->mutable_attributes());
}

Task<Status> NamespaceWriter::UpdateNameProject(pb::Link& link, TimePoint deadline) {
  const Result<pb::GetInodeResponse> file = co_await FetchParents(sessions_.GetRouter(), link.fid(), deadline);
  FIRN_CO_RETURN_IF_ERROR(file);
  const Result<Fid> project = co_await RefreshProject(sessions_.GetRouter(), link.parent(), deadline);
  FIRN_CO_RETURN_IF_ERROR(project);
  link.set_name_project(*project);
  link.set_joins_project(false);
  for (const Fid directory : file->parents()) {
    if (directory == link.parent()) co_return Status();
    const Result<Fid> source = co_await RefreshProject(sessions_.GetRouter(), directory, deadline);
    if (source.code() != pb::STALE) FIRN_CO_RETURN_IF_ERROR(source);
    if (source.ok() && *source == *project) co_return Status();
  }
  link.set_joins_project(true);
  co_return Status();
}

bool NamespaceWriter::FillFromHint(Fid parent, pb::DirectoryEntry& entry) {
  const LeaseCache::Name* hint = sessions_.GetCache(parent).FindHint(parent, entry.name());
  if (hint == nullptr || hint->fid == 0) return false;
  entry.set_fid(hint->fid);
  entry.set_type(hint->type);
  return true;
}

Task<Status> NamespaceWriter::FillFromLookup(const Caller& caller, Fid parent, pb::DirectoryEntry& entry,
                                             TimePoint deadline) {
  Result<pb::DirectoryEntry> current = co_await reader_.FetchEntry(caller, parent, entry.name(), deadline);
  FIRN_CO_RETURN_IF_ERROR(current);
  entry = std::move(*current);
  co_return Status();
}

Task<Status> NamespaceWriter::Remove(const Caller& caller, Fid parent, std::string_view name, bool is_directory,
                                     TimePoint deadline) {
  pb::DirectoryEntry entry;
  entry.set_name(name.data(), name.size());
  bool has_entry = FillFromHint(parent, entry) && S_ISDIR(entry.type()) == is_directory && IsExpected(caller, entry);
  for (;; has_entry = false) {
    if (!has_entry) FIRN_CO_RETURN_IF_ERROR(co_await FillFromLookup(caller, parent, entry, deadline));
    if (entry.fid() == 0) co_return pb::NOT_FOUND;
    if (S_ISDIR(entry.type()) != is_directory) co_return is_directory ? pb::NOT_DIRECTORY : pb::IS_DIRECTORY;
    if (!IsExpected(caller, entry)) co_return pb::ENTRY_CHANGED;
    const Status status = co_await RemoveEntry(caller, parent, entry, deadline);
    if (status.code() != pb::ENTRY_CHANGED || caller.expects_last_link) co_return status;
  }
}

Task<Status> NamespaceWriter::RemoveEntry(const Caller& caller, Fid parent, const pb::DirectoryEntry& entry,
                                          TimePoint deadline) {
  pb::Mutation mutation;
  mutation.mutable_remove()->set_parent(parent);
  *mutation.mutable_remove()->mutable_entry() = entry;
  mutation.set_requires_last_link(caller.expects_last_link);
  sessions_.PrepareCredentials(caller, parent, kModifyAccess);
  FIRN_CO_RETURN_IF_ERROR(co_await sessions_.Mutate(caller, std::move(mutation), deadline));
  sessions_.GetCache(parent).EraseName(parent, entry.name());
  co_return Status();
}

Task<Status> NamespaceWriter::UpdateTargetProject(pb::Rename& rename, TimePoint deadline) {
  const Result<InodeInfo> parent = co_await reader_.GetInode(rename.target_parent(), pb::LEASE_PERM, deadline);
  FIRN_CO_RETURN_IF_ERROR(parent);
  const Fid project = parent->attributes.project();
  // Either the file has several names, or the target has changed its project and changed it back.
  if (rename.has_target_project() && rename.target_project() == project && !S_ISDIR(rename.source().type())) {
    const Result<InodeInfo> source = co_await reader_.GetInode(rename.source().fid(), pb::LEASE_ATTR, deadline);
    if (source.code() != pb::STALE) FIRN_CO_RETURN_IF_ERROR(source);
    if (source.ok() && source->attributes.link_count() > 1) co_return pb::CROSS_PROJECT;
  }
  rename.set_target_project(project);
  co_return Status();
}

Task<Result<pb::DirectoryEntry>> NamespaceWriter::Rename(const Caller& caller, pb::Rename rename, TimePoint deadline) {
  const TimePoint start_time = GetNow();
  const Fid source_parent = rename.source_parent();
  const Fid target_parent = rename.target_parent();
  pb::DirectoryEntry& source = *rename.mutable_source();
  pb::DirectoryEntry& target = *rename.mutable_target();
  if (!FillFromHint(source_parent, source)) {
    FIRN_CO_RETURN_IF_ERROR(co_await FillFromLookup(caller, source_parent, source, deadline));
  }
  FillFromHint(target_parent, target);  // Without a hint the target is most likely absent.
  if (!IsExpected(caller, target))
    FIRN_CO_RETURN_IF_ERROR(co_await FillFromLookup(caller, target_parent, target, deadline));
  bool has_refreshed_projects = false;
  while (true) {
    if (source.fid() == 0) co_return pb::NOT_FOUND;
    if (!IsExpected(caller, target)) co_return pb::ENTRY_CHANGED;
    sessions_.PrepareCredentials(caller, source_parent, kModifyAccess);
    sessions_.PrepareCredentials(caller, target_parent, kModifyAccess);
    if (S_ISDIR(source.type())) sessions_.PrepareCredentials(caller, source.fid(), kWriteAccess);
    pb::Mutation mutation;
    *mutation.mutable_rename() = rename;
    mutation.set_requires_last_link(caller.expects_last_link);
    Status status = (co_await sessions_.Mutate(caller, std::move(mutation), deadline)).status();
    if (status.ok()) break;
    if (status.code() == pb::CROSS_PROJECT) status = co_await UpdateTargetProject(rename, deadline);
    const bool depends_on_projects = status.code() == pb::CROSS_PROJECT || status.code() == pb::QUOTA_EXCEEDED;
    if (depends_on_projects && !std::exchange(has_refreshed_projects, true)) {
      for (const Fid parent : {source_parent, target_parent}) {
        const Result<Fid> project = co_await RefreshProject(sessions_.GetRouter(), parent, deadline);
        if (project.code() != pb::STALE) FIRN_CO_RETURN_IF_ERROR(project);
      }
    } else if (status.code() == pb::ENTRY_CHANGED && !caller.expects_last_link) {
      FIRN_CO_RETURN_IF_ERROR(co_await FillFromLookup(caller, source_parent, source, deadline));
      const Fid previous_target = target.fid();
      const bool was_any_target = previous_target != 0 && target.type() == 0;
      FIRN_CO_RETURN_IF_ERROR(co_await FillFromLookup(caller, target_parent, target, deadline));
      // It may be replaced again within a round trip, so the highest shard that it has been on reads it.
      if (caller.expected_inode == 0 && (target.fid() != previous_target || was_any_target)) {
        target.set_fid(std::max(previous_target, target.fid()));
        target.clear_type();
      }
    } else if (!status.ok()) {
      co_return status;
    }
    // A retry keeps its position in the queue for the move lock.
    if (!rename.has_ticket()) rename.mutable_ticket()->set_id(GetRandom());
    rename.mutable_ticket()->set_age_ms(ToMilliseconds(GetNow() - start_time));
  }
  sessions_.GetCache(source_parent).EraseName(source_parent, source.name());
  source.set_name(target.name());
  sessions_.GetCache(target_parent).StoreHint(target_parent, source);
  co_return std::move(source);
}

Task<std::vector<pb::ItemResult>> NamespaceWriter::MutateItems(const Caller& caller, pb::Mutation mutation,
                                                               size_t item_count) {
  caller.LoadGroups();
  const auto response = co_await sessions_.Mutate(caller, std::move(mutation), GetNow() + caller.timeout);
  if (response.ok() && std::cmp_equal(response->items_size(), item_count)) {
    co_return std::vector(response->items().begin(), response->items().end());
  }
  pb::ItemResult failure;
  failure.set_error(response.ok() ? pb::IO_ERROR : response.code());
  co_return std::vector(item_count, failure);
}

Task<> NamespaceWriter::RemoveEntryAndStore(const Caller& caller, Fid parent, const pb::DirectoryEntry& entry,
                                            Status& result) {
  result = co_await RemoveEntry(caller, parent, entry, GetNow() + caller.timeout);
}

Task<std::vector<Status>> NamespaceWriter::RemoveBatch(const Caller& caller, Fid parent,
                                                       std::vector<pb::DirectoryEntry> entries) {
  std::vector<Status> results(entries.size());
  std::vector<size_t> batched_indexes;
  std::vector<size_t> single_indexes;
  for (size_t index = 0; index < entries.size(); ++index) {
    (GetShard(entries[index].fid()) == GetShard(parent) ? batched_indexes : single_indexes).push_back(index);
  }
  for (size_t start = 0; start < batched_indexes.size(); start += kItemsPerMutation) {
    const std::span<const size_t> batch = GetBatch(batched_indexes, start);
    pb::Mutation mutation;
    mutation.mutable_remove_batch()->set_parent(parent);
    for (const size_t index : batch) *mutation.mutable_remove_batch()->add_entries() = entries[index];
    const std::vector<pb::ItemResult> items = co_await MutateItems(caller, std::move(mutation), batch.size());
    for (size_t position = 0; position < batch.size(); ++position) {
      results[batch[position]] = items[position].error();
      const bool may_be_split =
          items[position].error() == pb::WRONG_PARTITION && S_ISDIR(entries[batch[position]].type());
      if (items[position].error() == pb::UNAVAILABLE || may_be_split) single_indexes.push_back(batch[position]);
    }
  }
  TaskScope removals;
  for (const size_t index : single_indexes) {
    co_await removals.WaitUntilAtMost(kMaxConcurrentTransactions - 1);
    removals.Spawn(RemoveEntryAndStore(caller, parent, entries[index], results[index]));
  }
  co_await removals.WaitUntilAtMost(0);
  co_return results;
}

Task<std::vector<pb::ItemResult>> NamespaceWriter::Undelete(const Caller& caller, std::vector<pb::Undelete> requests,
                                                            bool keeps_parent_mtime) {
  caller.LoadGroups();
  std::vector<pb::ItemResult> results(requests.size());
  std::vector<size_t> local_indexes;
  for (size_t index = 0; index < requests.size(); ++index) {
    results[index].set_error(pb::UNAVAILABLE);
    if (GetShard(requests[index].id().fid()) == GetShard(requests[index].parent())) local_indexes.push_back(index);
  }
  pb::Mutation mutation;
  mutation.set_keeps_parent_mtime(keeps_parent_mtime);
  for (size_t start = 0; start < local_indexes.size(); start += kItemsPerMutation) {
    const std::span<const size_t> batch = GetBatch(local_indexes, start);
    mutation.clear_operation();
    for (const size_t index : batch) *mutation.mutable_undelete_batch()->add_items() = requests[index];
    const std::vector<pb::ItemResult> items = co_await MutateItems(caller, mutation, batch.size());
    for (size_t position = 0; position < batch.size(); ++position) results[batch[position]] = items[position];
  }
  TaskScope singles;
  for (size_t index = 0; index < requests.size(); ++index) {
    if (results[index].error() != pb::UNAVAILABLE) continue;
    co_await singles.WaitUntilAtMost(kMaxConcurrentTransactions - 1);
    *mutation.mutable_undelete() = std::move(requests[index]);
    singles.Spawn(UndeleteAndStore(caller, mutation, results[index]));
  }
  co_await singles.WaitUntilAtMost(0);
  co_return results;
}

Task<> NamespaceWriter::UndeleteAndStore(const Caller& caller, pb::Mutation mutation, pb::ItemResult& result) {
  const auto response = co_await CreateAcrossShards(caller, std::move(mutation), GetNow() + caller.timeout);
  result.set_error(response.code());
  if (response.ok()) result.set_fid(response->attributes().fid());
}

Task<std::vector<pb::ItemResult>> NamespaceWriter::RequestHsm(const Caller& caller, pb::HsmVerb verb,
                                                              std::vector<pb::HsmFile> files) {
  std::map<ShardId, std::vector<size_t>> indexes_by_shard;
  for (size_t index = 0; index < files.size(); ++index) indexes_by_shard[GetShard(files[index].fid())].push_back(index);
  std::vector<pb::ItemResult> results(files.size());
  TaskScope requests;
  for (auto& [shard, indexes] : indexes_by_shard) {
    requests.Spawn(RequestHsmOfShard(caller, verb, std::move(indexes), files, results));
  }
  co_await requests.WaitUntilAtMost(0);
  co_return results;
}

Task<> NamespaceWriter::RequestHsmOfShard(const Caller& caller, pb::HsmVerb verb, std::vector<size_t> indexes,
                                          std::span<pb::HsmFile> files, std::span<pb::ItemResult> results) {
  for (size_t start = 0; start < indexes.size(); start += kItemsPerMutation) {
    const std::span<const size_t> batch = GetBatch(indexes, start);
    pb::Mutation mutation;
    mutation.mutable_hsm()->set_verb(verb);
    for (const size_t index : batch) *mutation.mutable_hsm()->add_files() = std::move(files[index]);
    const std::vector<pb::ItemResult> items = co_await MutateItems(caller, std::move(mutation), batch.size());
    for (size_t position = 0; position < batch.size(); ++position) results[batch[position]] = items[position];
  }
}

}  // namespace firn
