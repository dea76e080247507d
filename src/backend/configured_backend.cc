#include "backend/configured_backend.h"

#include "archive/archive_server.h"
#include "backend/command_backend.h"
#include "backend/s3_backend.h"
#include "cluster/placement.h"

namespace firn {

Result<std::unique_ptr<VolumeBackend>> CreateBackend(const NodeConfig& node, std::filesystem::path root_directory) {
  if (node.archive.kind == ArchiveBackendConfig::Kind::kCommand)
    return CreateCommandBackend(node, std::move(root_directory));
  if (node.archive.kind == ArchiveBackendConfig::Kind::kS3) return CreateS3Backend(node, std::move(root_directory));
  return std::unique_ptr<VolumeBackend>();
}

Task<Result<std::unique_ptr<Service>>> StartConfiguredArchiveServer(Environment& environment) {
  Result<std::unique_ptr<VolumeBackend>> backend =
      CreateBackend(*FindNode(environment.config, environment.node), environment.data_directory);
  FIRN_CO_RETURN_IF_ERROR(backend);
  co_return co_await StartArchiveServerWithBackend(environment, *std::move(backend));
}

}  // namespace firn
