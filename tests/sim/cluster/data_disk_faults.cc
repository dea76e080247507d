// The faults of FaultInjector that strike one of a data node's further disks.
#include <absl/cleanup/cleanup.h>

#include "cluster/placement.h"
#include "data/disk_methods.h"
#include "sim/cluster/fault_injector.h"

namespace firn::sim {

const std::vector<std::string>& FaultInjector::GetDiskPaths(const Process& server) const {
  return FindNode(context_.scenario.config, server.GetNodeId())->disks;
}

SimDisk& FaultInjector::ChooseDisk(Process& server) {
  const std::vector<std::string>& paths = GetDiskPaths(server);
  return paths.empty() || random_.Draw(0.2) ? server.GetDisk() : server.GetDataDisk(random_.Choose(paths));
}

// The disk returns as it was, in an earlier state, or in the place of another.
Task<> FaultInjector::UnmountDataDisk() {
  Process* server = ChooseServerToDamage();
  if (server == nullptr || GetDiskPaths(*server).empty() || !unmounting_servers_.insert(server).second) co_return;
  const absl::Cleanup release = [&] { unmounting_servers_.erase(server); };
  SimDisk& disk = server->GetDataDisk(random_.Choose(GetDiskPaths(*server)));
  SimDisk& other = server->GetDataDisk(random_.Choose(GetDiskPaths(*server)));
  DiskImage image = disk.TakeImage();
  if (random_.Draw(0.5)) co_await Sleep(DrawDuration());
  const bool swaps = &other != &disk && random_.Draw(0.3);
  LogFault(swaps ? "unmounted and swapped disk" : "unmounted disk", *server);
  disk.Wipe();
  const absl::Cleanup undo = [&] {
    if (swaps) disk.RestoreImage(other.TakeImage());
    (swaps ? other : disk).RestoreImage(std::move(image));
    if (server->IsRunning() && !server->IsPaused() && random_.Draw(0.3)) server->Restart();
  };
  if (server->IsRunning() && !server->IsPaused() && random_.Draw(0.3)) server->Restart();
  co_await Sleep(2s + DrawDuration());
}

Task<> FaultInjector::HangDataDisk() {
  Process& server = ChooseServer();
  if (GetDiskPaths(server).empty()) co_return;
  DiskConditions& conditions = server.GetDataDisk(random_.Choose(GetDiskPaths(server))).GetConditions();
  const auto latency = random_.ChooseOneOf<Duration>({3s, 45s});
  LogFault(fmt::format("disk that hangs for up to {} ms", ToMilliseconds(latency)), server);
  {
    const absl::Cleanup undo = [&] { conditions = context_.scenario.disk; };
    conditions.latency = conditions.sync_latency = latency;
    co_await Sleep(2s);
  }
  co_await Sleep(latency);
}

// No fault, but it moves chunks while others strike. The drain may outlast the run.
Task<> FaultInjector::DrainDataDisk() {
  const Process& server = ChooseServer();
  if (GetDiskPaths(server).empty()) co_return;
  pb::ChangeDiskRequest request;
  request.set_path(random_.Choose(GetDiskPaths(server)));
  request.set_action(random_.Draw(0.6) ? pb::ChangeDiskRequest::DRAIN : pb::ChangeDiskRequest::UNDRAIN);
  LogFault(request.ShortDebugString(), server);
  if (disk_operator_ == nullptr) disk_operator_ = &world_.AddProcess({.name = "disk-operator", .role = kMetaRole});
  disk_operator_->Spawn(SendDiskChange(disk_operator_->GetNetwork(), server.GetNodeId(), request));
}

Task<> FaultInjector::SendDiskChange(Network& network, NodeId node, pb::ChangeDiskRequest request) {
  std::ignore = co_await CallNode(network, {node}, methods::kChangeDisk, request, 3s);
}

}  // namespace firn::sim
