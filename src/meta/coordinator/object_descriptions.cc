#include "meta/coordinator/object_descriptions.h"

#include <map>

#include "meta/batch_size.h"
#include "meta/hsm/detached_objects.h"

namespace firn::meta::hsm {
namespace {

// An inode lists only its directories, so its name takes a scan. These limit the share of the leader's time.
constexpr int kEntriesPerPage = 2048;
constexpr Duration kPagePause = 1ms;
constexpr Duration kMaxScanDuration = 2s;

using DescriptorsByFid = std::map<Fid, pb::CopyDescriptor*>;

Task<> FindNames(const ShardState& state, Fid parent, DescriptorsByFid descriptors, TimePoint deadline) {
  std::string cursor;
  for (int count = kEntriesPerPage; count == kEntriesPerPage && !descriptors.empty() && GetNow() < deadline;) {
    if (!cursor.empty()) co_await Sleep(kPagePause);
    count = 0;
    state.ScanEntries(parent, std::string(cursor), [&](pb::DirectoryEntry& entry) {
      if (const auto found = descriptors.extract(entry.fid())) found.mapped()->set_name(entry.name());
      cursor = entry.name();
      return ++count < kEntriesPerPage && !descriptors.empty();
    });
  }
}

}  // namespace

Task<Result<pb::DescribeObjectsResponse>> DescribeObjects(LeaderContext& context,
                                                          const pb::DescribeObjectsRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("objects", request.objects_size()));
  FIRN_CO_RETURN_IF_ERROR(co_await context.ConfirmLeadership());
  pb::DescribeObjectsResponse response;
  std::map<Fid, DescriptorsByFid> directories;
  for (const pb::ObjectId& id : request.objects()) {
    const std::optional<pb::Inode> inode = FindObjectOwner(context.GetState(), id);
    if (!inode) continue;
    pb::CopyDescriptor& descriptor = *response.add_descriptors() = DescribeAttributes(inode->attributes());
    *descriptor.mutable_id() = id;
    descriptor.set_data_version(inode->hsm().archived_data_version());
    if (inode->parents().empty()) continue;
    descriptor.set_parent(inode->parents(0));
    directories[descriptor.parent()][inode->attributes().fid()] = &descriptor;
  }
  const TimePoint deadline = GetNow() + kMaxScanDuration;
  for (auto& [parent, descriptors] : directories)
    co_await FindNames(context.GetState(), parent, std::move(descriptors), deadline);
  co_return response;
}

}  // namespace firn::meta::hsm
