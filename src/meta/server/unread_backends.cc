#include "meta/server/unread_backends.h"

#include "archive/archive_client.h"
#include "cluster/cluster_map.h"
#include "cluster/placement.h"

namespace firn::meta {
namespace {

constexpr Duration kListingTimeout = 1s;

}  // namespace

Task<NodeId> FindNodeWithUnreadBackend(LeaderCore& core) {
  const std::unique_ptr<ArchiveClient> archive = ArchiveClient::Create(core.GetNetwork(), core.GetConfig());
  for (const NodeId node : GetArchiveSources(core.GetRouter().GetMap())) {
    const NodeConfig* config = FindNode(core.GetConfig(), node);
    if (config == nullptr || config->archive.kind == ArchiveBackendConfig::Kind::kSimulated) continue;
    // A node refuses even this empty page until it has read all its volumes.
    if (!(co_await archive->ListCopies(node, {.fid = UINT64_MAX}, kListingTimeout)).ok()) co_return node;
  }
  co_return 0;
}

}  // namespace firn::meta
