#include "meta/coordinator/object_descriptions.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "archive/name_search.h"
#include "io/task_scope.h"
#include "meta/batch_size.h"
#include "meta/hsm/detached_objects.h"
#include "meta/recovery/link_restrictions.h"
#include "meta/recovery/path_restrictions.h"
#include "meta/state/deletions.h"
#include "meta/state/parents.h"

namespace firn::meta::hsm {
namespace {

// These limit a search's share of the leader's time.
constexpr int kEntriesPerPage = 2048;
constexpr Duration kPagePause = 1ms;
constexpr Duration kPathTimeout = 3s;  // Below the timeout of an archive node's call.

void AddDescriptor(const pb::ObjectId& id, const pb::Inode& inode, Fid parent, const std::string& name,
                   pb::DescribeObjectsResponse& response) {
  pb::CopyDescriptor& descriptor = *response.add_descriptors() = DescribeAttributes(inode.attributes());
  *descriptor.mutable_id() = id;
  descriptor.set_data_version(inode.hsm().archived_data_version());
  descriptor.set_parent(parent);
  descriptor.set_name(name);
  response.add_owner_fids(inode.attributes().fid());
}

}  // namespace

Task<Result<pb::DescribeObjectsResponse>> DescribeObjects(LeaderContext& context,
                                                          const pb::DescribeObjectsRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("objects", request.objects_size()));
  FIRN_CO_RETURN_IF_ERROR(co_await context.ConfirmLeadership());
  const ShardState& state = context.GetState();
  pb::DescribeObjectsResponse response;
  LinkRestrictionReader links;
  for (const pb::ObjectId& id : request.objects()) {
    if (const std::optional<pb::Inode> inode = FindObjectOwner(state, id)) {
      AddDescriptor(id, *inode, inode->parents().empty() ? 0 : inode->parents(0), {}, response);
      pb::CopyDescriptor& descriptor = *response.mutable_descriptors()->rbegin();
      links.AddFile(*inode, descriptor.parent(), *descriptor.mutable_path_restrictions());
    } else if (const std::string key = GetDeletionKey(state, id); !key.empty()) {
      const pb::DeletionId deletion = DecodeDeletionKey(key);
      if (const auto record = state.GetRecord<pb::DeletionRecord>(key))
        AddDescriptor(id, record->inode(), deletion.parent(), deletion.name(), response);
    }
  }
  std::set<Fid> parents;
  for (const pb::CopyDescriptor& descriptor : response.descriptors()) parents.insert(descriptor.parent());
  const TimePoint deadline = GetNow() + kPathTimeout;
  PathRestrictionReader paths(context.GetRouter(), deadline);
  const Status status = co_await paths.ReadPathsAndNames(std::move(parents), context.GetRouter(), deadline);
  if (!status.ok()) co_return Status(pb::UNAVAILABLE, status.ToString());
  for (pb::CopyDescriptor& descriptor : *response.mutable_descriptors()) {
    *descriptor.mutable_path_restrictions() =
        paths.FindRequiredRestrictions(descriptor.parent(), descriptor.name(), descriptor.uid(), descriptor.gid());
  }
  co_await links.AddAlternatives(paths, context.GetRouter(), deadline);
  co_return response;
}

Task<> DescribeClaims(LeaderContext& context, pb::ClaimResponse& response, TimePoint deadline) {
  NameSearch names;
  LinkRestrictionReader links;
  std::set<Fid> parents;
  for (pb::Claim& claim : *response.mutable_claims()) {
    pb::Claim::Archive& archive = *claim.mutable_archive();
    const std::shared_ptr<const pb::Inode> inode = context.GetState().GetSharedInode(claim.attempt().fid());
    // The name may be missing, or be from a client and outdated.
    if (inode && !inode->parents().empty() && !IsListedParent(context.GetState(), *inode, archive.parent()) &&
        (archive.parent() == 0 || HasAllParents(*inode))) {
      archive.set_parent(inode->parents(0));
      archive.clear_name();
    }
    archive.set_backup_id(context.GetState().header().recovery().backup_id());
    parents.insert(archive.parent());
    if (inode) links.AddFile(*inode, archive.parent(), *archive.mutable_path_restrictions());
    if (archive.name().empty()) names.AddFile(archive.parent(), claim.attempt().fid());
  }
  PathRestrictionReader paths(context.GetRouter(), deadline);
  std::vector<Task<Status>> reads;
  reads.push_back(paths.ReadPathsAndNames(std::move(parents), context.GetRouter(), deadline));
  reads.push_back(names.Run(context.GetRouter(), deadline));
  for (const Status& status : co_await WhenAll(std::move(reads))) {
    if (!status.ok()) spdlog::warn("the headers of some copies lack a name or its restrictions: {}", status.ToString());
  }
  for (pb::Claim& claim : *response.mutable_claims()) {
    pb::Claim::Archive& archive = *claim.mutable_archive();
    if (archive.name().empty()) archive.set_name(names.GetName(claim.attempt().fid()));
    *archive.mutable_path_restrictions() = paths.FindRequiredRestrictions(
        archive.parent(), archive.name(), archive.attributes().uid(), archive.attributes().gid());
  }
  co_await links.AddAlternatives(paths, context.GetRouter(), deadline);
}

Task<Result<pb::SearchDirectoryResponse>> SearchDirectory(LeaderContext& context,
                                                          const pb::SearchDirectoryRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("fids", request.fids_size()));
  if (!request.after_name().empty()) co_await Sleep(kPagePause);
  FIRN_CO_RETURN_IF_ERROR(co_await context.ConfirmLeadership());
  pb::SearchDirectoryResponse response;
  const std::shared_ptr<const pb::Inode> directory = context.GetState().GetSharedInode(request.directory());
  if (directory && directory->attributes().has_partitions())
    *response.mutable_partitions() = directory->attributes().partitions();
  int entry_count = 0;
  context.GetState().ScanEntries(request.directory(), request.after_name(), [&](pb::DirectoryEntry& entry) {
    if (++entry_count == kEntriesPerPage) response.set_last_name(entry.name());
    if (std::ranges::binary_search(request.fids(), entry.fid())) *response.add_entries() = std::move(entry);
    return entry_count < kEntriesPerPage;
  });
  co_return response;
}

}  // namespace firn::meta::hsm
