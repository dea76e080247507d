#include "meta/coordinator/object_descriptions.h"

#include <algorithm>

#include "meta/batch_size.h"
#include "meta/hsm/detached_objects.h"
#include "meta/state/deletions.h"

namespace firn::meta::hsm {
namespace {

// These limit a search's share of the leader's time.
constexpr int kEntriesPerPage = 2048;
constexpr Duration kPagePause = 1ms;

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
  for (const pb::ObjectId& id : request.objects()) {
    if (const std::optional<pb::Inode> inode = FindObjectOwner(state, id)) {
      AddDescriptor(id, *inode, inode->parents().empty() ? 0 : inode->parents(0), {}, response);
    } else if (const std::string key = GetDeletionKey(state, id); !key.empty()) {
      const pb::DeletionId deletion = DecodeDeletionKey(key);
      if (const auto record = state.GetRecord<pb::DeletionRecord>(key))
        AddDescriptor(id, record->inode(), deletion.parent(), deletion.name(), response);
    }
  }
  co_return response;
}

Task<Result<pb::SearchDirectoryResponse>> SearchDirectory(LeaderContext& context,
                                                          const pb::SearchDirectoryRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("fids", request.fids_size()));
  if (!request.after_name().empty()) co_await Sleep(kPagePause);
  FIRN_CO_RETURN_IF_ERROR(co_await context.ConfirmLeadership());
  pb::SearchDirectoryResponse response;
  int entry_count = 0;
  context.GetState().ScanEntries(request.directory(), request.after_name(), [&](pb::DirectoryEntry& entry) {
    if (++entry_count == kEntriesPerPage) response.set_last_name(entry.name());
    if (std::ranges::binary_search(request.fids(), entry.fid())) *response.add_entries() = std::move(entry);
    return entry_count < kEntriesPerPage;
  });
  co_return response;
}

}  // namespace firn::meta::hsm
