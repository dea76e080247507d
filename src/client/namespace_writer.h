#pragma once

#include <span>

#include "client/namespace_reader.h"

namespace firn {

// Mutations of the namespace. The contracts are those of Client.
class NamespaceWriter {
 public:
  NamespaceWriter(SessionPool& sessions, NamespaceReader& reader, DirectoryPlacement& placement)
      : sessions_(sessions), reader_(reader), placement_(placement) {}

  // Chooses the shard of a directory if `create` names none.
  Task<Result<pb::MutateResponse>> Create(const Caller& caller, pb::Create create, TimePoint deadline);
  Task<Result<pb::Attributes>> Link(const Caller& caller, Fid fid, Fid parent, std::string_view name,
                                    TimePoint deadline, bool keeps_parent_mtime = false, bool is_undelete = false);
  Task<Status> Remove(const Caller& caller, Fid parent, std::string_view name, bool is_directory, TimePoint deadline);
  // `rename` needs only the names of its source and target. Returns the new entry.
  Task<Result<pb::DirectoryEntry>> Rename(const Caller& caller, pb::Rename rename, TimePoint deadline);

  Task<std::vector<Status>> RemoveBatch(const Caller& caller, Fid parent, std::vector<pb::DirectoryEntry> entries);
  Task<std::vector<pb::ItemResult>> RequestHsm(const Caller& caller, pb::HsmVerb verb, std::vector<pb::HsmFile> files);
  Task<std::vector<pb::ItemResult>> Undelete(const Caller& caller, std::vector<pb::Undelete> requests,
                                             bool keeps_parent_mtime);

 private:
  // Repeats the creation of an inode if the project of its directory, on another shard, has changed meanwhile.
  Task<Result<pb::MutateResponse>> CreateAcrossShards(const Caller& caller, pb::Mutation mutation, TimePoint deadline);
  // After CROSS_PROJECT. Fails with that code if `rename` already names the project of its target parent.
  Task<Status> UpdateTargetProject(pb::Rename& rename, TimePoint deadline);
  // After CROSS_PROJECT. Sets `name_project` and `joins_project`.
  Task<Status> UpdateNameProject(pb::Link& link, TimePoint deadline);
  // Sets the FID and type from the last lookup of the entry's name. Returns false if there is none.
  bool FillFromHint(Fid parent, pb::DirectoryEntry& entry);
  Task<Status> FillFromLookup(const Caller& caller, Fid parent, pb::DirectoryEntry& entry, TimePoint deadline);

  Task<Status> RemoveEntry(const Caller& caller, Fid parent, const pb::DirectoryEntry& entry, TimePoint deadline);
  Task<> RemoveEntryAndStore(const Caller& caller, Fid parent, const pb::DirectoryEntry& entry, Status& result);
  Task<> UndeleteAndStore(const Caller& caller, pb::Mutation mutation, pb::ItemResult& result);

  // Sends a batch. An error of the whole request becomes that of each of its `item_count` items.
  Task<std::vector<pb::ItemResult>> MutateItems(const Caller& caller, pb::Mutation mutation, size_t item_count);
  Task<> RequestHsmOfShard(const Caller& caller, pb::HsmVerb verb, std::vector<size_t> indexes,
                           std::span<pb::HsmFile> files, std::span<pb::ItemResult> results);

  SessionPool& sessions_;
  NamespaceReader& reader_;
  DirectoryPlacement& placement_;
};

}  // namespace firn
