#include "archive/archive_client.h"

#include "archive/remote_drive.h"

namespace firn {
namespace {

class RemoteArchiveClient final : public ArchiveClient {
 public:
  RemoteArchiveClient(Network& network, const ClusterConfig& config) : network_(network), config_(config) {}

  Task<Result<std::unique_ptr<VolumeReader>>> OpenReader(NodeId node, uint64_t volume,
                                                         TimePoint wait_deadline) override {
    return AcquireReader(node, volume, /*is_for_repacking=*/false, wait_deadline);
  }

  Task<Result<std::unique_ptr<VolumeReader>>> OpenRepackingReader(NodeId node, uint64_t volume,
                                                                  TimePoint wait_deadline) override {
    return AcquireReader(node, volume, /*is_for_repacking=*/true, wait_deadline);
  }

  Task<Result<std::unique_ptr<VolumeWriter>>> OpenWriter(NodeId node, TimePoint wait_deadline) override {
    return AcquireWriter(node, {}, wait_deadline);
  }

  Task<Result<std::unique_ptr<VolumeWriter>>> OpenMirrorWriter(NodeId node, const VolumeWriter& first) override {
    pb::AcquireDriveRequest request;
    request.set_append_offset(first.GetStartOffset());
    return AcquireWriter(node, request, GetNow());
  }

  Task<Result<std::vector<pb::CopyResult>>> ConfirmCopies(NodeId node, std::vector<pb::ArchiveObject> objects,
                                                          Duration timeout,
                                                          std::optional<Duration> max_answer_age) override {
    pb::ConfirmCopiesRequest request;
    if (max_answer_age) request.set_max_answer_age_ms(ToMilliseconds(*max_answer_age));
    request.mutable_objects()->Add(objects.begin(), objects.end());
    const Result<pb::CopyResults> response =
        co_await CallNode(network_, {node}, methods::kConfirmCopies, request, timeout);
    FIRN_CO_RETURN_IF_ERROR(response);
    if (response->results_size() != request.objects_size()) {
      co_return Status(pb::IO_ERROR,
                       fmt::format("got {} results for {} objects", response->results_size(), objects.size()));
    }
    co_return std::vector(response->results().begin(), response->results().end());
  }

  Task<Status> PurgeObjects(NodeId node, std::vector<ObjectId> ids, pb::HistoryPosition position,
                            Duration timeout) override {
    pb::PurgeObjectsRequest request;
    *request.mutable_position() = std::move(position);
    for (const ObjectId& id : ids) *request.add_ids() = id.ToProto();
    co_return (co_await CallNode(network_, {node}, methods::kPurgeObjects, request, timeout)).status();
  }

  Task<Result<pb::ArchiveNodeStatus>> GetNodeStatus(NodeId node, Duration timeout) override {
    co_return co_await CallNode(network_, {node}, methods::kGetArchiveNodeStatus, {}, timeout);
  }

  Task<Result<uint64_t>> GetVolumeSize(NodeId node, uint64_t volume, Duration timeout) override {
    pb::VolumeSizeRequest request;
    request.set_volume(volume);
    const auto response = co_await CallNode(network_, {node}, methods::kGetVolumeSize, request, timeout);
    FIRN_CO_RETURN_IF_ERROR(response);
    co_return response->size();
  }

  Task<Result<pb::ListCopiesResponse>> ListCopies(NodeId node, ObjectId after, Duration timeout) override {
    pb::ListCopiesRequest request;
    *request.mutable_after() = after.ToProto();
    co_return co_await CallNode(network_, {node}, methods::kListCopies, request, timeout);
  }

 private:
  Task<Result<std::unique_ptr<VolumeReader>>> AcquireReader(NodeId node, uint64_t volume, bool is_for_repacking,
                                                            TimePoint wait_deadline) {
    if (volume == 0) co_return Status(pb::NOT_FOUND, "volume 0 does not exist");
    pb::AcquireDriveRequest request;
    request.set_volume(volume);
    request.set_is_for_repacking(is_for_repacking);
    Result<std::unique_ptr<RemoteDrive>> drive =
        co_await RemoteDrive::Acquire(network_, config_, node, request, wait_deadline);
    FIRN_CO_RETURN_IF_ERROR(drive);
    co_return CreateVolumeReader(*std::move(drive));
  }

  Task<Result<std::unique_ptr<VolumeWriter>>> AcquireWriter(NodeId node, pb::AcquireDriveRequest request,
                                                            TimePoint wait_deadline) {
    Result<std::unique_ptr<RemoteDrive>> drive =
        co_await RemoteDrive::Acquire(network_, config_, node, std::move(request), wait_deadline);
    FIRN_CO_RETURN_IF_ERROR(drive);
    co_return CreateVolumeWriter(*std::move(drive));
  }

  Network& network_;
  const ClusterConfig config_;
};

}  // namespace

std::unique_ptr<ArchiveClient> ArchiveClient::Create(Network& network, const ClusterConfig& config) {
  return std::make_unique<RemoteArchiveClient>(network, config);
}

}  // namespace firn
